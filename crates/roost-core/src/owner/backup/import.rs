//! Puts an exported object back, a page at a time, and never over one that exists.
//!
//! An object is made of all the pages of one run, each once, whatever else arrives between them.

use bytes::Bytes;
use roost_sdk::limits;
use roost_sdk::runtime::Failure;
use serde::{Deserialize, Serialize};

use super::{PORTABLE, Page};
use crate::codec;
use crate::ids::ObjectKey;
use crate::owner::agenda::{Task, TaskId};
use crate::owner::effects::EffectRecord;
use crate::owner::failed;
use crate::owner::header::Header;
use crate::owner::keys::{KeyRecord, MIN_LIFETIME};
use crate::owner::layout::{
    AWAITED, DATA_PREFIX, EFFECT, Edit, FAILED, FAILED_EFFECTS_ROW, IMPORT_ROW, KEY, TASK, TIMER,
    Typed, UNSENT,
};
use crate::owner::mail::Item;
use crate::owner::object::{Life, Object};
use crate::owner::tenure::Owner;
use crate::owner::turns::Applied;
use crate::storage::Patch;
use crate::time::Timestamp;

/// Above any that a turn can write, and far below what the store can hold.
const MAX_ROW_KEY_BYTES: usize = 2 * limits::KEY_BYTES;
/// Leaves an imported version or serial room to rise for ever.
const MAX_COUNT: u64 = u64::MAX / 2;

/// A page's place among those that one run of an import sends to its object.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageNumber {
    /// Random.
    pub run: u64,
    pub index: u64,
}

impl PageNumber {
    #[must_use]
    pub fn next(self) -> Self {
        Self { index: self.index.saturating_add(1), ..self }
    }
}

impl Owner<'_> {
    /// Calls get a retryable error from an import's first page until its last.
    pub(in crate::owner) fn import(
        &mut self,
        object: &mut Object,
        page: &Page,
        number: PageNumber,
    ) -> Result<Applied, Failure> {
        check_import(object, page)?;
        let taken: Option<PageNumber> = self.read(&object.space, IMPORT_ROW);
        if taken.is_some_and(|taken| taken.run == number.run && taken.index >= number.index) {
            return Ok(Applied::default());
        }
        if page.first {
            self.discard_import(object);
        } else if taken.map(PageNumber::next) != Some(number) {
            let why = "another import of it began, or it was deleted";
            return Err(Failure::refused("import_lapsed", why));
        }
        object.header.importing = !page.last;
        let mut patch = Patch::of_rows(page.rows.clone());
        if !page.last {
            patch = patch.with(IMPORT_ROW.into(), &number);
        } else if !page.first {
            patch = patch.remove(IMPORT_ROW);
        }
        self.write(object, patch);
        count_imported_rows(&mut object.header, page, self.cx.now.wall);
        if page.last {
            self.rise_to_floor(object);
            object.header.version = object.header.version.next().max(page.version);
            object.header.schema = page.schema;
            self.resume_imported_work(object);
            self.adopt_failed_work(object);
        }
        Ok(Applied { filled: page.last, ..Applied::default() })
    }

    fn resume_imported_work(&mut self, object: &mut Object) {
        let space = self.log.space(&object.space);
        object.header.next_task =
            space.under(TASK, None, 1).first().map(|(row, _)| TaskId::of_row(row));
        let awaited = space.under(AWAITED, None, usize::MAX);
        for (row, _) in awaited {
            if let Ok(receiver) = ObjectKey::try_from(row.slice(AWAITED.len()..)) {
                self.acknowledge_for(receiver, &object.key);
            }
        }
    }

    /// Drops what an unfinished import brought, but for idempotency records, which do no harm.
    pub(in crate::owner) fn discard_import(&mut self, object: &mut Object) {
        if std::mem::take(&mut object.header.importing) {
            let cleared = PORTABLE
                .into_iter()
                .filter(|&prefix| prefix != KEY)
                .map(Bytes::from_static)
                .collect();
            self.write(object, Patch { cleared, ..Patch::default() }.remove(IMPORT_ROW));
            (object.header.unsent, object.header.awaited) = (0, 0);
        }
    }
}

fn check_import(Object { header, life, .. }: &Object, page: &Page) -> Result<(), Failure> {
    let is_in_use = header.schema.is_some() || header.next_task.is_some() || header.awaited > 0;
    // A deleted object leaves nothing but its numbers. An earlier life may have raised the version.
    let has_its_numbers = header.version >= page.version && header.serial >= page.serial;
    let is_done = page.schema.is_none() && *life == Life::Here && has_its_numbers;
    if !page.rows.iter().all(|(row, value)| is_well_formed(row, value)) {
        Err(Failure::BadArguments("the page has a row that no export would".to_owned()))
    } else if page.version.0.max(page.serial) > MAX_COUNT {
        Err(Failure::BadArguments("the page's version or serial is too high".to_owned()))
    } else if (is_in_use || is_done) && !header.importing {
        Err(Failure::refused("exists", "an import never overwrites an object"))
    } else {
        Ok(())
    }
}

/// A file can be edited, and a row that the owner could not decode or store would stop every owner
/// in turn.
fn is_well_formed(row: &[u8], value: &[u8]) -> bool {
    fn holds<T: serde::de::DeserializeOwned>(value: &[u8]) -> bool {
        codec::decode::<T>(value).is_ok()
    }
    match row.get(..1).unwrap_or_default() {
        _ if row.len() > MAX_ROW_KEY_BYTES => false,
        DATA_PREFIX => true,
        TASK => row.len() == TaskId::ROW_BYTES && holds::<Task>(value),
        TIMER => holds::<TaskId>(value),
        EFFECT => holds::<EffectRecord>(value),
        FAILED_EFFECTS_ROW => holds::<Vec<EffectRecord>>(value),
        FAILED => failed::is_well_formed(row, value),
        KEY => holds::<KeyRecord>(value),
        UNSENT => holds::<Item>(value),
        AWAITED => value.is_empty(),
        _ => false,
    }
}

fn count_imported_rows(header: &mut Header, page: &Page, wall: Timestamp) {
    let count = |prefix| page.rows.iter().filter(|(row, _)| row.starts_with(prefix)).count() as u32;
    header.unsent += count(UNSENT);
    header.awaited += count(AWAITED);
    header.time = header.time.max(page.time).max(wall);
    header.serial = header.serial.max(page.serial);
    if count(KEY) > 0 {
        header.sweep_at = Some(wall + MIN_LIFETIME);
    }
}
