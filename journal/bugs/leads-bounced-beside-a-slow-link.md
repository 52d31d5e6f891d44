# Leads bounced for as long as a link was slow

**Who found it.** The model that ran the on-sale on thirty real machines, whose hosts withheld about a tenth of the time.

**How it showed.** In 3 s of slow links, one metro of six had 80 handovers, up to 12 for one shard. Near writes' p99 went from 20 ms to 147. 0.5.0 does it too.

**Cause.** This was traced in the simulator, where a shard changed its lead 7 times in 3 s. It leaves home when slow links make 5% more of its requests late there, and returns under 2.5%. With jitter and stalls that estimate went 6.2, 2.1, 5.4, 1.8, 8.4, 1.7 and 12.9%. Reports of detours change, followers that lag drop out of the reckoning, and a new leader had judged by 13 requests. The only brake counted a node's own tries, from 50 ms, so each member had its first one free.

**Wrong guess.** A refuge's doubt of a member. It acted in none of the traced handovers, and stays. The real logs do not say which rule acted, and there the lead also went from refuge to refuge.

**Fix.** Every member counts the terms that begin while links nearby are slow. After each, the shard neither takes refuge nor returns for 0.25 s, doubled each time up to 4 s. The count is forgotten once the lead has stayed 2 s beyond its rest. A first flight does not wait, nor does the way home once no link is slow, nor a leader that drains, limps or is full. Nothing is sent.

**Not taken.** A wider margin, or a larger sample. Each would calm one input of several, and slow the first flight.

**Cost.** A shard that has changed its lead often can stay at a worse member for up to 4 s. The estimate is as noisy as before, so a spell of 3 s can still have four changes, and more if all reports lapse in between. In the simulator the p99 hardly changed (97 to 93 ms). The gain on real machines has not been measured.

**Test.** `refuges::a_lead_changes_only_a_few_times_while_links_are_slow_and_then_comes_home`.
