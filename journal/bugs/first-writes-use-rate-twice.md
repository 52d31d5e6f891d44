# A client's first write is charged twice to its rate

Covers `first-writes-use-rate-twice`, found by the model tester of the edge's fixes.

**How it showed.** One user made 70 writes a second, of 100 allowed, each from a new client, as a serverless function does. With `timeoutMs: 1000`, 252 and 272
of 700 failed with `rate_limited`. On d031bd6, or from one client, all passed.

**Cause.** Since fda162a a new client's first try has a stamp of 0, and is refused with the time. It was charged before that, and again when it came back.

**Fix.** A gateway that refuses a stamp gives the charge back, to the caller and to the tenant.

**Considered, and dropped.** Refusing before the charge means refusing before the body is read, and the connection may then be reset before the client has the
answer. A second allowance for stamps of 0 would double the rate of reads, which ignore stamps.

**Cost.** A caller who is within its rate can have any number of stamps refused. None of those tries leaves the gateway.

**Test.** `asking_for_the_time_uses_up_no_rate`.
