# An effect's result was dropped if the open log entry was full

A model tester of purchases saw it once, and found the cause by reading.

- **How it showed.** 200 effects with outputs of 200 KB took 10.4 s to end, with no fault. In the story, 84 of 180 callbacks had run 3 s after all the results came.
- **Cause.** A result that found the entry full was treated as lost. So an effect that had succeeded ran again after its whole timeout, and that run might fail.
- **Fix.** It waits with the results that come during a handover. They are stored at the next flush, or before the next turn, so that turns cannot fill every entry first.
- **Cost.** They stay in memory until the entry is sealed.
- **Test.** The story `results_that_come_together_and_overfill_an_entry_all_reach_their_callbacks`.
