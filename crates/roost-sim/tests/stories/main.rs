//! Short stories on a simulated cluster. Most end with [`Sim::finish`], which checks their history.

mod answering_callbacks;
mod backup_gaps;
mod backups;
mod bad_disks;
mod barriers;
mod births;
mod borrowed_time;
mod broadcasts;
mod bugs;
mod busy_shards;
mod change_feed;
mod clean_stops;
mod clock_storms;
mod closing;
mod cold_objects;
mod confinements;
mod continuous_backups;
mod cut_links;
mod decoders;
mod demand;
mod departures;
mod deployed_answers;
mod deploys;
mod directory;
mod distant_members;
mod effect_backlogs;
mod effect_limits;
mod failed_work;
mod failover;
mod far_objects;
mod fed_copies;
mod foreign_times;
mod full_disks;
mod full_networks;
mod full_nodes;
mod grown_clusters;
mod guarded_halls;
mod handovers;
mod heavy_load;
mod held_back;
mod holds;
mod hot_objects;
mod hot_sessions;
mod hot_spots;
mod hot_threads;
mod inherited_mail;
mod interruptions;
mod joins;
mod kept_time;
mod known_bugs;
mod large_values;
mod late_copies;
mod late_keepers;
mod leases;
mod lifetimes;
mod live_imports;
mod long_errors;
mod long_migrations;
mod lost_charges;
mod lost_metros;
mod lost_writes;
mod mail_backlogs;
mod mail_routes;
mod membership;
mod message_floods;
mod move_orders;
mod moves;
mod mute_nodes;
mod narrow_links;
mod old_maps;
mod one_time;
mod outage_lengths;
mod outages;
mod overload;
mod pacing;
mod partial_exports;
mod paths;
mod paused_machines;
mod pins;
mod placement;
mod postponed_calls;
mod presence;
mod put_back;
mod queues;
mod ranks;
mod raw;
mod reads_that_write;
mod refuges;
mod regions;
mod removed_rows;
mod repairs;
mod repeated_effects;
mod replies;
mod reservations;
mod resting_copies;
mod restores;
mod rival_restores;
mod roll_calls;
mod routes;
mod routing;
mod runs;
mod schedules;
mod seeds;
mod shard_threads;
mod shared_hosts;
mod shortcuts;
mod shown_times;
mod siblings;
mod slow_disks;
mod slow_machines;
mod slow_sites;
mod slowed_writers;
mod snapshots;
mod stale_hints;
mod stalled_watches;
mod stopped_clocks;
mod tasks;
mod timed_shop;
mod timer_floods;
mod trusted_keys;
mod unmeasured_time;
mod upgrades;
mod visitor_keys;
mod watched_rows;
mod watches;
mod wide_shards;
mod windows;
mod wrong_clocks;

use std::time::Duration;

use roost_core::ids::NodeId;
use roost_sim::{Call, Class, Object, Reply, Seed, Sim, secs};

/// A cluster with a register, owned in `nyc1`, that holds 1.
fn cluster_with_register() -> (Sim, Object, NodeId) {
    let mut sim = Sim::new(Seed(7));
    let (register, owner) = (Object::new(Class::Register, "price@nyc1"), sim.node("nyc1"));
    put(&mut sim, owner, &register, 1);
    assert_eq!(sim.owner(&register.key), Some(owner));
    (sim, register, owner)
}

#[track_caller]
fn put(sim: &mut Sim, gateway: NodeId, register: &Object, value: u64) {
    assert_eq!(sim.call(gateway, register, Call::Put { value }), Some(Reply::Null));
}

/// In simulated time.
fn time_to_put(sim: &mut Sim, gateway: NodeId, register: &Object, value: u64) -> Duration {
    let start = sim.now();
    put(sim, gateway, register, value);
    sim.now() - start
}

/// `None` if the register did not answer.
fn get(sim: &mut Sim, gateway: NodeId, register: &Object) -> Option<Reply> {
    sim.call(gateway, register, Call::Get)
}

const fn holds(value: u64) -> Option<Reply> {
    Some(Reply::Number(value))
}

fn restart_in_turn(sim: &mut Sim) {
    for id in sim.nodes() {
        sim.restart(id);
        sim.run_for(secs(1));
        sim.wait_until_healthy();
    }
}
