# A shorter `expireAfter` deleted objects that had been given longer

Found by the model tester of releases.

**How it showed.** An object was written under a span of 10 s. Deploys raised the span to a day, and then lowered it to 15 s. The object was gone after 15 s, though a shorter span is to apply only from the next write.
A rollback of a longer span did the same.

**Cause.** An object lasted for the longer of two spans: the running release's, and that of its last write. One that came and went between them was recorded nowhere.

**Options.** None was measured.

| | Why not |
|---|---|
| Change the manual to the real rule | A weaker promise |
| Have each leader rewrite its objects when a span grows | A write for each object. A leader that skips that deploy, or an object that moves past the walk, still loses the span |
| Store a deploy number with each write | A new row format, and the numbers mean nothing in the cluster that imports them |
| **Record in the app each span that a deploy cuts short, with the time** | Chosen |

**Fix.** The node that records a deploy compares it with the releases that run, so it also sees those that 0.3.0 deployed. It adds the spans that end, with the cluster's time and any trial's share.
An object gets the longest that ended after its last write. Exports carry the list, and a whole import records it before any object.

**Cost.** The charter has a new format. Until `roost finish-upgrade`, a new release that adds or shortens a span is refused, unless a node of 0.3.0 takes it. [A rollback is not](rollback-refused-during-upgrade.md). Spans that 0.3.0 cut short are not known.

**Tests.** `a_shorter_span_leaves_an_object_what_it_was_given_since_its_last_write`, and those of `past_spans.rs`.
