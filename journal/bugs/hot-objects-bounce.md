# Hot objects bounced between sites, and then stayed overloaded on one thread

**Who found it.** A model tester of the system's limits.

**How it showed.** Three objects of one shard had steady buyers, most of them in their site. They made 30 moves a second until the ration was spent. Then they shared a thread for good, and 19 to 44% of their calls got 429.

**Cause.** A node with a heat of 0.35 sent hot objects to sites up to 1 ms dearer. Only being hot kept an object from settling back, and its heat was unknown on arrival. So its first call sent it home, to the shard that its id hashes to. No rule counted either move.

**Fix.** [The rule of 0.35 is gone](../hot-objects-stay-apart.md), and objects part within their site. Every move is followed by a rest, which outlasts the first measurement. A hot object that settles picks a shard by heat.

**Cost.** A sale's objects now share their node's driver unless that is full.

**Tests.** `hot_threads::hot_objects_whose_users_are_mostly_in_their_site_are_parted_once_and_stay_in_it`, and `an_object_that_its_site_has_no_thread_for_goes_next_door_until_it_has_one`.
