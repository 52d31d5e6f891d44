//! Under steady load, a leader that dies or limps costs little time, and a slow link no election.

use std::time::Duration;

use roost_core::ids::NodeId;
use roost_core::io::ClientId;
use roost_core::request::{Operation, Placement};
use roost_sim::{Ask, Call, Class, Object, Seed, Sim, metros, ms, plain_request, secs};

use crate::{put, time_to_put};

const OBJECTS_PER_SITE: usize = 24;

/// Calls the registers of some sites in turn, at first one each millisecond, and times the answers.
struct Load {
    registers: Vec<Object>,
    gateways: Vec<NodeId>,
    only_reads: bool,
    each_ms: usize,
    sent: usize,
    waiting: Vec<(ClientId, Duration)>,
    waits: Vec<Duration>,
}

impl Load {
    /// Pins the registers, and runs until their shards have been busy for a while.
    fn on(sim: &mut Sim, homes: &[&str], gateways: &[&str]) -> Self {
        let mut registers = Vec::new();
        for (n, home) in homes.iter().cycle().take(OBJECTS_PER_SITE * homes.len()).enumerate() {
            let register = Object::new(Class::Register, &format!("{n}@{home}"));
            put(sim, sim.node(home), &register, 0);
            let pin = Placement { pin: Some(true), ..Placement::default() };
            sim.request(sim.node(home), plain_request(&register.key, Operation::Place(pin)));
            registers.push(register);
        }
        let gateways = gateways.iter().map(|site| sim.node(site)).collect();
        let (waiting, waits) = Default::default();
        let mut load =
            Self { registers, gateways, only_reads: false, each_ms: 1, sent: 0, waiting, waits };
        load.run_for(sim, secs(2));
        load.waits.clear();
        load
    }

    fn run_for(&mut self, sim: &mut Sim, span: Duration) {
        for _ in 0..span.as_millis() {
            for _ in 0..self.each_ms {
                self.sent += 1;
                let register = &self.registers[self.sent % self.registers.len()];
                let gateway = self.gateways[self.sent / self.registers.len() % self.gateways.len()];
                let write = Call::Put { value: self.sent as u64 };
                let call = if self.only_reads { Call::Get } else { write };
                self.waiting.push((sim.begin(gateway, Ask::new(register, call)), sim.now()));
            }
            sim.run_for(ms(1));
            self.waiting.retain(|&(client, sent_at)| {
                let Some(response) = sim.poll(client) else { return true };
                let is_answered = response.is_some_and(|it| it.answer.is_ok());
                self.waits.push(if is_answered { sim.now() - sent_at } else { Duration::MAX });
                false
            });
        }
    }

    /// Since this was last asked, and counting the calls that still wait.
    fn take_longest_wait(&mut self, sim: &Sim) -> Duration {
        let unanswered = self.waiting.iter().map(|&(_, sent_at)| sim.now() - sent_at);
        self.waits.drain(..).chain(unanswered).max().expect("calls were made")
    }

    fn is_led_by(&self, sim: &Sim, node: NodeId) -> impl Iterator<Item = bool> {
        self.registers.iter().map(move |register| sim.owner(&register.key) == Some(node))
    }
}

fn failovers(sim: &Sim) -> u64 {
    sim.total(|counters| counters.failovers)
}

fn limping_nodes(sim: &Sim) -> Vec<NodeId> {
    let limps = |id| sim.core(id).is_some_and(|it| it.shards().limps());
    sim.nodes().filter(|&id| limps(id)).collect()
}

/// `nyc7` is no member of the shards of `nyc1`, so nothing but its own requests tells it of a loss.
#[test]
fn a_busy_shard_fails_over_in_under_a_third_of_a_second() {
    let losses: [fn(&mut Sim, NodeId); 3] = [Sim::kill, Sim::crash, Sim::pause];
    for (seed, lose) in (0..12).zip(losses.into_iter().cycle()) {
        let mut sim = Sim::in_world(Seed(seed), &metros(&[7]), 1);
        let mut load = Load::on(&mut sim, &["nyc1"], &["nyc4", "nyc7"]);
        load.only_reads = seed % 4 == 3;
        load.run_for(&mut sim, ms(1000 + 7 * seed));
        for site in ["nyc1", ["nyc2", "nyc3"][seed as usize % 2]] {
            let node = sim.node(site);
            lose(&mut sim, node);
        }
        load.run_for(&mut sim, ms(1500));
        let wait = load.take_longest_wait(&sim);
        assert!(wait < ms(300), "seed {seed}: an orphan waited {wait:?}");
        sim.finish();
    }
}

