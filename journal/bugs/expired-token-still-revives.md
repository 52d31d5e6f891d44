# Two paused peers still took the time below the logs

Report: `fix-core2/expired-token-still-revives`. It is the half of [an earlier report](paused-peer-sets-time.md) that its fix missed. d031bd6 has it too, by that report.

**Who found it.** A model tester of the [second fix to the cluster's time](../one-time.md), on real processes with shifted clocks.

**How it showed.** Two machines are paused for 30 s with all their clocks stopped, and their wall clocks stay behind. The other three stop, two of them
start again, and the last is declared lost. In 3 of 5 runs the time was 31 s below the logs, undisputed, and a token that had been refused as expired
wrote through all four nodes. It passes if the paused machines' clocks run on.

**Likely cause.** It was read, not traced. The first node to start sets the right time, and then hears two paused keepers against none. `keep_time` knows no floor, and steps it back
unless two clocks of a shard agree with it. Or both paused peers pass `find_time` while a log is outvoted.

**Fix.** [The latest time wins](../latest-time.md), and logs count as times. A paused peer that hears of a later log gives up its time and finds it again. A jump back
is counted, so older logs do not undo it. We first meant the paused peers only to catch up with the log, but they would then pass for keepers, late by the outage.

**Test.** `the_time_stays_above_the_logs_when_members_restart_beside_two_paused_ones`, in `stories/paused_machines.rs`, which failed on 40 of 40 seeds before. It checks the time
that tokens go by. The report's script sends the token.

**Cost, and what is left.** See [the decision](../latest-time.md).
