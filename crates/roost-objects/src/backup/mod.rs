//! Exports that are one state of the whole cluster, and imports that can be repeated.
//!
//! An export has every shard make a `cut` behind a `barrier`, which its members keep. It reads each shard's part
//! (`reading`), and puts the parts together into pages of objects (`export`). A restore raises the
//! version `floor`, and puts the pages back (`import`), with their work, into a fresh cluster. An object in a
//! live cluster gets only its old data, as a new write (`replace`).
//!
//! A continuous backup needs no barrier, since it cuts the logs by their `stamps`. Its reader checks each
//! cut's `balance`, and follows one object from `sighting` to sighting. The change feed reads each
//! entry's `changes`.

mod balance;
mod barrier;
mod changes;
mod cut;
mod errors;
mod export;
mod floor;
mod import;
mod listing;
mod mail_in_doubt;
mod open_asks;
mod orders;
mod partial;
mod reading;
mod renumbering;
mod replace;
mod sighting;
mod stamps;
mod work_filter;

use roost_types::ids::Version;

pub use self::balance::{ChannelBalance, has_received_any};
pub(crate) use self::barrier::Barred;
pub use self::barrier::{BarrierId, LONGEST_BARRIER};
pub use self::changes::{InTransit, ObjectChange, Trace, Unplaced, Untraceable};
pub use self::cut::CUT_LIFETIME;
pub(crate) use self::cut::Cuts;
pub use self::errors::with_short_errors;
pub use self::export::{Export, Exported, PartlyImported};
pub use self::floor::{floor_for_restore, is_from_the_future, wait_for_restore};
pub(crate) use self::import::{discard_import, import, is_at_first_page, is_bare_claim};
pub use self::listing::{KeyPage, registered, resident};
pub use self::mail_in_doubt::MailInDoubt;
pub use self::open_asks::OpenAsks;
pub use self::orders::{CutStatus, Order};
pub use self::partial::Doubt;
pub use self::reading::{CutAnswer, Filter, Query, spaces_beside_objects, spaces_between_objects};
pub use self::replace::{Inventory, MalformedRow, STAGING_LIFETIME, is_delay, is_timer};
pub(crate) use self::replace::{
    ReplacementOutcome, STEP_BYTES, charge_step, commit_converted_rows, discard_staged_rows,
    move_staged_rows, replace, stage_patch, staged_run,
};
pub use self::sighting::{Departure, Sighting, spaces_about};
pub use self::stamps::{
    CommittedTail, ShippingOrder, charter_noted_in, committed_stamp, confines_away_from,
    is_confined_away_from, shipped_by_view, stamp_of_entry, stamp_of_view,
};
pub(crate) use self::stamps::{inherit_stamp, stamp_open_entry};
pub use self::work_filter::WorkFilter;
use crate::dedup::version_of_exported_key;
pub use crate::directory::SlotTraffic;
pub use crate::messages::{Epoch, ObjectPage, PageNumber};
pub use crate::rows::lives::first_life_row;
use crate::rows::{AWAITED, FAILED_EFFECTS_ROW, KEY, OnImport, RowKind, TASK, UNSENT, fates_of};
pub use crate::rows::{FileId, LogPoint, Shipping, StoreSites};
pub use crate::tasks::is_blocked_work;

/// Of all the rows that an import brings.
pub fn imported_prefixes() -> impl Iterator<Item = &'static [u8]> {
    let kinds = RowKind::all_with(|it| !matches!(it.import, OnImport::Staged | OnImport::LeftOut));
    kinds.map(RowKind::prefix)
}

/// A page stops with the row that reaches this.
const PAGE_BYTES: usize = 256 << 10;

fn is_portable(row: &[u8]) -> bool {
    fates_of(row).is_some_and(|it| !matches!(it.import, OnImport::Derived | OnImport::LeftOut))
}

/// Whether the row of an exported page is an idempotency record.
pub fn is_key(row: &[u8]) -> bool {
    row.starts_with(KEY)
}

/// Whether the exported row may tell of a life that had ended, with all its work, by `version`. Failed
/// effects name no version, and only `roost inspect` reads them.
pub fn is_left_from(version: Version, row: &[u8], value: &[u8]) -> bool {
    row == FAILED_EFFECTS_ROW || is_key(row) && version_of_exported_key(value) <= version
}

/// Whether the row makes its object act without being called.
pub fn is_work(row: &[u8]) -> bool {
    [TASK, UNSENT, AWAITED].iter().any(|prefix| row.starts_with(prefix))
}
