# Sends that a callback refused shut their object

Found by a model tester. [Keeping those refusals](refusal-by-callback-vanishes.md) brought it, so no release has it.

**How it showed.** A hall's callback refused 104,000 bookings. All were kept, and the hall's clients then got 429 for each call that added work.

**Cause.** Only a refusal by the method itself looked at the limit of 50,000. When a callback refuses, the message has long been acknowledged, so no sender can be held up.

**Fix.** The turn of a `send` or a timer that leaves its answer to a callback fails while there might be no room, which holds its sender up. Each answer that the object awaits counts as a refusal to come.

**Options.** To count only refusals lets any number of sends in while a slow service has yet to answer the first. To leave refusals out of the clients' limit bounds nothing.

**Cost.** At the limit, a send is held up though its callback might have accepted it. The count of awaited answers includes receivers that owe an acknowledgement.

**Test.** `later_refusals::a_receiver_that_is_full_of_them_holds_up_the_sender_of_the_next`.
