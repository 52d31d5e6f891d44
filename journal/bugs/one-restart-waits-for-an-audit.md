# One restart beside a lost metro could stop a shard

**Who found it.** A model tester of the fix that makes [an audit wait](two-owners-after-lost-writes.md#waiting-after-all), on real processes. 0.3.0 does not have it.

**How it showed.** With New York down, London's nodes were restarted one or two at a time. After 24, 89 and 149 steps in three runs, one shard waited for New York's answers.

**Cause.** The restarted member won the votes of all five, which is a recovery, though four had run on. It had never seen the shard serve, so it audited. That used to cost a second.

**A wrong guess.** I first blamed a member that had missed the last change of incarnations, and wrote a story of quick restarts. It passed. The tester's logs then said `is_recovery=true`.

**Fix.** A follower that would need no audit itself tells a leader that does not serve, which then stops waiting. That takes wire version 7, so before `finish-upgrade` the wait can still need `roost recover --without-audit`.

| Not chosen | Why |
|---|---|
| No recovery while three confirmed members would vote | They may be unable to elect each other, and a recovery is then the only way on. |
| A row that says that an audit is owed | A recovery can commit, and its leader die, before it has written one. |

**Cost.** One small message for each heartbeat of a leader that cannot commit.

**Test.** `a_lone_member_that_restarts_and_wins_a_recovery_beside_a_lost_metro_serves`.
