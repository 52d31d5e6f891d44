# A deploy dropped events, or showed users those from before it

A model tester of streams found the first, and read the second in the code. A test confirmed it.

**How it showed.** While one tenant deployed 15 times, another's listeners missed up to 2 of 1,241 events. And after a deploy had opened a topic to users, a user's first result held the events that only servers could hear.

**Causes.** A node threw away a batch from an owner that knew of a later deploy, since that might have closed the topic. And all a topic's listeners shared one feed, which keeps the latest events.

**Fix.** A batch names the deploy of the code that made its events, and waits until the node has that deploy. Listeners share a feed only with those who came under the same deploy of their app, and that feed takes nothing older.
Emptying the one feed at each deploy was rejected, since its listeners would lose what they had not yet been sent.

**Cost.** A node renews a topic once for each deploy under which it still has listeners. An owner of 0.3 names the latest deploy that it knows when it sends, so it can still pass on the last few milliseconds of events.

**Tests.** `a_batch_waits_for_the_deploy_that_made_it` and `a_user_is_shown_no_event_from_before_a_deploy_opened_its_topic`.
