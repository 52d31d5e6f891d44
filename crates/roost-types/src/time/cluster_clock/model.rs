//! A seeded model of one shard's time alone: pauses, restarts, cuts and wrong wall clocks.

use super::*;
use crate::bugs::Bug;

/// Enough for CI. After a change to the rule, try thousands.
const SEEDS: u64 = 250;

const TICK_MS: i64 = 100;
const TRUE_START: i64 = 1_800_000_000_000;
const HOUR: i64 = 3_600_000;
const MEMBERS: usize = 5;

/// Long enough for every reading from before to have run out.
const SETTLING_MS: i64 = 2200;

/// How far out an operator's clock may be. No wall clock is ever out by the same.
const WRONG_WORD_MS: i64 = 420_000;

/// What may go wrong in a run.
#[derive(Clone, Copy)]
struct Faults {
    /// How many wall clocks may ever be wrong, and by how much either way.
    wrong_clocks: usize,
    errors_ms: &'static [i64],
    /// How many machines may ever be paused, and how many never restart.
    paused: usize,
    staying_up: usize,
    /// How many may reboot as their nodes restart.
    rebooting: usize,
}

impl Faults {
    /// None is needed unless every machine may reboot.
    fn has_operator(self) -> bool {
        self.staying_up == 0 && self.rebooting == MEMBERS
    }
}

#[derive(Default)]
struct Machine {
    clock: Option<ClusterClock>,
    monotonic_ms: i64,
    wall_error_ms: i64,
    is_paused: bool,
    log: Option<TimeNote>,
    /// Machines hear each other if this is the same.
    side: u8,
    /// What its last process left, unless it has rebooted since.
    setting: Option<ClockSetting>,
    /// It has had the time since it booted.
    has_measured: bool,
}

struct Model {
    seed: u64,
    random: fastrand::Rng,
    faults: Faults,
    truth: i64,
    machines: [Machine; MEMBERS],
    /// The order in which clocks may go wrong, so that they may or may not be the paused ones.
    suspects: [usize; MEMBERS],
}

impl Model {
    fn new(seed: u64, faults: Faults) -> Self {
        let (mut random, mut suspects) = (fastrand::Rng::with_seed(seed), [0, 1, 2, 3, 4]);
        random.shuffle(&mut suspects);
        let machines = Default::default();
        let mut model = Self { seed, random, faults, truth: TRUE_START, machines, suspects };
        (0..MEMBERS).for_each(|node| model.start(node));
        (0..3).for_each(|_| model.tick());
        model
    }

    fn now(&self, node: usize) -> Now {
        let Machine { monotonic_ms, wall_error_ms, .. } = self.machines[node];
        let instant = Instant(monotonic_ms.unsigned_abs() * 1_000_000);
        Now { instant, wall: timestamp(self.truth + wall_error_ms) }
    }

    fn start(&mut self, node: usize) {
        let mut clock = ClusterClock::new(NodeId(node as u32), self.now(node));
        clock.resume_from(self.machines[node].log);
        clock.set_shards([&[0, 1, 2, 3, 4].map(NodeId)[..]].into_iter());
        self.machines[node].setting.take().into_iter().for_each(|it| clock.carry_on(it));
        self.machines[node].clock = Some(clock);
    }

    fn running(&self, node: usize) -> Option<&ClusterClock> {
        self.machines[node].clock.as_ref().filter(|_| !self.machines[node].is_paused)
    }

    /// The running peers that the node hears.
    fn peers(&self, node: usize) -> Vec<usize> {
        let hears = |peer: usize| self.machines[peer].side == self.machines[node].side;
        (0..MEMBERS).filter(|&it| it != node && hears(it) && self.running(it).is_some()).collect()
    }

    fn late_by_ms(&self, clock: &ClusterClock) -> i64 {
        self.truth - clock.time_ms()
    }

    fn may_be_wrong(&self, node: usize) -> bool {
        self.suspects[..self.faults.wrong_clocks].contains(&node)
    }

