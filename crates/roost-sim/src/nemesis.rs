//! Random faults, aimed mostly at the nodes that hold the traffic's objects.

use std::time::Duration;

use roost_core::ids::NodeId;
use roost_core::storage::MemoryDisk;

use crate::clock::MAX_DRIFT_PPM;
use crate::dice::{ms, secs, us};
use crate::faults::Hazards;
use crate::network::NetworkFaults;
use crate::wall_clocks::Jumps;
use crate::{Cue, Sim, Traffic};

/// Well inside the 15 minutes for which a key is remembered.
const MAX_CLOCK_STEP: Duration = secs(120);

const MAX_NODES: usize = 9;

const REPAIR_RETRY: Duration = ms(250);

#[derive(Clone, Copy, Debug)]
enum Fault {
    Crash,
    CrashInMidStep,
    CrashInMidMove,
    SiteLoss,
    PowerCut,
    Pause,
    HungDisk,
    SpoiledDisk,
    Partition,
    OneWayCut,
    SlowLink,
    ClockStep,
    ClockDrift,
    Crowd,
    Drain,
    Growth,
    Retirement,
    LossForGood,
    Rerouting,
}

const FAULTS: [Fault; 19] = [
    Fault::Crash,
    Fault::CrashInMidStep,
    Fault::CrashInMidMove,
    Fault::SiteLoss,
    Fault::PowerCut,
    Fault::Pause,
    Fault::HungDisk,
    Fault::SpoiledDisk,
    Fault::Partition,
    Fault::OneWayCut,
    Fault::SlowLink,
    Fault::ClockStep,
    Fault::ClockDrift,
    Fault::Crowd,
    Fault::Drain,
    Fault::Growth,
    Fault::Retirement,
    Fault::LossForGood,
    Fault::Rerouting,
];

enum Repair {
    Revive(NodeId),
    MendLinks,
    Restart(NodeId),
    Enlist(NodeId),
    /// Of a node that has yet to join.
    Retire(NodeId),
    Refound(NodeId),
    Remove(NodeId),
    DeclareLost(NodeId),
    /// After a power cut everywhere.
    GiveTime,
}

impl Repair {
    /// Returns false if it is too early.
    fn make(&self, sim: &mut Sim) -> bool {
        match *self {
            Self::Revive(id) => sim.revive(id),
            Self::MendLinks => sim.mend_links(),
            Self::Restart(id) => {
                sim.kill(id);
                sim.revive(id);
            }
            Self::Enlist(id) => return sim.try_enlist(id),
            Self::Retire(id) => sim.retire(id),
            Self::Refound(id) => sim.refound(id),
            Self::Remove(id) => return sim.try_remove(id),
            Self::DeclareLost(id) if sim.may_spoil_disk(id) => sim.declare_lost(id),
            Self::DeclareLost(id) => sim.revive(id),
            Self::GiveTime => return sim.try_to_give_time(),
        }
        true
    }
}

pub struct Nemesis {
    /// A different few for each seed: with all at once, little would ever commit.
    faults: Vec<Fault>,
    /// When to strike. `None` is at any time.
    cues: Vec<Option<Cue>>,
    /// Overrides `cues` once.
    next_cue: Option<Cue>,
    max_gap: Duration,
    pub max_outage: Duration,
    repairs: Vec<(Duration, Repair)>,
    old_disks: Vec<(NodeId, MemoryDisk)>,
    jumps: Jumps,
}

impl Nemesis {
    pub fn random(sim: &mut Sim) -> Self {
        let dice = &mut sim.dice;
        let mut rate = |rates: &[f64]| if dice.chance(0.35) { dice.pick(rates) } else { 0.0 };
        let network_faults = NetworkFaults {
            loss: rate(&[0.002, 0.02, 0.15]),
            duplication: rate(&[0.01, 0.1]),
            reordering: rate(&[0.01, 0.2]),
            severance: 1.0 - rate(&[0.5, 1.0]),
            ..NetworkFaults::default()
        };
        let hazards = Hazards {
            slow_turn: rate(&[0.01, 0.1]),
            held_batch: rate(&[0.2, 0.6]),
            late_post: rate(&[0.02, 0.3]),
            fickle_promise: rate(&[0.01, 0.3]),
            slow_write: rate(&[0.01, 0.3]),
            failed_effect: rate(&[0.3, 0.8]),
            ..Hazards::default()
        };
        let nemesis = Self {
            faults: (0..dice.usize(1..=6)).map(|_| dice.pick(&FAULTS)).collect(),
            cues: (0..3).map(|_| dice.chance(0.7).then(|| dice.pick(&Cue::COMMON))).collect(),
            max_gap: dice.pick(&[ms(800), secs(2), secs(4)]),
            max_outage: dice.pick(&[ms(500), secs(3), secs(8)]),
            next_cue: None,
            repairs: Vec::new(),
            jumps: Jumps::new(sim.seed),
            old_disks: sim.nodes().map(|id| (id, sim.copy_disk(id))).collect(),
        };
        tracing::debug!("{network_faults:?} {hazards:?} {:?} {:?}", nemesis.faults, nemesis.cues);
        sim.set_network_faults(network_faults);
        sim.set_hazards(hazards);
        nemesis
    }

