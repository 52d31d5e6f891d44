# Deletes kept a queue's `admit` waiting until it failed

Found by the simulator, as seed 770036 of c4516a31. No release has it.

- **How it showed.** A queue was deleted twice within 0.2 s, and more often later. Every `admit` was postponed from 1.47 s to 4.8 s while joins were served, and some ended as `Unavailable`.
- **Cause.** A queue [admits nobody until it has heard whether it has a hall](admitted-buyer-refused-by-guarded-hall.md), and took only the answer to its own question. The first answer came at 1.88 s and was dropped, since two deletes had passed.
  The later questions had waited behind the first, and then met a failover and more deletes. So the guess that an answer had been lost was half right: it had come, and been thrown away.
- **Fix.** A queue that has asked takes any answer. "No hall" is safe because a hall's answers and questions reach the queue in order: a hall that was created since has yet to be told anything, and will ask this queue. "A hall" only begins a roll.
  An `admit` that would let nobody in does not wait at all.
- **What stays.** A delete still makes a queue forget its answer. So an `admit` can fail while the hall's id is out of reach, or if each answer meets a delete before the call's next try.
  A random story has met that once in 25,000, and `known_bug_a_lone_admit_is_answered_though_its_queue_is_deleted_between_all_its_tries` shows it.
  An answer that outlived a delete would bring the deleted queue back. To run a postponed call again right after its object's next write would make it rarer, but a delete can still come before the answer. That was not built.
- **Test.** The story `a_queue_admits_though_each_of_its_lives_is_shorter_than_a_round_trip_to_its_hall`.
- **Cost.** None.
