//! When a leader lets a gateway decide that an entry is committed.

use roost_storage::{Patch, Space};
use roost_types::cluster::MapChange;
use roost_types::ids::{LogIndex, NodeId};

use super::rig::{Rig, SHARD, ms};
use crate::ReplyOffer;

const GATEWAY: NodeId = NodeId(1);

/// Node 0 writes an entry, with a shortcut if it will take one.
fn write(rig: &mut Rig) -> (LogIndex, bool) {
    let mut written = None;
    rig.drive(0, |process| {
        let mut leader = process.shards.leader(SHARD).expect("it leads");
        let index = leader.write(&Space("rows".into()), Patch::default().put("row", "value"));
        written = Some((index, leader.try_shortcut(&process.cx, index, GATEWAY)));
    });
    written.expect("it runs")
}

fn offer(rig: &mut Rig, index: LogIndex) -> Option<ReplyOffer> {
    let shards = &mut rig.machine(0).process.as_mut()?.shards;
    shards.leader(SHARD)?.offer(NodeId(0), index, GATEWAY)
}

#[test]
fn a_reply_may_be_provisional_from_the_leaders_sync_until_its_commit() {
    let mut rig = Rig::serving(5, 1, 1);
    rig.write_for(ms(100));
    let (index, is_taken) = write(&mut rig);
    let record = offer(&mut rig, index).and_then(|it| it.once_synced).expect("it waits for a sync");
    let synced = |rig: &Rig| rig.process(0).expect("it runs").shards.storage().synced();
    assert!(is_taken && synced(&rig) < record);
    rig.run_for(ms(1));
    let ReplyOffer { condition, once_synced } =
        offer(&mut rig, index).expect("it is not committed");
    assert_eq!((condition.entry.index, once_synced), (index, None));
    assert!(synced(&rig) >= record);
    rig.run_for(ms(10));
    assert!(offer(&mut rig, index).is_none());
}

#[test]
fn no_reply_is_provisional_while_two_majorities_are_needed() {
    let mut rig = Rig::serving(6, 1, 1);
    let is_joint = |rig: &Rig| {
        let shards = &rig.process(0).expect("it runs").shards;
        shards.replicas[&SHARD].member().state.log().membership().is_joint()
    };
    rig.change_map(|map| map.apply(&MapChange::Retire(vec![NodeId(4)])).unwrap());
    rig.run_until(ms(15_000), |rig| rig.members().contains(&5));
    // An entry is always in flight, so some have a shortcut from before the change.
    let mut latest = write(&mut rig);
    while !is_joint(&rig) {
        latest = write(&mut rig);
        rig.run_for(ms(1) / 10);
    }
    rig.isolate(0);
    rig.run_for(ms(1));
    assert!(latest.1 && rig.status(0).unwrap().commit < latest.0);
    assert!(offer(&mut rig, latest.0).is_none());
    assert!(!write(&mut rig).1);
}
