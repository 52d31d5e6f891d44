# A Rust watch in `select!` never got past a cut-off gateway

Covers `rust-watch-in-select-never-moves`. Found by the model tester of the clients.

**How it showed.** With `next` dropped at each tick of a loop, a watch gave neither a result nor an error in 40 s. It took a first gateway that was cut off,
or just an object farther away than a tick was long.

**Cause.** The attempt to connect lived in the future of `next`, so each drop began again at the first gateway.

**Fix.** The [watch's own task](rust-slow-watch-never-skips.md) connects, and `next` only waits at its mailbox. That was built for slow readers before this report was read.

**Test.** `a_watch_goes_on_connecting_when_next_is_dropped`, which fails with the earlier client.

**Cost.** None beyond that task's.
