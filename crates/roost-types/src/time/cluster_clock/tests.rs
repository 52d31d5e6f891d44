use super::*;

const HOUR: i64 = 3_600_000;
const TRUE_START: i64 = 1_800_000_000_000;

/// Five nodes, of which the first `running` hear each other ten times a second.
struct Members {
    elapsed_ms: i64,
    errors_ms: [i64; 5],
    running: usize,
    clocks: Vec<ClusterClock>,
}

impl Members {
    fn start(errors_ms: [i64; 5]) -> Self {
        let mut members = Self { elapsed_ms: 0, errors_ms, running: 5, clocks: Vec::new() };
        members.clocks = (0..5).map(|node| members.new_clock(node)).collect();
        members.run_for(300);
        members
    }

    fn machine(&self, node: usize) -> Now {
        let wall = Timestamp((TRUE_START + self.elapsed_ms + self.errors_ms[node]) as u64);
        Now { instant: Instant(self.elapsed_ms as u64 * 1_000_000), wall }
    }

    fn restart(&mut self, node: usize) {
        self.clocks[node] = self.new_clock(node);
    }

    fn new_clock(&self, node: usize) -> ClusterClock {
        let mut clock = ClusterClock::new(NodeId(node as u32), self.machine(node));
        clock.set_shards([&[0, 1, 2, 3, 4].map(NodeId)[..]].into_iter());
        clock
    }

    fn run_for(&mut self, span_ms: i64) {
        for _ in 0..span_ms / 100 {
            self.elapsed_ms += 100;
            for node in 0..5 {
                let machine = self.machine(node);
                self.clocks[node].advance(machine);
            }
            for (from, to) in (0..self.running).flat_map(|a| (0..5).map(move |b| (a, b))) {
                if from != to && to < self.running {
                    let (report, now) =
                        (self.clocks[from].report(Duration::ZERO), self.machine(to));
                    self.clocks[to].hear(NodeId(from as u32), report, now.instant);
                }
            }
        }
    }

    /// The operator's clock is so far out.
    fn accept_jump(&mut self, node: usize, error_ms: i64, jump_ms: i64) {
        let clock = OperatorsClock::at(timestamp(TRUE_START + self.elapsed_ms + error_ms));
        let at = self.machine(node).instant;
        self.clocks[node].accept_time(TimeOrder { at, clock, jump_ms: Some(jump_ms) });
    }

    /// The furthest that any running node's time is from the truth.
    fn worst_error_ms(&self) -> i64 {
        let error = |clock: &ClusterClock| clock.time_ms() - TRUE_START - self.elapsed_ms;
        self.clocks[..self.running].iter().map(|clock| error(clock).abs()).max().unwrap()
    }
}

/// Every way for two of the five clocks to be an hour out, or right.
fn two_wrong_clocks() -> impl Iterator<Item = [i64; 5]> {
    let wrong = || (0..5).flat_map(|node| [-HOUR, 0, HOUR].map(|error| (node, error)));
    wrong().flat_map(move |first| wrong().map(move |second| [first, second])).map(|pair| {
        let mut errors = [0; 5];
        pair.into_iter().for_each(|(node, error)| errors[node] = error);
        errors
    })
}

#[test]
fn two_clocks_that_jump_move_nobodys_time_however_few_members_are_left() {
    for (errors, running) in two_wrong_clocks().flat_map(|it| (1..=5).map(move |n| (it, n))) {
        let mut members = Members::start([0; 5]);
        members.running = running;
        members.run_for(3000);
        for errors in [errors, [0; 5]] {
            members.errors_ms = errors;
            for _ in 0..30 {
                members.run_for(100);
                assert_eq!(members.worst_error_ms(), 0, "{errors:?} with {running} running");
            }
        }
    }
}

#[test]
fn members_that_start_together_outvote_two_wrong_clocks() {
    for errors in two_wrong_clocks() {
        assert_eq!(Members::start(errors).worst_error_ms(), 0, "{errors:?}");
    }
}

