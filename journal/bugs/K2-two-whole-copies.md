# Writes are answered on two whole copies for a second

Covers K2 and `replication/K2-two-whole-copies`. Listed by a model's reading, and shown by the model tester of replication. The behaviour is unchanged, and the script still shows it.

**How it shows.** Two disks are lost and a sibling stands in. When a third goes, writes are answered until the leader finds it silent, with the rows on two disks and the log on three.

**Why it stays.** A leader can know that a third whole disk exists only by waiting for it, which is the wait that a stand-in is there to avoid. And no write is lost within the promise: the disk that has just gone is one of the two bad ones.

**The model.** `cargo test -p roost-check --test stand_ins` has five voters, a sibling, three entries and three lost disks, of which two are bad at once. Its leader *never* notices a loss, and the member that made way drops its rows
as early as it could. In all 135,183 states the voters' disks can rebuild every committed entry, and some have answered a write on two whole copies. It has one term and one stand-in.

It loses an entry without any one of four rules: a stand-in's log begins at a backed entry, a member gives up its rows only if it lacks that entry, the joint membership lasts until it is backed, and a voter is confirmed only with its rows.

**Since 0.3.0** [no stand-in is started](../no-more-stand-ins.md), so this needs one that 0.2.0 left. `a_sibling_votes_only_once_it_has_the_rows_and_writes_are_then_near_again` shows that.
