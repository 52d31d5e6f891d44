//! Exports that are one state of the whole cluster, and imports that can be repeated.
//!
//! An export has every shard make a `cut`, which its members keep. It reads each shard's part
//! (`reading`), and puts the parts together into pages of objects (`export`). A restore raises the
//! version `floor`, and puts the pages back (`import`), leaving `receipts`.

mod cut;
mod export;
mod floor;
mod import;
mod listing;
mod orders;
mod reading;
mod receipts;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub(super) use self::cut::Cuts;
pub use self::cut::{CUT_LIFETIME, Epoch};
pub use self::export::{Export, Exported, PartlyImported};
pub use self::floor::floor_for_restore;
pub use self::import::PageNumber;
pub use self::listing::{SlotTraffic, registered};
pub use self::orders::{Order, Status};
pub use self::reading::{Answer, Filter, Query};
pub use self::receipts::FileId;
use super::layout::{
    AWAITED, DATA_PREFIX, EFFECT, FAILED, FAILED_EFFECTS_ROW, KEY, KEY_GENERATION, TASK, TIMER,
    UNSENT,
};
use crate::copier::row_cost;
use crate::ids::Version;
use crate::time::Timestamp;

/// The rows that mean the same in another cluster, apart from idempotency keys.
const PORTABLE: [&[u8]; 8] =
    [DATA_PREFIX, TASK, TIMER, EFFECT, FAILED_EFFECTS_ROW, UNSENT, AWAITED, FAILED];

/// A page stops with the row that reaches this.
const PAGE_BYTES: usize = 256 << 10;

fn is_portable(row: &[u8]) -> bool {
    PORTABLE.iter().chain(&[KEY, KEY_GENERATION]).any(|prefix| row.starts_with(prefix))
}

/// Whether the row makes its object act without being called.
pub fn is_work(row: &[u8]) -> bool {
    [TASK, UNSENT, AWAITED].iter().any(|prefix| row.starts_with(prefix))
}

/// Some of an object's rows. Those that start with [`DATA_PREFIX`] are the tenant's; the rest are
/// its timers, idempotency records, effects and unsent messages.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page<T = Bytes> {
    pub version: Version,
    /// `None` if the object is empty.
    pub schema: Option<u32>,
    /// The object's time, and the last number that it gave to a task, effect or message.
    pub time: Timestamp,
    pub serial: u64,
    pub first: bool,
    pub last: bool,
    pub rows: Vec<(T, T)>,
}

impl<T> Page<T> {
    /// The same page with each key and value in another form.
    pub fn recoded<U, E>(&self, recode: impl Fn(&T) -> Result<U, E>) -> Result<Page<U>, E> {
        let &Self { version, schema, time, serial, first, last, .. } = self;
        let rows = self.rows.iter().map(|(key, value)| Ok((recode(key)?, recode(value)?)));
        let rows = rows.collect::<Result<_, E>>()?;
        Ok(Page { version, schema, time, serial, first, last, rows })
    }
}

impl Page {
    pub(crate) fn bytes(&self) -> usize {
        self.rows.iter().map(|(row, value)| row_cost(row, Some(value))).sum()
    }
}
