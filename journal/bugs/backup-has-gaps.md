# A continuous backup has gaps, though running members had every entry

**Open.** Model testers of histories and of disks showed all but the election on real processes. The causes were read, not traced.

**How it shows.** `export --from --at` refuses some seconds, or the whole of a store's outage.

A member that is filled by a copy lacks the log from before it. If it leads before that log has been shipped, it begins a new one. That explains the first four:

| After | Cause |
|---|---|
| A rolling reboot | `Handover::begin` tests `leaves_gap` only in its last branch, so a draining leader hands over to a member that was just filled |
| Replacing a site | The same, with the new site's node |
| A leader's death just after it filled a member | An election cannot wait for the backup |
| An emptied disk while the store is away | The node gets its shards back after 15 s, whatever has been shipped |
| An added node while the store is away | Its shards come into use after 10 s with no base, and nothing proves that they were empty. No shipper counts a gap, so there is no alert |

**A fix to try.** Begin a copy at the last entry that has been shipped. Let a new shard's log count as its own base.

**Tests.** One for each row, in `stories/known_bugs/backups.rs`. The first two also show that a rest of 20 s before the drain avoids the gap.
