//! An entry that no link carries never stops its shard.

use bytes::Bytes;
use roost_storage::{Patch, Space};
use roost_types::codec::MAX_FRAME_BYTES;
use roost_types::wire::raft::{LogEntry, MAX_ENTRY_BYTES, Payload};

use super::rig::{Rig, SHARD, ms};
use crate::log::{Logged, StateChange};

fn assert_writes_commit(rig: &mut Rig) {
    let before = rig.acknowledged.len();
    rig.row_bytes = 8;
    rig.write_until(ms(5000), |rig| rig.acknowledged.len() > before);
    assert!(rig.leader_has_everything());
}

#[test]
fn an_entry_too_large_to_send_is_never_logged_and_the_largest_that_is_logged_commits() {
    let mut rig = Rig::serving(5, 1, 7);
    rig.row_bytes = MAX_ENTRY_BYTES as usize - 200;
    rig.write();
    rig.run_until(ms(2000), |rig| rig.acknowledged.len() == 1);
    assert_writes_commit(&mut rig);

    let unanswered = rig.unanswered();
    rig.run_for(ms(100));
    rig.row_bytes = MAX_FRAME_BYTES;
    rig.write();
    assert_eq!(rig.leader(), None);
    assert_writes_commit(&mut rig);
    assert!(rig.unanswered() <= unanswered + 10, "the shard took writes that it could not commit");
}

#[test]
fn a_leader_that_logged_such_an_entry_under_an_earlier_release_drops_it_as_it_starts() {
    let mut rig = Rig::serving(5, 1, 7);
    rig.write_for(ms(20));
    rig.run_for(ms(100));
    // A checkpoint would leave out a record that the running member knows nothing of.
    rig.machine(0).are_checkpoints_hung = true;
    rig.drive(0, |process| {
        let leader = process.shards.leader(SHARD).expect("the anchor leads");
        let (term, commit) = (leader.term(), leader.committed());
        let patch = Patch::default().put(Bytes::new(), vec![0; MAX_FRAME_BYTES]);
        let storage = process.shards.storage_mut();
        storage.stage(SHARD, commit.next(), &Space("large".into()), patch);
        let payload = Payload::Writes(storage.seal(SHARD).expect("it was just staged"));
        let entries = vec![LogEntry { term, payload }];
        storage.log(&Logged::Shard(SHARD, StateChange::Entries { after: commit, entries, commit }));
    });
    rig.run_for(ms(100));

    rig.restart_all();
    rig.machine(0).are_checkpoints_hung = false;
    assert_writes_commit(&mut rig);
    rig.run_until(ms(5000), Rig::is_well);
}
