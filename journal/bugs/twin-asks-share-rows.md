# After a put-back, two asks shared their rows

Found by a model tester, on real processes of 0.5.0. The rule is in [interruptions](../interruptions.md). The tests are in `roost-sim`'s stories.

- **How it showed.** An order was put back to before its timer, which asked its hall again. The hall sold two seats, and the order heard of one. In another script the order's deadline waited for one answer only.
- **Cause.** The timer keeps its lineage, so that its effects keep their keys. The asker's row and the hall's promise were both named by lineage alone.
- **Fix.** The asker's row counts its twins, and so does an import. A second promise gets a row of its own, and each has a digest of its callback's method and arguments, so the callbacks may run in any order.
- **Dropped.** A new lineage for the twin: an effect further on would get a new key, and charge twice. Holding the twin until the first has ended: the first may wait for a later message of the same sender. A plain queue of promises: the story's second callback runs first, and answered the wrong ask.
- **Cost.** One more read for each ask. A callback finds its promise by a short scan. An owner of 0.5.0 reads all of it, and behaves as before.
- **Left.** Twins whose callbacks have equal arguments are answered in the order of their rows.
- **Tests.** The first two in `interruptions::put_backs`.
