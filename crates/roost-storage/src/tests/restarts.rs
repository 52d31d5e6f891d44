//! Restarts do not put off the return of space.

use std::time::Duration;

use roost_types::time::Instant;

use crate::tests::Rig;

/// A delete is logged, and the node then restarts every 15 s.
#[test]
fn a_restart_does_not_put_off_the_checkpoint_that_frees_space() {
    let mut rig = Rig::new();
    rig.sync("a delete");
    let is_due_within_a_minute = (1..=60).any(|second| {
        if second % 15 == 0 {
            rig = Rig::open(rig.disk.clone()).unwrap().0;
        }
        rig.now = Instant::default() + Duration::from_secs(second);
        rig.settle();
        rig.storage.wants_checkpoint(rig.now)
    });
    assert!(is_due_within_a_minute, "each start begins the wait anew");
}
