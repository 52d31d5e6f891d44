//! The packets that a link has sent and may have to send again.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use roost_types::collections::SendWindow;
use roost_types::time::Instant;
use roost_types::wire::envelope::Envelope;
use roost_types::wire::raft::ShardMessage;

/// Past this, the oldest lose their chance of a second copy.
const MAX_BYTES: usize = 4 << 20;
/// A peer that was heard this lately is watching the link, and says so if it finds it slow.
pub(super) const PEER_WATCHES_FOR: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Unacked {
    /// Both by rising `seq`.
    packets: SendWindow<Sent>,
    watched: VecDeque<Watched>,
}

pub(super) struct Sent {
    pub seq: u64,
    pub at: Instant,
    /// It went to an unknown start, which could not tell a second copy from the first.
    pub is_cold: bool,
    pub envelopes: Arc<Vec<Envelope>>,
    /// What left beside it.
    pub replication: Vec<ShardMessage>,
}

/// A packet is *watched* if it has a timer: a late acknowledgement then starts a hedge.
#[derive(Clone, Copy)]
pub(super) struct Watched {
    pub seq: u64,
    /// When it would be back if the network took no time.
    pub due: Instant,
    pub is_cold: bool,
}

impl Unacked {
    pub fn push(&mut self, sent: Sent, bytes: usize, due: Option<Instant>) {
        let (now, Sent { seq, is_cold, .. }) = (sent.at, &sent);
        self.watched.extend(due.map(|due| Watched { seq: *seq, due, is_cold: *is_cold }));
        self.packets.push(sent, bytes);
        let first_watched = self.first_watched().map_or(u64::MAX, |first| first.seq);
        let is_spent = |old: &Sent| old.seq < first_watched && now - old.at > PEER_WATCHES_FOR;
        while self.packets.bytes() > MAX_BYTES {
            self.packets.pop_if(|_| true);
        }
        while self.packets.pop_if(is_spent).is_some() {}
    }

    pub fn first_watched(&self) -> Option<Watched> {
        self.watched.front().copied()
    }

    pub fn sent_at(&self, seq: u64) -> Option<Instant> {
        let packets = self.packets.items();
        Some(packets[packets.binary_search_by_key(&seq, |(sent, _)| sent.seq).ok()?].0.at)
    }

    /// Forgets all up to `seq`.
    pub fn acknowledge(&mut self, seq: u64) {
        while self.watched.pop_front_if(|watched| watched.seq <= seq).is_some() {}
        while self.packets.pop_if(|sent| sent.seq <= seq).is_some() {}
    }

    /// Those that may be sent again, oldest first.
    pub fn repeatable(&self) -> impl Iterator<Item = &Sent> {
        self.packets.items().iter().map(|(sent, _)| sent).filter(|sent| !sent.is_cold)
    }

    pub fn validate(&self, unacked: RangeInclusive<u64>) {
        let kept = self.packets.items().iter().map(|(sent, _)| sent.seq);
        let watched = self.watched.iter().map(|watched| watched.seq);
        assert!(kept.clone().is_sorted() && watched.clone().is_sorted());
        assert!(kept.chain(watched).all(|seq| unacked.contains(&seq)));
    }

    /// Forgets all, and returns the envelopes that they held.
    pub fn give_up(&mut self) -> Vec<Envelope> {
        let Self { mut packets, .. } = std::mem::take(self);
        std::iter::from_fn(|| packets.pop_if(|_| true))
            .flat_map(|sent| Arc::unwrap_or_clone(sent.envelopes))
            .collect()
    }
}
