# A sale's hall was born on another continent

Found by a model tester of the second fix to Larkspur's guard, which caused it. No release had it.

**How it showed.** Of 24 sales that were opened in New York, about 11 had their halls born in London, and a first hold took 100 ms in place of 5.

**Cause.** To spare buyers who were admitted before the opening, the route started the queue's guard before it created the hall. The queue's message was then the hall's first write, and a message has no site to be born in.

**Fix.** The route asks the queue whether anyone is in, creates the hall, and only then starts the guard.

**Test.** `the_hall_of_a_sale_is_born_in_the_metro_that_opens_it`. It was not run without the fix, and no tester has tried the fix.

**Cost.** If a queue is already paced and admits its very first buyer during the opening, the hall may refuse that buyer until the queue's first message arrives.

**Since then** [the hall asks its queue](../halls-never-guess.md), and holds wait for the answer. That closed the windows above.
