# An export that was slow to read a backup said that it lacked writes

**Who found it.** CI, once, in `the_backup_follows_the_time_when_it_is_set_back`, on a host that withheld up to half of the processor time. Each command that read the store took about 7 s.

**How it showed.** `roost export --at latest` marked its file with `lacks_writes_until`, so an import would have asked for `--accept-loss`. No shard was behind: each entry on the cluster's disks notes what had been shipped, and in the minute before the failure none was more than 4.1 s from its own stamp. The mark needs 10 s. A large bucket on a slow link would do the same.

**Cause.** The mark compares the last time that all shards have with the last entry of any. The export took the first from one listing and the second from a later one, and the store grew in between. So its own slowness counted as the shards' lag. One listing has the same flaw, since the shards that it visits first seem behind those that it visits last.

**Fix.** `Reader::latest` seeks the last entry first, and the common time after that. A store only grows, so the two are apart only if a shard really was behind. The export uses that one answer.

| Option | Verdict |
|---|---|
| Have the test wait until the export is whole | It hides a false claim of loss |
| Take both from one listing | The error is then as long as a listing |
| Add the listing's duration to the 10 s | It would hide a real lag on a slow link |

**Wrong guess.** That a node's shipping had lagged, or that its stamps were still an hour ahead. The disks ruled out both.

**The same mistake elsewhere.** `roost backup stop` gave the store 15 s, and its own reading counted. It could then say that a whole store might lack writes. Now a read that has begun may end, within 45 s in all.

**What it costs.** `get`, `restore` and `changes` list the store once more for `latest`. A stop beside a store that hangs fails after 45 s, not 15.

**Tests.** `continuous::slow_readers`, and `shards_that_keep_pace_do_not_seem_apart_for_being_listed_in_turn`. The test that CI failed is unchanged.
