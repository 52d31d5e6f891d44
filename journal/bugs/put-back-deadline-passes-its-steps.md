# A deadline that was put back no longer waited for its steps

Found by a model tester, on real processes of 0.5.0. The rule is in [interruptions](../interruptions.md). The tests are in `roost-sim`'s stories.

- **How it showed.** A callback had set an order's receipt for 3 s after its deadline. After `import --only --timers then` the deadline erased the order, and the receipt was never sent.
- **Cause.** Steps are known by their timers' numbers. A put-back numbered its timers anew, by name, and left the delay's row out, as did the import of one class. So timers of one time also rang in another order.
- **Fix.** The owner notes the least and the greatest number while it stages, and sets such a range aside as it commits. Timers and the delay are shifted into that.
- **Dropped.** Keeping the old numbers: under `--as` they may be those of live work. Adding the object's last number to each: that doubles at each put-back. Counting every restored timer as a step: timers would ring that the deadline should have dropped.
- **Cost.** The object's numbers jump by that range. An owner of 0.5.0 refuses the delay's row, so the command sends it only once the upgrade is finished.
- **Tests.** `a_deadline_waits_for_its_steps_and_for_no_other_timer` and `timers_of_one_time_ring_in_the_order_in_which_they_were_set`.
