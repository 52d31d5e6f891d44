# A refused write earned a later deploy's shorter span

Suspected by the model that wrote [the rule](refused-writes-let-object-expire.md), and shown by a story.

- **Cause.** The owed span begins by moving the time of the last write. That time also says which deploys' spans the object has.
- **Fix.** The span that the object had is first recorded in the same row.
- **Dropped.** Leaving the time, and adding to what does not count: an owner of 0.5.0 does not read that, and would delete the object at once.
- **Cost.** None.
- **Test.** `a_refused_write_earns_the_objects_own_span_and_not_a_later_deploys_shorter_one`.
