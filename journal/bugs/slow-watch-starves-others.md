# One slow watch froze the object's other watches

Found by the model testers of objects and of stress, and reported as `slow-watch-starves-others` and `watch-starves`.

**How it showed.** A box office watched `sold` of a large hall, 50 ms a run. A buyer's watch of `counts` at the same node then got 0 to 4 events in 30 s, said 200,000 sold
when 201,487 were, and never said that it was stalled.

**Cause.** An object had one snapshot turn at a time. A watch that came due during one was dropped from the queue, and each new version queued the watches by age, so the
slow one always went first. Only a failed poll could stall a watch, and these did not poll.

**Fix.** Watches wait in a line for each method of an object, first come first served, and lines do not wait for each other. A watch that waits too long is stalled by
[the rule for all watches](../watches-are-current-or-stalled.md). The buyer now gets 578 events in 30 s, and is never silent for over 0.2 s.

**Rejected.** One line for each object, as the review advised, is fair but still lets a method that takes 3 s delay `counts` by 3 s, and one that hangs stop it. Making a line wait
for reads of its method lets slow reads starve it, and making those reads wait for the line would send a popular method's reads to the owner.

**Tests.** `a_slow_watch_holds_up_no_watch_of_another_method`, `slow_watches_of_one_method_take_turns` and `a_watch_whose_handler_hangs_says_that_it_is_stalled`.

**Cost.** An object whose handlers hang can tie up a thread for each watched method, and one for reads, where it tied up one. Each method still has four at most. Not measured.
