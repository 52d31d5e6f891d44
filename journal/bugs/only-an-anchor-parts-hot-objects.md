# Hot objects stayed on one thread wherever their shard was led from next door

**Who found it.** The full size on seed 8312, whose near writes had a p99 of 1.2 to 1.9 s. A model traced it.

**Cause.** Slow links sent the lead of Amsterdam's busy shards to a neighbour 80 ms into the sale. Parting hot objects takes 100 ms, and only a shard's anchor was allowed to do it. So a seat map and its queue shared one thread, which answered 30,000 of their 49,000 calls a second. A lost site has the same effect on the shards that it anchored.

**Wrong guess.** That it followed a move. The links healed as the load ended, the objects were then parted, and a new owner answered the old retries.

**Fix.** Any leader parts hot objects. In the tracing model's trial, over 1 s and with ids that collide, that took the p99 from 1,906 ms to 10.7. A wider margin for refuges gave 11.1 ms, but failed four stories of slow links and does nothing for a lost site.

**What was left.** Heat was still booked to a shard's anchor, and a refuge was chosen whatever its load. [Both are fixed](../hot-objects-stay-apart.md).

**Test.** `hot_spots::so_they_do_where_another_site_leads_their_shard`.