#[test]
fn a_network_that_was_full_deposes_no_leader_and_does_not_make_promises_the_longest() {
    for seed in 0..3 {
        let mut sim = Sim::in_world(Seed(seed), &metros(&[7]), 1);
        let mut load = Load::on(&mut sim, &["nyc1", "nyc2"], &["nyc4", "nyc5", "nyc7"]);
        let (before, leader) = (failovers(&sim), sim.node("nyc1"));
        for (packets_per_second, span) in [(1000, secs(3)), (1_000_000, ms(1500))] {
            sim.nodes().for_each(|id| sim.cap_network(id, packets_per_second));
            load.run_for(&mut sim, span);
        }
        assert_eq!(failovers(&sim), before);
        assert!(sim.core(leader).unwrap().context().must_spare_network());

        load.waits.clear();
        sim.kill(leader);
        load.run_for(&mut sim, ms(1500));
        let wait = load.take_longest_wait(&sim);
        assert!(wait < ms(800), "seed {seed}: an orphan waited {wait:?}");
        sim.finish();
    }
}

/// A gateway beside a lost site takes that site's clients too, so it has several times its usual peak.
#[test]
fn a_crowded_gateways_backlog_leaves_sooner_than_it_gathered() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[7]), 1);
    let mut load = Load::on(&mut sim, &["nyc1"], &["nyc7"]);
    sim.kill(sim.node("nyc1"));
    load.each_ms = 40;
    load.run_for(&mut sim, ms(300));
    load.each_ms = 1;
    load.run_for(&mut sim, ms(700));
    let wait = load.take_longest_wait(&sim);
    assert!(wait < ms(300), "an orphan waited {wait:?}");
    sim.finish();
}

#[test]
fn a_lone_far_caller_finds_a_silent_leaders_successor_at_once() {
    let mut sim = Sim::new(Seed(7));
    let mut load = Load::on(&mut sim, &["nyc1"], &["nyc4"]);
    let (caller, owner, register) = (sim.node("lon1"), sim.node("nyc1"), load.registers[0].clone());
    let usual = time_to_put(&mut sim, caller, &register, 1_000_001);
    load.run_for(&mut sim, secs(2));
    sim.pause(owner);
    let wait = time_to_put(&mut sim, caller, &register, 1_000_002);
    assert!(wait < ms(200) + 3 * usual, "it waited {wait:?}, and usually waits {usual:?}");
    sim.finish();
}

/// Any share of the links may be slow, up to all of them, so often no detour helps.
#[test]
fn slow_links_that_come_and_go_depose_no_leader() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    let sites = ["nyc1", "nyc2", "nyc3", "nyc4", "nyc5"];
    let (mut load, mut random) = (Load::on(&mut sim, &sites, &sites), fastrand::Rng::with_seed(7));
    let before = failovers(&sim);
    for share in [0.1, 0.3, 0.6, 1.0].repeat(4) {
        for (a, b) in sim.nodes().flat_map(|a| (0..a.0).map(move |b| (a, NodeId(b)))) {
            if random.f64() < share {
                sim.slow_link(a, b, ms(200));
            }
        }
        load.run_for(&mut sim, ms(random.u64(300..2000)));
        sim.mend_links();
        load.run_for(&mut sim, ms(random.u64(300..2000)));
        assert_eq!(limping_nodes(&sim), []);
    }
    assert_eq!(failovers(&sim), before);
    sim.finish();
}

#[test]
fn a_shard_that_falls_idle_goes_back_to_rare_heartbeats_and_long_promises() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    let packets_at_rest = |sim: &mut Sim| {
        sim.run_for(secs(20));
        sim.tap(|sim| sim.run_for(secs(6))).len()
    };
    let (packets, before) = (packets_at_rest(&mut sim), failovers(&sim));
    Load::on(&mut sim, &["nyc1"], &["nyc1"]);
    assert!(packets_at_rest(&mut sim) <= packets * 11 / 10);

    let owner = sim.node("nyc1");
    sim.pause(owner);
    sim.run_for(ms(500));
    sim.resume(owner);
    sim.run_for(secs(1));
    assert_eq!(failovers(&sim), before);
    sim.finish();
}

#[test]
fn a_hiccup_of_every_machine_at_once_causes_no_election() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    let mut load = Load::on(&mut sim, &["nyc1"], &["nyc4"]);
    let before = failovers(&sim);
    sim.nodes().for_each(|id| sim.pause(id));
    sim.run_for(ms(400));
    sim.others(&[sim.node("nyc1")]).into_iter().for_each(|id| sim.resume(id));
    sim.run_for(ms(20));
    sim.heal();
    load.run_for(&mut sim, secs(1));
    assert_eq!(failovers(&sim), before);
    sim.finish();
}