    fn strike(&mut self) {
        let (node, faults) = (self.random.usize(..MEMBERS), self.faults);
        let may_be_wrong = self.may_be_wrong(node);
        let machine = &mut self.machines[node];
        match self.random.u8(..6) {
            _ if machine.is_paused => {
                machine.is_paused = false;
                if !may_be_wrong || self.random.bool() {
                    machine.wall_error_ms = 0;
                }
            }
            0..=2 if machine.clock.is_none() => self.start(node),
            0 | 1 if node < MEMBERS - faults.staying_up => {
                let setting = machine.clock.take().and_then(|clock| clock.setting());
                machine.setting =
                    setting.filter(|_| node >= faults.rebooting || self.random.bool());
                machine.has_measured = machine.setting.is_some();
            }
            2 | 3 if node < faults.paused && machine.clock.is_some() => machine.is_paused = true,
            4 if may_be_wrong => {
                let error_ms = self.random.choice(faults.errors_ms).unwrap();
                machine.wall_error_ms = error_ms * self.random.i64(-1..=1);
            }
            _ => machine.side = self.random.u8(..4) / 3,
        }
    }

    /// Every member hears its peers once, in any order.
    fn tick(&mut self) {
        for machine in &mut self.machines {
            machine.log = machine.clock.as_ref().and_then(ClusterClock::note).or(machine.log);
            machine.has_measured |= machine.clock.as_ref().is_some_and(ClusterClock::keeps_time);
        }
        self.truth += TICK_MS;
        for node in 0..MEMBERS {
            if self.machines[node].is_paused {
                self.machines[node].wall_error_ms -= TICK_MS;
                continue;
            }
            self.machines[node].monotonic_ms += TICK_MS;
            let now = self.now(node);
            self.machines[node].clock.iter_mut().for_each(|clock| clock.advance(now));
        }
        let mut links: Vec<_> = (0..MEMBERS)
            .filter(|&node| self.running(node).is_some())
            .flat_map(|node| self.peers(node).into_iter().map(move |peer| (peer, node)))
            .collect();
        self.random.shuffle(&mut links);
        for (from, to) in links {
            let (report, now) = (self.running(from).unwrap().report(Duration::ZERO), self.now(to));
            let clock = self.machines[to].clock.as_mut().unwrap();
            clock.hear(NodeId(from as u32), report, now.instant);
        }
    }

    fn waits(&self) -> bool {
        (0..MEMBERS).filter_map(|node| self.running(node)).any(ClusterClock::awaits_order)
    }

    /// The operator's clock is so far out, and no jump is agreed to.
    fn order(&mut self, node: usize, error_ms: i64) {
        let (at, clock) = (self.now(node).instant, timestamp(self.truth + error_ms));
        let order = TimeOrder { at, clock: OperatorsClock::at(clock), jump_ms: None };
        let machine = &mut self.machines[node];
        machine
            .clock
            .iter_mut()
            .filter(|_| !machine.is_paused)
            .for_each(|it| it.accept_time(order));
    }

    fn give_true_time(&mut self) {
        assert!(self.waits(), "seed {}: no node waits", self.seed);
        (0..MEMBERS).for_each(|node| self.order(node, 0));
        self.tick();
    }

    fn all_serve(&self) -> bool {
        (0..MEMBERS).filter_map(|node| self.running(node)).all(ClusterClock::is_confirmed)
    }

    /// Every node that keeps the time must be on time after each tick.
    fn stay_on_time_for(&mut self, span_ms: i64) {
        for _ in 0..span_ms / TICK_MS {
            self.tick();
            for node in 0..MEMBERS {
                let keeper = self.running(node).filter(|clock| clock.keeps_time());
                keeper.into_iter().for_each(|clock| assert_on_time(self, node, clock));
            }
        }
    }

    /// Sets the wall clocks of so many machines, any of them, and puts the others right.
    fn set_clocks(&mut self, wrong: usize, error_ms: impl Fn(&mut fastrand::Rng) -> i64) {
        self.random.shuffle(&mut self.suspects);
        for (rank, node) in self.suspects.into_iter().enumerate() {
            let error_ms = if rank < wrong { error_ms(&mut self.random) } else { 0 };
            self.machines[node].wall_error_ms = error_ms;
        }
    }

    fn stop_all_but(&mut self, staying_up: usize) {
        self.machines[staying_up..].iter_mut().for_each(|machine| machine.clock = None);
    }

    /// In any order, together or a moment apart.
    fn start_the_rest(&mut self) {
        self.random.shuffle(&mut self.suspects);
        for node in self.suspects {
            if self.machines[node].clock.is_none() {
                self.start(node);
                let gap_ms = self.random.choice([0, 0, 100, 1000]).unwrap();
                self.stay_on_time_for(gap_ms);
            }
        }
    }