#[test]
fn a_voter_that_joins_with_a_time_far_ahead_takes_nobody_along() {
    let mut members = Members::start([0; 5]);
    let without_last = [0, 1, 2, 3].map(NodeId);
    for clock in &mut members.clocks[..4] {
        clock.set_shards([&without_last[..]].into_iter());
    }
    members.errors_ms = [HOUR; 5];
    members.run_for(3000);
    members.accept_jump(4, HOUR, HOUR);
    members.run_for(3000);
    assert!(members.clocks[0].has_foreign_time(NodeId(4)));
    assert!(members.clocks[4].has_foreign_time(NodeId(0)));
    assert!(!members.clocks[0].has_foreign_time(NodeId(1)));

    for clock in &mut members.clocks {
        clock.set_shards([&[0, 1, 2, 3, 4].map(NodeId)[..]].into_iter());
    }
    members.run_for(3000);
    members.running = 4;
    assert_eq!(members.worst_error_ms(), 0);
}

/// Four members restart with no logs, and two of their clocks are out.
fn evenly_split(error_ms: i64) -> Members {
    let mut members = Members::start([error_ms, 0, error_ms, 0, 0]);
    members.running = 4;
    (0..5).for_each(|node| members.restart(node));
    members
}

#[test]
fn four_members_that_are_evenly_split_wait_for_a_fifth_clock_to_decide() {
    for error_ms in [HOUR, -HOUR] {
        let mut members = evenly_split(error_ms);
        members.run_for(600_000);
        assert!(!members.clocks.iter().any(ClusterClock::keeps_time), "{error_ms}");
        members.running = 5;
        members.run_for(300);
        assert_eq!(members.worst_error_ms(), 0, "a fifth clock decides");
    }
}

#[test]
fn four_members_that_are_evenly_split_all_take_the_earlier_time_if_the_fifth_is_lost() {
    for error_ms in [HOUR, -HOUR] {
        let mut members = evenly_split(error_ms);
        members.clocks.iter_mut().for_each(|clock| clock.set_lost(|it| it == NodeId(4)));
        members.run_for(2300);
        let earlier = TRUE_START + members.elapsed_ms + error_ms.min(0);
        assert!(members.clocks[..4].iter().all(|clock| clock.time_ms() == earlier), "{error_ms}");
    }
}

#[test]
fn a_member_that_restarts_with_a_wrong_clock_takes_the_time_that_others_have_kept() {
    for errors in two_wrong_clocks() {
        let mut members = Members::start([0; 5]);
        (members.running, members.errors_ms) = (3, errors);
        members.run_for(3000);
        members.restart(0);
        members.run_for(100);
        assert_eq!(members.worst_error_ms(), 0, "{errors:?}");
    }
}

#[test]
fn a_clock_that_creeps_away_is_left_behind() {
    let mut members = Members::start([0; 5]);
    members.running = 3;
    for _ in 0..600 {
        members.errors_ms[0] += 8;
        members.run_for(100);
        assert!(members.worst_error_ms() <= TOLERANCE_MS + 30);
    }
    assert!(members.clocks[0].skew_ms() > 4000);
}

#[test]
fn all_follow_when_most_clocks_are_set_and_an_operator_accepts_just_that_jump() {
    let mut members = Members::start([-HOUR; 5]);
    members.errors_ms = [0, 0, 0, -HOUR, -HOUR];
    members.run_for(200);
    for (accepted_ms, error_ms) in [(-HOUR, HOUR), (HOUR / 2, HOUR), (HOUR, 0), (HOUR, 0)] {
        (0..5).for_each(|node| members.accept_jump(node, 0, accepted_ms));
        members.run_for(200);
        assert_eq!(members.worst_error_ms(), error_ms);
    }
    assert_eq!(members.clocks[4].skew_ms(), -HOUR);
}

#[test]
fn reports_that_waited_while_the_process_was_frozen_do_not_set_the_time_back() {
    let mut members = Members::start([HOUR, 0, 0, 0, 0]);
    let echoed = members.machine(0).instant;
    let reports: Vec<_> = members.clocks.iter().map(|it| it.report(Duration::ZERO)).collect();
    members.running = 1;
    members.run_for(30_000);
    (1..5).for_each(|peer| members.clocks[0].hear(NodeId(peer as u32), reports[peer], echoed));
    assert_eq!(members.worst_error_ms(), 0);
}

