# A confinement returned while older copies were still outside it

Found by a model's reading, and shown only in the simulator.

**How it showed.** A plain id was written and then confined. Two seconds later its registrar's five members, on another continent, still had the value. And a node that was cut off kept its snapshot copy after the order had returned.

**Cause.** A first write [runs at the registrar](../birth.md) and leaves through its outbox, whose acknowledged records are removed with the next entry or after 10 s. A stale snapshot copy is kept for 10 s too. The order waited for neither.

**Fix.** A leader cannot tell which nodes hold copies, since holders pass them on, and it could not reach one that is cut off. So the order waits until they have all gone by themselves, which takes 18 s with some slack.

That is longer than the core keeps a request. The owner therefore only counts the time, and an inspection shows what is left as `exposed_for_ms`. The node that took the order waits that out.
A fixed wait at that node would have been simpler. But the Rust client gives an attempt 6 s, so each of its retries would have begun the wait again. A new leader does begin it again, since the count is only in memory.

An object with no data does not wait, nor does a confinement that shuts out no site.

**What is left.**

- Rows that have been removed stay in the files of the log and the store until those are overwritten.
- A member of the object's old shard or its registrar that is down or cut off keeps its rows until it returns. No wait could bound that, so [the order now fails](confinement-ignores-absent-member.md).
- A node of 0.3.0 neither counts nor waits, so during an upgrade the order may return early.

Confining an id before its first write avoids all three.

**Cost.** 18 s for each such order. The Rust client meanwhile tries up to four gateways.

**Tests.** `stories/confinements.rs` shows that the time is enough. `confining_an_object_with_data_returns_only_once_no_copy_can_be_outside` shows that a real order waits for it.
