//! A leaf of the map: a few dozen rows, with their bytes in the same allocation.
//!
//! Rows are appended to the bytes in any order, and sorted slots say where each lies. A row that is
//! removed or outgrows its place leaves a gap, which closes when the leaf is next rebuilt.

use arrayvec::ArrayVec;
use bytes::Bytes;
use roost_types::prefetch::prefetch;

use super::heads::{Heads, MAX_HEADS, SoughtKey};

/// With these, a leaf and its count of references just fit in 2 KiB.
const LEAF_ROWS: usize = MAX_HEADS;
const ROOM_BYTES: usize = 1432;

/// A longer key or value is kept apart, and its place has one byte that says where.
const MAX_INLINE_BYTES: usize = 112;

/// These stand in for a length.
const APART: u8 = u8::MAX;
const NO_VALUE: u8 = u8::MAX - 1;

/// Laid out in this order so that all that a search reads is adjacent.
#[derive(Clone, Default)]
#[repr(C)]
pub(super) struct Leaf {
    apart: Vec<Bytes>,
    heads: Heads,
    /// In rising order of keys.
    slots: ArrayVec<RowSlot, LEAF_ROWS>,
    bytes: ArrayVec<u8, ROOM_BYTES>,
}

#[derive(Clone, Copy)]
struct RowSlot {
    /// Where the key begins. The value follows it.
    at: u16,
    key_length: u8,
    value_length: u8,
    mark: u32,
}

impl RowSlot {
    #[inline]
    fn value_at(self) -> usize {
        usize::from(self.at) + room_for(self.key_length)
    }

    #[inline]
    fn room(&self) -> usize {
        room_for(self.key_length) + room_for(self.value_length)
    }
}

#[inline]
fn length_of(part: &[u8]) -> u8 {
    if part.len() > MAX_INLINE_BYTES { APART } else { part.len() as u8 }
}

#[inline]
fn room_for(length: u8) -> usize {
    match length {
        APART => 1,
        NO_VALUE => 0,
        inline => inline.into(),
    }
}

/// A row on its way into the map.
pub struct NewRow<'a> {
    pub key: &'a SoughtKey<'a>,
    pub value: Option<&'a [u8]>,
    /// The caller's own note on the row.
    pub mark: u32,
    /// Is asked for the value, if that is too long to be copied into a leaf.
    pub share: &'a mut dyn FnMut(&[u8]) -> Bytes,
}

/// A row in the map.
#[derive(Clone, Copy)]
pub struct RowRef<'a> {
    leaf: &'a Leaf,
    slot: RowSlot,
}

impl<'a> RowRef<'a> {
    #[inline]
    pub fn key(self) -> &'a [u8] {
        self.leaf.part(self.slot.at.into(), self.slot.key_length)
    }

    #[inline]
    pub fn value(self) -> Option<&'a [u8]> {
        let Self { leaf, slot } = self;
        (slot.value_length != NO_VALUE).then(|| leaf.part(slot.value_at(), slot.value_length))
    }

    #[inline]
    pub fn mark(self) -> u32 {
        self.slot.mark
    }

    pub fn owned_key(self) -> Bytes {
        self.leaf.owned_part(self.slot.at.into(), self.slot.key_length)
    }

    pub fn owned_value(self) -> Option<Bytes> {
        let Self { leaf, slot } = self;
        (slot.value_length != NO_VALUE).then(|| leaf.owned_part(slot.value_at(), slot.value_length))
    }
}

/// What became of a row that was to be set.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Placed {
    Added,
    Replaced,
}

impl Leaf {
    #[inline]
    pub fn len(&self) -> usize {
        self.slots.len()
    }