#[test]
fn a_peer_that_has_waited_longer_than_this_clock_has_run_shows_a_pause() {
    let mut members = Members::start([0; 5]);
    let echoed = members.machine(0).instant;
    members.run_for(900);
    for (held_ms, is_pause) in [(1000, false), (1100, true)] {
        let report = members.clocks[1].report(Duration::from_millis(held_ms));
        members.clocks[0].hear(NodeId(1), report, echoed);
        assert_eq!(members.clocks[0].paused_at().is_some(), is_pause);
    }
}

#[test]
fn a_slow_reading_does_not_take_the_time_further_back_than_it_proves() {
    let readings = [(-HOUR, -HOUR), (-HOUR, -HOUR), (-1, -1), (-56, 58), (-1142, 56)];
    let clocks = readings.map(|(earliest, latest)| Range { earliest, latest });
    assert_eq!(Range::allowed_by(&clocks, QUORUM).nearest_to(0), -1);
}

/// Node 0 hears nodes 1 and 2 at once. To and from the others, messages take so long.
fn hear_two_peers_late(members: &mut Members, there_ms: i64, back_ms: i64) {
    members.running = 1;
    let echoed = members.machine(0).instant;
    members.run_for(there_ms);
    let late = [3, 4].map(|peer| (peer, members.clocks[peer].report(Duration::ZERO)));
    members.run_for(back_ms);
    for (peer, report) in late {
        members.clocks[0].hear(NodeId(peer as u32), report, echoed);
    }
    for peer in [1, 2] {
        let (report, now) = (members.clocks[peer].report(Duration::ZERO), members.machine(0));
        members.clocks[0].hear(NodeId(peer as u32), report, now.instant);
    }
}

#[test]
fn late_messages_do_not_vouch_for_a_clock_that_has_jumped_back_as_far() {
    for late_ms in (100..=1400).step_by(100) {
        let mut members = Members::start([0; 5]);
        members.errors_ms[0] = -late_ms - 200;
        hear_two_peers_late(&mut members, 0, late_ms);
        assert_eq!(members.worst_error_ms(), 0, "{late_ms} ms late");
    }
}

#[test]
fn a_member_that_restarts_with_a_wrong_clock_takes_the_time_of_its_two_quickest_peers() {
    for (error_ms, there_ms, back_ms) in [(-HOUR, 0, 1400), (HOUR, 1400, 0)] {
        let mut members = Members::start([error_ms, 0, 0, 0, 0]);
        members.restart(0);
        hear_two_peers_late(&mut members, there_ms, back_ms);
        assert_eq!(members.worst_error_ms(), 0, "{error_ms}");
    }
}

#[test]
fn a_clock_that_is_fast_when_a_timer_is_set_and_slow_when_it_is_due_moves_it_by_250_ms_at_most() {
    for error_ms in (0..600).step_by(20) {
        let mut members = Members::start([0; 5]);
        let [fast, slow] = [error_ms, -error_ms].map(|error_ms| {
            members.errors_ms[0] = error_ms;
            members.run_for(3000);
            members.clocks[0].time_ms() - members.elapsed_ms
        });
        assert!(fast - slow <= 250, "{} ms with an error of {error_ms}", fast - slow);
    }
}

#[test]
fn tokens_go_by_the_later_side_of_a_dispute_and_not_by_two_clocks() {
    for (errors, ahead_ms) in [([HOUR; 5], HOUR), ([-HOUR; 5], 0), ([HOUR, HOUR, 0, 0, 0], 0)] {
        let mut members = Members::start([0; 5]);
        members.errors_ms = errors;
        members.run_for(200);
        let expected = TRUE_START + members.elapsed_ms + ahead_ms;
        assert!(members.clocks.iter().all(|clock| signed(clock.latest().wall) == expected));
    }
}

#[test]
fn clocks_that_are_just_too_slow_to_follow_steer_nobody_as_their_readings_age() {
    let mut members = Members::start([0; 5]);
    members.errors_ms[1..].fill(-MAX_STEERING_MS - 139);
    members.run_for(1000);
    members.running = 2;
    for _ in 0..30 {
        members.run_for(100);
        assert_eq!(members.worst_error_ms(), 0);
    }
}

#[test]
fn two_clocks_that_creep_together_do_not_outvote_the_one_other_that_is_left() {
    let mut members = Members::start([0; 5]);
    members.running = 3;
    for _ in 0..600 {
        members.errors_ms[..2].iter_mut().for_each(|error_ms| *error_ms += 8);
        members.run_for(100);
        assert!(members.worst_error_ms() <= TOLERANCE_MS + 30);
    }
}

