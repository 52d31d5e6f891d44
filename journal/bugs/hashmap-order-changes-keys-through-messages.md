# A `HashMap`'s order changes effects' keys by way of messages

**Open.** The model tester of the restore fixes found it, on real processes of 9046093.

**How it showed.** A timer in the export walked a stored `HashMap`, and sent one object a message for each entry, which ran one effect for each. The old cluster did so after
the cut, and the restored one again. In two runs, 16 and 18 of 20 equal effects ran again under a new key. It held if the loop ran the effects itself, or sorted first.

**Cause.** `LineageStep::Message` leaves out the arguments, since they may hold the time. So `Descendants::next` tells one turn's messages to one method of one object
apart by their position, which is random here.

**Why no name that the sender gives can be right.** Say the old cluster sent the arguments 1 and 2, and the restored one sends 2 and 3. If they are times, the first message
must get the old first's name. If they are entries of a map that has changed, it must get the old second's. The restored node sees the same in both. These were
reasoned through, and none was built:

| Name a message by | It breaks |
|---|---|
| Its position, as now | Any walk of a `HashMap` |
| Its arguments | Messages that hold the time |
| Its rank by arguments | A list that lost a late entry in the restore, which is right today and on d031bd6 |

Sorting only what looks shuffled does not help. A list of 5 and 3 is one order of a set, so it must get the names that 3 and 5 get. Each list may lose its late entry in the restore, so
each message must be named as if it were alone. That leaves only its arguments. We also thought that the order could not be pinned, which [was wrong](../what-no-design-prevents.md#messages-in-a-hashmaps-order).

**What the receiver could do.** Siblings need different names only so that *equal* effects get different keys. So they could share a name, and the object that runs an effect could count the equal ones.
There are three spans for which it could keep the counts:

| Keep the counts | Trouble |
|---|---|
| For good | It is right, but each effect that descends from such a message leaves a row that outlives deletes and is exported. A timer that repeats leaves one each time. |
| For a while | A sibling can come any time later, by a timer or as failed work. It then gets a key that has been used, and a real charge is swallowed, with no restore at all. |
| Until the turn's last message is handled | It is bounded, but mends only the first hop: a receiver that passes each message on to one object has the same bug. Messages must say which is last, and discarding that one must still drop the counts. |

**The attempt.** The first and the last were built as prototypes, in `Owner::apply`, with a row for each count. Neither dropped its rows, which makes no difference to keys.
In the simulator a timer walked a set of 20, straight to the object that bills or by way of one that passes each message on. Of 20 effects, so many ran again under a new key:

| Names | Straight | Passed on |
|---|---|---|
| By position, as now | 19 | 19 |
| Shared, with counts until the turn's last message | 0 | 20 |
| Shared, with counts for good | 0 | 0 |

Neither was kept.

- **Until the last message** fails at the second hop. The object between must number what it passes on, in the order in which it came, since the next cannot know which is last.
  By reasoning, a callback of `ask` is a second hop too.
- **For good** gives the right keys, and left 20 rows for 20 effects. No moment is safe to drop one, since no object knows that no sibling is left anywhere. The prototype kept them among the
  object's data, where a delete removes them, and an equal effect after that would get a used key. To be right they must outlive deletes and expiry, so an object that has run such an effect
  could never retire, and a repeating timer would grow its object without end. That would harm plain use, to mend what takes a restore and an unsorted loop.

Dropping them safely needs a count of the living descendants of a turn, across shards, moves and exports. That was not tried.

**Test.** `known_bug_effects_keep_their_keys_whatever_the_order_of_the_messages_that_led_to_them`, in `stories/repeated_effects.rs`.

## A second look for one simple rule

Names by arguments are right if the order is random, and names by position if it is not. So we looked for a way to tell which. Neither was built.

| Way | Why it fails |
|---|---|
| Run the turn again, and see whether the order changes | Two messages come in the same order every other time. To be sure takes about 30 runs of every turn that sends two, and a wrong guess in either cluster changes keys. |
| Note whether the turn made a `HashMap` | Any library may make one. A message that holds the time would then lose its key, which is right today. |
