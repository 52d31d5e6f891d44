//! Random [`Errand`]s. Time may erase none before its work has ended, must erase each in the end, and
//! no call may see one that is past its deadline. An expiry is never early, and is late only by the
//! time for which the errand's own shard was out, or it was between two.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use roost_core::ids::ObjectKey;
use roost_core::io::ClientId;
use roost_core::request::Operation;
use roost_sdk::Class;
use roost_sdk::runtime::Call;
use roost_sdk::serde::de::DeserializeOwned;

use crate::dice::{Dice, ms, secs};
use crate::errand::{ERRAND_LIFETIME, Errand, ErrandStep, ErrandView, Fate, WITNESS, Witness};
use crate::shard_threads::SHARD_THREADS;
use crate::{Flaw, Nemesis, Seed, Sim, Tally, Traffic, metros, object_key, plain_request};

const WORLDS: [&[usize]; 4] = [&[5], &[5], &[3, 2, 1], &[5, 5]];
const HELPERS: [&str; 3] = [WITNESS, "helper@nyc1", "helper@nyc2"];

/// Covers the longest backoff.
const AUDIT_LIMIT: Duration = secs(900);

/// A timer that is later than this counts as delayed.
const ON_TIME_MS: u64 = 250;

/// A lease outlasts a follower's last word of its leader, from which the next leader counts.
const OUTAGE_BEGINS_EARLIER_BY: Duration = secs(1);
/// A shorter gap is a move or a handover, in which no leader falls silent.
const SHORTEST_FAILOVER: Duration = ms(250);

/// Calls go to so many of the latest errands.
const RECENT: usize = 20;

#[derive(Default)]
pub struct Errands {
    started: usize,
    /// Each with when it was sent.
    probes: Vec<(ClientId, ObjectKey, Duration)>,
    /// The latest that showed data, with when it came.
    views: BTreeMap<ObjectKey, (ErrandView, Duration)>,
    /// Those that the audit has seen to be gone.
    erased: BTreeSet<String>,
}

/// Errands beside the usual traffic, under any faults at all, and perhaps through a restore.
pub fn run_deadlines(seed: Seed) -> Tally {
    let mut dice = Dice::new(Seed(!seed.0));
    let mut sim = Sim::threaded(seed, &metros(dice.pick(&WORLDS)), 1, dice.pick(&SHARD_THREADS));
    sim.wait_until_healthy();
    sim.agree_on_lifespan(Errand::NAME);
    let mut traffic = Traffic::random(&mut sim);
    traffic.errands = Some(Errands::default());
    if dice.chance(0.3) {
        let name = dice.pick(&["on_outcome", "go_on"]);
        let flaw = Flaw { class: Some(Errand::NAME), name, panics: dice.bool() };
        sim.nodes().for_each(|id| sim.flaw_build(id, flaw));
    }
    Nemesis::random(&mut sim).run_for(&mut sim, &mut traffic, secs(dice.u64(2..8)));
    sim.heal();
    sim.wait_until_healthy();
    sim.restore_time();
    let mut errands = traffic.errands.take().expect("it was just set");
    if dice.chance(0.3) {
        return restore(sim, errands, &mut dice);
    }
    sim.eventually(AUDIT_LIMIT, |sim| errands.audit(sim));
    sim.finish()
}

/// Takes an export with errands under way, and has another cluster finish them.
fn restore(mut sim: Sim, mut errands: Errands, dice: &mut Dice) -> Tally {
    for _ in 0..20 {
        errands.act(&mut sim);
        sim.run_for(ms(20));
    }
    let backup = sim.export();
    errands.probes.clear();
    sim = sim.into_successor(&metros(dice.pick(&WORLDS)), dice.pick(&[secs(2), secs(600)]));
    sim.agree_on_lifespan(Errand::NAME);
    sim.import(&backup);
    sim.eventually(AUDIT_LIMIT, |sim| errands.audit(sim));
    sim.tally.note("errands restored");
    std::mem::take(&mut sim.tally)
}

fn errand_key(number: usize) -> ObjectKey {
    object_key(Errand::NAME, &format!("{number}@nyc{}", 1 + number % 3))
}

/// The last step is first.
fn random_plan(dice: &mut Dice) -> (Vec<ErrandStep>, Option<u64>) {
    let steps = Vec::from_iter((0..dice.usize(..6)).map(|_| match dice.u8(..10) {
        0..3 => ErrandStep::Effect,
        3..6 => ErrandStep::Ask { of: dice.pick(&HELPERS).into(), is_slow: dice.bool() },
        6..9 => ErrandStep::Wait { ms: dice.u64(..400) },
        _ => ErrandStep::CancelDeadline,
    }));
    // The deadline leaves time for the timers at the start, and none for any callback.
    let first_waits = steps.iter().rev().map_while(|step| match step {
        ErrandStep::Wait { ms } => Some(ms + ON_TIME_MS),
        _ => None,
    });
    let within_ms = first_waits.sum::<u64>() + dice.pick(&[1, 1, 300, 1500]);
    (steps, dice.chance(0.8).then_some(within_ms))
}

fn begin(sim: &mut Sim, object: &ObjectKey, call: impl Into<Call>) -> ClientId {
    let gateway = sim.any_gateway();
    sim.begin_request(gateway, plain_request(object, Operation::Write(call.into())))
}