    /// For a story that can afford only a few seconds.
    pub fn hurried(self) -> Self {
        Self { max_gap: ms(800), max_outage: self.max_outage.min(secs(2)), ..self }
    }

    /// Runs the traffic under faults. Some are still in force at the end.
    pub fn run_for(&mut self, sim: &mut Sim, traffic: &mut Traffic, span: Duration) {
        let end = sim.now() + span;
        while sim.now() < end {
            let is_follow_up = self.next_cue.is_some();
            let cue = self.next_cue.take().or(sim.dice.pick(&self.cues));
            let gap =
                if cue.is_some() { self.max_gap } else { sim.dice.span(ms(20)..self.max_gap) };
            let calm = sim.dice.span(ms(1)..self.max_gap / 2);
            self.wait(sim, traffic, if is_follow_up { Duration::ZERO } else { calm }, None);
            let cued = self.wait(sim, traffic, gap, cue).then(|| sim.last_stepped());
            if sim.dice.bool() {
                let delay = sim.dice.span(us(50)..ms(5));
                sim.run_for(delay);
            }
            self.strike(sim, traffic, cued);
        }
    }

    /// Makes the repairs that fall due meanwhile. Says whether the cue came.
    fn wait(
        &mut self,
        sim: &mut Sim,
        traffic: &mut Traffic,
        limit: Duration,
        cue: Option<Cue>,
    ) -> bool {
        let end = sim.now() + limit;
        while sim.now() < end {
            let next = self.repairs.iter().map(|(at, _)| *at).fold(end, Duration::min);
            let mut comes = cue.map(|cue| cue.comes(sim));
            let has_come = |sim: &Sim| comes.as_mut().is_some_and(|comes| comes(sim));
            if traffic.run_until(sim, next.saturating_sub(sim.now()), has_come) {
                return true;
            }
            let due: Vec<_> = self.repairs.extract_if(.., |(at, _)| *at <= next).collect();
            let early = due.into_iter().filter(|(_, repair)| !repair.make(sim));
            self.repairs.extend(early.map(|(_, repair)| (next + REPAIR_RETRY, repair)));
        }
        false
    }

    fn strike(&mut self, sim: &mut Sim, traffic: &mut Traffic, cued: Option<NodeId>) {
        let object = sim.dice.pick(traffic.objects()).key;
        let anyone = sim.any_node();
        let target = cued.or_else(|| sim.owner(&object));
        let victim = target.filter(|_| sim.dice.chance(0.7)).unwrap_or(anyone);
        let copied = sim.any_node();
        self.old_disks.push((copied, sim.copy_disk(copied)));
        self.jumps.strike(sim, victim);
        match sim.dice.pick(&self.faults) {
            Fault::Crash if sim.dice.bool() => self.stop(sim, victim, Sim::kill),
            Fault::Crash => self.stop(sim, victim, Sim::crash),
            Fault::CrashInMidStep => self.doom(sim, victim),
            Fault::CrashInMidMove => {
                let (gateway, site) = (sim.any_gateway(), sim.site_of(anyone));
                sim.begin_move(gateway, &object, site);
                let ends = [Some(victim), sim.map.lane_node(site, &object), sim.registrar(&object)];
                let end = sim.dice.pick(&ends).unwrap_or(victim);
                self.doom(sim, end);
            }
            Fault::SiteLoss => {
                let site = sim.map.site(sim.site_of(victim)).nodes.clone();
                site.into_iter().chain([anyone]).for_each(|id| self.stop(sim, id, Sim::crash));
            }
            Fault::PowerCut => self.cut_power(sim),
            Fault::Pause if sim.has_shard_threads(victim) && sim.dice.bool() => {
                let of_keeper = sim.dice.chance(0.25);
                self.stop(
                    sim,
                    victim,
                    if of_keeper { Sim::hold_up_keeper } else { Sim::hold_up_shard_threads },
                )
            }
            Fault::Pause => self.stop(sim, victim, Sim::pause),
            Fault::HungDisk => self.stop(sim, victim, Sim::hang_disk),
            Fault::SpoiledDisk => self.spoil_disk(sim, victim),
            Fault::Partition => self.cut(sim, victim, Sim::partition),
            Fault::OneWayCut if sim.dice.bool() => self.cut(sim, victim, Sim::cut_one_way),
            Fault::OneWayCut => self.cut(sim, victim, |sim, to, from| sim.cut_one_way(from, to)),
            Fault::SlowLink if sim.dice.chance(0.3) => self.fill_network(sim, victim),
            Fault::SlowLink => {
                let round_trip = sim.dice.span(ms(50)..secs(1));
                sim.slow_link(victim, copied, round_trip);
                self.repair_later(sim, Repair::MendLinks);
            }
            Fault::ClockStep => {
                let step = sim.dice.span(ms(10)..MAX_CLOCK_STEP).as_millis() as i64;
                let sign = sim.dice.pick(&[-1, 0, 1]);
                sim.step_clock(victim, sign * step);
            }
            Fault::ClockDrift => {
                for id in sim.nodes() {
                    let ppm = sim.dice.pick(&[-MAX_DRIFT_PPM, MAX_DRIFT_PPM]);
                    sim.drift_clock(id, ppm);
                }
            }
            Fault::Crowd => traffic.crowd = Some(sim.any_gateway()),
            Fault::Drain => {
                sim.drain(victim);
                self.repair_later(sim, Repair::Restart(victim));
            }
            Fault::Rerouting => {
                let round_trip = sim.dice.span(us(500)..ms(160));
                sim.reroute(sim.site_of(victim), sim.site_of(copied), round_trip);
            }
            Fault::Growth => self.grow(sim, anyone),
            Fault::Retirement => {
                sim.retire(victim);
                self.repair_later(sim, Repair::Remove(victim));
                self.next_cue = sim.dice.bool().then_some(Cue::Replacement);
            }
            Fault::LossForGood => {
                let stop = [Sim::crash, Sim::pause, |sim: &mut Sim, id| sim.isolate(&[id])];
                sim.dice.pick(&stop)(sim, victim);
                self.repair_later(sim, Repair::DeclareLost(victim));
            }
        }
    }

