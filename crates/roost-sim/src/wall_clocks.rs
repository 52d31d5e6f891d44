//! Wall clocks that jump by hours and days, and the checks that this does no lasting harm.

use std::collections::BTreeSet;
use std::time::Duration;

use roost_core::cluster::NodeState;
use roost_core::ids::NodeId;
use roost_core::time::Timestamp;

use crate::clock::{Clock, MAX_DRIFT_PPM};
use crate::dice::{Dice, ms, secs};
use crate::{Call, Class, Object, Reply, Seed, Sim};

/// This many wrong clocks must not move any leader's time.
const HARMLESS: usize = 2;

/// A node whose own clock is wrong goes by others' readings, which are as old as the slowest link
/// that keeps a lease.
const MAX_ERROR: Duration = secs(1);

/// Two of these apart are short of the 30 days after which carts expire, as they rightly would if
/// every clock jumped.
const LONGEST_JUMP: Duration = Duration::from_hours(14 * 24);

/// The longest hold at a tenth slow, the slowest turn, and a time that is too little ahead to notice.
const HOLD_LIMIT: Duration = secs(8);

/// What the wall clocks have done, and what leaders have made of it.
#[derive(Default)]
pub struct WallClocks {
    ever_wrong: BTreeSet<NodeId>,
    /// When the first went wrong.
    wrong_since: Option<Duration>,
    /// The furthest behind and ahead of the truth that any wall clock has been.
    offsets_ms: (i64, i64),
    /// The furthest behind and ahead of the truth that any leader's time has been.
    leaders_errors_ms: (i64, i64),
}

/// Adds jumps to some of a seed's faults. It has its own random numbers, so the seed's other faults
/// do not change.
pub struct Jumps {
    dice: Dice,
    reach: Reach,
}

#[derive(Clone, Copy)]
enum Reach {
    Nobody,
    /// As many clocks as are harmless.
    Few,
    /// Any number, as when a time server goes wrong.
    Many,
}

impl Jumps {
    pub fn new(seed: Seed) -> Self {
        let mut dice = Dice::new(Seed(seed.0.rotate_left(32)));
        let reach = if dice.chance(0.3) {
            dice.pick(&[Reach::Few, Reach::Few, Reach::Many])
        } else {
            Reach::Nobody
        };
        Self { dice, reach }
    }

    /// May make the victim's clock jump, and others', or put them right.
    pub fn strike(&mut self, sim: &mut Sim, victim: NodeId) {
        let wrong = &sim.wall_clocks.ever_wrong;
        let victims = match self.reach {
            Reach::Nobody => return,
            Reach::Few if wrong.len() < HARMLESS => vec![victim],
            Reach::Few => wrong.iter().copied().filter(|_| self.dice.chance(0.7)).collect(),
            Reach::Many => sim.nodes().filter(|_| self.dice.chance(0.8)).collect(),
        };
        let jump = self.dice.span(Duration::from_hours(1)..LONGEST_JUMP).as_millis() as i64;
        let offset_ms = jump * self.dice.pick(&[-1, 0, 1]);
        for id in victims {
            sim.step_clock(id, offset_ms);
            sim.tally.note("fault: clock jumped by hours or days");
        }
    }
}

impl Sim {
    /// What a right wall clock shows.
    pub fn true_time(&self) -> Timestamp {
        Clock::default().read(self.now).wall
    }

    /// Sets the wall clock this far from true time.
    pub fn step_clock(&mut self, id: NodeId, offset_ms: i64) {
        self.machines[id.0 as usize].clock.wall_offset_ms = offset_ms;
        let (behind, ahead) = self.wall_clocks.offsets_ms;
        self.wall_clocks.offsets_ms = (behind.min(offset_ms), ahead.max(offset_ms));
        if offset_ms != 0 {
            self.wall_clocks.ever_wrong.insert(id);
            self.wall_clocks.wrong_since.get_or_insert(self.now);
        }
        self.fault(id, "fault: clock stepped");
    }

