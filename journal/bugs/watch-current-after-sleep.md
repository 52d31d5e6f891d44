# A watch said that it was current after its machine had slept

Known at 0.2.0 for the Rust client. A model's reading found it in TypeScript too.

**Cause.** A proof was aged by a timer on the monotonic clock, which stands still while a machine sleeps. It had four forms:

| Client | Wrong for |
|---|---|
| Rust: the last proof from before the sleep | Up to 5 s |
| Both: a heartbeat or a ping's answer that had waited in the socket passed for a prompt one | 5 s more in Rust, and up to 1 s in TypeScript |
| TypeScript: the socket looked for a sleep once a second, and missed one of under 5 s | Up to 1 s, or the sleep's length |
| TypeScript: a watch with no socket never looked | Until its next read, or 5 s |

**Fix.** A proof is a moment on both clocks, and its age is the larger advance. Rust works the status out at each reading. TypeScript can only call back,
so it checks before it yields each answer and on one shared timer of 100 ms. An event stream that has slept for 2 s is opened anew, since its heartbeats can no longer be dated.

| Option | Against it |
|---|---|
| Keep Tokio's `watch::Receiver`, and check on a timer | A reading that comes before the timer is still wrong. So `status()` now returns a type of ours with the same main methods |
| `CLOCK_BOOTTIME` | Linux only, and not in browsers |
| Count a step of the wall clock as a heartbeat's lateness | After a step of an hour, the stream would stay stalled for two |

**Cost.** A wall clock that is set forward stalls a watch until its next proof. A Rust task that waits for the status wakes ten times a second. Neither was measured.

**Tests.** Those with "sleep" or "wakes" in their names, in both clients. They move a stand-in for the wall clock: no real machine was suspended.
