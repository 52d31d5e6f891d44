//! Random stories in which an operator lets shards recover without nodes that are away.

use std::sync::Arc;

use roost_core::cluster::MEMBERS;
use roost_core::ids::{NodeId, ShardId};
use roost_core::io::Input;
use roost_core::owner::{ChannelReport, ForgottenRecord};
use roost_core::shard::waiver_for;

use crate::dice::{Dice, ms, secs};
use crate::scenario::storm;
use crate::shard_threads::SHARD_THREADS;
use crate::{Cue, Nemesis, Seed, Sim, Tally, Traffic, metros};

const WORLDS: [(&[usize], u16); 6] =
    [(&[5], 1), (&[5], 1), (&[7], 1), (&[5, 5], 1), (&[5], 2), (&[3, 2, 1], 1)];

/// One or two nodes die, freeze or are cut off, and so many others lose power that shards wait for
/// them. The operator leaves them out. They return at any moment after that, and other faults follow.
///
/// # Panics
///
/// If a promise is broken.
pub fn run_waiver(seed: Seed) -> Tally {
    let mut dice = Dice::new(Seed(seed.0.rotate_left(40)));
    let (sites, nodes_per_site) = dice.pick(&WORLDS);
    let found = if sites.len() >= 3 { Sim::wide } else { Sim::threaded };
    let mut sim = found(seed, &metros(sites), nodes_per_site, dice.pick(&SHARD_THREADS));
    sim.draw_reboots();
    let mut traffic = Traffic::random(&mut sim);
    for _ in 0..dice.pick(&[1, 1, 2]) {
        sim.wait_until_healthy();
        leave_some_out(&mut sim, &mut traffic);
        sim.heal();
    }
    storm(&mut sim, &mut traffic);
    sim.finish()
}

fn leave_some_out(sim: &mut Sim, traffic: &mut Traffic) {
    const ABSENCES: [fn(&mut Sim, NodeId); 4] =
        [Sim::crash, Sim::kill, Sim::pause, |sim, id| sim.isolate(&[id])];
    let mut nodes = Vec::from_iter(sim.nodes());
    sim.dice.shuffle(&mut nodes);
    let old_disk = sim.copy_disk(nodes[1]);
    traffic.run_for(sim, ms(500));
    if !sim.may_spoil_disk(nodes[0]) || sim.invariants.bad_disks_left() < 2 {
        return;
    }
    let cue = sim.dice.pick(&[Cue::Write, Cue::Move]).comes(sim);
    traffic.run_until(sim, ms(500), cue);

    let (away, rest) = nodes.split_at(sim.dice.pick(&[1, 1, 2]));
    away.iter().for_each(|&id| sim.dice.pick(&ABSENCES)(sim, id));
    let delay = sim.dice.pick(&[ms(0), ms(5), secs(2)]);
    traffic.run_for(sim, delay);
    let crashed = &rest[..sim.dice.pick(&[2, rest.len(), rest.len()])];
    crashed.iter().for_each(|&id| sim.crash(id));
    match sim.dice.u8(..3) {
        0 if away.len() == 1 => sim.roll_back_disk(rest[0], old_disk),
        1 if away.len() == 1 => sim.destroy(rest[0]),
        _ => {}
    }
    crashed.iter().for_each(|&id| sim.revive(id));
    traffic.run_for(sim, secs(2));

    sim.recover_without(away);
    match sim.dice.u8(..4) {
        0 => {
            let moment = sim.dice.span(ms(1)..ms(800));
            traffic.run_for(sim, moment);
        }
        1 => Nemesis::random(sim).hurried().run_for(sim, traffic, secs(2)),
        _ => {
            await_service(sim, traffic, away);
            let absence = sim.dice.pick(&[ms(100), secs(2), secs(13)]);
            traffic.run_for(sim, absence);
        }
    }
}

/// Nodes that have all rebooted need an operator, whose steps count towards the limit.
fn await_service(sim: &mut Sim, traffic: &mut Traffic, away: &[NodeId]) {
    let (end, present) = (sim.now() + secs(10), sim.others(away));
    let serves = |sim: &Sim| sim.leases().count() == sim.map.live_shards().count();
    while !traffic.run_until(sim, ms(100).min(end.saturating_sub(sim.now())), serves) {
        assert!(sim.now() < end, "{}", sim.describe_shards());
        sim.end_any_wait_for_time_among(&present);
    }
}

impl Sim {
    /// Does what `roost recover` does. Each node that is left out counts as a bad disk.
    pub fn recover_without(&mut self, away: &[NodeId]) {
        self.try_recover_without(away).expect("two bad disks forget nothing");
    }

    pub fn try_recover_without(&mut self, away: &[NodeId]) -> Result<(), ForgottenRecord> {
        let others = self.others(away);
        let running = others.iter().filter_map(|&id| Some((id, self.core(id)?)));
        let reports =
            Vec::from_iter(running.map(|(id, it)| (id, it.shards().status(it.context()))));
        let answers = reports.iter().map(|(id, status)| (*id, status));
        let Some(waiver) = waiver_for(&self.map, away, answers) else { return Ok(()) };
        let recovering = Vec::from_iter(waiver.shards.keys().copied());
        let cores = others.iter().filter_map(|&id| self.core(id));
        let channels = Vec::from_iter(
            cores.map(|it| it.owners().channel_report(it.context(), it.shards(), &recovering)),
        );
        ChannelReport::check(&channels, &channels)?;
        self.gather_landmarks();
        Arc::make_mut(&mut self.map).add_waiver(waiver);
        self.publish_map();
        others.into_iter().for_each(|id| self.fetch_map(id));
        for &id in away {
            self.invariants.doubt(id);
            self.fault(id, "fault: left out of a recovery");
        }
        Ok(())
    }

    /// Does what `roost recover --without-audit` does.
    pub fn recover_without_audit(&mut self) {
        self.end_audits_of(|_, _| true);
    }

    /// The last step of `roost recover --without`.
    pub fn go_without_lost_shards(&mut self) {
        self.end_audits_of(|sim, shard| {
            let holds = |&id: &NodeId| sim.statuses(id).iter().any(|it| it.shard == shard);
            sim.nodes().filter(holds).count() <= MEMBERS / 2
        });
    }

    fn end_audits_of(&mut self, is_excused: fn(&Self, ShardId) -> bool) {
        for id in self.nodes() {
            for mut status in self.statuses(id) {
                status.awaited_shards.retain(|&it| is_excused(self, it));
                if !status.awaited_shards.is_empty() {
                    self.deliver(
                        id,
                        Input::AuditWithout(status.shard, status.awaited_shards).into(),
                    );
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_recovery_beside_two_wrong_clocks_serves_once_they_are_mended_and_the_time_is_accepted() {
        let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
        let (mut traffic, nodes) = (Traffic::random(&mut sim), Vec::from_iter(sim.nodes()));
        traffic.run_for(&mut sim, secs(5));
        nodes.iter().for_each(|&id| sim.crash(id));
        nodes[..2].iter().for_each(|&id| sim.step_clock(id, 3_600_000));
        nodes[..4].iter().for_each(|&id| sim.start(id));
        sim.run_for(secs(2));
        sim.recover_without(&nodes[4..]);
        await_service(&mut sim, &mut traffic, &nodes[4..]);
        assert_eq!(sim.tally.get("clocks mended for an order"), 1);
    }
}
