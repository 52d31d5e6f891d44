# A hall that is deleted and created again is not guarded while its queue is closed

**Open.** Found by a model tester of the second fixes to the edge.

**How it showed.** A sale was opened by its `POST` with a pace of zero. Its hall was deleted and made again by `create`, with more seats. After a `join`, a `pace`
and 5 s, a user who never joined held seats. The manual says that guarding starts at the next `join`, admission or `pace`. With a `POST` in place of `create` it holds.

**Cause.** The queue still has its roll, so `seek_hall` does nothing, and `send_news` sends only if there is a new admission. The fix in b57c76e missed this.

**d031bd6** has no guard at all, so anyone holds seats there too.

**A fix.** Not tried. An empty page from `send_page` would reach the new hall, but one for each join would double a rush's messages.

**Test.** `known_bug_a_hall_that_is_created_again_is_guarded_from_the_next_join_or_pace`.
