# The feed gave a put-back's rows twice

Covers W5. Listed by the model that wrote the feed.

**How it showed.** In the simulator, a new cursor within a large put-back got rows as present and again as written. An object that was put back during its move, and written as it arrived, was cleared a second time. The state was right, but a consumer that counts was not.

**Cause.** A cut has the staged rows as the object's own, and the log then shows them being placed. And a move's last changes carry the put-back's clearing, which a higher version made look new.

**Fix.** The cursor keeps the digests of staged rows that its cut gave, until the last is placed. Versions alone would not do, since later writes share the last entry. For a move that clears, it keeps the keys' digests. If the arrival's entry names them all, only what differs is given.

**Tests.** `a_cursor_that_begins_within_a_large_put_back_gets_no_row_twice` and `an_object_that_is_put_back_while_it_moves_is_cleared_once`.

**Cost.** About 20 bytes of cursor for each such row, for seconds. 0.5.0 ignores the new properties, so the format stays.
