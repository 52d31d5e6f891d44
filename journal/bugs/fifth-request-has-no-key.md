# A fifth request came with no key

**Found by** CI, once. The TypeScript test "a write keeps its key through every failure and gateway" expects four tries under one key, and saw a fifth request with none. Had that been a copy of the write, it could have applied twice.

**Cause.** It was the client's `GET /healthz`, which asks a gateway that has been silent for 500 ms whether it is alive. The fake gateway recorded it as a try, and spent a scripted step on it.
Holding the first failure back for 600 ms gives the same failure, and the server then logs that request. CI's own run logged no paths, so for it this is an inference. The product is right, and the test was wrong.

**An earlier fix** stopped the tests' clock while their process is stalled. That leaves any delay during which the event loop still turns, such as a starved background thread.

**Fix.** The two tests that count requests at several gateways use ones that set probes aside, by their method and path. Every other request must still bear the key, and there must still be exactly four.

**Test.** "a late failure brings a probe, but no copy of the write without its key", in `retries.test.ts`, waits for the probe before it fails the first try.
