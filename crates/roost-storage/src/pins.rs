//! Views of a shard that its log tells every member to keep.
//!
//! An entry that writes a row of [`PINS`] pins the rows as they were before that entry, under the
//! row's key, until the row is removed. Every whole member that applies the entry has the same view,
//! so a reader may turn from one to another. A member that lacks rows pins nothing. A member loses
//! its views if it restarts or takes a copy.

use std::collections::BTreeMap;

use bytes::Bytes;
use roost_types::rows::edit::{Edit, Edits};

use super::{ShardView, Space};

/// An entry's edits of this space come before its others. Each row may be written only once.
pub static PINS: Space = Space(Bytes::from_static(b"P"));

#[derive(Default)]
pub(super) struct Pins(BTreeMap<Bytes, ShardView>);

impl Pins {
    pub fn get(&self, name: &[u8]) -> Option<&ShardView> {
        self.0.get(name)
    }

    pub fn apply(&mut self, edits: Edits<'_>, before: &ShardView) {
        for edit in edits {
            match edit {
                Edit::Set(name, Some(_)) => {
                    self.0.insert(Bytes::copy_from_slice(name), before.clone())
                }
                Edit::Set(name, None) => self.0.remove(name),
                Edit::Clear(_) => unreachable!("pins are removed by name"),
            };
        }
    }
}
