# Running TypeScript classes

## The problem

Classes could only be Rust, compiled into the node. A change of one line meant a rolling restart of every node, and the users of every
comparable system write TypeScript. A turn must still be all or nothing, and an object must still keep nothing in memory: a failover
would lose it, and another object on the same thread would see it.

## Options

These figures come from a prototype that is not in this repository. Its turn read three rows, wrote two and set a timer.

| Option | CPU a turn, small bundle | With zod (620 KB) | Why not |
|---|---|---|---|
| Native QuickJS (rquickjs), one context | 19 µs | 17 µs | Globals outlast the turn. With a 10 ms budget, a loop that sorts ran for 2.9 s |
| The same, a fresh context each turn | 550 µs | 9,800 µs | Too slow |
| QuickJS in wasmtime, all memory restored | 33 µs | 163 µs | The cost grows with the bundle |
| **The same, only the written parts restored** | 34 µs | 30 µs | Chosen |
| Boa | | | Seven times slower than QuickJS |
| V8 | | | Its build downloads a binary from outside the registries |

## What was built

The author of this code, a model, was cut off before it wrote down what else it had tried. Another model reviewed the code, and this
section says only what can be read there or was measured afterwards.

- **The engine is the npm package `quickjs-wasi`,** where the prototype built its own. So no C compiler is needed, nothing of the engine is
  in the repository, and five web APIs come as WebAssembly libraries, which `vm/extension.rs` links.
- **The host rewrites each module** (`vm/instrument.rs`). A store marks a 256-byte card in a second memory, and a loop burns fuel there. The
  engine cannot name that memory. No `unsafe`, page protection or timer thread is needed.
- **The budget is the thread's CPU time,** so a busy machine fails no turn. The clock is read only when fuel runs out, which most turns never reach.
- **The host checks and converts values** (`types/`), so a gateway can refuse a call without running the app.
- **A bundle becomes an ordinary `App`.** Rights, limits, migrations and shapes are the Rust SDK's code. `tests/sandbox/parity.rs` runs random
  turns in both languages and compares the answers and rows.
- **An effect or a route holds no instance while it waits,** only the cards that it has written. The prototype's design shared one long-lived
  instance among them, so that one trap would have failed them all.

## Stopping runaway code

The aim was 50 ms of CPU time, with the source line. The budget is 35 ms, which leaves time to take the stack and restore the memory.
One run of `runaway_code_fails_its_own_turn_with_its_source_line`, in a test build on a busy machine:

| Code | Ended after |
|---|---|
| Endless loop, one that catches errors, a regular expression, a search, a sort, a huge BigInt, copies, doubling a string | 35.2 to 37.8 ms |
| Recursion, deep nesting, 100,000 open groups in a regular expression | 0.8 to 3.1 ms |
| One huge buffer | 0.06 ms |
| Many large buffers, or many small objects | 23 and 37 ms |

## What the review found

- Only loops burn fuel. Recursion that branches and has no loop is stopped only because the interpreter's own dispatch is a loop. A made-up
  engine could run for long, so the engine's modules are trusted.
- Arithmetic and scans are many times slower than in Rust, so a turn meets its CPU limit long before the limits on rows.
- A description is never freed, since the SDK's names are `'static`. Equal ones are shared, so only a deploy that changes a declaration leaks.
- Shapes of Rust types were still partly guessed, [until later](shapes-by-schema.md). TypeScript types need no guessing.
