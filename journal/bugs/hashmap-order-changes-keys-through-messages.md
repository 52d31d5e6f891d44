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

**Left to try.** The receiver could number equal effects itself, in place of the sender. It would have to store a count for each chain, with nothing to say when to drop it.

**Test.** `known_bug_effects_keep_their_keys_whatever_the_order_of_the_messages_that_led_to_them`, in `stories/repeated_effects.rs`.