    fn repair_later(&mut self, sim: &mut Sim, repair: Repair) {
        let shortest = sim.dice.pick(&[ms(20), self.max_outage / 3]);
        self.repairs.push((sim.now() + sim.dice.span(shortest..self.max_outage), repair));
    }

    fn stop(&mut self, sim: &mut Sim, id: NodeId, how: impl FnOnce(&mut Sim, NodeId)) {
        how(sim, id);
        self.repair_later(sim, Repair::Revive(id));
    }

    fn doom(&mut self, sim: &mut Sim, id: NodeId) {
        let steps = sim.dice.u32(..40);
        self.stop(sim, id, |sim, id| sim.crash_after_steps(id, steps));
    }

    /// Caps the victim's packets, or every node's.
    fn fill_network(&mut self, sim: &mut Sim, victim: NodeId) {
        let (packets_per_second, is_everywhere) = (sim.dice.u32(10..200), sim.dice.bool());
        for id in sim.nodes().filter(|&id| is_everywhere || id == victim) {
            sim.cap_network(id, packets_per_second);
        }
        self.repair_later(sim, Repair::MendLinks);
    }

    fn grow(&mut self, sim: &mut Sim, beside: NodeId) {
        if sim.nodes().count() >= MAX_NODES {
            return;
        }
        let mut site = sim.site_of(beside);
        if sim.dice.bool() {
            site = sim.add_site(&format!("new{}", sim.map.sites.len()), site);
        }
        let id = sim.add_node(site);
        match sim.dice.u32(..6) {
            // It does not start, or not for long, and is removed. That may race with its joining.
            0 | 1 => {
                let steps = sim.dice.pick(&[0, 0, 50, 500]);
                sim.crash_after_steps(id, steps);
                self.repair_later(sim, Repair::Retire(id));
            }
            2 => self.repair_later(sim, Repair::Refound(id)),
            _ => {}
        }
        self.repair_later(sim, Repair::Enlist(id));
    }

    /// Stops every node, or most, at once. Some disks may not come back as they were.
    fn cut_power(&mut self, sim: &mut Sim) {
        let share = sim.dice.pick(&[0.6, 1.0]);
        for id in sim.nodes() {
            if sim.dice.chance(share) {
                self.stop(sim, id, Sim::crash);
            }
        }
        for _ in 0..sim.dice.pick(&[0, 0, 1, 2]) {
            let id = sim.any_node();
            self.spoil_disk(sim, id);
        }
        self.repairs.push((sim.now() + REPAIR_RETRY, Repair::GiveTime));
    }

    fn spoil_disk(&mut self, sim: &mut Sim, id: NodeId) {
        if !sim.may_spoil_disk(id) {
            return;
        }
        let copies = self.old_disks.iter().filter(|(owner, _)| *owner == id).map(|(_, disk)| disk);
        let old = sim.dice.choice(copies.collect::<Vec<_>>()).cloned().unwrap_or_default();
        match sim.dice.u32(..4) {
            0 => self.stop(sim, id, Sim::destroy),
            1 => self.stop(sim, id, Sim::flip_bit),
            _ => self.stop(sim, id, |sim, id| sim.roll_back_disk(id, old)),
        }
    }

    /// Cuts a few nodes, with the victim among them, from all the others or from some.
    fn cut(&mut self, sim: &mut Sim, victim: NodeId, how: fn(&mut Sim, &[NodeId], &[NodeId])) {
        let mut few = vec![victim];
        few.extend((0..sim.dice.usize(..3)).map(|_| sim.any_node()));
        let mut others = sim.others(&few);
        if sim.dice.chance(0.4) {
            others.retain(|_| sim.dice.bool());
        }
        how(sim, &few, &others);
        self.repair_later(sim, Repair::MendLinks);
    }
}
