# Waiting work ran with other values than it was given

Found by a model tester of apps, in three runs of three on real processes.

**How it showed.** After a deploy, a timer for the seats `[7, 40]` ran as 40 seats from seat 7. One that was `Paid` ran as a `#[serde(other)]` variant. An untagged enum rounded a number, and dropped a list's repeats.

**Cause.** The checks took it that serde fails on a value of another type. In these cases it makes another value.

**Fix.** If a Rust type does not write work back whole, `shape/misread.rs` compares the two texts for those four changes, and the work is kept. An unknown word is told from an alias by putting nonsense in its place.

**Options that lost,** by reasoning. To refuse the build needs facts that no record of 0.3.0 has. To keep all work that changes as it is read would stop aliases and conversions, which the manual advises.

**A wrong guess.** At first an enum's float variant counted inside its struct variants too, which held up a member that is only written. Two existing tests caught it.

**What stays.** A list that an untagged enum's set only puts in another order still runs, since a hash set's own order can change too.

**Cost.** Work whose argument is a plain enum is now read and written once more, as that with a struct already was. Not timed. A type that converts an array to a struct by hand must show that in its schema.

**Tests.** `misread_work` in the SDK.
