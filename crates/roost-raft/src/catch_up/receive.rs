//! A member's side of a copy.

use roost_storage::Storage;
use roost_types::ids::LogIndex;
use roost_types::wire::raft::{Holding, LogBase, Piece};

use crate::log::{PersistentState, StateChange};

pub enum PieceOutcome {
    /// The member now has the leader's log through here.
    Taken(LogIndex),
    Repeated,
    /// It does not follow the last piece, or there is no room for it. The leader must send it again.
    Dropped,
}

pub fn take_piece(
    state: &mut PersistentState,
    storage: &mut Storage,
    piece: Piece,
) -> PieceOutcome {
    let last = piece.last();
    match state.cursor() {
        None if state.is_whole() && state.log().contains(last) => {}
        Some(cursor) if cursor.has(&piece) => return PieceOutcome::Repeated,
        Some(cursor) if cursor.may_take(&piece) && storage.takes_copies() => {
            take(state, storage, piece)
        }
        _ => return PieceOutcome::Dropped,
    }
    PieceOutcome::Taken(last.index)
}

/// Drops all that the member has, unless it can go on from that. Returns where its log now begins,
/// if it did.
pub fn start_copy(
    state: &mut PersistentState,
    storage: &mut Storage,
    base: LogBase,
) -> Option<LogIndex> {
    must_start_from(state, &base).then(|| {
        // The base is committed and this member lacks it, so three others hold all that it drops.
        state.record(storage, StateChange::Reset { base, holding: Holding::Partial });
        state.commit()
    })
}

fn must_start_from(state: &PersistentState, base: &LogBase) -> bool {
    match state.holding() {
        Holding::Tombstone => base.position.index >= state.commit(),
        _ if state.is_whole() || state.cursor().is_some() => !state.log().contains(base.position),
        _ => true,
    }
}

fn take(state: &mut PersistentState, storage: &mut Storage, piece: Piece) {
    let Piece { prev, mut entries, rows, to, .. } = piece;
    entries.drain(..(state.commit().0 - prev.index.0) as usize);
    state.record(storage, StateChange::Piece { entries, rows, next: to });
}
