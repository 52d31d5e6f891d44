# What the backup may believe of its store

## The problem

A model tester put a mock in front of SeaweedFS, and an expiry rule on a folder.

- A listing of `erased/` that was cut short, or was a proxy's page, passed for the whole. The export had the erased object, and exited with 0.
- A rule that expired files at six times `--keep` took only `roost-backup.json` and the charters. With about 200 bases and log files intact, nothing could be read or shipped.

Sealing proves a file's contents. It says nothing of listings, of absence, of a write, or of what must stay.

## Answers

`object_store` 0.14.3 goes by the status. Its listing has only optional members, and it never reads `IsTruncated`.

| Option | Verdict |
|---|---|
| A marker file that each listing must end with | No. Every folder would need one, no existing store has them, and a 404 or a PUT is not covered |
| Our own S3 client | No. Signing, retries and credentials are the library's |
| **Check each answer under the client, against its request** | Built. A listing must have S3's root, the prefix that was asked for, and a token if it is cut. A 404 must say `NoSuchKey` or `NoSuchBucket`, and a PUT's answer must be empty |

A store that pages only in the first version of the API now gives errors from its thousandth file in a folder. It gave silent gaps before.

## Erasures

A missing log file shows as a hole, but a missing erasure showed as nothing. So each name is also in one sealed index, and a reader takes both. To require the index would have shut out every store of an earlier release. Leaders write it for those.

A model tester removed each file in turn, and found two ways past the index. Of eight erasures at once it lacked one, since each writer stored what it had listed before. Now each lists again after its write, until nothing is new. It also lacked the erasures of 0.4.0's command for up to a day. Now each node writes it at its first review, and again after `finish-upgrade`.

## Expiry

| Option | Verdict |
|---|---|
| Tell operators to exempt some prefixes | No. The default would stay unsafe |
| Rewrite every charter and erasure daily | No. A charter is 1 MB at 240 sites, and each change of the configuration makes one |
| **Rewrite the identity, `stores`, the index and the present charter** | Built. An earlier charter is then as old as the last files that name it, give or take a day. It costs each node one listing for each review |

For a store that a rule has already damaged, commands take a charter in place of the identity, and `backup start` writes the identity again if the key opens a base there. Leaders never do: to them it may be a bare mount point.

**What we had missed.** The test of that repair never saw a restorable time again. The last bases named the lost charter, and a leader's review did not look at charters, so it took no new base for a day. It does now.

## Old files that are missing

The patrol read what was listed, so it could not miss anything. It now follows the log from each base to the next, and looks for each charter. A review marks the hole that it mends, so that one gap raises one alert. A gap that 0.4.0 mended, or a spell in another store under it, raises one more after the upgrade.

## Real buckets

Scripts that a model wrote against SeaweedFS 4.18 and nginx showed four more things that we had assumed.

| Found | Options | Now |
|---|---|---|
| One clock that was 20 minutes fast stopped the whole backup, since S3 refuses such a signature | Hand the node's shards over: it moves writes for the backup's sake. Sign by cluster time: commands have none, and the cluster may be wrong too | A refusal's `Date` sets an offset, and the request is signed again. The client takes no time, so that is our own code. A test holds it to the client's signature |
| nginx's limit of 1 MiB passed the probe of five bytes, and stopped the backup at the first rush | Smaller files after a 413: one entry can still be 16 MiB | `backup start` tries 32 MiB. After 10 s it only warns, since narrow links must still work |
| A bucket with versioning kept all that retention deleted | Delete each version: object locks forbid it, and that is why people want versions | The start warns, and the manual gives the rule |
| With no system authorities, not even plain HTTP opened | | Built-in roots, and `AWS_CA_BUNDLE` |
