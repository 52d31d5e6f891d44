# A crowd on a hall gets checkouts refused, on every node

**Who found it.** A model that measured [a flood](../crowds.md) on real processes with client threads.

**How it showed.** In half of the runs, a tenth to a third of the checkouts got `overloaded`, for 5 s on end. They have a high priority, and their own nodes and shards were calm.

**Cause.** A checkout sends the hall a message, and a receiver with over 4 s of messages has their senders refused. It foresaw that wait from the pace of the last second.
While its thread took in and shed a burst of 3,600 calls, it handled under 20 messages a second. So it foresaw 12 s, where the messages that were looked at had waited 1.4 s at most.

**Wrong guesses.** That windows were lifted too soon, and that a pause in one message let thousands of calls pass the next. Both happen, and to mend them got no more payers in. A log of the forecast showed the cause.

**Fix.** If calls have waited beside the messages, the pace is the best of the last two seconds. No payer was refused in eight runs, where four of eight runs beside them refused some.

**Cost.** A real flood of messages to an object that also has calls is slowed a second later.

**Test.** `a_crowd_that_stops_messages_for_a_while_foretells_nothing_unless_it_goes_on`, in `mail_queue.rs`.