#[test]
fn a_process_that_was_frozen_for_a_day_does_not_take_a_jump_for_drift() {
    let mut members = Members::start([0; 5]);
    (members.elapsed_ms, members.errors_ms) = (members.elapsed_ms + 24 * HOUR, [HOUR; 5]);
    members.run_for(200);
    assert_eq!(members.worst_error_ms(), 0);
}

#[test]
fn a_lone_peer_whose_clocks_stood_still_does_not_take_the_time_below_the_logs() {
    let mut members = Members::start([-HOUR; 5]);
    members.errors_ms = [-HOUR, 0, 0, 0, 0];
    for node in 1..5 {
        members.restart(node);
        members.clocks[node].resume_from(Some(TimeNote {
            time: timestamp(TRUE_START),
            setbacks: 0,
            fast_by_ms: 0,
        }));
    }
    let uncounted_ms = members.elapsed_ms;
    members.run_for(300);
    assert!(members.worst_error_ms() <= uncounted_ms);
    members.run_for(5000);
    assert_eq!(members.worst_error_ms(), 0);
}

/// Node 0 is in two shards, with nodes 1 and 2. The other two of each are wrong, so four of the seven
/// clocks that it hears are.
#[test]
fn wrong_clocks_of_different_shards_do_not_add_up() {
    for (error_ms, has_kept_time) in [(5000, true), (-5000, true), (HOUR, false), (-HOUR, false)] {
        let mut members = Members::start([0; 5]);
        if !has_kept_time {
            members.restart(0);
        }
        let shards = [[0, 1, 2, 3, 4], [0, 1, 2, 5, 6]].map(|it| it.map(NodeId));
        members.clocks[0].set_shards(shards.iter().map(|it| &it[..]));
        members.running = 1;
        for _ in 0..100 {
            members.run_for(100);
            let now = members.machine(0);
            for peer in (1..7).rev() {
                let wall = timestamp(signed(now.wall) + if peer > 2 { error_ms } else { 0 });
                let report =
                    ClusterClock::new(NodeId(peer), Now { wall, ..now }).report(Duration::ZERO);
                members.clocks[0].hear(NodeId(peer), report, now.instant);
            }
            assert_eq!(members.worst_error_ms(), 0, "{error_ms}");
        }
        assert!(members.clocks[0].keeps_time());
    }
}

#[test]
fn a_node_that_hears_one_peer_follows_it_through_a_jump_that_its_own_clock_made_too() {
    let mut members = Members::start([-HOUR; 5]);
    members.errors_ms = [0; 5];
    members.run_for(200);
    members.accept_jump(0, 0, HOUR);
    members.running = 2;
    members.run_for(2500);
    assert_eq!(members.worst_error_ms(), 0);
}

/// A reading is early by its delay, so a right clock looks like one that is a little slow.
#[test]
fn a_right_clock_whose_messages_are_slow_does_not_vouch_for_two_that_are_too_slow() {
    let mut members = Members::start([0; 5]);
    members.running = 1;
    members.run_for(3000);
    for slow_ms in (0..200).step_by(5) {
        members.errors_ms[..2].fill(-slow_ms);
        members.run_for(100);
        let (echoed, late) = (members.machine(0).instant, members.clocks[2].report(Duration::ZERO));
        members.elapsed_ms += 20;
        let now = [0, 1].map(|node| members.machine(node));
        members.clocks.iter_mut().zip(now).for_each(|(clock, now)| clock.advance(now));
        let prompt = members.clocks[1].report(Duration::ZERO);
        members.clocks[0].hear(NodeId(1), prompt, now[0].instant);
        members.clocks[0].hear(NodeId(2), late, echoed);
        assert!(members.worst_error_ms() <= TOLERANCE_MS, "{} ms", members.worst_error_ms());
    }
}

