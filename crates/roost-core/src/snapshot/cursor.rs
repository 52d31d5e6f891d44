//! Bringing one subscriber's copy of one object up to date, at a leader and at a holder alike.
//!
//! Updates are pushed, and nothing acknowledges them. A subscriber that misses one says where it
//! stands, and its cursor goes back there.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use roost_storage::copier::{Limits, Page};
use roost_types::ids::Version;
use roost_types::rows::PackedPatch;
use roost_types::time::Instant;
use roost_types::wire::snapshot::{Delta, Head, News, Position, Proof, Update};

use super::outline;

/// A subscriber that is further behind than this is mended from its outline.
const HISTORY_AGE: Duration = Duration::from_secs(3);
const HISTORY_BYTES: usize = 4 << 20;
/// After one that gained little.
const MERGES_SKIPPED: u8 = 64;

/// An object's latest deltas: without gaps, and ending at the version on offer.
#[derive(Default)]
pub struct History {
    deltas: VecDeque<(Instant, Arc<Delta>)>,
    bytes: usize,
    /// The last few as one. Subscribers on the same beat are at the same version.
    merged: Cell<Option<Arc<Delta>>>,
    merges_to_skip: Cell<u8>,
}

impl History {
    pub fn record(&mut self, now: Instant, delta: Arc<Delta>) {
        self.trim(now);
        let last = self.deltas.back().map_or(delta.from, |(_, last)| last.to);
        assert!(delta.from <= last, "a subscriber would miss the changes after {last:?}");
        self.bytes += delta.bytes;
        self.deltas.push_back((now, delta));
    }

    pub fn trim(&mut self, now: Instant) {
        self.merged.take();
        while let Some((at, delta)) = self.deltas.front()
            && (now - *at > HISTORY_AGE || self.bytes > HISTORY_BYTES)
        {
            self.bytes -= delta.bytes;
            self.deltas.pop_front();
        }
    }

    pub fn validate(&self, offered: Option<Version>) {
        assert_eq!(self.bytes, self.deltas.iter().map(|(_, delta)| delta.bytes).sum::<usize>());
        assert!(self.deltas.back().is_none_or(|(_, last)| Some(last.to) == offered));
    }

    /// As one, so that a row is sent once however often it has changed. But large deltas that have few
    /// rows in common stay apart, since each subscriber of a busy object is at another version, and
    /// would cost a merge and a compression of its own.
    fn changes_after(&self, version: Version) -> Vec<Arc<Delta>> {
        let start = self.deltas.partition_point(|(_, delta)| delta.to <= version);
        let parts = || self.deltas.range(start..).map(|(_, delta)| delta);
        if parts().len() <= 1 || self.merges_to_skip.get() > 0 {
            self.merges_to_skip.update(|it| it.saturating_sub(1));
            return parts().cloned().collect();
        }
        let (from, to) = (self.deltas[start].1.from, self.deltas[self.deltas.len() - 1].1.to);
        let merged = self.merged.take().filter(|it| (it.from, it.to) == (from, to));
        let merged = merged.unwrap_or_else(|| {
            let merged = Delta::new(from, to, PackedPatch::merged(parts().map(|it| &it.changes)));
            let apart: usize = parts().map(|it| it.bytes).sum();
            if apart >= parts().len() * Delta::LARGE_BYTES && merged.bytes > apart / 3 * 2 {
                self.merges_to_skip.set(MERGES_SKIPPED);
            }
            Arc::new(merged)
        });
        self.merged.set(Some(Arc::clone(&merged)));
        vec![merged]
    }
}

#[derive(Default)]
pub struct SubscriberCursor {
    /// What the subscriber has if every update so far arrives. Its size is an upper bound.
    pub position: Option<Position>,
    /// It is sent no more pages than this.
    pub budget_bytes: usize,
}

impl SubscriberCursor {
    pub fn wanted_page(&self) -> Option<&Bytes> {
        let position = self.position.as_ref()?;
        position.unread.as_ref().filter(|_| position.held_bytes < self.budget_bytes)
    }

    pub fn is_whole_at(&self, version: Version) -> bool {
        self.position.as_ref().is_some_and(|it| it.unread.is_none() && it.version == version)
    }

    /// The news that brings the subscriber to `head`. If it wants a page, `read_page` may give the
    /// one that begins at a key, as of `head`.
    pub fn advance(
        &mut self,
        limits: Limits,
        history: &History,
        head: &Head,
        proof: Proof,
        read_page: impl FnOnce(&Bytes) -> Option<Arc<Page>>,
    ) -> News {
        let oldest = history.deltas.front().map_or(head.version, |(_, delta)| delta.from);
        let mut position = match self.position.take() {
            Some(position) if position.version >= oldest => position,
            Some(large)
                if large.held_bytes > limits.small_copy_bytes() && large.outline.is_empty() =>
            {
                // Marked as whole for now, so that no page is sent before the outline comes.
                self.position = Some(Position { unread: None, ..large });
                return News::SendOutline;
            }
            behind => Position {
                version: head.version,
                unread: Some(Bytes::new()),
                held_bytes: 0,
                outline: behind.map(|it| it.outline).unwrap_or_default(),
            },
        };
        let deltas = history.changes_after(position.version);
        position.version = position.version.max(head.version);
        if position.unread.is_none() {
            let grown: usize = deltas.iter().map(|delta| delta.bytes).sum();
            position.held_bytes = position.held_bytes.saturating_add(grown);
        }
        let unread = position.unread.clone();
        let wanted = unread.as_ref().filter(|_| position.held_bytes < self.budget_bytes);
        let thinned = wanted
            .and_then(|start| Some(outline::thin(read_page(start)?, start, &mut position.outline)));
        let (page, kept) = thinned.unzip();
        if let Some(page) = &page {
            position.unread = page.next.clone();
            position.held_bytes = position.held_bytes.saturating_add(page.bytes);
        }
        if position.unread.is_none() {
            position.outline = VecDeque::new();
        }
        self.position = Some(position);
        let kept = kept.unwrap_or_default();
        News::Rows(Box::new(Update { head: head.clone(), deltas, unread, page, kept, proof }))
    }
}

#[cfg(test)]
mod tests {
    use roost_types::rows::Patch;

    use super::*;

    /// In how many deltas each of some subscribers gets four writes of so many bytes to these keys.
    fn deltas_sent(keys: [&'static str; 4], bytes: usize) -> Vec<usize> {
        let mut history = History::default();
        for (key, from) in keys.into_iter().zip(0..) {
            let changes = (&Patch::default().put(key, vec![0; bytes])).into();
            history
                .record(Instant(0), Delta::new(Version(from), Version(from + 1), changes).into());
        }
        (0..3).map(|_| history.changes_after(Version(0)).len()).collect()
    }

    #[test]
    fn only_large_deltas_that_gain_little_by_a_merge_stay_apart() {
        assert_eq!(deltas_sent(["a", "b", "c", "d"], Delta::LARGE_BYTES), [1, 4, 4]);
        assert_eq!(deltas_sent(["a", "b", "a", "b"], Delta::LARGE_BYTES), [1, 1, 1]);
        assert_eq!(deltas_sent(["a", "b", "c", "d"], 100), [1, 1, 1]);
    }
}
