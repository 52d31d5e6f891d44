//! A node that is in no shard keeps no time, so `roost accept-time` passes it by.

use roost_sim::{Call, Class, Object, secs};

use super::setup::{cluster, takes_a_write_within};

// A node has left its shards and still takes calls. All clocks jump an hour, which is accepted.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_node_in_no_shard_takes_writes_just_after_an_accepted_jump() {
    let mut sim = cluster(&[6], 1);
    let (register, retired) = (Object::new(Class::Register, "price@nyc1"), sim.node("nyc6"));
    sim.retire(retired);
    sim.eventually(secs(60), |sim| {
        sim.statuses(retired).is_empty().then_some(()).ok_or("it is still a member".to_owned())
    });
    assert!(takes_a_write_within(&mut sim, secs(5), retired, &register));
    sim.set_time(3_600_000);
    sim.run_for(secs(5));
    let is_taken = sim.call(retired, &register, Call::Put { value: 3 }).is_some();
    sim.run_for(secs(16));
    assert!(sim.call(retired, &register, Call::Put { value: 4 }).is_some(), "it never recovers");
    assert!(is_taken, "KNOWN BUG: the gateway takes the jump for a pause of its machine");
}
