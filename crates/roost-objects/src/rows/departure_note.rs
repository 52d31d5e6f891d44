//! What an entry had done to an object's data before the object left the shard.
//!
//! A departure clears the object's space, and so wipes out the entry's earlier edits of it. The notes
//! keep them for the change feed. Each is the key of a row that the entry removes, so no shard ever
//! stores one, and earlier releases apply them unread.

use bytes::Bytes;
use roost_types::ids::{ObjectKey, Version};

use super::layout::{DATA_PREFIX, number, row};

const CLEARED: &[u8] = b"c";

pub enum DepartureNote {
    /// All its data was dropped first, and it ended at this version.
    Cleared(Version),
    /// This row was written or removed. The record that carries the object says which.
    Row(Bytes),
}

impl DepartureNote {
    /// An entry with a departure has this key, even if it has no note. Release 0.4.0 writes neither.
    pub const ALL_NOTED: &[u8] = b"";

    pub fn key(&self, object: &ObjectKey) -> Bytes {
        let object = object.as_bytes();
        match self {
            Self::Cleared(version) => row(&[object, &[0], CLEARED, &version.0.to_be_bytes()]),
            Self::Row(key) => row(&[object, &[0], key]),
        }
    }

    pub fn parse(key: Bytes) -> Option<(ObjectKey, Self)> {
        let end = key.iter().position(|&byte| byte == 0)?;
        let (object, rest) = (key.slice(..end).try_into().ok()?, key.slice(end + 1..));
        match rest.strip_prefix(CLEARED) {
            Some(version) => Some((object, Self::Cleared(Version(number(version))))),
            None => rest.starts_with(DATA_PREFIX).then_some((object, Self::Row(rest))),
        }
    }
}
