//! Pages of a whole shard, for a receiver that also gets every entry.
//!
//! They are read from a view that does not change, so any thread can read them. A row that has been
//! written or removed since the view was taken is left out, and the receiver has it from that entry.
//! So each row of a page is as of the last entry that was [noted](ShardPages::note).

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;

use bytes::Bytes;
use roost_types::rows::edit::Edit;
use roost_types::rows::{Page, ShortKey, Span, WriteSetBuilder, end_of, join, row_cost};
use roost_types::wire::raft::RowKey;

use super::read_ahead::ReadAhead;
use crate::{ShardView, Space, WriteSet, store};

/// What a space costs the receiver beyond its rows, counted as bytes.
const SPACE_COST_BYTES: usize = 256;

/// About what a set takes for each key, beyond its bytes.
const KEY_OVERHEAD_BYTES: usize = 48;

pub struct ShardPages {
    /// The shard as the copy began. It says which rows to look for, so that pages do not chase the
    /// end of a growing list.
    outline: ShardView,
    view: ShardView,
    /// Since `view` was taken.
    changed: ChangedKeys,
}

pub struct ShardPage {
    pub rows: WriteSet,
    /// Where the next page begins, unless this is the last.
    pub next: Option<RowKey>,
    pub cost: usize,
}

impl ShardPages {
    pub fn new(view: ShardView) -> Self {
        let view = reading_ahead(view);
        Self { outline: view.clone(), view, changed: ChangedKeys::default() }
    }

    /// Takes each entry that follows the view, in order.
    pub fn note(&mut self, writes: &WriteSet) {
        for (space, edits) in writes.spaces() {
            edits.for_each(|edit| self.changed.note(space, edit));
        }
    }

    /// The memory that the noted entries take.
    pub fn noted_bytes(&self) -> usize {
        self.changed.bytes
    }

    /// Forgets the noted entries for a view that has them all.
    pub fn renew(&mut self, view: ShardView) {
        (self.view, self.changed) = (reading_ahead(view), ChangedKeys::default());
    }

    pub fn read(&self, from: RowKey, budget: usize) -> ShardPage {
        let (mut spaces, mut next, mut cost) = (Vec::new(), Some(from), 0);
        while cost < budget
            && let Some(RowKey { space, key }) = next.take()
        {
            let space = Space(space);
            let mut page = Page::read(&self.view.space(&space), &key, budget - cost);
            page.next = page.next.and_then(|key| self.changed.past_cleared(&space.0, key));
            let mut page = match page.next {
                Some(_) => page.skipping_newer_than(&self.outline.space(&space)),
                None => page,
            };
            next = page.next.map(|key| RowKey { space: space.0.clone(), key }).or_else(|| {
                let Space(space) = self.outline.next_known_space(Excluded(&space))?;
                Some(RowKey { space, ..RowKey::default() })
            });
            // Rows that are left out cost nothing, or a queue that is being emptied would slow its copy.
            let changed = page.rows.extract_if(.., |(key, _)| self.changed.contains(&space.0, key));
            let left_out: usize = changed.map(|(key, value)| row_cost(&key, Some(&value))).sum();
            if left_out == 0 || !page.rows.is_empty() {
                cost += SPACE_COST_BYTES + page.cost - left_out;
            }
            if !page.rows.is_empty() {
                spaces.push((space, page.rows));
            }
        }
        let mut writes = WriteSetBuilder::default();
        for (space, rows) in &spaces {
            let edits = rows.iter().map(|(key, value)| Edit::Set(&**key, Some(&**value)));
            writes.add(space, &Vec::from_iter(edits));
        }
        ShardPage { rows: writes.finish(), next, cost }
    }
}

fn reading_ahead(view: ShardView) -> ShardView {
    let span = Span::of_prefix(&store::shard_prefix(view.shard));
    ShardView { store: Arc::new(ReadAhead::new(view.store, span)), ..view }
}

/// Each is a space's name, a zero byte and a key.
#[derive(Default)]
struct ChangedKeys {
    rows: BTreeSet<Bytes>,
    /// Prefixes, of which none begins with another. So only the last before a key can cover it.
    cleared: BTreeSet<Bytes>,
    bytes: usize,
}

impl ChangedKeys {
    fn note(&mut self, space: &[u8], edit: Edit<&[u8]>) {
        let (Edit::Set(key, _) | Edit::Clear(key)) = edit;
        let key = Bytes::copy_from_slice(&full_key(space, key));
        let bytes = key.len() + KEY_OVERHEAD_BYTES;
        let is_new = self.clearing(&key).is_none()
            && match edit {
                Edit::Set(..) => self.rows.insert(key),
                Edit::Clear(_) => {
                    let Span { start, end } = Span::of_prefix(&key);
                    let within = (Included(start), end.map_or(Unbounded, Excluded));
                    self.cleared.extract_if(within, |_| true).for_each(drop);
                    self.cleared.insert(key)
                }
            };
        self.bytes += if is_new { bytes } else { 0 };
    }

    fn contains(&self, space: &[u8], key: &[u8]) -> bool {
        let key = full_key(space, key);
        self.rows.contains(&*key) || self.clearing(&key).is_some()
    }

    /// The key itself, or if it was cleared the first that was not cleared with it, if any can be.
    fn past_cleared(&self, space: &[u8], key: Bytes) -> Option<Bytes> {
        match self.clearing(&full_key(space, &key)) {
            Some(prefix) => end_of(&prefix[space.len() + 1..]).map(Bytes::from),
            None => Some(key),
        }
    }

    /// The prefix by which the key was cleared, if it was.
    fn clearing(&self, key: &[u8]) -> Option<&Bytes> {
        let mut earlier = self.cleared.range::<[u8], _>((Unbounded, Included(key)));
        earlier.next_back().filter(|prefix| key.starts_with(prefix))
    }
}

fn full_key(space: &[u8], key: &[u8]) -> ShortKey {
    join(&[space, &[0], key])
}
