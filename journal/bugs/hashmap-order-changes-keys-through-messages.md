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
each message must be named as if it were alone. That leaves only its arguments. Nor can the order be pinned: the standard library seeds each new table differently.

**What the receiver could do.** Siblings need different names only so that *equal* effects get different keys. So they could share a name, and the object that runs an effect could count the equal ones.
This was designed and not built:

| Keep the counts | Trouble |
|---|---|
| For good | It is right, but each effect that descends from such a message leaves a row that outlives deletes and is exported. A timer that repeats leaves one each time. |
| For a while | A sibling can come any time later, by a timer or as failed work. It then gets a key that has been used, and a real charge is swallowed, with no restore at all. |
| Until the turn's last message is handled | It is bounded, but mends only the first hop: a receiver that passes each message on to one object has the same bug. Messages must say which is last, and discarding that one must still drop the counts. |

The last is the one left to try. It needs new kinds of message, task and row.

**Test.** `known_bug_effects_keep_their_keys_whatever_the_order_of_the_messages_that_led_to_them`, in `stories/repeated_effects.rs`.
