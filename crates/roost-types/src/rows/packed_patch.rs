//! A finished patch in one allocation, for those that many nodes pass on and keep.
//!
//! It is encoded as a [`Patch`] is. That has two allocations for each row, and making and freeing
//! those took a busy holder of snapshot copies as long as applying the rows.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::de::{DeserializeSeed, Error, MapAccess, SeqAccess, Visitor};
use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Patch;
use super::edit::{Edit, Edits, put_number, take_number};

#[derive(Debug, Default, PartialEq, Eq)]
pub struct PackedPatch {
    edits: Vec<u8>,
    rows: usize,
}

impl PackedPatch {
    /// One that does what these do in turn.
    pub fn merged<'a>(patches: impl Iterator<Item = &'a Self>) -> Self {
        let (mut cleared, mut rows) = (BTreeSet::new(), BTreeMap::<&[u8], _>::new());
        for edit in patches.flat_map(Self::edits) {
            match edit {
                Edit::Clear(prefix) => {
                    let rest = rows.range(prefix..).map(|(&key, _)| key);
                    let doomed = Vec::from_iter(rest.take_while(|key| key.starts_with(prefix)));
                    doomed.into_iter().for_each(|key| _ = rows.remove(key));
                    cleared.insert(prefix);
                }
                Edit::Set(key, value) => _ = rows.insert(key, value),
            }
        }
        let mut merged = Self::default();
        cleared.into_iter().for_each(|prefix| merged.push(Edit::Clear(prefix)));
        rows.into_iter().for_each(|(key, value)| merged.push(Edit::Set(key, value)));
        merged
    }

    pub fn edits(&self) -> Edits<'_> {
        Edits(&self.edits)
    }

    /// How many rows it sets or removes.
    pub fn row_count(&self) -> usize {
        self.rows
    }

    pub fn clears_any(&self) -> bool {
        self.edits().cleared().next().is_some()
    }

    /// Appends it as it lies in memory, which unlike a patch's encoding visits no row.
    pub fn put_whole(&self, bytes: &mut Vec<u8>) {
        put_number(bytes, self.edits().cleared().count() + self.rows);
        bytes.extend_from_slice(&self.edits);
    }

    /// Takes what [`Self::put_whole`] wrote from the front of `bytes`, which may be anything.
    pub fn take_whole(bytes: &mut &[u8]) -> Option<Self> {
        let count = take_number(bytes)?;
        let edits = Edits::take(bytes, count)?;
        Some(Self { edits: edits.0.to_vec(), rows: count - edits.cleared().count() })
    }

    fn push(&mut self, edit: Edit<&[u8]>) {
        self.rows += usize::from(matches!(edit, Edit::Set(..)));
        edit.put(&mut self.edits);
    }
}

impl From<&Patch> for PackedPatch {
    fn from(patch: &Patch) -> Self {
        let mut packed = Self::default();
        patch.edits().for_each(|edit| packed.push(edit.map(|bytes| &bytes[..])));
        packed
    }
}

impl Serialize for PackedPatch {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (Vec::from_iter(self.edits().cleared().map(Slice)), Rows(self)).serialize(serializer)
    }
}

/// A bare slice would be written a byte at a time.
struct Slice<'a>(&'a [u8]);

impl Serialize for Slice<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

/// A patch's rows, as a map to write or to read into.
struct Rows<P>(P);

impl Serialize for Rows<&PackedPatch> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.0.rows))?;
        for (key, value) in self.0.edits().rows() {
            map.serialize_entry(&Slice(key), &value.map(Slice))?;
        }
        map.end()
    }
}

impl<'de> Deserialize<'de> for PackedPatch {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, Self::default())
    }
}

impl<'de> Visitor<'de> for PackedPatch {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a patch")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut fields: A) -> Result<Self, A::Error> {
        let cleared: Vec<&[u8]> =
            fields.next_element()?.ok_or_else(|| Error::missing_field("cleared"))?;
        cleared.into_iter().for_each(|prefix| self.push(Edit::Clear(prefix)));
        fields.next_element_seed(Rows(&mut self))?.ok_or_else(|| Error::missing_field("rows"))?;
        Ok(self)
    }
}

impl<'de> DeserializeSeed<'de> for Rows<&mut PackedPatch> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_map(self)
    }
}

impl<'de> Visitor<'de> for Rows<&mut PackedPatch> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("rows")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut rows: A) -> Result<(), A::Error> {
        while let Some((key, value)) = rows.next_entry()? {
            self.0.push(Edit::Set(key, value));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode, encode};

    #[test]
    fn a_merged_patch_leaves_the_rows_that_its_parts_do() {
        let mut random = fastrand::Rng::with_seed(1);
        let apply = |mut rows: BTreeMap<Vec<u8>, Vec<u8>>, patch: &PackedPatch| {
            for edit in patch.edits() {
                match edit {
                    Edit::Clear(prefix) => rows.retain(|key, _| !key.starts_with(prefix)),
                    Edit::Set(key, Some(value)) => _ = rows.insert(key.into(), value.into()),
                    Edit::Set(key, None) => _ = rows.remove(key),
                }
            }
            rows
        };
        for _ in 0..2000 {
            let patches = [(); 5].map(|()| {
                PackedPatch::from(&(0..4).fold(Patch::default(), |patch, _| {
                    let key = Vec::from_iter((0..random.u8(..4)).map(|_| random.u8(..2)));
                    match random.u8(..8) {
                        0 => patch.clear(key),
                        1 | 2 => patch.remove(key),
                        _ => patch.put(key, vec![random.u8(..)]),
                    }
                }))
            });
            let merged = PackedPatch::merged(patches[1..].iter());
            assert!(merged.edits().are_in_order());
            let after = |count| patches[..count].iter().fold(BTreeMap::new(), apply);
            // A copy may be at any version that the merged patch spans.
            (1..=5).for_each(|count| assert_eq!(apply(after(count), &merged), after(5)));
        }
    }

    #[test]
    fn it_has_the_encoding_of_a_patch_and_refuses_one_that_is_cut_short() {
        let full = Patch::default().clear("").clear("a").put("", "").put("b", vec![7; 300]);
        for patch in [Patch::default(), Patch::default().remove("c"), full.remove("d")] {
            let (packed, bytes) = (PackedPatch::from(&patch), encode(&patch));
            assert_eq!(encode(&packed), bytes);
            assert_eq!(packed.row_count(), patch.rows.len());
            assert_eq!(packed.clears_any(), !patch.cleared.is_empty());
            assert_eq!(decode(&bytes), Ok(packed));
            assert!(decode::<PackedPatch>(&bytes[..bytes.len() - 1]).is_err());
        }
    }
}
