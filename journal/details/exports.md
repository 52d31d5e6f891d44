# Exports, in detail

This is how it worked at `adbfe750`, when these details [left the manual](../short-manual.md#the-second-cut). The code has the present values.

## Exports

The commands need an admin token, and run while the cluster serves. An import waits for `roost finish-upgrade`. An export and a whole import use bounded memory, but for the import's list of unanswered asks, and wait up to 20 s for every shard to have a leader.
They may need room in `$TMPDIR`, for an object of over 2 MiB or for all of a piped import.

For that, **new writes wait while the cut is taken**, for about two round trips from the command to the furthest node. Reads and timers go on. If the cut is held up, writes resume after 1 s, and the export tries again, allowing up to 3.6 s.

A deploy that lands within seconds of the cut may be in the file, though it came just after.

Each object comes with its data, timers, pending and failed work, idempotency records, site, pin and confinement. Tenants, quotas, keys and secrets are not included, so set them again in the new cluster.

The file appears only once it is whole, and only its owner can read it. An export that is killed may leave `FILE.unfinished-…`.

Moves and failovers do not disturb an export, but until it ends, nodes cannot free the rows that it needs. It fails, and can be run again, if:

- all of a shard's members that have its rows restart before it has been read;
- its output takes no record for five to ten minutes, or eight later exports are running;
- an object is partly imported.

## Imports

2. `roost import --dry-run` fails wherever the real run would, and names each object that would be left out. It sends every record to its owner and has the nodes load each release, but stores no object and deploys nothing.
3. Run `roost import`. It checks the whole file first, and **succeeds only if every object and every app is in**. A tenant that has a release keeps it, if that can read the file's data. If a partial file lacks a release, deploy that first.
4. If it fails or is killed, remove the causes that it names and run it again. It gives up if an outage keeps an object out for a minute.
5. Stop the old cluster for good, set the tenant's secrets, and run `roost resume`.

From the start of the import until `resume`, **the tenant is shut**: calls, watches and routes get the retryable 503 `restored`, and no effect runs. Timers ring and messages are delivered. `roost get`, `inspect`, `deploy` and the other commands work.
A node that was down or cut off may run a route until it hears of the import, but the route reaches no object.

An object whose expiry has passed goes at once. To get at it, import into a build with a longer `expire_after`. A deployed app's object keeps the span that it had been given, even by a trial or by a release that this cluster does not run. What the old cluster had retired stays retired, unless a build here has it.
The exception is a member that no shape shows and that objects could still hold. The import names it: `roost retire` it if this build lacks it too.

1. Lets the tenant's effects run. Those that were waiting begin within 5 s, or a second more for each thousand on a node.

### An unfinished import

- **No work starts while an object is left out.** Until then the tenant stays shut, and the cluster cannot be exported. An admin may delete objects meanwhile.
- An object is imported whole, or stays unavailable until the next run. Deleting it meanwhile frees the id, and that run still restores it.
- An import overwrites nothing. If a message has filled an id since the first run, delete that object and run it again.
- **A file restores each id at most once.** An object that is deleted after its import stays deleted, and a run that follows a successful one changes nothing.
- **No export takes the place of one whose import is unfinished,** unless they are of other tenants or of other `--class`es. Use a fresh cluster, or delete what the first one brought and add `--abandon-unfinished`.

### Pins and confinements

An object returns to the site of the same name, if there is one. An import lifts no pin or confinement that an id already has. It leaves an object out, with its id free, if it:

- is pinned to a site with no node, or confined to fewer than five sites with one;
- does not fit a confinement that its id has here; or
- finds no shard, in any site that it may go to, whose objects' confinements share five sites with its own. A site has four shards for each node, and each confinement in the file gets one before any gets a second.

A file is refused if a running continuous backup would copy one of its objects out of that object's confinement.

`--place-anywhere` restores all such objects without their pin and confinement, and names them. A pin that lies outside its object's confinement goes to the nearest site inside.

No row of a confined object is stored until its shard lies within its sites, five of which must be up. If that takes over a minute, the object and its messages wait for the next run, and the rest starts.

### Files of one class

A `--class` file is not all of a cut, so it restores only data and idempotency records. It has a message to or from another class only as far as the exported object holds it. The cluster must have no object of that class in the file's tenants. If the file has timers or work, add
`--timers then` to restore the timers, even those that have failed, or `--timers now` for none. Messages and effects are left out either way, so an order that was paying stays so. Import classes with timers last, since those may create objects of other classes.

Such a file shuts a tenant that has no objects, so resume after the last one. A tenant that is in use stays open, and the objects count as put back.

### Versions

No client sees a version go back, so sessions and watches carry on. A whole import raises the cluster's least version, its *floor*, to the present time in microseconds.
That is above anything that the old cluster can have given, and below 2^53. If the clocks are behind the file or the present floor, it waits up to a minute for them.
It refuses a cluster whose time is over 250 ms from your machine's clock, and a file from over a minute ahead. Put the clocks right, or add `--clocks-are-right` if the old cluster's were wrong. A floor that is further ahead is raised by 2^40.

### Effects

**An effect that is in the file keeps its key.** One that the restored cluster starts may get a new key, though the old cluster has run it, and that is what `after_restore` is for.

Work in the file that leads to an effect gives it the same key if it takes the same steps with the same arguments. The time, the version and the order of a hash table can each change those. A lost request that is sent again always gets new keys.

An answer that a service replays says nothing of what the old cluster did next, such as a refund. These help a handler to tell:

- `turn.restored_from()` changes at each restore. The version also rises by at least `limits::RESTORE_GAP`, but an import of other objects may do that too.
- `turn.lives()` names the object's present life, which each restore begins anew, and the three before it. `turn.is_restored_since_0_4()` says whether a restore by Roost 0.4 or later began it, and `turn.is_put_back()` whether that was in an open tenant.
- `turn.unique_name()` gives a name that no other write has, in any tenant or cluster.

## Putting one object back

- `--timers now`: The present timers stay, and the file's are left out. One of the two is needed if they differ, or if the object has over 4,096.

- **It is one write.** Calls, snapshot reads and watches see all the present data or all the restored, at a higher version. No other id changes, and you can do it as often as you like.
- **The file's messages, replies, effects and idempotency records are left out.** Those that the live object has stay, and their callbacks run on the restored data.
- **Other objects are not told,** and no `after_restore` runs. A hall that goes back forgets the seats that it has sold since, though their orders and tickets stand, so it takes no card until it is audited.
  An order that goes back to the middle of its payment stays there. Repair such things with the app's own methods before you let clients in.
- If the command is killed, the object has all of the write or none. Its shard needs room for both the present data and the file's. It drops what it has of the file's after ten minutes with no more.
- The write counts for expiry, and as a restore. Data of an earlier schema is migrated by the next call.
- The id keeps any pin or confinement that it has. If it has no confinement, it gets the file's. If it has no data either, it returns to the file's site, with its pin.

Calls to a large object wait while its rows move into place. That takes 0.2 s for 10 MB in rows of 1 kB, and 1.1 s for 100 MB. A million small rows take over 4 s, so some calls get a 503.
These are medians of three runs under `roost dev`, in the optimised test profile on a busy 32-core machine.

## A partial export

```sh
roost export --dir cluster --partial survivors.jsonl
roost import --dir fresh survivors.jsonl --fill-from monday.jsonl --timers then --accept-loss
roost resume --dir fresh
```

A plain export fails while any shard is stopped. `--partial` takes one cut of the shards that serve, and names the others. The file is restored like a whole one, with its work.
The import says what is lost, and begins only with `--accept-loss`. The runbook has the steps.

A missing shard cannot say what it had received in its last moments:

| On its way at the cut | In the file | Named after `Check:` |
|---|---|---|
| A message to a missing shard | Is still to be delivered. If its receiver is in the file, and so may have had it, it becomes failed work there, for you to retry or discard | If its receiver is in the file |
| A message from an object there | Is lost with its sender, unless its receiver had it | No |
| An object that was moving there | Has its data and timers as it left, but no messages or effects. One that was copied ahead, as those of over 16 KiB are, has only the earlier export's data | Yes |

Without `--fill-from`, the lost objects' ids are empty, and a message to one creates it anew. With it, they go in before any work starts:

- An object of the earlier export is taken if it was then in a missing shard's site or had just been copied to such a shard, and the partial file lacks it. So one that has since been deleted comes back.
- It gets its data and idempotency records, and its timers with `--timers then`. Its messages and effects are left out, and **other objects are not told** that it went back.
- One that the partial file lacks, and that was in another site, is listed after `Not restored:`. Either it was deleted, or it had moved to a missing shard. If it had moved, put it back. `--dry-run` prints the list too.
- The command keeps up to 40 bytes in memory for each object of the partial file.

## The header

| Field | Meaning |
|---|---|
| `roost_export` | The format's version. A release refuses one that it does not know. |
| `began`, `cut` | The time of the cut, and its number, which marks one entry in every shard's log. |
| `version_floor` | The exported cluster's floor. |
| `shapes` | The shapes of what is stored. If the importing build would misread them, nothing is imported, and the field is named. If you have retired it since the export, add `--retire NAME`. |
| `apps` | For each tenant with a deployed app: its own `shapes`, and the `files` of its live release, in base64. A file of one class has no `files`. `running` names the live release and any trial, and `other_files` has the rest of their code, from which an import learns their spans. `lacks_release` marks one that a partial export could not read, and `is_of_removed_tenant` an app that is imported only if its tenant has objects. |
| `tenants` | Those that were exported, each with the `since` that its `after_restore` will get. An import shuts them all, except any that is in use here and has no object in the file. |
| `only_class`, `all_classes` | The class, if the export had `--class`. Otherwise `all_classes` is true. |
| `partial` | Only in a partial export: the `missing` `shards` and their `sites`, `only_tenant` if it had `--tenant`, and the objects that had just `moved_there`. |
| `lacks_writes_until` | Only in a continuous backup's `latest` cut, if some shards went on for over 10 s after it. The import then needs `--accept-loss`. |

## How a cut is taken

Deleting an object raises its slot's *floor* to its version, and a reused id starts above that.

All that one shard sends to another carries the sender's **epoch**. An export raises the epoch, and a shard that hears of a later one marks a cut in its log before it acts.
Clients carry no epoch, so new writes wait until their own shard has its cut. The cuts together are then one state of the cluster.
