//! Slows a shard's writers for a follower that answers, but could not otherwise catch up.

use roost_types::Context;
use roost_types::time::Instant;

use super::followers::Followers;
use crate::log::Log;

#[derive(Default)]
pub struct WriteThrottle {
    /// Writers wait until this moment at the latest.
    closed_until: Option<Instant>,
    /// They also wait once the open entry is larger than this, so that those who have waited do
    /// not all rush into one entry.
    headroom_bytes: u64,
}

impl WriteThrottle {
    /// Decides for the batch that begins.
    pub fn review(&mut self, cx: &mut Context, followers: &Followers, log: &Log) {
        let (now, limits) = (cx.now.instant, cx.scheduler.limits);
        let holds = followers.iter().filter_map(|it| it.hold(now, limits, log));
        let (headroom, until) = holds.fold((limits.debt_bytes(), None), |least, hold| {
            (least.0.min(hold.0), least.1.max(hold.1))
        });
        cx.counters.writers_slowed += u64::from(self.closed_until.is_none() && until.is_some());
        *self = Self { closed_until: until, headroom_bytes: headroom as u64 };
    }

    pub fn admits(&self, open_bytes: u64) -> bool {
        self.closed_until.is_none() && open_bytes <= self.headroom_bytes
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.closed_until
    }
}
