# Parted objects met again as they followed their users, and were then too large to part

**Who found it.** A model that reviewed the design, with a probe in the simulator.

**How it showed.** Two hot logs of 12 MB followed their users to London, and 17% of their calls failed from then on.

**Cause.** A move for demand went to the shard that the id hashes to, which has the same position in every site. The move that would have parted them again cost more than the ration, and was never retried.

**Fix.** A hot object keeps its distance from its first shard as it changes site, and avoids shards that are known to be hot. That cannot help objects that come from different places, or are large before they turn hot. So a move out of a thread that stays behind with its calls is not rationed.

**Cost.** A request vouches only for its object's first shard. So a parted object needs an invitation to follow its users, which is one more round trip.

**Tests.** `hot_threads::parted_objects_stay_apart_as_they_follow_their_users` and `large_objects_share_a_thread_only_while_it_keeps_up`.
