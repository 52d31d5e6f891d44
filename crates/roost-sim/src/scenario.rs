//! The random story that a seed tells.

use std::time::Duration;

use roost_core::background::Limits;
use roost_core::ids::NodeId;
use roost_core::owner::RESERVATION_LIFETIME;

use crate::departures::{ROOMY_WORLDS, departures};
use crate::dice::{Dice, ms, secs, us};
use crate::shard_threads::SHARD_THREADS;
use crate::thin_quorums::{SMALL_METROS, clean_stops, slow_repairs};
use crate::transfers::transfers;
use crate::{CpuCosts, Cue, Flood, Nemesis, Seed, Sim, Tally, Traffic, metros};

/// The sites in each metro, and the nodes in each site. Small worlds meet the most faults for the
/// time that they take.
const WORLDS: [(&[usize], u16); 8] = [
    (&[5], 1),
    (&[5], 1),
    (&[5], 1),
    (&[6], 1),
    (&[7], 1),
    (&[3, 2, 1], 1),
    (&[5, 5], 1),
    (&[5], 2),
];

/// Worlds with relays between regions and with lanes across them, for one seed in twenty.
const WIDE_WORLDS: [(&[usize], u16); 3] = [(&[5, 5, 5], 1), (&[5, 3], 2), (&[2, 2, 1], 3)];

/// Worlds where most registrars are far, and some neighbours have no replica.
const FAR_WORLDS: [(&[usize], u16); 3] = [(&[3, 2, 1], 1), (&[6, 3], 1), (&[3, 2], 2)];

/// Worlds with regions that have no replica of each other's shards.
const READING_WORLDS: [(&[usize], u16); 3] = [(&[5, 5], 1), (&[6, 2, 1], 1), (&[5, 3], 2)];

/// Worlds in which a full node has neighbours to hand shards to, and some gateways are far.
const RUSHED_WORLDS: [(&[usize], u16); 4] = [(&[5], 1), (&[5], 1), (&[5, 2], 1), (&[5], 2)];

/// Long enough for idempotency keys to expire, and for deleted objects to be forgotten.
const LULL: Duration = Duration::from_mins(35);

/// Runs random traffic under random faults, heals them, and checks every promise.
///
/// # Panics
///
/// If one is broken.
pub fn run_seed(seed: Seed) -> Tally {
    let mut dice = Dice::new(Seed(!seed.0));
    let world = if dice.chance(0.05) { dice.pick(&WIDE_WORLDS) } else { dice.pick(&WORLDS) };
    let (story, (sites, nodes_per_site)): (fn(&mut Sim, Traffic), _) = if dice.chance(0.15) {
        (|sim, mut traffic| outage(sim, &mut traffic, |_| {}), world)
    } else if dice.chance(0.04) {
        (flood, world)
    } else if dice.chance(0.06) {
        (browse, dice.pick(&FAR_WORLDS))
    } else if dice.chance(0.05) {
        (|sim, traffic| storm_after(slow_repairs, sim, traffic), dice.pick(&SMALL_METROS))
    } else if dice.chance(0.05) {
        (|sim, traffic| storm_after(clean_stops, sim, traffic), world)
    } else if dice.chance(0.08) {
        (far_readers, dice.pick(&READING_WORLDS))
    } else if dice.chance(0.03) {
        (|sim, traffic| storm_after(departures, sim, traffic), dice.pick(&ROOMY_WORLDS))
    } else if dice.chance(0.05) {
        return run_hindered_outage(seed);
    } else if Dice::new(Seed(seed.0.rotate_left(16))).chance(0.06) {
        return crate::run_lost_metro(seed);
    } else if dice.chance(0.1) {
        return run_rush(seed);
    } else if dice.chance(0.06) {
        return crate::run_waiver(seed);
    } else if Dice::new(Seed(seed.0.rotate_left(24))).chance(0.1) {
        return run_transfers(seed);
    } else {
        (|sim, mut traffic| storm(sim, &mut traffic), world)
    };
    let mut sim = Sim::threaded(seed, &metros(sites), nodes_per_site, dice.pick(&SHARD_THREADS));
    sim.draw_reboots();
    if dice.chance(0.1) {
        sim.charge_for_cpu(CpuCosts::DETAILED);
    }
    let traffic = Traffic::random(&mut sim);
    story(&mut sim, traffic);
    sim.finish()
}

/// An outage beside a link that is cut or disks that are slow, which must fail no request either.
pub fn run_hindered_outage(seed: Seed) -> Tally {
    let mut dice = Dice::new(Seed(!seed.0));
    let (sites, nodes_per_site) = dice.pick(&WORLDS);
    let mut sim = Sim::threaded(seed, &metros(sites), nodes_per_site, dice.pick(&SHARD_THREADS));
    let mut traffic = Traffic::random(&mut sim);
    outage(&mut sim, &mut traffic, hinder);
    sim.finish()
}