    /// Pauses the node `during` a story, as a hypervisor does that stops the monotonic clock. Says
    /// for how long. The node stays paused until it is resumed.
    pub fn pause_machine(&mut self, id: NodeId, during: impl FnOnce(&mut Self)) -> Duration {
        let began = self.now;
        let instant = self.machines[id.0 as usize].clock.read(began).instant;
        self.pause(id);
        during(self);
        self.machines[id.0 as usize].clock.reset(self.now, instant);
        self.now - began
    }

    /// Whether so many clocks have been wrong that nodes may have disagreed on the time.
    fn has_lost_the_time(&self) -> bool {
        self.wall_clocks.ever_wrong.len() > HARMLESS
    }

    /// Whether a gateway's stamp may have been too far from its shard's time to be recalled.
    pub(crate) fn may_stamp_far_off(&self) -> bool {
        let (behind, ahead) = self.wall_clocks.offsets_ms;
        self.has_lost_the_time() && ms(ahead.abs_diff(behind)) >= secs(2)
    }

    /// Members that all start afresh have only their wall clocks, and those that are left of a shard
    /// may be too few to outvote the wrong ones. In a tie, none goes ahead.
    fn cannot_know_time(&self, id: NodeId, is_behind: bool) -> bool {
        let (wrong, is_left) =
            (&self.wall_clocks.ever_wrong, |it: NodeId| self.map.node(it).state != NodeState::Gone);
        // A node has one time for all its shards, so a wrong clock in another has a say too.
        let against = wrong.iter().filter(|&&it| is_left(it)).count();
        let is_undecided = |voters: &Vec<NodeId>| {
            let right = voters.iter().filter(|&&it| is_left(it) && !wrong.contains(&it)).count();
            right < against + usize::from(is_behind)
        };
        self.core(id).is_some_and(|node| {
            let mut led = self.statuses(id).into_iter().filter(|it| node.shards().leads(it.shard));
            !node.context().clock.is_sure() && led.all(|it| it.voters.iter().any(is_undecided))
        })
    }

    /// Checks the time that the node has just gone by, if that may have been an object's.
    pub(crate) fn assert_time_of(&mut self, id: NodeId) {
        let (Some(since), Some(node)) = (self.wall_clocks.wrong_since, self.core(id)) else {
            return;
        };
        if !node.shards().readable().any(|shard| node.shards().leads(shard)) {
            return;
        }
        let error_ms = node.context().now.wall.0.wrapping_sub(self.true_time().0).cast_signed();
        let drift = (self.now - since).mul_f64(f64::from(MAX_DRIFT_PPM) / 1e6);
        assert!(
            self.has_lost_the_time()
                || ms(error_ms.unsigned_abs()) < MAX_ERROR + drift.min(MAX_ERROR)
                || self.cannot_know_time(id, error_ms < 0),
            "node {id} leads with a time that is {error_ms} ms out"
        );
        let (behind, ahead) = self.wall_clocks.leaders_errors_ms;
        self.wall_clocks.leaders_errors_ms = (behind.min(error_ms), ahead.max(error_ms));
    }

    /// How early a hold may have lapsed. Clocks tick in whole milliseconds.
    pub(crate) fn clock_error(&self) -> Duration {
        let (behind, ahead) = self.wall_clocks.leaders_errors_ms;
        ms(ahead.abs_diff(behind) + 1)
    }

    /// Whatever the clocks have done, and whether or not they have been put right.
    pub(crate) fn assert_holds_lapse(&mut self) {
        let named = self.clients.history.objects().map(|(class, id, _)| Object::new(class, id));
        let halls: Vec<_> = named.filter(|object| object.class == Class::SeatMap).collect();
        self.eventually(HOLD_LIMIT, |sim| {
            halls.iter().try_for_each(|hall| {
                let gateway = sim.any_gateway();
                match sim.call(gateway, hall, Call::Counts) {
                    Some(Reply::Counts(counts)) if counts.held == 0 => Ok(()),
                    reply => Err(format!("{:?} still has holds: {reply:?}", hall.key)),
                }
            })
        });
    }
}
