# Across a deploy, a route's call got the answer of one with another optional argument

A model found it by reading our own fix of [repeats after a deploy](route-repeat-after-deploy-is-refused.md). No release has it.

**How it showed.** A route adds a gift to every second sale. A sale with no gift was repeated after a deploy, the handler now passed the gift, and got 200. So it would tell the buyer of a gift that the hall never had.

**Cause.** A null argument counted as absent, and absent ones may come and go across a deploy.

| Option | Verdict |
|---|---|
| Take only a null that has become a value for a repeat | That is this very case |
| Compare the handlers' code, route by route | A route's behaviour also rests on all that it calls |
| **Count a null as a value** | Built. A call names every argument of its method, so only the method's declaration can then add or remove one |

**Cost.** After a deploy that begins or ceases to pass an argument that the method already had, a repeat gets `key_reused` with the outcome `unknown`, as under 0.5.0. It applies nothing.

**Test.** `a_repeat_that_passes_an_optional_argument_by_the_state_is_another_call_after_a_deploy`.
