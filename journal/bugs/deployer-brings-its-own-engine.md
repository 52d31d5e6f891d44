# A deployer could run any engine on a shared node

Known at 0.3.0, from reading.

**How it showed.** A release carries the engine's WebAssembly, and a node compiled whatever it was sent. A made-up module could keep state between turns, or recurse past its time. We showed that a changed module was accepted, and built no such attack.

**Fix.** The one function that compiles an engine checks each module's SHA-256 against a list. That covers deploys, imports, restarts and a `World`, and admins too. Every SDK so far has used `quickjs-wasi` 3.12.0, so deployed apps keep running.
An earlier try checked only a deployer's requests, and let through any module that the tenant had once deployed. Burning fuel at each call would have stopped the recursion, but not the state.

**Cost.** An SDK with a newer engine needs nodes that know it.

**Test.** `a_valid_module_that_is_not_the_published_one_is_refused`.
