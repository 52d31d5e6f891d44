//! A stretch of a list, in the form that lets a client follow it.
//!
//! A follower watches the list's end, which is one answer for all followers and travels as
//! differences. It reads whatever lies between its position and that end. So a node keeps nothing
//! for it, however far behind it is.

use bytes::Bytes;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Field;

/// In entries, and in bytes. A page stops with the entry that reaches either.
const PAGE_SIZE: (usize, usize) = (256, 256 << 10);
/// Followers have to read only if more than this comes between two of their updates.
const END_SIZE: (usize, usize) = (64, 16 << 10);

/// Entries of a list that follow each other.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[schemars(inline)]
pub struct ListPage<T> {
    /// Of the whole list.
    pub length: u64,
    /// The mark of the entry before these, or 0 if there is none.
    pub previous: u32,
    pub entries: Vec<ListEntry<T>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[schemars(inline)]
pub struct ListEntry<T> {
    pub position: u64,
    /// A hash that shows a follower that a delete or a restore has replaced the list.
    pub mark: u32,
    pub value: T,
}

impl Field {
    /// `weigh` says how many bytes an entry's JSON counts for. `decode` gets the length of a row's key, and its value.
    pub(super) fn page<T, E>(
        &self,
        from: Option<i64>,
        weigh: fn(&[u8]) -> usize,
        decode: impl Fn(usize, &[u8]) -> Result<T, E>,
    ) -> Result<ListPage<T>, E> {
        let length = self.length();
        let rows = match from {
            Some(from) => {
                let start = u64::try_from(from).unwrap_or(length.saturating_add_signed(from));
                self.rows_within(start..length, PAGE_SIZE, weigh)
            }
            None => {
                self.rows_within((0..length).rev(), END_SIZE, weigh).into_iter().rev().collect()
            }
        };
        let before = rows.first().map_or(length, |(position, _)| *position).checked_sub(1);
        let branches = self.branches();
        let mark_of =
            |position, json: &[u8]| xxh3_64_with_seed(json, branches.name_at(position)) as u32;
        let previous = before.and_then(|it| Some(mark_of(it, &self.get_json(&it)?.1))).unwrap_or(0);
        let entries = rows.into_iter().map(|(position, (key_bytes, json))| {
            Ok(ListEntry {
                position,
                mark: mark_of(position, &json),
                value: decode(key_bytes, &json)?,
            })
        });
        Ok(ListPage { length, previous, entries: entries.collect::<Result<_, E>>()? })
    }

    fn rows_within(
        &self,
        positions: impl Iterator<Item = u64>,
        (count, mut bytes): (usize, usize),
        weigh: fn(&[u8]) -> usize,
    ) -> Vec<(u64, (usize, Bytes))> {
        let read = |position| {
            let row = (bytes > 0).then(|| self.get_json(&position))??;
            bytes = bytes.saturating_sub(weigh(&row.1));
            Some((position, row))
        };
        positions.take(count).map_while(read).collect()
    }
}
