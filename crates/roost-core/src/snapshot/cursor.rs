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
use roost_types::rows::edit::Edit;
use roost_types::time::Instant;
use roost_types::wire::snapshot::{Delta, Head, News, Position, Proof, Update};

use super::outline;

/// A subscriber that is further behind than this is mended from its outline.
const HISTORY_AGE: Duration = Duration::from_secs(3);
const HISTORY_BYTES: usize = 4 << 20;

/// An object's latest deltas: without gaps, and ending at the version on offer.
#[derive(Default)]
pub struct History {
    deltas: VecDeque<(Instant, Arc<Delta>)>,
    bytes: usize,
    /// The last few as one. Subscribers on the same beat are at the same version.
    merged: Cell<Option<Arc<Delta>>>,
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

    /// As one, so that a row is sent once however often it has changed.
    fn changes_after(&self, version: Version) -> Option<Arc<Delta>> {
        let start = self.deltas.partition_point(|(_, delta)| delta.to <= version);
        let ((_, first), (_, last)) = (self.deltas.get(start)?, self.deltas.back()?);
        if start + 1 == self.deltas.len() {
            return Some(Arc::clone(first));
        }
        let (from, to) = (first.from, last.to);
        let merged = self.merged.take().filter(|it| (it.from, it.to) == (from, to));
        let merged = merged.unwrap_or_else(|| {
            let changes = PackedPatch::merged(self.deltas.range(start..).map(|it| &it.1.changes));
            Arc::new(Delta { from, to, bytes: changes.edits().map(Edit::size).sum(), changes })
        });
        self.merged.set(Some(Arc::clone(&merged)));
        Some(merged)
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
        let deltas = Vec::from_iter(history.changes_after(position.version));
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
