# Two calls that crashed shut a method for everyone

**Found by** a model tester of [crashing handlers](../crashing-handlers.md). The first fix covered only users' own calls.

**How it showed.** A visitor sent a public route two requests whose trusted calls aborted. Every other caller of that method on that object then got 500 `blocked`. Two crashes in the route itself,
two watches by one user, and two calls by one server did the same.

**Cause.** A block widens as crashes add up, and a crash that named no user counted against everyone.

**Fix.** Every crash that has a caller names it: a server by its token's subject, and a visitor by its address. The owner cannot know who is behind a trusted call or a watch, so the gateway says so.
If such a call does not end with an answer, the gateway looks out for its crash for 10 s, even if the client has left, and adds the asker to the list of blocks. It also refuses that asker from then on.
Release 0.3.0 ignores the new member of the list, and a crash blocks only its own build.

| Option, by reasoning | Against it |
|---|---|
| Never widen a block | Varied calls would restart nodes for ever, which harms every tenant |
| Let a wide block lapse | The same caller renews it |
| Send the asker with each request | A new member in every call, for the sake of a rare one, and nothing until `finish-upgrade` |

**Cost.** A call that crashed for one server runs again for the next, so it can restart one more node. Each trusted call and each new watch keeps a copy of its name while it waits, which was not timed.
Between a crash and the gateway's word, the crash counts against everyone for a moment.

**What is left.** A server that passes on bad calls is blocked for all its people, since nothing tells them apart: `known_bug_bad_calls_that_a_server_passes_on_shut_no_object_for_others`.
Crashes that no gateway sees count against everyone: those of timers and messages, and of a watch that was already running. [Several callers](two-callers-block-everyone.md) and [a gateway that restarts at once](restarted-gateway-forgets-the-asker.md) have files of their own.

**Tests.** `nor_do_one_servers`, `nor_do_one_users_watches` and `nor_do_one_visitors_in_a_trusted_call_or_in_a_route`, on real nodes. Each failed before the fix.