/// A node that is offered too much, under random faults.
pub fn run_rush(seed: Seed) -> Tally {
    let mut dice = Dice::new(Seed(seed.0.rotate_left(32)));
    let (sites, nodes_per_site) = dice.pick(&RUSHED_WORLDS);
    let mut sim = Sim::threaded(seed, &metros(sites), nodes_per_site, dice.pick(&SHARD_THREADS));
    sim.draw_reboots();
    let traffic = Traffic::random(&mut sim);
    rush(&mut sim, traffic);
    sim.finish()
}

/// Calls that callbacks answer, under random faults.
pub fn run_transfers(seed: Seed) -> Tally {
    let mut dice = Dice::new(Seed(!seed.0));
    let (sites, nodes_per_site) = dice.pick(&WORLDS);
    let mut sim = Sim::threaded(seed, &metros(sites), nodes_per_site, dice.pick(&SHARD_THREADS));
    sim.draw_reboots();
    let traffic = Traffic::random(&mut sim);
    transfers(&mut sim, traffic);
    sim.finish()
}

fn hinder(sim: &mut Sim) {
    let one = sim.any_node();
    let site = sim.map.site_of(one).nodes.clone();
    let other = sim.dice.pick(&sim.others(&site));
    let sync = sim.dice.span(ms(20)..ms(120));
    match sim.dice.u8(..6) {
        0 | 1 => sim.partition(&[one], &[other]),
        2 | 3 => sim.cut_one_way(&[one], &[other]),
        4 => sim.slow_disk(one, sync),
        _ => sim.nodes().for_each(|id| sim.slow_disk(id, sync)),
    }
}

/// Any faults at all. Requests may fail while they last, but not once they are over.
pub(crate) fn storm(sim: &mut Sim, traffic: &mut Traffic) {
    if sim.dice.chance(0.9) {
        sim.wait_until_healthy();
    }
    let (mut nemesis, mut span) = (Nemesis::random(sim), secs(sim.dice.u64(1..8)));
    if sim.dice.chance(0.06) {
        // Long enough for absent members to be replaced, and deleted objects to retire.
        (span, nemesis.max_outage, traffic.max_gap) = (secs(50), secs(32), secs(2));
    }
    if traffic.mix.tasks > 0.0 && sim.dice.bool() {
        sim.flaw_builds_at_random();
        traffic.mix.reviews = sim.dice.pick(&[0.0, 0.6]);
    }
    nemesis.run_for(sim, traffic, span);
    if sim.dice.chance(0.004) {
        traffic.stop_retrying();
        sim.heal();
        sim.run_for(LULL);
        Nemesis::random(sim).run_for(sim, traffic, secs(4));
    }
    sim.assert_history();
    sim.heal();
    sim.wait_until_healthy();
    sim.restore_time();
    sim.run_for(secs(3)); // For slow turns to end.
    sim.demand_answers_but_from(&[]);
    traffic.run_for(sim, ms(500));
}

fn storm_after(story: fn(&mut Sim, &mut Traffic), sim: &mut Sim, mut traffic: Traffic) {
    story(sim, &mut traffic);
    sim.heal();
    storm(sim, &mut traffic);
}

/// Most calls only look, so ids are reserved and follow their callers. A second storm comes as the
/// reservations go back to their registrars.
fn browse(sim: &mut Sim, mut traffic: Traffic) {
    sim.wait_until_healthy();
    traffic.mix.looks = sim.dice.pick(&[0.35, 0.5]);
    traffic.welcome_newcomers(sim, 5);
    let span = sim.dice.span(secs(1)..secs(4));
    Nemesis::random(sim).run_for(sim, &mut traffic, span);
    sim.heal();
    if sim.dice.bool() {
        sim.run_for(RESERVATION_LIFETIME - span - secs(1));
    }
    storm(sim, &mut traffic);
}

/// Most reads are snapshot reads, and limits are so small that copies take many pages, are mended
/// from their outlines and run out of room.
fn far_readers(sim: &mut Sim, mut traffic: Traffic) {
    sim.wait_until_healthy();
    let snapshot_bytes = sim.dice.pick(&[6 << 10, 1 << 20]);
    let page_bytes = sim.dice.pick(&[64, 256]);
    sim.set_copy_limits(Limits { page_bytes, snapshot_bytes, ..Limits::default() });
    (traffic.mix.snapshots, traffic.mix.bulky, traffic.max_gap) = (0.9, 0.0, ms(60));
    traffic.run_for(sim, secs(3));
    storm(sim, &mut traffic);
}