fn read<T: DeserializeOwned>(sim: &mut Sim, object: &ObjectKey, call: Call) -> Result<T, String> {
    // A node that is lost for good stays down, and says nothing of the object.
    let gateway = loop {
        let gateway = sim.any_gateway();
        if sim.is_up(gateway) {
            break gateway;
        }
    };
    let response = sim.request(gateway, plain_request(object, Operation::Read(call)));
    let answer = response.and_then(|it| it.answer.ok()).ok_or(format!("{object:?} is silent"))?;
    Ok(serde_json::from_slice(&answer.result.expect("it refuses nothing")).expect("its type"))
}

impl Errands {
    pub fn act(&mut self, sim: &mut Sim) {
        self.take_answers(sim, RECENT);
        if self.started == 0 || sim.dice.chance(0.4) {
            let (steps, within_ms) = random_plan(&mut sim.dice);
            begin(sim, &errand_key(self.started), Errand::CALL.start(steps, within_ms));
            sim.watch_outages_of(errand_key(self.started));
            self.started += 1;
        }
        let recent = errand_key(self.started.saturating_sub(sim.dice.usize(1..RECENT)));
        match sim.dice.u8(..10) {
            0 => {
                let gateway = sim.any_gateway();
                sim.begin_move(gateway, &recent, sim.site_of(gateway));
            }
            1 | 2 => {
                begin(sim, &object_key(Witness::NAME, WITNESS), Witness::CALL.visit(recent.id()));
            }
            _ => self.probes.push((begin(sim, &recent, Errand::CALL.view()), recent, sim.now())),
        }
    }

    /// The `recent` errands may yet be probed.
    fn take_answers(&mut self, sim: &mut Sim, recent: usize) {
        for (client, errand, sent) in std::mem::take(&mut self.probes) {
            let Some(end) = sim.poll(client) else {
                self.probes.push((client, errand, sent));
                continue;
            };
            if let Some(answer) = end.and_then(|it| it.answer.ok()) {
                let json = answer.result.expect("it refuses nothing");
                self.judge(sim, errand, sent, serde_json::from_slice(&json).expect("its type"));
                sim.tally.note("errands probed");
            }
        }
        let recent = (self.started.saturating_sub(recent)..self.started).map(errand_key);
        let wanted = BTreeSet::from_iter(recent.chain(self.probes.iter().map(|it| it.1.clone())));
        sim.go_on_watching(|it| wanted.contains(it));
    }

    fn judge(&mut self, sim: &mut Sim, errand: ObjectKey, sent: Duration, view: ErrandView) {
        let is_past_deadline = |it: &ErrandView| it.deadline.is_some_and(|at| at <= view.now);
        assert!(!is_past_deadline(&view), "{errand:?} answered a call after its deadline");
        let Some(written) = view.written else {
            if let Some((earlier, came)) = self.views.get(&errand)
                && *came < sent
                && !is_past_deadline(earlier)
            {
                let age = view.now.since(earlier.written.expect("it showed data"));
                assert!(age >= ERRAND_LIFETIME, "{errand:?} was gone {age:?} after a write");
                sim.tally.note("errands seen to have expired");
            }
            return;
        };
        let age = view.now.since(written);
        // If the time is put back after a jump, an object's expiry counts anew.
        if age >= ERRAND_LIFETIME && sim.tally.get("fault: clock jumped by hours or days") == 0 {
            let (since, outages) = (sent.saturating_sub(age), sim.outages_of(&errand));
            let out = outages.iter().map(|it| {
                let is_failover = it.end - it.start >= SHORTEST_FAILOVER;
                let lead = if is_failover { OUTAGE_BEGINS_EARLIER_BY } else { Duration::ZERO };
                it.end.saturating_sub(it.start.saturating_sub(lead).max(since))
            });
            assert!(
                age < ERRAND_LIFETIME + out.sum(),
                "{errand:?} answered a call after its deadline: {age:?} after a write at about \
                 {since:?}, with the outages {outages:?}"
            );
            sim.tally.note("errands kept by an outage");
        }
        self.views.insert(errand, (view, sim.now()));
    }

    /// Returns what is still unfinished, and panics at any error that waiting cannot fix.
    fn audit(&mut self, sim: &mut Sim) -> Result<(), String> {
        self.take_answers(sim, 0);
        let witness = object_key(Witness::NAME, WITNESS);
        let (fates, open_visits): (Vec<(String, Fate)>, u64) =
            read(sim, &witness, Witness::CALL.findings().into())?;
        let with_fate = |fate| fates.iter().find(|it| it.1 == fate).map(|it| &it.0);
        assert_eq!(with_fate(Fate::Erased), None, "a callback found its errand erased");
        if let Some(errand) = with_fate(Fate::Started) {
            return Err(format!("errand {errand} never finished"));
        }
        if open_visits > 0 {
            return Err(format!("{open_visits} messages have no answer"));
        }
        for (errand, _) in &fates {
            if !self.erased.contains(errand)
                && read(sim, &object_key(Errand::NAME, errand), Errand::CALL.exists().into())?
            {
                return Err(format!("errand {errand} outlived its deadline"));
            }
            self.erased.insert(errand.clone());
        }
        sim.tally.add("errands finished", fates.len() as u64);
        Ok(())
    }
}
