# Three commands did not say what they had left open

**Found by** models' reading. A test on real nodes then showed each.

| Command | How it showed | Now |
|---|---|---|
| `roost finish-upgrade` | It succeeded though a node had stopped since it answered, as one does for a rollback | It asks every node again at the end, and fails with the names of those that may be shut out |
| `roost key remove`, `roost tenant remove` | With the ledger out of reach, it said only that | It says that nothing was removed, and that the tokens may still work |
| `roost remove` of a dead node, beside a lost metro | It failed with no word of the fence | It says that the certificate stays good |

**Cause.** The first ignored which nodes had not heard its news. The others named what had failed, and not what followed from it.

**What is left.** None of these closes the gap itself.

- No command can keep an operator from rolling a node back between its answer and the raise.
- No key can be revoked without the ledger. A revocation could spread as blocks do, which was not tried.
- A fence cannot be undone, and a dead node may hold a stopped shard's last copy. So only `roost declare-lost --force` revokes its certificate at once.

**Cost.** One more call of each node in `finish-upgrade`.

**Tests.** `an_upgrade_is_not_called_finished_if_a_node_stops_meanwhile`, `a_removal_that_cannot_be_recorded_says_that_the_tokens_still_work` and
`a_removal_does_not_wait_for_the_shards_of_a_metro_that_is_down`. Each failed before its fix. The first stops a node, and does not start an earlier release.
`known_bug_no_version_is_raised_past_a_node_that_has_stopped_since_it_answered` shows the gap in `finish-upgrade`. A promise on each node's disk would only shut the earlier release out sooner, and also after a command that then failed.
