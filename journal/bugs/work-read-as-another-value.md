# Waiting work ran with other values than it was given

Found by a model tester of apps, in three runs of three on real processes.

**How it showed.** After a deploy, a timer for the seats `[7, 40]` ran as 40 seats from seat 7. One that was `Paid` ran as a `#[serde(other)]` variant. An untagged enum rounded a number, and dropped a list's repeats.

**Cause.** The checks took it that serde fails on a value of another type. In these cases it makes another value.

**Fix.** If a Rust type does not write work back whole, `shape/misread.rs` compares the two texts for those four changes, and the work is kept. An unknown word is told from an alias by putting nonsense in its place.

**Options that lost,** by reasoning. To refuse the build needs facts that no record of 0.3.0 has. To keep all work that changes as it is read would stop aliases and conversions, which the manual advises.

**A wrong guess.** At first an enum's float variant counted inside its struct variants too, which held up a member that is only written. Two existing tests caught it.

**Where the first fix failed,** as another model tester found:

- `on_leave` skipped the check, since its arguments are a client's. It is now kept if a list would be read as a struct. Such a join is refused, or its visitor could never leave.
- Nonsense reads the same as an alias of the `#[serde(other)]` variant, so such work was kept. `#[data]` now lists those aliases.
- A conversion from a tuple was kept if the argument had an untagged enum anywhere. Now the type must also be able to write an array at that place.

**`on_leave` at first got none of the other three checks.** A client may join with an unknown word, a long number or a repeat, and to keep that work would leave it present with no deploy at all.
A reviewing model saw that the row could say how its own build read the arguments. It now holds them as that build writes them back, and that text gets the checks of any work. A fingerprint would show a change, but not whether it is only an alias or a new member.
Visitors who join before `finish-upgrade` have no such text. It about doubles the arguments in a visitor's row, and costs a join two more parses of them. Not timed.

**What stays.** A list that an untagged enum's set only puts in another order still runs, since a hash set's own order can change too.

**Cost.** Work whose argument is a plain enum is now read and written once more, as that with a struct already was. Not timed. A type that converts an array to a struct by hand must show that in its schema. A join that gives a list for a struct gets 400, and the `on_leave` of one that 0.3.0 let in is kept.

**Tests.** `misread_work` in the SDK.
