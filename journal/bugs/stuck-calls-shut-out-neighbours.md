# A crowded object that runs its timers gets its neighbours refused

**Who found it.** A model tester, on real processes.

**How it showed.** A hall had four times the calls that it could serve, and then two seconds of timers. Nine in ten calls of the quiet objects in its shard got 429, though the owner answered the rest in 5 ms.

**Cause.** The hall's calls waited behind its timers for up to 3 s, and kept their places in each gateway's window. With few answers the window shrank to one or two places.
A quarter of a window was for calls that pass the held ones, which is none of so small a window, and the hall's own calls could take those too.

**Fix.** `route/places.rs` shares out the passing places by object.

- At least four objects may have passing calls, and each of them may have two. One has more only while more places than that are free.
- Calls of a high priority are counted apart, with at least eight objects. They used to share the places with a crowd.
- A held call that is about to be shed is first asked whether it can pass by now.

**A wrong guess.** The first fix let an object pass only while it had fewer places than were free, so that it could take half at most. A story passed, and real processes still refused a quarter of the neighbours' calls.
The hall took its half of a large window, which then shrank under those calls. So an object's first calls now depend on the number of other objects, and not on their calls.

**Cost.** A full window lets in up to eight more plain calls from each gateway. A calm call pays nothing.
Four crowded objects could still fill the places, which was [fixed later](several-halls-shut-out-neighbours.md).

**Tests.** `so_it_does_while_its_calls_are_stuck_behind_its_timers_and_so_do_two_such` in `stories/windows.rs`, and the unit test in `places.rs`.
Two stories filled a window of one place with one call. They now fill it with five, and assert the same.
