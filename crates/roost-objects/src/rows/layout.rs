//! Where everything lies among a shard's rows. This is part of the disk format.
//!
//! Numbers in row keys are big-endian, so that rows sort by them.

use std::ops::Bound;

use bytes::Bytes;
use roost_api::runtime::{Direction, KeyRange, Rows, Stride};
use roost_storage::copier::row_cost;
use roost_storage::{Patch, Space, SpaceView, end_of, fill_page};
use roost_types::cluster::Slot;
use roost_types::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;

// An object's space is named by its key. These are its rows, by prefix. Each has a line in `kinds`.

/// The tenant's own rows.
pub const DATA_PREFIX: &[u8] = b"d";

/// The object's header, or a pointer to where it went. A slot's space has one too.
pub const HEADER_ROW: &[u8] = b"h";

/// Due time and number: a task.
pub const TASK: &[u8] = b"a";

/// Name: the task of that timer.
pub const TIMER: &[u8] = b"t";

/// Id: an effect that has no result yet.
pub const EFFECT: &[u8] = b"e";

/// The last few effects that failed for good.
pub const FAILED_EFFECTS_ROW: &[u8] = b"f";

/// Caller and text: the answer under an idempotency key, in a backup or from disk format 1 or 2.
pub const KEY: &[u8] = b"k";

/// Generation, caller and text: the answer under an idempotency key.
pub const KEY_GENERATION: &[u8] = b"l";

/// Receiver, a zero and a number: a message that waits its turn.
pub const UNSENT: &[u8] = b"m";

/// Receiver: messages to it are under way.
pub const AWAITED: &[u8] = b"w";

/// A callback's lineage, and a number if another has that too: whom it is to answer. These are among the [`AWAITED`] rows and are counted
/// with them, so they too keep an empty object from retiring. From disk format 5 on.
pub const PROMISE: &[u8] = b"w?";

/// Work that has failed, and messages that wait behind it: see `failed`.
pub const FAILED: &[u8] = b"x";

/// Sender: its batch is to be acknowledged once its failed message is out of the way.
pub const OWED: &[u8] = b"y";

/// Receiver: it keeps a failed message, so replies go ahead of the others.
pub const PASSING: &[u8] = b"p";

/// The object's last few moves.
pub const PAST_MOVES_ROW: &[u8] = b"j";

/// The last page that an unfinished import has brought.
pub const IMPORT_ROW: &[u8] = b"i";

/// Followed by a row's own key: it comes from a backup, to replace the object's data. From disk
/// format 5 on.
pub const REPLACEMENT: &[u8] = b"z";

/// Those of them that are the tenant's. A long migration stages its rows here too.
pub const STAGED_DATA: &[u8] = b"zd";

/// How far the rows that such a migration left alone have been staged. Whatever drops those drops this.
pub const CONVERSION_ROW: &[u8] = b"z?";

/// How far that replacement has come.
pub const REPLACEMENT_ROW: &[u8] = b"q";

/// The backup files that have been imported for the object. In a slot's space, followed by an
/// object's key: those of an object that has retired.
pub const RECEIPTS: &[u8] = b"r";

/// The object is empty, and is kept here for those who use its id.
pub const RESERVATION_ROW: &[u8] = b"v";

/// A version, when it was written and under which span, if the header does not tell. Earlier
/// releases carry it along unread.
pub const LAST_WRITE_ROW: &[u8] = b"u";

/// The names of an imported object's last few lives: see `lives`.
pub const LIVES_ROW: &[u8] = b"n";

/// Receiver, a zero and the name of a reply's lineage: the asks that have yet to give that reply.
pub const ASKED: &[u8] = b"b";

/// The last turns that may have set timers late: see `steps`. From disk format 7 on.
pub const DELAY_ROW: &[u8] = b"c";

/// Until when gateways may have visits that the object lacks: see `lost_visits`. Earlier releases
/// carry it along unread.
pub const LOST_VISITS_ROW: &[u8] = b"o";

// Release 0.4.0 marks a deleted object with the row `g`, so that name is taken.

/// The other rows are a copy that is still arriving.
pub const STAGING_ROW: &[u8] = b"s";

// The shard's own spaces. `roost_storage` has two more: `PINS` and `KEPT_LOG`.

/// Due time and object key: the object has work then.
pub static ALARMS: Space = space(b"A");

/// A number: the attempts of one log entry. The empty key: the horizon.
pub static ATTEMPTS: Space = space(b"B");

/// `s` or `r` and a shard: the last record sent to it, or received from it. The audit's rows are here
/// too, from disk format 5 on, the passwords from format 6 on, and the last service from format 7 on.
pub static CHANNELS: Space = space(b"C");

