# Continuous backup, in detail

This is how it worked at `adbfe750`, when these details [left the manual](../short-manual.md#the-second-cut). The code has the present values.

## Stores

`roost backup start` tests the store from every node that answers, and waits up to 30 s for the first time that can be restored. It refuses a store that is another cluster's, that a node cannot read, or that ignores `If-None-Match`.

An answer that is not what S3 gives to that request, such as a proxy's page or a listing that is cut short, counts as an error.

Run `start` again to change `--keep`, `--site` or the bucket's keys. That leaves no gap, and keeps the options that you leave out. It is refused if an address that this cluster has used before is now empty, as when a site's variables are missing or a folder is not mounted. Give a lost, emptied or removed store a new address. If only `roost-backup.json` or the charters have gone, `start` mends the store. Naming another store begins a new backup, with a short gap between the two.

For those other stores, an `AWS_` variable that ends in the store's site comes before the plain one. A command brings the data to wherever it runs.

A store that is away or hangs holds up only its own shards, and the deleting of old files, but the whole cluster cannot be restored without it. Changing `--also` leaves no gap, and `--alone` ends it. Nothing is deleted from a store that you drop, so remove it after `--keep`.

## Restoring

Each takes `--tenant`, and waits up to 15 s for a recent time to reach the store. With `--from STORE`, `history` and `get` need no cluster.

- Its release and shapes are those of up to 6 s after `TIME`, even if the store was away then. To get behind a bad deploy, go back 10 s further. A time within seconds of an app's taking a compiled-in class's name is refused.

Every shard must reach `TIME`. So after a metro is lost, `latest` is just before the loss, **and lacks what the other metros have written since.** Its import then needs `--accept-loss`. To keep those writes, also take a
partial export, from the survivors or from the store. With `--partial`, shards whose logs end before `TIME` or had yet to begin in its run, or which sent to a lost store at that time, are left out, and `latest` is that of the others. A shard that lacks files which no lost store explains, or whose log ends while another of its site goes on, is the doubt `missing-files`. Give its import the whole export as `--fill-from`. The two are then not one cut.

The command holds the objects of up to five shards in memory, and `get` and `restore` hold their one object.

### A client's order

A restore that has a client's write also has all that this client had been told before it sent that, in calls or through routes. That holds from `finish-upgrade` on, for a client that does either:

- It keeps to one gateway.
- It sends stamps, as Roost's clients do. A stamp that is 250 to 500 ms ahead of its gateway waits until it is only 250 ahead, and one that is further ahead orders nothing.

Two requests with no stamp at two gateways are two clients' as far as the cluster can tell. A cut can part them if they are closer than the nodes' clocks differ.

## How far behind it is

A shard ships every 3 to 4 s, or sooner once it has 4 MiB. A new leader goes on where the last one stopped, so the store is under 10 s behind through a failover, if an upload takes under 3 s.

Any link that carries the load catches up. A node has up to 8 MiB on its way to each store, and a shard's files arrive in order. An upload is given 30 s, or four times as long as the last large one took or was given.
A download ends only after 30 s of silence, and one that breaks off is tried three more times. A call to a folder is given up after 10 minutes, which doubles while such calls stay hung.
On a narrow link, a base that ends no gap rests nine times as long as it uploads.

While the store is slow, full or away, each shard's members keep up to 64 MiB of its log in memory, of which 16 MiB outlasts a restart or reaches a new member. Past that, the backup has a **gap**: times that cannot be restored.
A gap ends by itself when the shard has written a new **base**, a copy of all its rows.

Each minute, a leader lists its shard's last base and the log since, and reads back up to 128 of those files or 32 MiB. It reads each when it is new, and again whenever its age has grown fourfold.
A missing or damaged one counts as a gap, and so does one that fails three reads in a row while the store answers.
It then spends up to 5 s on older files, and reads up to 128 of them or 16 MiB. A pass over those begins once a day at most, and takes four days or more for 30 days of log.
A damaged or missing file there raises the same alert once, and nothing can mend it. Nobody reads back what a shard sent to a store that it no longer uses.

## What the store keeps

A shard takes a base each day, or each `--keep` if that is shorter, and once its log files exceed both 16 MiB and twice its last base. Leaders delete whatever precedes the last base that is older than `--keep`.
So deleted data leaves the store within `--keep` and a day. That counts back from the last time that can be restored, so **while any shard is stuck or lost, nothing more is deleted.**

- **A bucket's own expiry rule** is safe if it spares every file for `--keep` and three days. Leaders rewrite the few long-lived files daily. The rule still empties a backup that is stopped or stuck.
- **Erasing.** `roost backup erase CLASS ID` hides all of a deleted object's past from every command at once. An export leaves it out and says so. Its encrypted bytes stay until `--keep` removes them, and what it
  sent to other objects is theirs. Later exports lack its idempotency records too, and so do live ones, so a restored cluster would apply a repeat of one of its old writes. The command refuses while the id has messages or effects to see through. A later use of the id is backed up as usual.
  It writes to the present stores, and names earlier ones, which need `--from`. The cluster also keeps each erasure, under hashes of the id. So a backup that changes its store brings them along, even if the last store is lost.
  It cannot reach what a node has set aside or abandoned. While a node keeps such a folder or is silent, or a dropped store cannot be read, it erases and then fails with the doubt `kept-copies`.
- **Secrets** are in the store, since they are in the logs, but no command gives them back. Nodes hold the backup's key and the bucket's keys as a secret of their own.

## What it costs

One metro at peak, with five cores for each node and the store in a folder, on one 32-core machine at `e4f20a1d`. These are three alternating runs of each, with and without `BACKUP=1`:

```sh
BACKUP=1 TOPOLOGY=topologies/one-metro.json CORES_PER_NODE=5 RATES=8333 \
    scripts/bench on-sale --objects 100000 --seconds 28 --warmup 2
```

| | No backup | With one |
|---|---|---|
| Requests/s for each core | 5,049, 5,057, 5,333 | 4,963, 5,013, 5,227 |
| Near writes' p99, in ms | 9.07, 8.62, 8.12 | 8.73, 9.19, 8.35 |

So it takes 1 to 2% more CPU. Any change in the p99 is smaller than that between runs. A new node waits about 4 s longer to join.

`scripts/large-backup 10` fills a store to 10 GB with values of 100 kB, of which 1 GB is live. In one run, with the store in memory, the optimised test profile and a busy machine, a small object's `get --at` and
`restore` each took at most 0.8 s in ten tries, its `history` 1.4 s, and the whole export 7 s. A bucket adds its own time to fetch each of the object's shards' log since their last bases.

## The format

| File | Holds |
|---|---|
| `roost-backup.json` | The format's version, which is 1, the cluster's id and the key's fingerprint. Commands can read a store without it |
| `shards/SHARD/log/RUN-HOUR/AFTER-THROUGH-CHARTER` | The log entries between two stamps |
| `shards/SHARD/bases/RUN-STAMP-CHARTER-NONCE` | The index of a base, which is written after its parts |
| `shards/SHARD/parts/RUN-STAMP-CHARTER-NONCE/N` | About 4 MiB of its rows |
| `charters/CHARTER-SHARDS` | The cluster's configuration. `CHARTER` is its count of changes, plus 10^9 times its run if a release after 0.3.0 wrote it. These are never deleted |
| `damaged/FILE` | The name of a file that a leader found damaged or missing. `status` reads that file again |
| `stores` | The addresses of the backup's stores, if it has had several |
| `last-cut` | A recent stamp that every shard has reached, for retention |
| `erased/PSEUDONYM-RUN-STAMP-VERSION` | Nothing. Its name hides an id up to that stamp, and its answers up to that version |
| `erasures` | Those names again. A reader takes both, so losing either shows no erased id |

Every log entry has a **stamp**: the cluster's time in microseconds, raised above that of the entry before it, of any message that it acts on, and of all that the gateway of any write in it had heard of. So the entries up to any stamp are one consistent cut.
A reader checks that against the messages that each shard had sent and received, and raises the doubt `torn-cut` if they disagree, as they can once the cluster has lost writes.

Stamps never fall within a **run**, which lasts from a start to a stop. Nodes also begin a new run in these cases, each node at most once in ten minutes:

- The cluster's time is set back by over 5 s.
- The store has entries that a shard has lost. The lost writes can then be read at their own times.
- The store has a later run than the cluster remembers, as after all nodes' folders were put back.

Every file but the first is compressed with zstd and sealed with AES-256-GCM, under a key that is derived from the backup's and a random salt. The tag covers the file's name too.
