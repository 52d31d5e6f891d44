# Damage on a disk that was over half full left its node unable to start

Covers `storage/set-aside-fills-disk`. Found by the model tester of storage.

**How it showed.** After one flipped bit on a disk that was 55% full, the node exited with 74 at each of 45 starts. `roost status` never said that `set-aside/` could go.

**Cause.** The old data stays on the same disk, and was released only once every shard had five copies, for which there was no room.

**Fix.** A member takes no piece of a copy into the last three quarters of [its reserve](k27-full-disks.md), so it stays up and reports its disk. Its leaders do not slow their writers for it.
`roost status` releases the data once every shard serves with four current copies: a shard that serves has every acknowledged write. No node deletes it by itself.

**Set aside.** Letting such a node fall silent, as one with a hung disk does. A healthy node with a fairly full disk that was picked for one repair would then leave all its other shards.

**Cost.** A disk with under 1.5 GiB free, or under 19% of a small one, takes no large shard until it has room. At first it took none, which [blocked repairs](full-spare-blocks-repair.md).

**Test.** `data_that_was_set_aside_is_released_on_a_disk_that_is_over_half_full`, which was expected to fail.
The tester's script wants the node healthy before the data is released, for which no room exists. A copy that deletes the data when told to, and then wants health, holds.
