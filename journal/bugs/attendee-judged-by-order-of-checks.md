# The rehearsal puts good attendees out, and lets banned ones stay

**Open** in its second case. The first is [fixed](refused-attendee-stays-present.md). A model tester found it, on real processes of a build of 0.6.0.

**How to show it.** `join` refuses a token with a ban, and any newcomer once the doors are shut. Ann attends, and the doors are shut.

- If the ban is checked first, renew her token or kill her gateway. `on_leave` runs and she cannot return, though she was never banned. 0.5.0 keeps her.
- If the doors are checked first, give her a token with a ban. She was still present 25 s after her last good one, as on 0.5.0. So [the earlier fix](refused-attendee-stays-present.md) is partial.

With the doors open, both cases come out right.

**Cause.** `Presence::judge_claims` guesses why the method refused from `has_read_claims`. It also rehearses when the claims are those that she joined with.