/// Ails the owner for the first of the `spells` and lets it be for the second, over and over.
#[track_caller]
fn a_limping_leader_is_replaced(
    ail: fn(&mut Sim, NodeId),
    cure: fn(&mut Sim, NodeId),
    spells: [Duration; 2],
) {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    let (mut load, owner) = (Load::on(&mut sim, &["nyc1"], &["nyc3", "nyc4"]), sim.node("nyc1"));
    let limp_for = |sim: &mut Sim, load: &mut Load, span| {
        let end = sim.now() + span;
        while sim.now() < end {
            ail(sim, owner);
            load.run_for(sim, spells[0]);
            cure(sim, owner);
            load.run_for(sim, spells[1]);
        }
    };
    limp_for(&mut sim, &mut load, secs(8));
    load.take_longest_wait(&sim);
    limp_for(&mut sim, &mut load, secs(16));
    let wait = load.take_longest_wait(&sim);
    assert!(wait < ms(20), "a call waited {wait:?}");
    assert_eq!(limping_nodes(&sim), [owner]);

    sim.run_for(secs(5));
    assert!(load.is_led_by(&sim, owner).all(|is_led| !is_led), "it leads again too soon");
    sim.run_for(secs(10));
    assert!(load.is_led_by(&sim, owner).all(|is_led| is_led), "it never leads again");
    assert_eq!(limping_nodes(&sim), []);
    sim.finish();
}

#[test]
fn a_leader_that_keeps_pausing_is_replaced_until_it_has_been_well_for_a_while() {
    a_limping_leader_is_replaced(Sim::pause, Sim::resume, [ms(700), ms(1300)]);
}

/// As under a quota of a tenth of a core. No pause is long enough for a promise to end.
#[test]
fn so_is_one_that_is_starved_of_cpu() {
    a_limping_leader_is_replaced(Sim::pause, Sim::resume, [ms(90), ms(10)]);
}

#[test]
fn so_is_one_that_is_cut_off_every_other_half_second() {
    let cut_off = |sim: &mut Sim, id| sim.isolate(&[id]);
    a_limping_leader_is_replaced(cut_off, |sim, _| sim.mend_links(), [ms(500), ms(500)]);
}

#[test]
fn so_is_one_that_keeps_losing_its_voice() {
    let mute = |sim: &mut Sim, id| sim.cut_one_way(&[id], &sim.others(&[id]));
    a_limping_leader_is_replaced(mute, |sim, _| sim.mend_links(), [ms(500), ms(500)]);
}

#[test]
fn so_is_one_that_keeps_restarting() {
    a_limping_leader_is_replaced(Sim::kill, Sim::start, [ms(50), ms(1950)]);
}

#[test]
fn an_idle_node_that_limps_hands_its_shards_over_too() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    let node = sim.node("nyc1");
    for _ in 0..10 {
        sim.pause(node);
        sim.run_for(ms(700));
        sim.resume(node);
        sim.run_for(ms(1300));
    }
    assert_eq!(limping_nodes(&sim), [node]);
    assert!(sim.core(node).is_some_and(|it| it.shards().leads_nothing()));
    sim.finish();
}

#[test]
fn a_node_that_limps_still_leads_if_no_other_can() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    let mut load = Load::on(&mut sim, &["nyc1"], &["nyc1"]);
    let limper = sim.node("nyc1");
    while limping_nodes(&sim).is_empty() {
        sim.pause(limper);
        load.run_for(&mut sim, ms(90));
        sim.resume(limper);
        load.run_for(&mut sim, ms(10));
        assert!(sim.now() < secs(20), "it is never found to limp");
    }
    load.run_for(&mut sim, secs(1));
    assert!(load.is_led_by(&sim, limper).all(|is_led| !is_led));
    sim.others(&[limper]).into_iter().for_each(|id| sim.drain(id));
    load.run_for(&mut sim, secs(1));
    assert_eq!(limping_nodes(&sim), [limper]);
    assert!(load.is_led_by(&sim, limper).all(|is_led| is_led));
    sim.finish();
}

#[test]
fn a_site_whose_cut_heals_is_served_again_at_once() {
    for (seed, cut) in (0..).zip([1500, 3300, 6100, 9700, 14_900].map(ms)) {
        let mut sim = Sim::new(Seed(seed));
        let mut load = Load::on(&mut sim, &["nyc1", "nyc2", "nyc4"], &["nyc1"]);
        sim.isolate(&[sim.node("nyc1")]);
        load.run_for(&mut sim, cut);
        sim.mend_links();
        load.run_for(&mut sim, ms(250));
        // Those that have waited leave at the pace of the backlog.
        (load.waiting, load.waits) = Default::default();
        load.run_for(&mut sim, secs(2));
        let wait = load.take_longest_wait(&sim);
        assert!(wait < ms(100), "after a cut of {cut:?}, a new call waited {wait:?}");
        sim.finish();
    }
}
