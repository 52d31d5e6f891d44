# Work that fails is kept, in order

## The problem

A message had one try. If the receiving build lacked its class, its method or one of its arguments, or its handler panicked, the
failure was its reply. Larkspur's checkout takes any failure of `sell` for a lapsed lock, so a deploy cancelled paid orders, and a
message with no callback vanished. An effect's attempt was counted before it began, so a crash could use up the only one. The
simulator's check knew that and excused it.

Ten stories were written before any change. Nine failed. The tenth shows that a refusal is final, which was already so.

## What was chosen

The alternatives were weighed on paper, and not built.

| Question | Chosen | Instead of | Because |
|---|---|---|---|
| Where failed work is kept | In its object's agenda, with a record beside it | A queue of dead letters in the shard, or in one place | Rows of an object already move, fail over and are exported. Only a small index belongs to the shard |
| What a panic holds up | Its sender's later messages | Nothing | Messages are promised in order. If `unlock` passed a failed `lock`, a retry would take the seats off sale again |
| | | The whole object | One bad message would stop a hall |
| What the sender hears | Nothing until the message ends | The failure, with the message kept too | The checkout would refund, and a retry would then sell the seats |
| How a fix is noticed | A new owner tries again at once | Comparing builds' names | A fix may change nothing that a name covers, and a new build always means a restart |
| An effect whose callback heard `effect_failed` | Ended, without its arguments | Kept for a retry | The callback has acted on the failure. It would also keep a card |
| A callback that fails on a deleted object | Is kept. At first a refusal ended it, which [lost work](bugs/empty-objects-callback-vanishes.md) | Dropped with the object | A deleted checkout still owes a refund, and a bad build must not lose it |

The price is that a message whose input always panics holds up its pair of objects until somebody discards it. Hence the alert.

Withholding the batch's acknowledgement bounds the receiver for nothing: the sender has one batch under way. The sender's own backlog
was bounded only against requests, so a timer could have filled a disk. Timers and messages are now put off at twice that limit. At the
same limit, a ring of objects that requests had filled would wait for each other for ever.

A shard's leader keeps the sum of its index in memory. While that is zero, no task reads or writes a row more than it did, and a move
reads one.

## The same kind elsewhere

- A node's 1,024 places for effects: the wait for one counted towards the timeout, so an attempt could end before its handler began.
- An effect with no handler, unreadable arguments or a panic used up attempts as if the outside service had failed.
- A timer that had backed off could wait ten minutes after the fix.
- An object could expire while the message that would have renewed it waited, or with a timer that a rollback could not run.
  A timer whose handler fails still does not keep its object, or a bug could keep data beyond its time for good.

## Wrong guesses

The first version backed off by all tries. But a new owner adds a try without waiting, so after a bad build and a few failovers one
ordinary error from the payment server would have cost ten minutes. Errors now have their own count.

It also took "at once" to be safe for a timer that had already been due. But a failure does not advance an object's time, so a new
owner's may be earlier, and one random run in 1,500 rang a timer early. The record now holds when the work was first due.

For the same reason a retry that was planned while most clocks were days ahead stayed days away once they were put right: two runs in
2,000. An effect's wait now stores the time that it counts from, and so does that of a task which ran over a minute late.

## Checking

In half the simulator's storms that have diarists, most nodes lack or panic in one kind of their work until they restart, and in half
of those an operator retries and discards meanwhile. The first 600 seeds had 500 such nodes, 297 retries by hand and 111 discards. A
Larkspur order is stopped at each of its nine steps in turn. It is sold if the fix comes in time. If a lock lapses first, it is sold or
refunded, once.

## Left

Work of an object whose schema is newer than its owner's build is not tried at all, so it waits without being listed or counted.
