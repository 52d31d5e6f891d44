# Expiry counts time that only wall clocks measured

## The problem

If every machine reboots and four or five clocks jump forward alike, [the time follows them](waiting-for-the-time.md#what-is-left), and objects expire early. So do those of a metro that takes that time.
We tried to let such unmeasured time delete nothing. Neither attempt was kept.

`lifetimes/power_cuts.rs` has two runs, each with a one-time code that lasts an hour. In one the power is cut for 3,700 s. In the other it is cut for 5 s, and every clock jumps by 3,695 s.

## Attempts

In both prototypes a node noted from where to where its time had leapt as it started, and stored nothing. Each ran against 116 stories of time and lifetimes, before nodes had learned to wait for the time.

| Rule | After the jump | After the real outage |
|---|---|---|
| As built | The code is lost | It is gone, as it should be |
| Put off each older object's expiry by the leap | It is kept | **It is still valid after its hour**, and would be for nearly another |
| The same, but refuse the object's calls while it may or may not have expired | Calls are refused | Calls are refused |

Both also failed `an_outage_rings_no_timer_that_was_due_after_the_expiry`, and no other existing story.

**Putting expiry off** trades a rare loss for a wrong answer after every real power cut. An app that ends a code or a session by `expire_after` would honour it too long.

**Refusing** gave no wrong answer in either run. What follows was reasoned, not run:

- It saves little by itself. A refused object cannot be written, so it is deleted at its true expiry, unless an operator has mended the clocks and accepted the jump back by then.
- Every real power cut would last twice as long for the ids that expired in it. One that expires weeks later with no write would be refused for as long, then.
- The prototype took each long reboot for unmeasured time. A real one must tell that from a reboot beside running peers, and pass the doubt on to metros that take the time and with objects that move.
  That needs a running total in the clocks' reports, in the log's note of the time, and beside each object's last write.

## What is left

The nodes see the same disks and clocks in both runs, and the right answers differ. So any rule that answers the read is wrong in one of them, and only refusing is safe in both.
A fix is therefore possible, at the cost above or that of an operator after every power cut. Neither attempt helps timers, such as a seat's hold.

Idempotency keys already last 15 minutes by monotonic clocks, whatever the time does. A longer lifetime is still cut short by the jump. Keeping keys too long is harmless, but needs the same running total, and was not tried.

`known_bug_clocks_that_all_jump_forward_in_a_power_cut_expire_no_object` shows the loss, and `an_object_is_gone_after_a_power_cut_that_outlasts_its_span` guards against the first attempt.

## A second look

Another model tried to refute this, on paper, with a rule that holds back only the deletion. The object would read as gone, and its rows would be kept for the unmeasured span, to return if a jump back is accepted.

It gives the right answer after a real outage. After a jump it has still said "gone" of a live object, and apps act on that: a cart is filled anew, a code is issued again. To bring the rows back would then undo acknowledged writes, or make an object return that a reader saw end.
So it could only keep rows for an operator to read, which a [continuous backup](../docs/operations/continuous-backup.md) already does. The argument stands.
