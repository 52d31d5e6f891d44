//! A layer of a few rows, as one run of encoded edits that is written anew at each change.
//!
//! Most changed spaces are small objects. This holds one in a few adjacent cache lines, and in
//! little more memory than its bytes.

use bytes::{Bytes, BytesMut};
use roost_api::runtime::Direction;
use roost_types::rows::Span;
use roost_types::rows::edit::Edits;

use super::arena::Arena;
use super::cursor::{Cursor, directed, overlay, uncleared};

/// Beyond this, the copies that growing leaves behind take more memory than a tree.
const MAX_BYTES: usize = 512;

/// The same for a space's first edits, which leave no copy behind. So an object that comes in a copy of
/// its shard mostly takes a third of a tree's memory, and no insertion for each row.
const MAX_FIRST_BYTES: usize = 8 << 10;

/// Only a tree notes the stretches of removed rows that a scan can skip.
const MAX_REMOVED_ROWS: usize = 8;

/// It clears the whole space or nothing.
#[derive(Clone, Default)]
pub(super) struct Packed(Bytes);

impl Packed {
    pub fn edits(&self) -> Edits<'_> {
        Edits(&self.0)
    }

    /// This layer after `new`, unless that needs a tree.
    pub fn with(&self, new: Edits<'_>, arena: &mut Arena) -> Option<Self> {
        let mut cleared = new.cleared();
        let old = match (cleared.next(), cleared.next()) {
            (None, _) => self.edits(),
            (Some([]), None) => Edits::default(),
            _ => return None,
        };
        let max_bytes = if old.0.is_empty() { MAX_FIRST_BYTES } else { MAX_BYTES };
        if old.0.len().max(new.0.len()) > max_bytes {
            return None;
        }
        let merged = Self(arena.build(old.0.len() + new.0.len(), |out| merge(old, new, out)));
        let removed = merged.edits().rows().filter(|(_, value)| value.is_none()).count();
        (merged.0.len() <= max_bytes && removed <= MAX_REMOVED_ROWS).then_some(merged)
    }

    /// `None` if the answer lies beneath.
    pub fn get(&self, key: &[u8]) -> Option<Option<Bytes>> {
        match self.edits().rows().find(|(own, _)| *own == key) {
            Some((_, value)) => Some(self.share(value)),
            None => self.edits().cleared().next().map(|_| None),
        }
    }

    pub fn rows(&self) -> impl Iterator<Item = (&[u8], Option<Bytes>)> {
        self.edits().rows().map(|(key, value)| (key, self.share(value)))
    }

    pub fn scan<'a>(
        &'a self,
        span: Span,
        direction: Direction,
        beneath: impl Fn(Span) -> Cursor<'a> + 'a,
    ) -> Cursor<'a> {
        let own = self.edits().rows().filter(|(key, _)| span.contains(key));
        let own: Vec<_> =
            own.map(|(key, value)| (self.0.slice_ref(key), self.share(value))).collect();
        let beneath = uncleared(span, self.edits().cleared(), direction).flat_map(beneath);
        let rows = overlay(directed(own.into_iter(), direction), beneath, direction);
        Box::new(rows.filter_map(|(key, value)| Some((key, value?))))
    }

    fn share(&self, value: Option<&[u8]>) -> Option<Bytes> {
        value.map(|value| self.0.slice_ref(value))
    }
}

/// Appends the edits of both in order. Where both have a key, `new` wins.
fn merge(old: Edits<'_>, new: Edits<'_>, out: &mut BytesMut) {
    let mut old = old.encoded().peekable();
    for (key, edit) in new.encoded() {
        while let Some((_, earlier)) = old.next_if(|(rival, _)| *rival < key) {
            out.extend_from_slice(earlier);
        }
        old.next_if(|(rival, _)| *rival == key);
        out.extend_from_slice(edit);
    }
    old.for_each(|(_, later)| out.extend_from_slice(later));
}