    /// Strikes in bursts. After each tick, `check` gets each node that keeps the time, and for how
    /// long nothing has struck. In the end all must agree.
    fn run(mut self, check: &impl Fn(&Self, usize, &ClusterClock, i64)) {
        for _ in 0..25 {
            (0..self.random.u8(1..6)).for_each(|_| self.strike());
            if self.faults.has_operator() {
                let (node, error_ms) =
                    (self.random.usize(..MEMBERS), self.random.choice([0, 0, WRONG_WORD_MS]));
                self.order(node, error_ms.unwrap());
            }
            let span_ms = self.random.choice([100, 300, 1000, 3000, 3000, 12_000]).unwrap();
            for quiet_ms in (1..=span_ms / TICK_MS).map(|ticks| ticks * TICK_MS) {
                self.tick();
                for node in 0..MEMBERS {
                    let keeper = self.running(node).filter(|clock| clock.keeps_time());
                    keeper.into_iter().for_each(|clock| check(&self, node, clock, quiet_ms));
                }
            }
        }
        for node in 0..MEMBERS {
            let machine = &mut self.machines[node];
            (machine.is_paused, machine.wall_error_ms, machine.side) = (false, 0, 0);
            if machine.clock.is_none() {
                self.start(node);
            }
        }
        (0..2 * SETTLING_MS / TICK_MS).for_each(|_| self.tick());
        if self.waits() {
            let keepers = Vec::from_iter((0..MEMBERS).filter(|&it| self.machines[it].has_measured));
            let was_paused =
                |node| self.running(node).is_some_and(|it| self.late_by_ms(it) > MAX_STEERING_MS);
            let is_unmeasured = keepers.iter().copied().all(was_paused);
            assert!(
                is_unmeasured && self.faults.has_operator(),
                "seed {}: a needless wait",
                self.seed
            );
            self.give_true_time();
            (0..SETTLING_MS / TICK_MS).for_each(|_| self.tick());
        }
        let clocks = || (0..MEMBERS).filter_map(|node| self.running(node));
        let times = || clocks().map(ClusterClock::time_ms);
        assert!(self.all_serve(), "seed {}: a node waits", self.seed);
        let spread_ms = times().max().unwrap() - times().min().unwrap();
        assert!(spread_ms <= TOLERANCE_MS, "seed {}: times are {spread_ms} ms apart", self.seed);
    }
}

fn check_each_run(faults: Faults, check: impl Fn(&Model, usize, &ClusterClock, i64)) {
    (0..SEEDS).for_each(|seed| Model::new(seed, faults).run(&check));
}

const TWO_WRONG: Faults = Faults {
    wrong_clocks: 2,
    errors_ms: &[110, 3000, 25_000, HOUR, 800 * HOUR],
    paused: MEMBERS,
    staying_up: 0,
    rebooting: MEMBERS,
};

#[test]
fn no_pause_or_restart_makes_the_time_early_or_takes_it_back_while_two_clocks_are_wrong() {
    check_each_run(TWO_WRONG, |model, node, clock, _| {
        let (seed, late_ms) = (model.seed, model.late_by_ms(clock));
        assert!(late_ms >= -TOLERANCE_MS, "seed {seed}: node {node} is {late_ms} ms late");
        let back_ms = model.machines[node].log.map_or(0, |it| signed(it.time) - clock.time_ms());
        assert!(back_ms <= TOLERANCE_MS, "seed {seed}: node {node} went {back_ms} ms back");
    });
}

#[test]
fn a_member_that_hears_a_quorum_is_behind_none_of_their_times_or_logs() {
    check_each_run(TWO_WRONG, |model, node, clock, quiet_ms| {
        let peers = model.peers(node);
        if quiet_ms >= SETTLING_MS && peers.len() + 1 >= QUORUM {
            let logged = peers.iter().filter_map(|&peer| model.machines[peer].log);
            let latest = logged.map(|note| signed(note.time)).max().unwrap_or(0);
            let (seed, behind_ms) = (model.seed, latest - clock.time_ms());
            assert!(behind_ms <= 2 * TOLERANCE_MS, "seed {seed}: {node} is {behind_ms} ms behind");
        }
    });
}

/// A leader hears a quorum, and serves once its time is confirmed.
fn assert_leaders_are_on_time(model: &Model, node: usize, clock: &ClusterClock, quiet_ms: i64) {
    if quiet_ms >= SETTLING_MS && model.peers(node).len() + 1 >= QUORUM && clock.is_confirmed() {
        let (seed, late_ms) = (model.seed, model.late_by_ms(clock));
        assert!(late_ms.abs() <= TOLERANCE_MS, "seed {seed}: node {node} is {late_ms} ms late");
    }
}

