//! Catching a member up from a copy of the rows, when the log no longer reaches back to it.
//!
//! The member drops what it had, and starts from an empty shard at a committed entry. Each
//! [`Piece`](roost_types::wire::raft::Piece) then brings it the entries committed since the last one, and a
//! page of rows as of the last of them. Its cursor is on its own disk, so any leader whose log
//! reaches back to its last piece goes on from there, after a silence or a restart too.
//!
//! That entry is the last one that a continuous backup has shipped, if one runs. So the member can
//! ship the rest if it is elected at once.
//!
//! Until it has the last page, the member answers no read, cannot stand, and its acks commit
//! nothing. Its log holds only entries that three others had synced, so it never refuses its vote
//! on account of an entry that no candidate has.

mod prelude;
mod receive;
mod send;
mod source;

pub use self::prelude::Prelude;
pub use self::receive::{PieceOutcome, start_copy, take_piece};
pub use self::send::CopySender;
