//! Listing objects, reading one out as it was at one moment, and putting one back.
//!
//! Objects are listed by their registrars, whose entries stay put while objects move.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use bytes::Bytes;
use roost_sdk::limits;
use roost_sdk::runtime::Failure;
use serde::{Deserialize, Serialize};

use super::agenda::{Task, TaskId};
use super::effects::EffectRecord;
use super::header::{Header, Presence};
use super::keys::{KeyRecord, MIN_LIFETIME};
use super::layout::{
    AWAITED, BEFORE_SLOTS, DATA_PREFIX, EFFECT, Edit, FAILED_EFFECTS_ROW, KEY, SLOT_TRAFFIC, TASK,
    TIMER, Typed, UNSENT, row_bytes, slot_space,
};
use super::mail::Item;
use super::object::Object;
use super::tenure::Owner;
use super::turns::Applied;
use crate::cluster::Slot;
use crate::codec;
use crate::ids::{ObjectKey, SiteId, Version};
use crate::storage::{Patch, ShardView, SpaceView};
use crate::time::{Instant, Timestamp};

const PAGE_BYTES: usize = 256 << 10;
const EXPORT_IDLE: Duration = Duration::from_secs(30);
const MAX_EXPORTS: usize = 64;
/// Above any that a turn can write, and far below what the store can hold.
const LONGEST_ROW_KEY: usize = 2 * limits::KEY_BYTES;
/// Leaves an imported version or serial room to rise for ever.
const HIGHEST_COUNT: u64 = u64::MAX / 2;

/// The rows that mean the same in another cluster.
const PORTABLE: [&[u8]; 8] =
    [DATA_PREFIX, TASK, TIMER, EFFECT, FAILED_EFFECTS_ROW, KEY, UNSENT, AWAITED];

/// The slots that a shard has ever sent and received. A listing of all shards is whole if none is
/// in transit as it begins, which the totals show, and no shard's counts change before it is read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotTraffic {
    pub sent: u64,
    pub received: u64,
}

impl SlotTraffic {
    pub fn of(shard: &ShardView) -> Self {
        shard.space(&SLOT_TRAFFIC).read(b"").unwrap_or_default()
    }
}

/// The objects that a shard is the registrar of, starting after `after`. An object that was
/// deleted lately may be among them; its export is empty.
pub fn registered(shard: &ShardView, after: Option<&ObjectKey>, limit: usize) -> Vec<ObjectKey> {
    let mut keys = Vec::new();
    let first_space = || shard.next_space(Bound::Excluded(&BEFORE_SLOTS));
    let mut space = after.map(|key| slot_space(Slot::of(key))).or_else(first_space);
    let mut after = after.map(|key| &key.as_bytes()[..]);
    while let Some(slot) = space.filter(|_| keys.len() < limit) {
        let entries = shard.space(&slot).under(&[ObjectKey::TAG], after.take(), limit - keys.len());
        keys.extend(entries.into_iter().filter_map(|(row, _)| ObjectKey::try_from(row).ok()));
        space = shard.next_space(Bound::Excluded(&slot));
    }
    keys
}

/// Some of an object's rows. Those that start with [`DATA_PREFIX`] are the tenant's; the rest are
/// its timers, idempotency records, effects and unsent messages.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    pub version: Version,
    /// `None` if the object is empty.
    pub schema: Option<u32>,
    /// The object's time, and the last number that it gave to a task, effect or message.
    pub time: Timestamp,
    pub serial: u64,
    pub first: bool,
    pub last: bool,
    pub rows: Vec<(Bytes, Bytes)>,
}

impl Page {
    pub(crate) fn bytes(&self) -> usize {
        self.rows.iter().map(|(row, value)| row_bytes(row, Some(value))).sum()
    }
}

/// Asks for the next page of an export. It lapses if the object moves or its owner changes, which
/// is a refusal with the code `export_lapsed`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    export: u64,
    after: Bytes,
}

/// The answer to an export, in the [`codec`]'s encoding.
#[derive(Debug, Serialize, Deserialize)]
pub struct Exported {
    pub page: Page,
    pub next: Option<Cursor>,
    pub pinned: bool,
    pub confined_to: Vec<SiteId>,
}

/// The views behind exports that need more than one page, and when each was last read.
#[derive(Default)]
pub(super) struct Exports(BTreeMap<u64, (SpaceView, Instant)>);

impl Exports {
    pub(super) fn expire(&mut self, now: Instant) {
        self.0.retain(|_, (_, used)| now - *used < EXPORT_IDLE);
    }
}