#[test]
fn a_member_that_missed_a_jump_back_follows_it_even_if_its_own_clock_does_not() {
    let mut members = Members::start([HOUR; 5]);
    (members.running, members.errors_ms) = (4, [0, 0, 0, 0, HOUR]);
    members.run_for(3000);
    (0..4).for_each(|node| members.accept_jump(node, 0, -HOUR));
    members.running = 2;
    members.run_for(3000);
    // Two right clocks are too few to refute its time.
    let now = members.machine(0).instant;
    for (from, to) in [(4, 0), (0, 4)] {
        let report = members.clocks[from].report(Duration::ZERO);
        members.clocks[to].hear(NodeId(from as u32), report, now);
    }
    assert_eq!(members.worst_error_ms(), 0);
    assert_eq!(members.clocks[4].skew_ms(), HOUR);
}

#[test]
fn tokens_do_not_go_by_one_slow_clock_while_members_wait_for_more() {
    let mut members = Members::start([-HOUR, 0, 0, 0, 0]);
    members.running = 3;
    for node in 0..3 {
        members.restart(node);
        members.clocks[node].resume_from(None);
    }
    members.run_for(5000);
    for clock in &members.clocks[..3] {
        assert!(!clock.keeps_time());
        assert_eq!(signed(clock.latest().wall), TRUE_START + members.elapsed_ms);
    }
}

#[test]
fn tokens_do_not_go_by_one_slow_clock_among_the_last_three_members() {
    let mut members = Members::start([0; 5]);
    (members.running, members.errors_ms) = (3, [-HOUR, 0, 0, 0, 0]);
    for node in 0..3 {
        members.restart(node);
        members.clocks[node].resume_from(None);
        members.clocks[node].set_lost(|it| it.0 >= 3);
    }
    members.run_for(5000);
    for clock in &members.clocks[..3] {
        assert!(clock.keeps_time());
        assert_eq!(signed(clock.latest().wall), TRUE_START + members.elapsed_ms);
    }
}

/// It can still reach the objects of other metros.
#[test]
fn tokens_do_not_go_by_a_late_time_at_a_node_that_hears_too_few_clocks() {
    for (running, restarts) in [(2, false), (2, true), (1, true)] {
        let mut members = Members::start([-HOUR; 5]);
        members.errors_ms = [0; 5];
        members.run_for(1000);
        members.running = running;
        if restarts {
            let setting = members.clocks[0].setting().unwrap();
            members.restart(0);
            members.clocks[0].carry_on(setting);
        }
        members.run_for(5000);
        assert_eq!(members.worst_error_ms(), HOUR);
        assert_eq!(signed(members.clocks[0].latest().wall), TRUE_START + members.elapsed_ms);
    }
}

#[test]
fn nor_by_two_fast_clocks_if_the_other_members_have_gone() {
    let mut members = Members::start([0; 5]);
    (members.running, members.errors_ms) = (2, [HOUR, HOUR, 0, 0, 0]);
    members.run_for(5000);
    assert_eq!(signed(members.clocks[0].latest().wall), TRUE_START + members.elapsed_ms);
}

#[test]
fn nodes_that_join_together_take_the_clusters_time_and_never_their_wall_clocks() {
    let mut members = Members::start([0; 5]);
    let mut stranger = members.new_clock(0);
    stranger.carry_on(members.clocks[0].setting().unwrap());
    members.errors_ms = [HOUR; 5];
    for node in 0..5 {
        members.restart(node);
        members.clocks[node].join(None);
    }
    members.run_for(60_000);
    assert!(!members.clocks.iter().any(ClusterClock::keeps_time));

    let now = members.machine(0);
    stranger.advance(now);
    members.clocks[0].hear(NodeId(9), stranger.report(Duration::ZERO), now.instant);
    members.run_for(300);
    assert!(members.clocks.iter().all(ClusterClock::keeps_time));
    assert_eq!(members.worst_error_ms(), 0);
}

#[test]
fn a_setting_from_before_a_jump_that_the_log_knows_of_is_not_taken_up() {
    for jump_ms in [HOUR, -HOUR] {
        let mut members = Members::start([0; 5]);
        let stale = members.clocks[0].setting().unwrap();
        members.errors_ms = [jump_ms; 5];
        members.run_for(200);
        members.accept_jump(0, jump_ms, jump_ms);
        let note = members.clocks[0].note();
        members.restart(0);
        members.clocks[0].resume_from(note);
        members.clocks[0].carry_on(stale);
        assert!(!members.clocks[0].keeps_time());
    }
}