#[test]
fn leaders_are_on_time_with_two_wrong_clocks_and_two_paused_machines_if_none_restarts() {
    let faults = Faults { paused: 2, staying_up: MEMBERS, ..TWO_WRONG };
    check_each_run(faults, assert_leaders_are_on_time);
}

#[test]
fn leaders_are_on_time_with_two_wrong_clocks_whoever_reboots() {
    check_each_run(Faults { paused: 0, ..TWO_WRONG }, assert_leaders_are_on_time);
}

#[test]
fn leaders_are_on_time_with_two_wrong_clocks_and_one_paused_machine_whoever_reboots() {
    check_each_run(Faults { paused: 1, ..TWO_WRONG }, assert_leaders_are_on_time);
}

#[test]
fn they_need_no_operator_if_another_machine_does_not_reboot() {
    let faults = Faults { paused: 1, rebooting: MEMBERS - 1, ..TWO_WRONG };
    check_each_run(faults, assert_leaders_are_on_time);
}

#[test]
fn no_jump_of_any_number_of_clocks_moves_the_time_while_two_members_stay_up() {
    let errors_ms = &[25_000, HOUR, 800 * HOUR];
    let faults = Faults { wrong_clocks: MEMBERS, errors_ms, paused: 0, staying_up: 2, ..TWO_WRONG };
    check_each_run(faults, |model, node, clock, _| assert_on_time(model, node, clock));
}

#[test]
fn no_jump_of_any_number_of_clocks_moves_the_time_while_one_machine_does_not_reboot() {
    let (errors_ms, rebooting) = (&[25_000, HOUR, 800 * HOUR], MEMBERS - 1);
    let faults = Faults { wrong_clocks: MEMBERS, errors_ms, paused: 0, staying_up: 0, rebooting };
    check_each_run(faults, |model, node, clock, _| assert_on_time(model, node, clock));
}

#[test]
fn nor_if_they_all_do_whatever_orders_come() {
    check_any_clocks_and_reboots();
}

#[test]
#[should_panic(expected = "ms late")]
fn that_check_catches_nodes_that_take_an_order_unchecked() {
    Bug::UncheckedTimeOrder.plant();
    check_any_clocks_and_reboots();
}

fn check_any_clocks_and_reboots() {
    let errors_ms = &[25_000, HOUR, 800 * HOUR];
    let faults = Faults { wrong_clocks: MEMBERS, errors_ms, paused: 0, ..TWO_WRONG };
    check_each_run(faults, |model, node, clock, _| assert_on_time(model, node, clock));
}

fn assert_on_time(model: &Model, node: usize, clock: &ClusterClock) {
    let (seed, late_ms) = (model.seed, model.late_by_ms(clock));
    assert!(late_ms.abs() <= TOLERANCE_MS, "seed {seed}: node {node} is {late_ms} ms late");
}

/// Bursts seldom stop all five nodes, and hardly ever twice in a row.
#[test]
fn no_run_of_restarts_settles_a_dispute() {
    for seed in 0..SEEDS {
        let mut model = Model::new(seed, TWO_WRONG);
        let error_ms = model.random.choice([25_000, HOUR, 800 * HOUR]).unwrap();
        let wrong = model.random.usize(QUORUM..=MEMBERS);
        model.set_clocks(wrong, |_| error_ms);
        model.stay_on_time_for(300);
        for _ in 0..10 {
            let staying_up = model.random.choice([0, 0, 1]).unwrap();
            model.stop_all_but(staying_up);
            model.start_the_rest();
            let up_ms = model.random.choice([100, 200, 300, 3000]).unwrap();
            model.stay_on_time_for(up_ms);
        }
        model.stay_on_time_for(3000);
        assert!((0..MEMBERS).all(|node| model.running(node).unwrap().dispute_ms().is_some()));
        model.set_clocks(0, |_| 0);
        model.stay_on_time_for(3000);
        if (0..MEMBERS).all(|node| !model.running(node).unwrap().keeps_time()) {
            model.give_true_time();
        }
        model.stay_on_time_for(300);
        assert!(model.all_serve(), "seed {seed}");
    }
}