fn is_portable(row: &[u8]) -> bool {
    PORTABLE.iter().any(|prefix| row.starts_with(prefix))
}

impl Owner<'_> {
    pub(super) fn export(
        &mut self,
        object: &Object,
        cursor: Option<&Cursor>,
    ) -> Result<Bytes, Failure> {
        let exports = &mut self.tenure.exports.0;
        let (export, view) = match cursor {
            Some(cursor) => {
                let lapsed = || Failure::refused("export_lapsed", "start this object again");
                (cursor.export, exports.get(&cursor.export).ok_or_else(lapsed)?.0.clone())
            }
            None => (self.cx.random.u64(..), self.log.space(&object.space)),
        };
        let header = match Presence::of(&view) {
            Presence::Here(header) => header,
            Presence::Left(_) | Presence::Unknown => object.header.clone(),
        };
        let mut rows = view.page(b"", cursor.map(|cursor| &cursor.after[..]), PAGE_BYTES);
        let after = rows.last().map(|(row, _)| row.clone());
        let after = after.filter(|after| !view.under(b"", Some(after), 1).is_empty());
        if after.is_some() {
            if exports.len() >= MAX_EXPORTS && cursor.is_none() {
                exports.pop_first();
            }
            exports.insert(export, (view, self.cx.now.instant));
        }
        rows.retain(|(row, _)| is_portable(row));
        let page = Page {
            version: header.version,
            schema: header.schema,
            time: header.time,
            serial: header.serial,
            first: cursor.is_none(),
            last: after.is_none(),
            rows,
        };
        let next = after.map(|after| Cursor { export, after });
        let Header { pinned, confined_to, .. } = header;
        Ok(codec::encode(&Exported { page, next, pinned, confined_to }))
    }

    /// Calls get a retryable error from an import's first page until its last.
    pub(super) fn import(&mut self, object: &mut Object, page: &Page) -> Result<Applied, Failure> {
        check_import(&object.header, page)?;
        if page.first {
            self.discard_import(object);
        }
        object.header.importing = !page.last;
        self.write(object, Patch::of_rows(page.rows.clone()));
        count_imported_rows(&mut object.header, page, self.cx.now.wall);
        if page.last {
            self.rise_to_floor(object);
            object.header.version = object.header.version.next().max(page.version);
            object.header.schema = page.schema;
            self.resume_imported_work(object);
        }
        Ok(Applied { filled: page.last, ..Applied::default() })
    }

    fn resume_imported_work(&mut self, object: &mut Object) {
        let space = self.log.space(&object.space);
        object.header.next_task =
            space.under(TASK, None, 1).first().map(|(row, _)| TaskId::of_row(row));
        let awaited = space.under(AWAITED, None, usize::MAX);
        drop(space);
        for (row, _) in awaited {
            if let Ok(receiver) = ObjectKey::try_from(row.slice(AWAITED.len()..)) {
                self.send_next_batch(object, &receiver);
            }
        }
    }

    /// Drops what an unfinished import brought, but for idempotency records, which do no harm.
    pub(super) fn discard_import(&mut self, object: &mut Object) {
        if std::mem::take(&mut object.header.importing) {
            let cleared = PORTABLE
                .into_iter()
                .filter(|&prefix| prefix != KEY)
                .map(Bytes::from_static)
                .collect();
            self.write(object, Patch { cleared, ..Patch::default() });
            (object.header.unsent, object.header.awaited) = (0, 0);
        }
    }
}

fn check_import(header: &Header, page: &Page) -> Result<(), Failure> {
    let is_in_use = header.schema.is_some() || header.next_task.is_some() || header.awaited > 0;
    if !page.rows.iter().all(|(row, value)| is_well_formed(row, value)) {
        Err(Failure::BadArguments("the page has a row that no export would".to_owned()))
    } else if page.version.0.max(page.serial) > HIGHEST_COUNT {
        Err(Failure::BadArguments("the page's version or serial is too high".to_owned()))
    } else if is_in_use && !header.importing {
        Err(Failure::refused("exists", "an import never overwrites an object"))
    } else if !page.first && !header.importing {
        Err(Failure::refused("import_lapsed", "start this object again"))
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
        _ if row.len() > LONGEST_ROW_KEY => false,
        DATA_PREFIX => true,
        TASK => row.len() == TaskId::ROW_BYTES && holds::<Task>(value),
        TIMER => holds::<TaskId>(value),
        EFFECT => holds::<EffectRecord>(value),
        FAILED_EFFECTS_ROW => holds::<Vec<EffectRecord>>(value),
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
