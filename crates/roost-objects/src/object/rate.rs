//! Counts an object's turns by whole seconds, which tells both how hot it is and how long idle.

use std::time::Duration;

use roost_types::time::Instant;

const HOT_FROM_TURNS: u32 = 10_000;

#[derive(Default)]
pub struct TurnRate {
    second: u64,
    current: u32,
    previous: u32,
}

impl TurnRate {
    pub fn count(&mut self, now: Instant) {
        if second_of(now) != self.second {
            *self = Self { second: second_of(now), current: 0, previous: self.per_second(now) };
        }
        self.current += 1;
    }

    /// For the later calls of the turn that was counted last.
    pub fn add(&mut self, calls: u32) {
        self.current += calls;
    }

    /// As of its last turn. So few objects can be that their queues may keep their room.
    pub fn is_hot(&self) -> bool {
        self.current.max(self.previous) >= HOT_FROM_TURNS
    }

    /// In the last whole second.
    pub fn per_second(&self, now: Instant) -> u32 {
        match second_of(now).saturating_sub(self.second) {
            0 => self.previous,
            1 => self.current,
            _ => 0,
        }
    }

    pub fn idle_for(&self, now: Instant) -> Duration {
        Duration::from_secs(second_of(now).saturating_sub(self.second))
    }
}

fn second_of(now: Instant) -> u64 {
    (now - Instant::default()).as_secs()
}
