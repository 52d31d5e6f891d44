# The events of an object's first write were usually lost

Found by a model tester of streams.

**How it showed.** With two metros and no fault, listeners missed the first post in 16 to 30 of 40 rooms with plain ids.

**Cause.** A plain id's first write runs at its registrar, and the object leaves in the same turn. A departure dropped the events that still waited for their commit. Any other move did so too.

**Fix.** A topic outlasts its object's departure until its events have been sent. Only then are its listeners told to ask again.

**Not done.** The next owner learns of listeners only when they ask, so its events are lost until then, as the manual says of moves. Handing them over would change the wire.

**Cost.** After a move with waiting events, listeners turn to the next owner one commit later.

**Test.** The story `an_event_that_waits_as_its_object_leaves_goes_ahead_of_the_word_to_ask_again`.
