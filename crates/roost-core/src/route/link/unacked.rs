//! The parcels that a link has sent and may have to send again.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use super::packet::Path;
use crate::route::envelope::Envelope;
use crate::time::Instant;

/// Past this, the oldest lose their chance of a second copy.
const MAX_BYTES: usize = 4 << 20;
/// A peer that finds the link slow says so well within this.
const UNWATCHED_KEPT: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Unacked {
    /// Both by rising `seq`.
    parcels: VecDeque<Sent>,
    watched: VecDeque<Watched>,
    bytes: usize,
}

pub(super) struct Sent {
    pub seq: u64,
    /// By which path and when its first copy went.
    pub first: (Path, Instant),
    /// When it was last sent.
    pub at: Instant,
    /// It went to an unknown epoch, which could not tell a second copy from the first.
    pub is_cold: bool,
    pub bytes: usize,
    pub envelopes: Arc<Vec<Envelope>>,
}

/// A parcel whose acknowledgement is waited for.
#[derive(Clone, Copy)]
pub(super) struct Watched {
    pub seq: u64,
    /// When it would be back if the network took no time.
    pub due: Instant,
    pub is_cold: bool,
}

impl Unacked {
    pub fn push(&mut self, sent: Sent, due: Option<Instant>) {
        let (now, Sent { seq, is_cold, .. }) = (sent.at, &sent);
        self.watched.extend(due.map(|due| Watched { seq: *seq, due, is_cold: *is_cold }));
        self.bytes += sent.bytes;
        self.parcels.push_back(sent);
        let first_watched = self.first_watched().map_or(u64::MAX, |first| first.seq);
        let is_spent = |old: &Sent| old.seq < first_watched && now - old.at > UNWATCHED_KEPT;
        while let Some(old) =
            self.parcels.pop_front_if(|old| self.bytes > MAX_BYTES || is_spent(old))
        {
            self.bytes -= old.bytes;
        }
    }

    pub fn first_watched(&self) -> Option<Watched> {
        self.watched.front().copied()
    }

    /// Forgets all up to `seq`, and returns when that one was sent by `path`.
    pub fn acknowledge(&mut self, seq: u64, path: Path) -> Option<Instant> {
        while self.watched.pop_front_if(|watched| watched.seq <= seq).is_some() {}
        let mut sent_at = None;
        while let Some(sent) = self.parcels.pop_front_if(|sent| sent.seq <= seq) {
            self.bytes -= sent.bytes;
            sent_at = (sent.seq == seq).then_some(if sent.first.0 == path {
                sent.first.1
            } else {
                sent.at
            });
        }
        sent_at
    }

    /// Those that may be sent again, now.
    pub fn resend(&mut self, now: Instant) -> Vec<(u64, Arc<Vec<Envelope>>)> {
        let again = |sent: &mut Sent| {
            sent.at = now;
            (sent.seq, Arc::clone(&sent.envelopes))
        };
        self.parcels.iter_mut().filter(|sent| !sent.is_cold).map(again).collect()
    }

    /// Forgets all, and returns what they held.
    pub fn give_up(&mut self) -> Vec<Envelope> {
        let Self { parcels, .. } = std::mem::take(self);
        parcels.into_iter().flat_map(|sent| Arc::unwrap_or_clone(sent.envelopes)).collect()
    }
}
