# A join within a second of the pace did not guard a hall that was created in between

Found by a model tester of the second fixes to the edge. d031bd6 has no guard at all.

- **How it showed.** `pace` of zero, `create`, a `join` and an `admit` came within one second, as from a script. A user who never joined held seats 8 s later.
- **Cause.** The queue looked for its hall once a second at most, and dropped a search that came sooner.
- **Fix.** [A hall never guesses](../halls-never-guess.md): it asks its queue at a user's first hold, which waits for the answer. The queue now looks only once.
- **Test.** `a_hall_created_just_after_the_pace_is_guarded_from_the_next_join`.
