//! Names the spans between an object's restores, so that it can undo what it did in an earlier one.
//!
//! The first life is named by its cluster, and needs no row. Each import draws a name for the next.
//! So every export knows the name of the life that it was taken in, though the object has run no turn
//! in it. No two imports draw the same name, even of one file.

use bytes::Bytes;
use roost_api::limits::EARLIER_LIVES;
use roost_api::runtime::Rows;
use roost_types::codec;
use roost_types::ids::ClusterId;

use super::layout::{LIVES_ROW, RowsExt};

/// The top bits of each name that an import draws. One in a million of release 0.3's has them by chance.
const MARK: u64 = 0xe1f04;
/// In their place, if the object's tenant was in service.
const PUT_BACK_MARK: u64 = 0xe1f05;
const DRAWN_BITS: u32 = 44;

/// Oldest first.
pub type Lives = Vec<u64>;

/// An import puts this row before those of the file, which replace it if the object has had others.
pub fn first_life_row(cluster: ClusterId) -> (Bytes, Bytes) {
    (LIVES_ROW.into(), codec::encode(&vec![cluster.0]))
}

pub fn of(space: &impl Rows, cluster: ClusterId) -> Lives {
    space.read(LIVES_ROW).unwrap_or_else(|| vec![cluster.0])
}

pub fn followed_by(mut lives: Lives, next: u64, is_put_back: bool) -> Lives {
    let mark = if is_put_back { PUT_BACK_MARK } else { MARK };
    lives.drain(..lives.len().saturating_sub(EARLIER_LIVES));
    lives.push((mark << DRAWN_BITS) | (next % (1 << DRAWN_BITS)));
    lives
}

pub fn is_restored_since_0_4(lives: &[u64]) -> bool {
    matches!(present_mark(lives), Some(MARK | PUT_BACK_MARK))
}

pub fn is_put_back(lives: &[u64]) -> bool {
    present_mark(lives) == Some(PUT_BACK_MARK)
}

fn present_mark(lives: &[u64]) -> Option<u64> {
    lives.get(1..)?.last().map(|present| present >> DRAWN_BITS)
}
