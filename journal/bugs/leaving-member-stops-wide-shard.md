# A leaving member stopped a wide shard

**Found by** a model that paused a real cluster's processes for about a second at random, in `lost_metro::a_removal_does_not_wait_for_the_shards_of_a_metro_that_is_down`. It failed nine times in nine.

**Cause.** A metro was down, so each wide shard had three members, and one of those was being removed. That node left its ordinary shards first, and a node in none of those gives up its time.
A new leader of a wide shard serves only once three voters share its time, and replaces members only while it serves. So after any election the shard committed its first entry and then stood still until the metro returned. Nothing was lost, but plain ids and the configuration were out of reach.

**A wrong guess.** The stuck leader was a lone site whose fellows had all died, so we first blamed `is_confirmed`. A story of that passed with no fix.

**Fix.** A leaving node keeps its time until it has left its wide shards too. It gave the time up so as not to bring an unchecked one into another shard, and a leaving node joins none.
We did not let a leader replace members before it serves, since it learns of confinements only by serving.

**If that node restarted,** it kept no time, and the shards stood still even after `roost recover`. Now a node that has only wide shards left goes by its four nearest sites, as it did while it had shards of its own. They do not go by it.
Going by the wide shard's voters would be simpler, but it could make a third voter for a metro whose time is wrong. Carrying the time across a restart would not outlast a reboot.
The restart still needs `roost recover`, as does that of any third member beside two dead ones.

**Test.** `wide_shards::a_wide_shard_serves_again_though_one_of_its_last_three_members_is_leaving`, and the story that follows it.
