# On a narrow link, a timer's large turn deposes leader after leader

**Open.** Found by a model tester of the record, on real processes.

**How it shows.** With each link at 20 Mbit/s, a timer that writes 3.5 MB had not taken effect after 64 s, and leaders had stepped down 416 times. The same bytes in turns of 100 KB took 3 s.

**Cause,** by reading. An entry is one frame, and heartbeats pass only between frames. So it costs its node every lease. The next leader lacks the entry, finds the timer due, and does the same.

**A fix to try.** Send large frames in parts, and bound a socket's unsent bytes.

**Test.** `known_bug_a_timers_large_turn_does_not_depose_leader_after_leader_on_narrow_links`. `Sim::narrow_links` delivers each packet whole, so a fix in the real links must change that model too.
