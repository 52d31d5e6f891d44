//! Copies of the clock, for the threads that lead shards.
//!
//! A copy reads the machine's clocks for itself, and so makes its own check for a pause. But it hears
//! no peer. It is replaced whenever the node's clock has learnt something that it could not.

use super::{ClusterClock, REVIEW_EVERY};
use crate::ids::NodeId;
use crate::time::{Era, Instant};

/// Which state of the clock a copy was made from.
#[derive(Clone, Copy, Default)]
pub struct CopyMark {
    revision: u64,
    jumps: u64,
    made_at: Option<Instant>,
}

/// What a copy has to tell the node's clock.
pub struct ClockNews {
    era: Era,
    asked: Vec<NodeId>,
}

impl ClusterClock {
    /// A new copy, unless the `last` is still good.
    pub fn copy_after(&self, last: &mut CopyMark) -> Option<Box<Self>> {
        let now = self.machine.instant;
        if last.revision == self.revision && last.made_at.is_some_and(|at| now - at < REVIEW_EVERY)
        {
            return None;
        }
        *last = CopyMark { revision: self.revision, jumps: self.jumps, made_at: Some(now) };
        Some(Box::new(Self { pings: Vec::new(), ..self.clone() }))
    }

    /// Whether the copy is so far out that a thread should be woken for a new one.
    pub fn has_jumped_since(&self, last: CopyMark) -> bool {
        self.jumps != last.jumps
    }

    /// On a copy: takes the place of it, but for what the node's clock may have yet to learn.
    pub fn replace_with(&mut self, newer: Self) {
        let (era, paused_at) = (self.era.max(newer.era), self.paused_at.max(newer.paused_at));
        *self = Self { era, paused_at, pings: self.take_pings(), ..newer };
    }

    /// On a copy.
    pub fn take_news(&mut self) -> ClockNews {
        ClockNews { era: self.era, asked: self.take_pings() }
    }

    pub fn on_news(&mut self, news: ClockNews) {
        self.learn_era(news.era);
        news.asked.into_iter().for_each(|node| self.ask(node));
    }
}