/// A site's objects are offered more than its node can do, so gateways hold calls back and shards go
/// to neighbours. Faults come meanwhile. Turns are made dear, since a few calls are quicker to run.
fn rush(sim: &mut Sim, mut traffic: Traffic) {
    sim.wait_until_healthy();
    let (node, count) = (sim.any_node(), sim.dice.pick(&[3, 12, 30]));
    traffic.add_objects_in(sim, sim.site_of(node), count);
    let turn = sim.dice.pick(&[ms(2), ms(4)]);
    sim.charge_for_cpu(CpuCosts { write: turn, read: turn / 2, ..CpuCosts::DETAILED });
    let (calm_mix, calm_gap) = (traffic.mix, traffic.max_gap);
    traffic.mix = calm_mix.for_a_rush();
    traffic.max_gap = sim.dice.pick(&[ms(2), ms(5)]);
    let elections = sim.total(|counters| counters.elections);
    let onset = sim.dice.span(ms(300)..secs(3));
    traffic.run_for(sim, onset);
    let is_handed_over = sim.total(|counters| counters.elections) > elections;
    sim.tally.add("rushes with a handover for load", is_handed_over.into());
    Nemesis::random(sim).hurried().run_for(sim, &mut traffic, secs(2));
    (traffic.mix, traffic.max_gap) = (calm_mix, calm_gap);
    traffic.stop_retrying();
    sim.tally.note("rushes");
    sim.charge_for_cpu(CpuCosts::DETAILED);
    sim.heal();
    storm(sim, &mut traffic);
}

/// Members fail and a log moves, while it is written faster than it can be copied or nearly so.
/// Every copy and a last move must end while the writes go on.
fn flood(sim: &mut Sim, mut traffic: Traffic) {
    /// The log may have grown to 4 GiB at full scale, and three copies may share the pace.
    const LIMIT: Duration = secs(600);
    sim.wait_until_healthy();
    let (gateway, values) = (sim.any_node(), sim.dice.usize(50..300));
    let mut flood = Flood::begin(sim, gateway, values);
    // One such message would be many times the whole backlog.
    traffic.mix.bulky = 0.0;
    (flood.values_per_second, flood.traffic) = (sim.dice.pick(&[8, 30, 60]), Some(traffic));
    Nemesis::random(sim); // For its network faults.
    let any_site = |sim: &mut Sim| {
        let node = sim.any_node();
        sim.site_of(node)
    };
    let old_disks: Vec<_> = sim.nodes().map(|id| sim.copy_disk(id)).collect();
    for _ in 0..sim.dice.usize(2..6) {
        let (members, anyone) = (sim.members(&flood.log), sim.any_node());
        let member = sim.dice.choice(members).unwrap_or(anyone);
        let victim = sim.owner(&flood.log).filter(|_| sim.dice.chance(0.3)).unwrap_or(member);
        match sim.dice.u8(..8) {
            0 | 1 if sim.may_spoil_disk(victim) => sim.destroy(victim),
            2 if sim.may_spoil_disk(victim) => {
                sim.roll_back_disk(victim, old_disks[victim.0 as usize].clone());
            }
            3 => sim.pause(victim),
            4 => sim.isolate(&[victim]),
            5 | 6 => {
                let site = any_site(sim);
                flood.order(sim, site);
            }
            _ => sim.crash(victim),
        }
        let absence = sim.dice.pick(&[ms(20), ms(20), ms(1500), secs(3), secs(12)]);
        flood.run_for(sim, absence);
        sim.mend_links();
        sim.revive(victim);
        let calm = sim.dice.span(ms(100)..secs(3));
        flood.run_for(sim, calm);
    }
    sim.heal();
    let has_caught_up = sim.members_catch_up();
    let is_whole = |sim: &mut Sim| sim.health().is_ok() && has_caught_up(sim).is_ok();
    assert!(flood.run_until(sim, LIMIT, is_whole), "a busy shard stays short of a member");
    if sim.dice.bool() {
        let site = any_site(sim);
        assert!(flood.move_to(sim, site, LIMIT), "a busy log does not move");
    }
    sim.tally.note("floods");
    flood.end(sim);
}

/// A site and one more machine fail, and later return. No request that enters elsewhere may fail.
fn outage(sim: &mut Sim, traffic: &mut Traffic, hinder: fn(&mut Sim)) {
    const FAILURES: [fn(&mut Sim, NodeId); 6] =
        [Sim::crash, Sim::kill, Sim::destroy, Sim::pause, Sim::hang_disk, |sim, id| {
            sim.isolate(&[id])
        }];
    // With tiny checkpoints a hung disk is at once too far behind, and its node sheds load.
    sim.set_checkpoint_bytes(32 << 20);
    sim.nodes().for_each(|id| sim.restart(id));
    sim.wait_until_healthy();
    hinder(sim);
    traffic.run_for(sim, ms(500));
    let (object, anyone) = (sim.dice.pick(traffic.objects()), sim.any_node());
    let site = sim.site_of(sim.owner(&object.key).unwrap_or(anyone));
    let victims = [sim.map.site(site).nodes.clone(), vec![sim.any_node()]].concat();
    sim.demand_answers_but_from(&victims);
    traffic.run_for(sim, ms(200));

    let cue = sim.dice.pick(&[Cue::Write, Cue::Move]).comes(sim);
    traffic.run_until(sim, ms(500), cue);
    for &victim in &victims {
        let delay = sim.dice.span(us(50)..ms(300));
        traffic.run_for(sim, delay);
        sim.dice.pick(&FAILURES)(sim, victim);
    }
    let outage = sim.dice.pick(&[ms(500), secs(2), secs(5), secs(12)]);
    traffic.run_for(sim, outage);
    sim.heal();
    traffic.run_for(sim, secs(2));
}
