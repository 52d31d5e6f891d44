# The rehearsal puts good attendees out, and lets banned ones stay

The fix of its first case is [elsewhere](refused-attendee-stays-present.md). A model tester found it, on real processes of a build of 0.6.0.

**How to show it.** `join` refuses a token with a ban, and any newcomer once the doors are shut. Ann attends, and the doors are shut.

- If the ban is checked first, renew her token or kill her gateway. `on_leave` runs and she cannot return, though she was never banned. 0.5.0 keeps her.
- If the doors are checked first, give her a token with a ban. She was still present 25 s after her last good one, as on 0.5.0. So [the earlier fix](refused-attendee-stays-present.md) is partial.

With the doors open, both cases come out right.

**Cause.** `Presence::judge_claims` guesses why the method refused from `has_read_claims`. It also rehearses when the claims are those that she joined with.

| Option for the second case | Verdict |
|---|---|
| Refuse a token with other claims if the method cannot judge it | Services put ids and nonces in each token, so every renewal behind shut doors would be a leave |
| Compare only the claims that the method used | It is given them all at once |
| Keep all that the join read, ranges too | A room of n attendees that counts them would hold n² rows |
| **Keep the join's time, and 1 KiB of the rows that it read by key** | Built |

**Fix.** If the present state refuses both tokens alike, both are rehearsed again with those rows put back, at that time. Only a difference between them refuses the new one.

A model tester then showed that this put out a good attendee, whose token had moved on with a row or the time, such as a session's number. So before a refusal, the new token is tried on each mix of then and now, over the time and the first four rows that have changed. That costs a refusal up to 31 more rehearsals.
One that has moved on with the very thing that shuts the doors is still refused. The test is `a_token_that_has_moved_on_with_a_row_or_the_time_is_good_behind_shut_doors`.

**What stays.** A refusal that rests on a range or on rows that did not fit still hides a ban, and so does any after a migration. Nothing is kept before `finish-upgrade`, since 0.5.0 would not touch such a row.

**Cost.** The row of an attendee whose method read claims grows by those rows. A further connection behind shut doors takes one or two more rehearsals.

**Test.** `a_ban_takes_hold_though_the_method_refuses_newcomers_before_it_reads_claims`.
