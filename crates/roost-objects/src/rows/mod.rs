//! What a shard's rows hold. Everything here is part of the disk format.

mod convergence;
mod converted;
mod departure_note;
mod floor;
mod generations;
mod header;
mod inherited;
mod kinds;
mod last_write;
mod layout;
mod lineage;
pub mod lives;
mod promise;
mod run_rows;
mod shipping;

use bytes::Bytes;
pub use roost_types::request::FileId;
use roost_types::time::Timestamp;
use serde::{Deserialize, Serialize};

pub use self::convergence::Convergence;
pub use self::converted::{ConvertedRows, REMOVED};
pub use self::departure_note::DepartureNote;
pub use self::floor::{Floor, SlotState, UnusedSlots, floor_in, version_floor};
pub use self::generations::{GenerationId, Generations, MARGIN, MIN_LIFETIME};
pub use self::header::{Header, HeaderRow, Presence, TenantRows};
pub use self::inherited::{InheritedRows, PAGE_GAP, ROWS_PER_PAGE};
pub use self::kinds::{
    Fates, OnDelete, OnImport, OnMigration, OnPutBack, RowKind, fates_of, is_copied_by_move,
};
pub use self::last_write::{LastWrite, LastWriteRow};
pub use self::layout::{
    ALARMS, ASKED, ATTEMPTS, AWAITED, BEFORE_SLOTS, BOOKMARKS, CHANNELS, CONFINEMENTS,
    CONVERSION_ROW, CUTS, DATA_PREFIX, DELAY_ROW, DEPARTURE_NOTES, DEPLOYS, EFFECT, FAILED,
    FAILED_EFFECTS_ROW, FAILING_OBJECTS, HEADER_ROW, HELD_MAIL, IMPORT_ROW, KEY, LAST_ALARM_SET,
    LAST_WRITE_ROW, LIFESPANS, LINGERING, LIVES_ROW, LOST_VISITS_ROW, NEWBORNS, OLD_ASKS_FOUND,
    OLD_THROUGH, OLD_TIMERS_SWEPT, OUTBOX, OWED, PASSING, PAST_MOVES_ROW, PROMISE, PatchExt,
    RECEIPTS, REFUSED_ARRIVALS, REPLACEMENT, REPLACEMENT_ROW, RESERVATION_ROW, RESIDENTS, RowsExt,
    SHIPPING, SLOT_TRAFFIC, STAGED_DATA, STAGING_ROW, STAMP, TASK, TIMER, TRANSFERS, UNADDRESSED,
    UNSENT, UNUSED_SLOTS, VERSION_FLOOR, all_under, decode, decode_with_tail, number, row,
    slot_of_space, slot_space,
};
pub use self::lineage::{Descendants, Lineage, LineageStep};
pub use self::promise::{AnswerPromise, CallbackMark, PromiseId, PromiseNotes};
pub use self::run_rows::SharedRunRows;
pub use self::shipping::{LogPoint, Shipping, StoreSites};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TaskId {
    pub due: Timestamp,
    /// Stays the same from try to try.
    pub serial: u64,
}

impl TaskId {
    pub fn row(self) -> Bytes {
        row(&[TASK, &self.due.0.to_be_bytes(), &self.serial.to_be_bytes()])
    }

    pub const ROW_BYTES: usize = TASK.len() + 16;

    pub fn of_row(row: &[u8]) -> Self {
        let numbers = &row[TASK.len()..];
        Self { due: Timestamp(number(numbers)), serial: number(&numbers[8..]) }
    }
}
