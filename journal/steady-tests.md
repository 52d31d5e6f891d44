# Real-time tests that survive a stall

## The problem

CI failed once because a process stood still for half a second. We wanted to find the other tests that could.

## What finds them

| Method | Result |
|---|---|
| Repeat the cluster tests at a load of 60 to 220 on 32 cores | No failure in over 500 runs. The scheduler is fair, so load slows everything and stops nothing |
| Stop all of a test's processes for 0.3 to 1.3 s, every 0.3 to 3 s | Five tests failed |
| The same, for the test and one of its processes | Two more failed |

A stall of a second costs leases, so most causes were an election at a moment when the test assumed none.

| Test | Cause | Change |
|---|---|---|
| A removal while a metro is down | [A bug](bugs/leaving-member-stops-wide-shard.md) | Fixed |
| The same, further on | It took a shard in an election for a whole one, and killed a third member | It waits until they serve too |
| A refused drain names the dead nodes | During an election the refusal named none | It names them |
| Two clean restarts beside a dead site | A stop had 1.5 s, and waiting for the dead site takes 1 s | It also gets the time that requests leave, up to 3.5 s from the signal |
| Reports of a watch's version | A socket's first beat may come at once, and the test counted from 3 s. This needed no stall | It counts that beat |
| A write that hangs takes one thread | Each new term begins the turn again | One more thread for each election |
| An effect is begun once | A new leader begins it again | A trial with a change of leader does not count |
| Health beside hung turns, and the state after a refused drain | Read during an election | They wait for its end |
| A node whose backlog of effects is full | On a starved machine the third start waited 1.07 s and was shed, and the test took that 429 for a full backlog. This one was found under load | It waits for a refusal beside a full backlog |
| A real cluster measures its round trips | A bug, found under load. A starved node timed its own waking too, and mapped loopback at 1 to 4.5 ms for ten minutes | The node takes the kernel's timing of the handshake |

One failure was the method's own: continuing a whole process group also woke a node that its test had paused.

The TypeScript client's tests already ran on a clock that stops with their process. Stalls of 2 to 6 s still failed three, since `Date.now`, intervals, `AbortSignal.timeout` and the tests' own timeouts ran on. All four now use that clock.

## Fewer stalls

CI had refused two releases' last commits. A model that reviewed the harness found that it invited the stalls that the tests then failed on.

| Cause | Change |
|---|---|
| Over eighty nodes synced to one disk, beside tests that write 200 MB | The nodes' folders are in memory, but for the tests of disks |
| The limit of 16 clusters bound one stage of nine | Every stage has a share of it, and so do Node's runners |
| Each node started threads for 32 cores | It is told of eight, which still gives every kind of thread |
| Links changed threads at random in debug builds | They do so at every eighth review |
| A small disk really filled | [A bug](bugs/small-disk-fills-before-it-is-measured.md) |

No change was measured by itself, and no test became less strict. The first run with them had a load of 90 to 140, beside compilers and testers' clusters, on a host that withheld a third of the time or more.
Of about 1,190 real-time tests in Rust, one failed by a race, which was [a bug](bugs/crash-news-is-heard-after-the-close.md). Nine others failed every time, since they expected an old format or behaviour.

The test of stalled handshakes was left as it is. It needs 300 handshakes within the door's 10 s, and passed. The failures of four tests of `backup::` and two of `bench::` were recorded with no names or output, and are untraced.

## A host that is three times slower

CI then refused a release's last commit, while its host withheld up to half of the processor time.

| Failure | Cause | Change |
|---|---|---|
| An export after the time was set back was marked as lacking writes | [A bug](bugs/slow-export-calls-a-backup-behind.md) | Fixed, and the test is unchanged |
| Three files of the shop's browser tests were ended at 180 s | Node 20 applies `--test-timeout` to a whole file. CI's counts show that 20 of their 28 tests had passed by then. On a loaded machine each file's tests took 35 to 80 s together, and none hung in two runs | Each test has the limit that its file had, here and in the client and the on-sale. A file has 20 minutes |
| The web stage took over 1,084 s | One file ran at a time, after the client's tests. The console's tests left their pages polling | Two files run at once, beside the client's tests, and those pages are closed. The page's tests took 248 s at a load of about 150 |
| The test of missing files took 834 s | An export started a thread for each of its 1,100 calls to the folder, which is dearest on such a host. A slower machine also ships more logs to take away | The threads are reused. Of the logs that lie alike among a shard's bases and the exported times, it takes the first and the last |

By itself, the reuse of threads took five exports from 8.5 s to 2.1 s, at a load of about 90. With both changes that test took 93 s, and the old one took 268 s when started at the same moment. Each was run once.

The two phases had 45 and 40 minutes. A quiet machine needs about 13 and 9, so four times that would have ended the first while the second had time to spare. Now the first must end by minute 60, and the second by minute 88.

We then looked for the next test that would fail, and none did. Each set ran once, at a load of 70 to 340:

| Tests | Conditions |
|---|---|
| All 415 of the command's clusters that need no other program, and 11 of PostgreSQL and the last release | Beside compilers, up to six at once |
| All 205 of the node, and 24 of the sandbox | The same, three at once |
| 72 that are new or changed, or share a file with one | All their processes stopped for 0.3 to 1.3 s, every 0.5 to 3 s |
| 22 of backups and restores | Six at once on four shared cores |

## What is left

The tests of two drains at once and of a call that crashes in any way each failed once at a load of over 400, and their logs were lost. They then passed 32 and 8 runs on a busy machine, the first mostly on one shared core. Their causes are unknown.

Real nodes keep real time, and a gateway gives up after 4 s. A stall that long fails any test whose client does not retry. Retrying there would hide the errors that those tests look for, so we did not. Two limits are shorter. A node gives the ledger 2 s before it refuses a token for good, and a command gives a node 3 s.

A stage that hangs is now stopped and named. The limits are for whole phases, since limits for single stages add up along a chain of builds, to more than CI allows.
