//! The part of a copy that lies before a removed member's tombstone.
//!
//! A tombstone votes by its position, so its log must never end earlier. It therefore holds a copy's
//! first entries aside, and stays a tombstone until they reach that position.

use roost_storage::Storage;
use roost_types::ids::LogIndex;
use roost_types::wire::raft::{CopyCursor, Holding, Piece, RowKey};

use super::start_copy;
use crate::log::{Log, PersistentState};

/// The committed entries of one leader. Nothing of it outlasts a restart.
#[derive(Default)]
pub struct Prelude(Option<Log>);

impl Prelude {
    /// Returns whether the piece has nothing more to give.
    pub fn take(&mut self, state: &PersistentState, piece: &Piece) -> bool {
        if state.holding() != Holding::Tombstone {
            return false;
        }
        let is_held = |index| self.0.as_ref().is_some_and(|log| log.position(index).is_some());
        if let Some(base) = piece.base.as_ref().filter(|it| !is_held(it.position.index)) {
            self.0 = (base.position.index < state.commit()).then(|| Log::after(base.clone()));
        }
        let Some(log) = self.0.as_mut().filter(|log| piece.prev.index <= log.last_index()) else {
            return false;
        };
        for (index, entry) in (piece.prev.index.0 + 1..).map(LogIndex).zip(&piece.entries) {
            if log.last_index() < index && index <= state.commit() {
                log.push(entry.clone());
            }
        }
        if log.last_index() >= state.commit() {
            return false;
        }
        // A leader that sends rows so early has yet to commit the removal, and must begin again.
        self.0.take_if(|_| piece.to != Some(RowKey::default()));
        self.0.is_some()
    }

    /// Starts the copy if the entries have reached the tombstone. Returns where the log then ends.
    pub fn finish(
        &mut self,
        state: &mut PersistentState,
        storage: &mut Storage,
    ) -> Option<LogIndex> {
        self.0.take_if(|_| state.holding() != Holding::Tombstone);
        let log = self.0.take_if(|log| log.last_index() >= state.commit())?;
        let end = start_copy(state, storage, log.base_at(log.last_index()))?;
        state.put_before_log(storage, &log);
        Some(end)
    }

    pub fn cursor(&self, state: &PersistentState) -> Option<CopyCursor> {
        let log = self.0.as_ref().filter(|_| state.holding() == Holding::Tombstone)?;
        Some(CopyCursor { since: log.base_index(), ..CopyCursor::start(log.last()) })
    }
}