/// In bursts only the same two clocks are ever wrong, and outages are shorter than their errors.
#[test]
fn clocks_that_were_put_right_during_an_outage_do_not_count_as_wrong() {
    let error_ms = |random: &mut fastrand::Rng| {
        random.choice([-HOUR, -22_000, -12_000, 12_000, 20_000, HOUR]).unwrap()
    };
    for seed in 0..SEEDS {
        let mut model = Model::new(seed, TWO_WRONG);
        for _ in 0..5 {
            model.set_clocks(2, error_ms);
            model.stay_on_time_for(3000);
            model.stop_all_but(0);
            model.truth += model.random.choice([1000, 22_000, 2 * HOUR]).unwrap();
            model.set_clocks(2, error_ms);
            model.start_the_rest();
            model.stay_on_time_for(3000);
            model.give_true_time();
            model.stay_on_time_for(SETTLING_MS);
            assert!(model.all_serve(), "seed {seed}");
        }
    }
}

#[test]
fn a_third_clock_that_joins_two_far_ahead_during_an_outage_moves_no_time() {
    let mut model = Model::new(0, TWO_WRONG);
    model.set_clocks(2, |_| 800 * HOUR);
    model.stay_on_time_for(300);
    model.stop_all_but(0);
    model.machines[model.suspects[2]].wall_error_ms = 800 * HOUR;
    model.start_the_rest();
    model.stay_on_time_for(3000);
}

/// The clocks are out by so much as all nodes stop, and as they start again 22 s later.
fn after_an_outage(before_ms: [i64; MEMBERS], after_ms: [i64; MEMBERS]) -> Model {
    let mut model = Model::new(0, TWO_WRONG);
    model.machines.iter_mut().zip(before_ms).for_each(|(it, ms)| it.wall_error_ms = ms);
    model.stay_on_time_for(300);
    model.stop_all_but(0);
    model.truth += 22_000;
    model.machines.iter_mut().zip(after_ms).for_each(|(it, ms)| it.wall_error_ms = ms);
    (0..MEMBERS).for_each(|node| model.start(node));
    model.stay_on_time_for(3000);
    model
}

#[test]
fn what_the_clocks_showed_before_an_outage_has_no_bearing_on_the_order() {
    let two_fast = [20_000, 20_000, 0, 0, 0];
    for (before_ms, after_ms) in
        [(two_fast, [0, 0, -20_000, 0, 0]), ([20_000; MEMBERS], [0; MEMBERS])]
    {
        let mut model = after_an_outage(before_ms, after_ms);
        model.give_true_time();
        model.stay_on_time_for(300);
        assert!(model.all_serve());
    }
}

#[test]
fn an_order_needs_three_wall_clocks_within_250_ms_of_the_operators() {
    for (errors_ms, operators_ms, holds) in [
        ([0, 0, 0, HOUR, -5000], 0, true),
        ([0, 0, 0, HOUR, HOUR], 250, true),
        ([0, 0, 0, HOUR, HOUR], HOUR, false),
        ([0; MEMBERS], -251, false),
        ([0; MEMBERS], 251, false),
        ([0, 0, -5000, -5000, -5000], 0, false),
        ([0, 0, 300, -300, HOUR], 0, false),
    ] {
        let mut model = after_an_outage([0; MEMBERS], errors_ms);
        (0..MEMBERS).for_each(|node| model.order(node, operators_ms));
        model.stay_on_time_for(300);
        assert_eq!((model.all_serve(), model.waits()), (holds, !holds), "{errors_ms:?}");
    }
}

#[test]
fn an_order_that_was_held_up_gives_the_time_of_its_arrival() {
    let mut model = after_an_outage([0; MEMBERS], [0; MEMBERS]);
    let (at, clock) = (model.now(0).instant, OperatorsClock::at(timestamp(model.truth)));
    model.stay_on_time_for(60_000);
    model.machines[0].clock.as_mut().unwrap().accept_time(TimeOrder { at, clock, jump_ms: None });
    model.stay_on_time_for(300);
    assert!(model.all_serve());
}

#[test]
fn an_order_takes_the_time_below_the_logs_only_if_it_names_that_jump() {
    let mut model = after_an_outage([0; MEMBERS], [-HOUR; MEMBERS]);
    let (at, clock) = (model.now(0).instant, OperatorsClock::at(model.now(0).wall));
    let node = model.machines[0].clock.as_mut().unwrap();
    for (jump_ms, holds) in [(None, false), (Some(-HOUR / 2), false), (Some(22_000 - HOUR), true)] {
        node.accept_time(TimeOrder { at, clock, jump_ms });
        assert_eq!(node.keeps_time(), holds, "{jump_ms:?}");
    }
}