/// A shard and a number: a record that it has not acknowledged.
pub static OUTBOX: Space = space(b"D");

/// Object key: a copy of it is going out.
pub static TRANSFERS: Space = space(b"E");

/// A set of sites: how many objects here are confined to it, or [linger](LINGERING).
pub static CONFINEMENTS: Space = space(b"F");

/// The empty key: how many slots have come and gone.
pub static SLOT_TRAFFIC: Space = space(b"G");

/// Object key, a zero, its time of arrival and a random name: mail that waits for its import to end.
pub static HELD_MAIL: Space = space(b"H");

/// In [`HELD_MAIL`], followed by an object key, a zero and a mark: mail that waits until a shard has
/// answered for that object. An export takes it like the other held mail.
pub const UNADDRESSED: &[u8] = b"?";

/// The empty key: an entry that is older than the least lifetime of an idempotency key.
pub static OLD_THROUGH: Space = space(b"L");

/// Object key: what it has left here that keeps its confinement in force. From disk format 7 on.
pub static LINGERING: Space = space(b"M");

/// The empty key: every asker has been told of the asks that release 0.4.0 left here. From disk format 7 on.
pub static OLD_ASKS_FOUND: Space = space(b"I");

/// The empty key: no object has timers that a delete under release 0.3.0 left. From disk format 7 on.
pub static OLD_TIMERS_SWEPT: Space = space(b"O");

/// The hash of an object's key: it is here, and its registrar is not.
pub static RESIDENTS: Space = space(b"N");

/// Object key: the shard that it waits to leave for, after its birth.
pub static NEWBORNS: Space = space(b"Q");

/// Object key: how far its move has come.
pub static BOOKMARKS: Space = space(b"R");

/// The empty key: the shard's epoch. Space `P` pins the cuts that it has
/// made.
pub static CUTS: Space = space(b"K");

/// The empty key: the least version that the shard gives, since the last restore.
pub static VERSION_FLOOR: Space = space(b"V");

/// Object key: how much failed work it has. The empty key: the sum.
pub static FAILING_OBJECTS: Space = space(b"X");

/// The empty key: about when an alarm was last set. `leap`: where the time last leapt forward to.
/// `out` and a tenant, or none for the whole shard: when it served no client.
pub static LAST_ALARM_SET: Space = space(b"T");

/// The empty key: each class's `expire_after`, as far as the nodes have agreed on it.
pub static LIFESPANS: Space = space(b"U");

/// The empty key: the latest deploy that the shard's objects may have run with. A shard: the latest
/// that it has been told of. From disk format 5 on.
pub static DEPLOYS: Space = space(b"Y");

/// A group of slots: those of it that have come or gone with no rows, each time that some did. From
/// disk format 5 on.
pub static UNUSED_SLOTS: Space = space(b"W");

/// The empty key: the stamp of the last entry, while a continuous backup runs. From disk format 5 on.
pub static STAMP: Space = space(b"0");

/// The empty key: how far that backup has come. From disk format 5 on.
pub static SHIPPING: Space = space(b"1");

/// It never has a row. The keys that an entry removes from it are notes for the change feed.
pub static DEPARTURE_NOTES: Space = space(b"3");

/// A shard and a record's number: an object that could not be taken in. It may be the only copy, so
/// it is kept, though nothing reads it.
pub static REFUSED_ARRIVALS: Space = space(b"J");

/// The first slot's space sorts after this, and nothing else does.
pub static BEFORE_SLOTS: Space = space(b"s");

const fn space(name: &'static [u8]) -> Space {
    Space(Bytes::from_static(name))
}

/// Besides its header, it has the location of each object, under the object's key.
pub fn slot_space(slot: Slot) -> Space {
    // A birth asks for this eight times, and `format!` takes five times as long.
    let digits = |number: u64| number.max(1).ilog2() / 4 + 1;
    let parts = [(b's', slot.group), (b'.', slot.spread.into())];
    let mut name = Vec::with_capacity(parts.iter().map(|it| digits(it.1) as usize + 1).sum());
    for (lead, number) in parts {
        let digit = |place: u32| b"0123456789abcdef"[(number >> (4 * place)) as usize % 16];
        name.push(lead);
        name.extend((0..digits(number)).rev().map(digit));
    }
    Space(name.into())
}

pub fn slot_of_space(space: &Space) -> Option<Slot> {
    let (group, spread) = str::from_utf8(&space.0).ok()?.strip_prefix('s')?.split_once('.')?;
    let group = u64::from_str_radix(group, 16).ok()?;
    Some(Slot { group, spread: u8::from_str_radix(spread, 16).ok()? })
}

