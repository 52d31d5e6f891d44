# A deleted queue's mail let its buyers into a new hall

Found by a model tester of the clients. d031bd6 has no guard.

- **How it showed.** A sale's hall was deleted, its queue admitted two buyers and was deleted too, and `create_guarded` made the id again. In 26 to 38 of 60 sales, a user who was in no queue held a seat.
- **Cause.** A page of buyers did not say which hall it was for. One that was under way reached the new hall, which then had no reason to ask. The earlier fix had `create` clear what had come before it, and so missed what came after.
- **Fix.** Each hall has a serial, made from its version, which no other life of the id has. A hall takes only pages that name it, and answers any other with its serial. Only a queue that still exists hears that, and starts again from the front. An id with no hall keeps nothing.
- **Elsewhere.** The tester's lead was right by the code: an answer to a deleted queue's page could raise what a new queue showed. Every callback between the two now names the life that asked, but for [one that need not](deleted-queue-starves-admit.md). Rolls were told apart by their time, which two can share, and now have serials too.
- **Test.** The story `a_deleted_queues_mail_admits_nobody_to_a_new_hall`. The stale answers have no test of their own.
- **Cost.** A roll's first page is always turned away, so a hall's first holds wait one more round trip to its queue. `create` writes one more row. Not measured.