    #[inline]
    pub fn row(&self, position: usize) -> RowRef<'_> {
        RowRef { leaf: self, slot: self.slots[position] }
    }

    #[inline]
    pub fn rows(&self) -> impl DoubleEndedIterator<Item = RowRef<'_>> + Clone {
        self.slots.iter().map(|&slot| RowRef { leaf: self, slot })
    }

    #[inline]
    pub fn search(&self, key: &SoughtKey<'_>) -> Result<usize, usize> {
        self.heads.search(key, |position| self.row(position).key())
    }

    /// `None` if there is no room, and then nothing has changed.
    pub fn set(&mut self, row: &mut NewRow<'_>) -> Option<Placed> {
        let (key_length, value_length) =
            (length_of(row.key.key), row.value.map_or(NO_VALUE, length_of));
        let mut slot = RowSlot { at: 0, key_length, value_length, mark: row.mark };
        let found = self.search(row.key);
        if let Ok(position) = found
            && self.slots[position].value_length == value_length
        {
            self.overwrite(position, row);
            return Some(Placed::Replaced);
        }
        if found.is_err() && self.slots.is_full() || !self.make_room(slot.room()) {
            return None;
        }
        slot.at = self.bytes.len() as u16;
        self.push_part(row.key.key, Bytes::copy_from_slice);
        if let Some(value) = row.value {
            self.push_part(value, &mut row.share);
        }
        match found {
            Ok(position) => {
                self.free_parts(self.slots[position]);
                self.slots[position] = slot;
                Some(Placed::Replaced)
            }
            Err(position) => {
                self.heads.insert(position, row.key);
                self.slots.insert(position, slot);
                Some(Placed::Added)
            }
        }
    }

    /// The new value takes just the old one's room.
    fn overwrite(&mut self, position: usize, row: &mut NewRow<'_>) {
        let slot = &mut self.slots[position];
        slot.mark = row.mark;
        let (Some(value), place) = (row.value, &mut self.bytes[slot.value_at()..]) else { return };
        match slot.value_length {
            APART => self.apart[usize::from(place[0])] = (row.share)(value),
            _ => place[..value.len()].copy_from_slice(value),
        }
    }

    /// Closes the gaps if it must. It refuses if the leaf would soon have to do so again.
    #[inline]
    fn make_room(&mut self, bytes: usize) -> bool {
        if bytes <= self.bytes.remaining_capacity() && self.apart.len() < 3 * LEAF_ROWS {
            return true;
        }
        let has_gaps = self.used_bytes() + bytes <= ROOM_BYTES / 8 * 7;
        if has_gaps {
            self.close_gaps();
        }
        has_gaps
    }

    /// Gives its last rows to an empty leaf, to make room for the key. Neither part is empty.
    pub fn split_for(&mut self, key: &SoughtKey<'_>, upper: &mut Self) {
        let kept = super::kept_in_split(self.len(), self.search(key).err().unwrap_or(0));
        let old = std::mem::take(self);
        self.append(old.rows().take(kept));
        upper.append(old.rows().skip(kept));
    }

    /// `keep` is given each row's position and mark.
    pub fn retain(&mut self, keep: impl Fn(usize, u32) -> bool) {
        let mut kept = 0;
        for position in 0..self.len() {
            let slot = self.slots[position];
            let is_kept = keep(position, slot.mark);
            if !self.apart.is_empty() && !is_kept {
                self.free_parts(slot);
            }
            // It is moved either way, since a branch could not be predicted.
            self.slots[kept] = slot;
            self.heads.copy(position, kept);
            kept += usize::from(is_kept);
        }
        self.slots.truncate(kept);
        self.heads.truncate(kept);
    }

    /// Whether both take half a leaf at most. A fuller one might soon be split again.
    pub fn should_join(&self, next: &Self) -> bool {
        self.len() + next.len() <= LEAF_ROWS / 2
            && self.used_bytes() + next.used_bytes() <= ROOM_BYTES / 2
    }

    /// The rows must rise from its last, and fit.
    pub fn append<'a>(&mut self, rows: impl Iterator<Item = RowRef<'a>>) {
        if !self.bytes.is_empty() {
            self.close_gaps();
        }
        for row @ RowRef { slot, .. } in rows {
            self.slots.push(RowSlot { at: self.bytes.len() as u16, ..slot });
            if slot.key_length != APART && slot.value_length != APART {
                self.push_bytes(&row.leaf.bytes[slot.at.into()..][..slot.room()]);
                continue;
            }
            self.push_part(row.key(), |_| row.owned_key());
            if let Some(value) = row.value() {
                self.push_part(value, |_| row.owned_value().unwrap_or_default());
            }
        }
        self.heads = Heads::of(self.rows().map(RowRef::key));
    }

    #[cold]
    fn close_gaps(&mut self) {
        let old = std::mem::take(self);
        self.append(old.rows());
    }

    /// Asks for the place where a new row would go.
    #[inline]
    pub fn prefetch_room(&self) {
        prefetch(&self.bytes[self.bytes.len()..], 2);
    }

    fn used_bytes(&self) -> usize {
        self.slots.iter().map(RowSlot::room).sum()
    }

    #[inline]
    fn push_part(&mut self, part: &[u8], share: impl FnOnce(&[u8]) -> Bytes) {
        if length_of(part) != APART {
            return self.push_bytes(part);
        }
        self.bytes.push(self.apart.len() as u8);
        self.apart.push(share(part));
    }

    #[inline]
    fn push_bytes(&mut self, bytes: &[u8]) {
        self.bytes.try_extend_from_slice(bytes).expect("the leaf has room");
    }

    fn free_parts(&mut self, slot: RowSlot) {
        for (at, length) in
            [(slot.at.into(), slot.key_length), (slot.value_at(), slot.value_length)]
        {
            if length == APART {
                self.apart[usize::from(self.bytes[at])] = Bytes::new();
            }
        }
    }

    #[inline]
    fn part(&self, at: usize, length: u8) -> &[u8] {
        match length {
            APART => &self.apart[usize::from(self.bytes[at])],
            _ => &self.bytes[at..][..length.into()],
        }
    }

    fn owned_part(&self, at: usize, length: u8) -> Bytes {
        match length {
            APART => self.apart[usize::from(self.bytes[at])].clone(),
            _ => Bytes::copy_from_slice(self.part(at, length)),
        }
    }
}