pub fn row(parts: &[&[u8]]) -> Bytes {
    parts.concat().into()
}

/// The number that `bytes` start with.
pub fn number(bytes: &[u8]) -> u64 {
    u64::from_be_bytes(*bytes.first_chunk().expect("the row's key holds a number"))
}

/// Rows are checksummed on every path, so only our own bug can make one undecodable.
pub fn decode<T: DeserializeOwned>(value: &[u8]) -> T {
    codec::decode(value).expect("a row holds what its key says")
}

/// A value may be followed by a *tail* that a later release has added. Earlier ones read the row without it,
/// and drop it if they write the row again.
pub fn decode_with_tail<T, Tail>(value: &[u8]) -> (T, Tail)
where
    T: DeserializeOwned,
    Tail: DeserializeOwned + Default,
{
    codec::decode(value).unwrap_or_else(|_| (decode(value), Tail::default()))
}

const MAX_ROWS_PER_SCAN: usize = 256;

pub trait RowsExt: Rows {
    fn read<T: DeserializeOwned>(&self, row: &[u8]) -> Option<T> {
        self.get(row).map(|value| decode(&value))
    }

    /// Up to `limit` rows with this prefix, starting after the row `after` if there is one.
    fn under(&self, prefix: &[u8], after: Option<&[u8]>, limit: usize) -> Vec<(Bytes, Bytes)> {
        let end = end_of(prefix);
        self.scan(rest_of(prefix, after, end.as_deref()), Direction::Ascending, limit)
    }

    /// Like [`Self::under`], but stops with the row that reaches `budget` bytes, or sooner if it
    /// meets many removed rows. So a page may be empty and not be the last.
    fn page(&self, prefix: &[u8], after: Option<&[u8]>, budget: usize) -> Stride {
        let (mut bytes, end) = (0, end_of(prefix));
        fill_page(self, rest_of(prefix, after, end.as_deref()), MAX_ROWS_PER_SCAN, |key, value| {
            bytes += row_cost(key, Some(value));
            bytes >= budget
        })
    }
}

fn rest_of<'a>(prefix: &'a [u8], after: Option<&'a [u8]>, end: Option<&'a [u8]>) -> KeyRange<'a> {
    let start = after.map_or(Bound::Included(prefix), Bound::Excluded);
    (start, end.map_or(Bound::Unbounded, Bound::Excluded))
}

impl<R: Rows + ?Sized> RowsExt for R {}

pub trait PatchExt {
    #[must_use]
    fn with(self, row: Bytes, value: &impl Serialize) -> Self;

    /// Starts by dropping every row with this prefix.
    fn clearing(prefix: &'static [u8]) -> Self;
    fn of_rows(rows: Vec<(Bytes, Bytes)>) -> Self;
}

impl PatchExt for Patch {
    fn with(self, row: Bytes, value: &impl Serialize) -> Self {
        self.put(row, codec::encode(value))
    }

    fn clearing(prefix: &'static [u8]) -> Self {
        Self::default().clear(prefix)
    }

    fn of_rows(rows: Vec<(Bytes, Bytes)>) -> Self {
        let rows = rows.into_iter().map(|(key, value)| (key, Some(value))).collect();
        Self { rows, ..Self::default() }
    }
}

/// Reads a page at a time.
pub fn all_under(rows: &SpaceView, prefix: &[u8]) -> impl Iterator<Item = (Bytes, Bytes)> {
    const ROWS_AT_ONCE: usize = 256;

    let next = move |page: &Vec<(Bytes, Bytes)>| {
        Some(rows.under(prefix, Some(&page.get(ROWS_AT_ONCE - 1)?.0), ROWS_AT_ONCE))
    };
    std::iter::successors(Some(rows.under(prefix, None, ROWS_AT_ONCE)), next).flatten()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_two_spaces_have_one_name() {
        let declared = include_str!("layout.rs").lines().filter(|it| it.starts_with("pub static"));
        let mut names = Vec::from_iter(declared.map(|it| it.split('"').nth(1).unwrap().as_bytes()));
        names.extend([&roost_storage::PINS, &roost_storage::KEPT_LOG].map(|it| &it.0[..]));
        names.sort();
        assert!(names.len() > 20 && names.is_sorted_by(|a, b| a < b), "{names:?}");
    }

    #[test]
    fn a_slots_space_is_named_in_hexadecimal_with_no_padding() {
        for group in [0, 1, 15, 16, 0x0123_4567_89ab_cdef, u64::MAX] {
            for spread in [0, 15, 16, u8::MAX] {
                assert_eq!(slot_space(Slot { group, spread }).0, format!("s{group:x}.{spread:x}"));
            }
        }
    }
}
