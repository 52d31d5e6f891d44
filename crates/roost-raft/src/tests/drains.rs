//! What a drained node says of whether it may be stopped.

use roost_storage::MemoryDisk;

use super::rig::{Rig, ms};

/// Whether node 2 says that it can be spared in the next second, as it does for the drain call.
fn says_it_can_be_spared(rig: &mut Rig) -> bool {
    (0..10).any(|_| {
        let mut can_spare = false;
        rig.run_for(ms(100));
        rig.drive(2, |it| can_spare = it.shards.can_spare_this_node(&it.cx, |_| true));
        can_spare
    })
}

// One member is dead, and another answers pings but has yet to fill its empty disk.
#[test]
fn a_drain_does_not_count_on_a_member_that_is_catching_up() {
    let mut rig = Rig::serving(5, 1, 1);
    rig.write_for(ms(500));
    rig.drive(2, |it| it.shards.drain(&it.cx));
    assert!(says_it_can_be_spared(&mut rig));
    [3, 4].into_iter().for_each(|node| rig.crash(node));
    rig.run_for(ms(3000));
    assert!(rig.all_shards_serve() && !says_it_can_be_spared(&mut rig));

    rig.restart_with(3, MemoryDisk::default());
    rig.machine(3).is_disk_hung = true;
    let can_spare = says_it_can_be_spared(&mut rig);
    assert!(rig.status(3).is_none_or(|it| it.catching_up));
    assert!(!can_spare, "stopping it would leave two whole members");
}
