//! The watches that wait to run. Those of one method of one object take turns, so a slow method
//! holds up no other.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, VecDeque};

use roost_types::collections::Map;
use roost_types::ids::ObjectKey;

use crate::io::ClientId;

/// An object and one of its methods.
pub type LineId = (ObjectKey, &'static str);

#[derive(Default)]
pub struct WatchLines {
    /// Each line is in `ready`, or has one turn running.
    lines: Map<LineId, VecDeque<ClientId>>,
    ready: VecDeque<LineId>,
}

impl WatchLines {
    pub fn push(&mut self, id: LineId, client: ClientId) {
        let line = self.lines.entry(id);
        if let Entry::Vacant(new) = &line {
            self.ready.push_back(new.key().clone());
        }
        line.or_default().push_back(client);
    }

    /// The first turn that `start` gives. Its line waits until [`Self::finish`].
    pub fn start<T>(&mut self, mut start: impl FnMut(&LineId, ClientId) -> Option<T>) -> Option<T> {
        while let Some(id) = self.ready.pop_front() {
            let line = self.lines.get_mut(&id).expect("a line that is ready exists");
            while let Some(client) = line.pop_front() {
                if let Some(turn) = start(&id, client) {
                    return Some(turn);
                }
            }
            self.lines.remove(&id);
        }
        None
    }

    pub fn finish(&mut self, id: LineId) {
        if self.lines[&id].is_empty() {
            self.lines.remove(&id);
        } else {
            self.ready.push_back(id);
        }
    }

    pub fn waiting(&self) -> BTreeSet<ClientId> {
        self.lines.values().flatten().copied().collect()
    }
}
