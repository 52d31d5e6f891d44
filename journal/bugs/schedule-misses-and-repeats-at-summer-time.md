# Some schedules lost a skipped time of day, and had a repeated one twice

**Who found it.** A model tester, with shifted clocks. London's `0 1-23/2 * * *` had no call for the skipped 01:00 and two for the repeated one. Nuuk's `30 23 * * SAT` had none that week.

**Cause.** `croner` takes any expression with a step for an interval. It moves a skipped time to the gap's end only if that day matches too, and gives all the times of one gap one call.

**Fix.** Unless the expression runs round the clock, `croner` sees only civil times, and we place them in the zone. Each skipped time gets the first second after the gap that no other has. `FixedTimeRule::All` would have mended only London.

**What it costs.** For a day after a change, finding the next time counts the skipped ones again.

**Tests.** `so_it_does_if_the_hours_have_a_step_or_the_skipped_hour_ends_the_day` and `a_skipped_time_shares_its_call_with_no_other`.
