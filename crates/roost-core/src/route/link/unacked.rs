//! The parcels that a link has sent and may have to send again.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use crate::route::envelope::Envelope;
use crate::shard::ShardMessage;
use crate::time::Instant;

/// Past this, the oldest lose their chance of a second copy.
const MAX_BYTES: usize = 4 << 20;
/// A peer that was heard this lately is watching the link, and says so if it finds it slow.
pub(super) const PEER_WATCHES_FOR: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Unacked {
    /// Both by rising `seq`.
    parcels: VecDeque<Sent>,
    watched: VecDeque<Watched>,
    bytes: usize,
}

pub(super) struct Sent {
    pub seq: u64,
    pub at: Instant,
    /// It went to an unknown epoch, which could not tell a second copy from the first.
    pub is_cold: bool,
    pub bytes: usize,
    pub envelopes: Arc<Vec<Envelope>>,
    /// What left beside it.
    pub replication: Vec<ShardMessage>,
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
        let is_spent = |old: &Sent| old.seq < first_watched && now - old.at > PEER_WATCHES_FOR;
        while let Some(old) =
            self.parcels.pop_front_if(|old| self.bytes > MAX_BYTES || is_spent(old))
        {
            self.bytes -= old.bytes;
        }
    }

    pub fn first_watched(&self) -> Option<Watched> {
        self.watched.front().copied()
    }

    pub fn sent_at(&self, seq: u64) -> Option<Instant> {
        let position = self.parcels.binary_search_by_key(&seq, |sent| sent.seq).ok()?;
        Some(self.parcels[position].at)
    }

    /// Forgets all up to `seq`.
    pub fn acknowledge(&mut self, seq: u64) {
        while self.watched.pop_front_if(|watched| watched.seq <= seq).is_some() {}
        while let Some(sent) = self.parcels.pop_front_if(|sent| sent.seq <= seq) {
            self.bytes -= sent.bytes;
        }
    }

    /// Those that may be sent again, oldest first.
    pub fn repeatable(&self) -> impl Iterator<Item = &Sent> {
        self.parcels.iter().filter(|sent| !sent.is_cold)
    }

    /// Forgets all, and returns the envelopes that they held.
    pub fn give_up(&mut self) -> Vec<Envelope> {
        let Self { parcels, .. } = std::mem::take(self);
        parcels.into_iter().flat_map(|sent| Arc::unwrap_or_clone(sent.envelopes)).collect()
    }
}
