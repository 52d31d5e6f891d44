# Testing, in detail

This is how it worked at `adbfe750`, when these details [left the manual](../short-manual.md#the-second-cut). The code has the present values.

## Stages

Prefer `--workspace` to `-p`, which gives dependencies other features and so compiles them again. The scripts need Linux, Rust, a C compiler, Python 3.11, Node 20 and curl.
They install cargo-nextest and the Python linters under `target/` if those are missing. As root on Debian they also install Chromium and ShellCheck. Elsewhere, install those two yourself; `CHROMIUM` may name any Chrome binary.

`scripts/test` runs its stages side by side: first the compilers, linters and simulations, and then the tests that depend on real time, which those would starve. Each writes to `target/test-logs/STAGE.log`.
A failed stage stops only those that need it. A stage fails if it still runs 55 minutes into the first phase, or 25 into the second. With under 32 cores, those limits grow in proportion.
No test is retried. `NEXTEST_TEST_THREADS` limits how many tests a stage runs at once.

Tests named `known_bug_...` show the known issues. Each asserts a promise and is expected to fail, so it fails the run once its bug is gone.
Those named `assumed_...` show what happens if an assumption fails, and pass.
The tests of upgrades build the last release from the clone's history, and run its real binary under load.
The stage `bucket` runs a backup against SeaweedFS on loopback. It takes `weed` from the path, or installs it with `micromamba`. With neither, `scripts/test` skips it and `.ci/run` fails.

A library that fakes a disk by `LD_PRELOAD` does not see the log's writes, which go by `io_uring`. Preload
`crates/roost-cli/tests/cluster/ring_as_calls.c` beside it, and each becomes a `pwrite64` and an `fdatasync`.

## The history checker

`roost-check` takes what clients sent and got, from the simulator or from `roost bench`. Every
answer carries a version, so it sorts instead of searching, and then checks:

1. All tries under one key got the same answer.
2. No two writes share a version, and no request got a version that was outdated before it was
   sent, or more than 2 s before for a snapshot read. No session went backwards. One version gave
   each read one answer.
3. Replayed in version order, every answer fits a model of its class. A version that no answered
   write made may be a timer, or one write whose outcome is unknown, but never one that was
   `not_applied`.

It raises no false alarm if the history holds every write to its objects and no value is written twice. It can miss a fault that hides behind a write of unknown outcome, and a hold that expires late.

## What the simulator checks

The traffic uses every feature of objects. Faults hit the network, processes, threads, disks, clocks, membership and whole metros, and some runs are overloaded.
Most faults are aimed at the millisecond after a write, a candidacy, an election or a move.

| When | What must hold |
|---|---|
| After every step | A shard has one lease at most, and a new leader has every committed entry. No node spins idly or floods a link. Two wrong clocks in a shard move no leader's time by more than 125 ms or a round trip, and more make none jump, whoever reboots. A story may give an order of the time only if the nodes must wait for one. |
| Every 200 ms | An object has one holder at most, and no member outside its confinement. Members agree on what is committed. Gateways answer within 5 s. |
| While only a site and one more machine are out | Every call that enters elsewhere is answered, also beside one cut link or disks that take up to 120 ms to sync. |
| After healing | Every shard serves within 15 s, and then every call is answered. Watches catch up, and every hold expires. Replicas are equal, row for row. |
| At the end | The history passes the checker, with each version that a watch passed without being run. Each timer fired once, each message came once and in order unless its sender heard that it was discarded, and every durable effect ran, and no other. |

Deliberate bugs show that these checks can fail, such as a reply before the sync, a quorum of two or an unchecked lease. The enum `Bug` lists
them all. Each has a story that passes without it and fails with it. They are compiled only with debug assertions, so no release build has them.

The simulator does not run HTTP, TLS, the link's framing, the files of the log or the checkpoint
store. Tests on real processes and `roost bench chaos` cover those.
Some families of random stories run more seeds if you set `ROOST_RESTORES`, `ROOST_OUTAGES`, `ROOST_WAIVERS`, `ROOST_REBOOTS` or `ROOST_LOST_METROS` to a count.

## Decoders

The tests mangle real packets and a real log from a seed. A packet must be refused or decode to
something stable. A log must be found damaged or replay a prefix of what was written. `fuzz/` checks
the same with coverage feedback:

A third target joins two HTTP/2 sessions, calls them in any order and changes the bytes between them. The flags put nghttp2's own code under the sanitizer too:
