//! How long a shard served nobody, as far as one member knows.
//!
//! A member that was away itself cannot tell what it has missed. If it then leads before it has heard
//! another leader serve, it counts all of that time.

use roost_types::time::{Instant, Now, Timestamp};
use roost_types::wire::raft::SenderInfo;

use crate::timing::SILENCE;

/// In the cluster's time.
#[derive(Clone, Copy, PartialEq)]
pub struct Downtime {
    pub start: Timestamp,
    pub end: Timestamp,
    pub is_over: bool,
}

#[derive(Clone, Copy)]
enum LastServed {
    At(Instant),
    /// As the node stopped, which only the cluster's time can measure.
    BeforeStart(Timestamp),
}

#[derive(Clone, Copy)]
pub struct DowntimeWatch {
    served: LastServed,
    /// The last that this member has ended by leading.
    ended: Option<Downtime>,
}

impl Default for DowntimeWatch {
    fn default() -> Self {
        Self::served_at(Instant::default())
    }
}

impl DowntimeWatch {
    pub fn served_at(now: Instant) -> Self {
        Self { served: LastServed::At(now), ended: None }
    }

    pub fn stopped_at(time: Timestamp) -> Self {
        Self { served: LastServed::BeforeStart(time), ended: None }
    }

    /// A message that has waited for a paused node says nothing of the present. Its echo dates it.
    pub fn on_heard_serving(&mut self, from: SenderInfo) {
        let sent = from.sent_after.map_or(from.arrived, |it| from.arrived.min(it + SILENCE));
        if !matches!(self.served, LastServed::At(known) if known > sent) {
            *self = Self::served_at(sent);
        }
    }

    /// This member leads, and could take a write.
    pub fn on_serving(&mut self, now: Now) {
        self.ended = self.under_way(now).map(|it| Downtime { is_over: true, ..it }).or(self.ended);
        self.served = LastServed::At(now.instant);
    }

    pub fn latest(&self, now: Now) -> Option<Downtime> {
        self.under_way(now).or(self.ended)
    }

    /// A healthy shard's followers may hear nothing for nearly as long as [`SILENCE`].
    /// The monotonic clock measures it, so that a jump of the time passes for none.
    fn under_way(&self, now: Now) -> Option<Downtime> {
        let length = match self.served {
            LastServed::At(at) => now.instant - at,
            LastServed::BeforeStart(time) => now.wall.since(time),
        };
        (length > SILENCE).then(|| {
            let start = Timestamp(now.wall.0.saturating_sub(length.as_millis() as u64));
            Downtime { start, end: now.wall, is_over: false }
        })
    }
}
