//! The watches that wait to run. Those of one method of one object are a *line*, and lines take turns.
//!
//! A line has one turn out at a time, so a slow method holds up no other. Only while its turns are quick
//! does it give them out in batches, which several threads may run at once.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use roost_types::collections::Map;
use roost_types::ids::ObjectKey;

use crate::io::ClientId;

/// A batch is to take about so long.
const BATCH_TIME: Duration = Duration::from_micros(500);
const MAX_BATCH: usize = 64;
/// Of one line, in case its method turns slow.
const MAX_RUNNING: usize = 512;

/// An object and one of its methods.
pub type LineId = (ObjectKey, &'static str);

#[derive(Default)]
pub struct WatchLines {
    /// Each is in `ready`, or has a turn running.
    lines: Map<LineId, WatchLine>,
    ready: VecDeque<LineId>,
}

#[derive(Default)]
struct WatchLine {
    waiting: VecDeque<ClientId>,
    running: usize,
    is_ready: bool,
    /// How many turns like its last would fill a batch.
    batch: usize,
}

impl WatchLine {
    /// Says whether it has just become so.
    fn become_ready(&mut self) -> bool {
        let has_room = self.running == 0 || self.batch > 0 && self.running < MAX_RUNNING;
        has_room && !self.waiting.is_empty() && !std::mem::replace(&mut self.is_ready, true)
    }
}

impl WatchLines {
    pub fn push(&mut self, id: LineId, client: ClientId) {
        let line = self.lines.entry(id.clone()).or_default();
        line.waiting.push_back(client);
        if line.become_ready() {
            self.ready.push_back(id);
        }
    }

    /// Takes the next batch. `start` says whether a watch has begun a turn, which must be [finished](Self::finish).
    pub fn start(&mut self, mut start: impl FnMut(&LineId, ClientId) -> bool) {
        let mut started = 0;
        while started == 0
            && let Some(id) = self.ready.pop_front()
        {
            let line = self.lines.get_mut(&id).expect("a line that is ready exists");
            line.is_ready = false;
            let most = if line.running == 0 { line.batch.max(1) } else { line.batch };
            while started < most
                && let Some(client) = line.waiting.pop_front()
            {
                started += usize::from(start(&id, client));
            }
            line.running += started;
            self.review(id);
        }
    }

    pub fn finish(&mut self, id: LineId, took: Duration) {
        let line = self.lines.get_mut(&id).expect("it has a turn running");
        line.running -= 1;
        line.batch = MAX_BATCH.min((BATCH_TIME.as_nanos() / took.as_nanos().max(1)) as usize);
        self.review(id);
    }

    fn review(&mut self, id: LineId) {
        let line = self.lines.get_mut(&id).expect("it was just used");
        if line.become_ready() {
            self.ready.push_back(id);
        } else if line.running == 0 && !line.is_ready {
            self.lines.remove(&id);
        }
    }

    pub fn has_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    pub fn waiting(&self) -> BTreeSet<ClientId> {
        self.lines.values().flat_map(|line| &line.waiting).copied().collect()
    }
}
