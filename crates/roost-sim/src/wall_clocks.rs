//! Wall clocks that jump by seconds or days and are put right.

use std::time::Duration;

use roost_core::ids::NodeId;
use roost_core::time::Timestamp;

use crate::clock::Clock;
use crate::dice::{Dice, ms, secs};
use crate::time_errors::{HARMLESS, READING_LIFE};
use crate::{Call, Class, Object, Reply, Seed, Sim};

/// Two of these apart are short of the 30 days after which carts expire, as they rightly would if an
/// operator accepted the jump.
const LONGEST_JUMP: Duration = Duration::from_hours(14 * 24);

/// The longest hold at a tenth slow, the slowest turn, and a time that is too little ahead to notice.
const HOLD_LIMIT: Duration = secs(8);

/// Enough to steer by as much as a node ever does, against a monotonic clock that drifts.
const STEERING_LIMIT: Duration = secs(150);

/// Adds jumps to some of a seed's faults. It has its own random numbers, so the seed's other faults
/// do not change.
pub struct Jumps {
    dice: Dice,
    reach: Reach,
    /// Whose clocks it has set.
    struck: Vec<NodeId>,
}

#[derive(Clone, Copy, PartialEq)]
enum Reach {
    Nobody,
    /// As many clocks as are harmless.
    Few,
    /// Any number, as when a time server goes wrong.
    Many,
    /// Any number, and an operator believes them.
    Accepted,
}

impl Jumps {
    pub fn new(seed: Seed) -> Self {
        let mut dice = Dice::new(Seed(seed.0.rotate_left(32)));
        let reach = if dice.chance(0.4) {
            dice.pick(&[Reach::Few, Reach::Few, Reach::Many, Reach::Accepted])
        } else {
            Reach::Nobody
        };
        Self { dice, reach, struck: Vec::new() }
    }

    /// May make the victim's clock jump, and others', or put them right.
    pub fn strike(&mut self, sim: &mut Sim, victim: NodeId) {
        if self.reach == Reach::Accepted && self.dice.bool() {
            sim.accept_time();
        }
        if !self.struck.is_empty() && self.dice.chance(0.3) {
            self.struck.iter().for_each(|&id| sim.step_clock(id, 0));
            return sim.tally.note("fault: clocks put right");
        }
        let victims = match self.reach {
            Reach::Nobody => return,
            Reach::Few if self.struck.len() < HARMLESS => vec![victim],
            Reach::Few => self.struck.iter().copied().filter(|_| self.dice.chance(0.7)).collect(),
            Reach::Many | Reach::Accepted => {
                sim.nodes().filter(|_| self.dice.chance(0.8)).collect()
            }
        };
        let (short, long) = (ms(100)..secs(20), Duration::from_hours(1)..LONGEST_JUMP);
        let span = if self.dice.chance(0.25) { short } else { long };
        let offset_ms = self.dice.span(span).as_millis() as i64 * self.dice.pick(&[-1, 1]);
        for id in victims {
            sim.step_clock(id, offset_ms);
            sim.tally.note("fault: clock jumped by hours or days");
            if !self.struck.contains(&id) {
                self.struck.push(id);
            }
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
        let clock = &mut self.machines[id.0 as usize].clock;
        let before_ms = std::mem::replace(&mut clock.wall_offset_ms, offset_ms);
        self.time_errors.on_step(self.now, id, before_ms);
        self.fault(id, "fault: clock stepped");
    }

    /// Sets every wall clock, and makes that the cluster's time, as an operator would.
    pub fn set_time(&mut self, offset_ms: i64) {
        self.nodes().for_each(|id| self.step_clock(id, offset_ms));
        // Long enough for the nodes to hear of it from each other.
        self.run_for(ms(700));
        self.accept_time();
        self.run_for(ms(5));
    }

    /// If the cluster's time may be wrong, puts every clock right and follows the runbook. Then every
    /// node must come to the true time, and is excused nothing from before.
    pub(crate) fn restore_time(&mut self) {
        if !self.time_errors.may_be_wrong() {
            return;
        }
        self.nodes().for_each(|id| self.step_clock(id, 0));
        self.run_for(READING_LIFE);
        self.eventually(STEERING_LIMIT, |sim| {
            sim.accept_true_time();
            sim.run_for(ms(25));
            sim.all_keep_true_time()
        });
        self.run_for(secs(2));
        self.time_errors.end_excuses();
    }

    /// Pauses the node `during` a story, as a hypervisor does that stops the monotonic clock. Says
    /// for how long. The node stays paused until it is resumed.
    pub fn pause_machine(&mut self, id: NodeId, during: impl FnOnce(&mut Self)) -> Duration {
        let began = self.now;
        let instant = self.machines[id.0 as usize].clock.read(began).instant;
        self.pause(id);
        self.machines[id.0 as usize].boot.iter_mut().for_each(|boot| boot.was_paused = true);
        during(self);
        self.machines[id.0 as usize].clock.reset(self.now, instant);
        self.now - began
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
