# Calls overtook a due timer that took over 8 s

Covers `fix-queues4/slow-timer-overtaken`, found by the model tester of the fixes to queues. [The fix for hung turns](k29-hung-turn-holds-object.md) caused it.

**How it showed.** The timer that closes an auction took 10 s. It was abandoned at 8 s, four bids were accepted after the close was due, and it closed at 21 s.
In the last release the bids wait or are refused.

**Cause.** An abandoned timer, message or callback became failed work, which holds no call back. That fix knew of this, and wrongly listed it as a cost, like that of a
panic. But a slow handler has not failed. Such work also failed at once, without running, while an abandoned turn with its arguments still ran.

**Fix.** Only a request's turn is abandoned, or refused for being like one that hangs. Other turns keep their object until they return, and their result always
counts. After 8 s they are only *overdue*: the log and `roost_stuck_threads` name them, and another thread takes their place for the method's other objects.

**Options not taken.** A longer limit only moves the wrong answer. To abandon the turn and keep its place frees nothing, and runs the work twice.

**Tests.** `no_call_passes_a_slow_timer` and `no_call_passes_a_slow_message`, on real processes.

**Cost.** Such work that never returns holds its object again, as in the last release.
