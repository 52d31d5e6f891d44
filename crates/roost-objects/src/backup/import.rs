//! Puts an exported object back, a page at a time, and never over one that exists, nor over one
//! that has been deleted since an earlier import of the same file.
//!
//! An object is made of all the pages of one run, each once, whatever else arrives between them.

use bytes::Bytes;
use roost_api::closing::Delay;
use roost_api::limits;
use roost_api::limits::RESTORE_GAP;
use roost_api::runtime::Failure;
use roost_storage::Patch;
use roost_types::cluster::Restored;
use roost_types::codec;
use roost_types::ids::{ObjectKey, Version};
use roost_types::time::Timestamp;
use xxhash_rust::xxh3::xxh3_64;

use super::floor::MAX_RESTORED_VERSION;
use crate::dedup::{KeyRecord, import_key};
use crate::messages::{MailItem, ObjectPage, PageNumber};
use crate::object::{Applied, Life, Object, raise_version, receipts, rise_to_floor};
use crate::rows::lives::{self, Lives};
use crate::rows::{
    AWAITED, AnswerPromise, Fates, FileId, Header, IMPORT_ROW, KEY, LAST_WRITE_ROW, LIVES_ROW,
    LastWrite, LastWriteRow, Lineage, OnImport, PatchExt, RECEIPTS, RowKind, RowsExt, TASK, TaskId,
    UNSENT, decode,
};
use crate::tasks::{EffectRecord, Task, Tasks, is_failed_work_row, receiver_of_ask};
use crate::txn::Txn;

/// Above any that a turn can write, and far below what the store can hold.
const MAX_ROW_KEY_BYTES: usize = 2 * limits::KEY_BYTES;

const IN_USE: &str = "a client, a message or another file has made this object, and an import \
                      overwrites none; use a fresh cluster, or delete it if all that it holds can go";

const STILL_WORKING: &str = "it is empty, but has messages or effects to see through; let them \
                             end, or discard those that `roost failed list` shows";

const UNPROVEN: &str = "an earlier release met it with this file, and did not record whether it \
                        restored it or left it out; check it, or use a fresh cluster";

const LAPSED: &str = "it was deleted during the import, or another import of it began";

fn is_in_use(header: &Header) -> bool {
    let has_work = header.next_task.is_some() || header.awaited > 0;
    (header.schema.is_some() || has_work) && !header.importing
}

/// The row's value in the new cluster, if it is to have one.
fn restored(row: &[u8], value: &Bytes, lineage: impl FnOnce() -> Lineage) -> Option<Bytes> {
    match &row[..1] {
        // The sender's import acknowledges its batch. A second time would let two be under way.
        TASK if matches!(decode(value), Task::Acknowledge { .. } | Task::ResumeMail { .. }) => None,
        TASK if matches!(decode(value), Task::DropStagedRows) => None,
        // Every restore of a file of format 1 must give the effects that follow the same keys.
        UNSENT => Some(match decode(value) {
            MailItem::PlainMessage(message) => {
                codec::encode(&MailItem::Message(message, lineage()))
            }
            MailItem::PlainReply(call) => codec::encode(&MailItem::Reply(call, lineage())),
            MailItem::Message(..)
            | MailItem::Reply(..)
            | MailItem::TracedMessage(..)
            | MailItem::TracedReply(..) => value.clone(),
        }),
        _ => Some(value.clone()),
    }
}

fn check_page(page: &ObjectPage) -> Result<(), Failure> {
    if !page.rows.iter().all(|(row, value)| is_well_formed(row, value)) {
        Err(Failure::BadArguments("the page has a row that no export would".to_owned()))
    } else if page.version.0.max(page.serial) > MAX_RESTORED_VERSION.0 {
        Err(Failure::BadArguments("the page's version or serial is too high".to_owned()))
    } else {
        Ok(())
    }
}

/// A file can be edited, and a row that the owner could not decode or store would stop every owner
/// in turn.
pub(super) fn is_well_formed(row: &[u8], value: &[u8]) -> bool {
    fn holds<T: serde::de::DeserializeOwned>(value: &[u8]) -> bool {
        codec::decode::<T>(value).is_ok()
    }
    let Some(kind) = RowKind::of(row).filter(|_| row.len() <= MAX_ROW_KEY_BYTES) else {
        return false;
    };
    match kind {
        RowKind::Data => true,
        RowKind::Task => row.len() == TaskId::ROW_BYTES && holds::<Task>(value),
        RowKind::TimerName => holds::<TaskId>(value),
        RowKind::Effect => holds::<EffectRecord>(value),
        RowKind::FailedEffects => holds::<Vec<EffectRecord>>(value),
        RowKind::FailedWork => is_failed_work_row(row, value),
        RowKind::ExpiringKey => holds::<KeyRecord<Timestamp>>(value),
        RowKind::Unsent => holds::<MailItem>(value),
        RowKind::Promise => holds::<AnswerPromise>(value),
        RowKind::AwaitedReceiver => value.len() <= 1,
        RowKind::OpenAsk => receiver_of_ask(row).is_some() && holds::<Timestamp>(value),
        RowKind::Delay => holds::<Delay>(value),
        RowKind::LastWrite => holds::<LastWriteRow>(value),
        RowKind::Lives => holds::<Lives>(value),
        RowKind::Key
        | RowKind::OwedSender
        | RowKind::PassingReplies
        | RowKind::Receipts
        | RowKind::Reservation
        | RowKind::PastMoves
        | RowKind::Staged
        | RowKind::StagingProgress
        | RowKind::ImportProgress
        | RowKind::Header
        | RowKind::LostVisits
        | RowKind::ArrivingCopy => false,
    }
}

fn count_imported_rows(header: &mut Header, page: &ObjectPage, wall: Timestamp) {
    let count = |prefix| page.rows.iter().filter(|(row, _)| row.starts_with(prefix)).count() as u32;
    header.unsent += count(UNSENT);
    header.awaited += count(AWAITED);
    header.time = header.time.max(page.time).max(wall);
    header.serial = header.serial.max(page.serial);
}

/// Calls get a retryable error from an import's first page until its last. Even a refusal may
/// leave something to save.
pub(crate) fn import(
    tasks: &mut Tasks<'_, '_>,
    object: &mut Object,
    page: &ObjectPage,
    number: PageNumber,
    file: FileId,
) -> (Result<(), Failure>, Option<Applied>) {
    if let Err(failure) = check_page(page) {
        return (Err(failure), None);
    }
    rise_to_floor(tasks.txn, object);
    let earlier = settled_receipts(tasks.txn, object);
    let refusals = [
        (whole_receipt(file), "exists", "this file has been imported into it"),
        (file, "unproven", UNPROVEN),
        (lapsed_receipt(number.run), "import_lapsed", LAPSED),
    ];
    if let Some((_, code, detail)) = refusals.iter().find(|(it, ..)| earlier.contains(it)) {
        return (Err(Failure::refused(code, *detail)), None);
    }
    if is_in_use(&object.header) {
        let detail = if object.header.schema.is_some() { IN_USE } else { STILL_WORKING };
        return (Err(Failure::refused("in_use", detail)), None);
    }
    let taken: Option<PageNumber> = tasks.txn.read(&object.space, IMPORT_ROW);
    if taken.is_some_and(|taken| taken.run == number.run && taken.index >= number.index) {
        return (Ok(()), Some(Applied::default()));
    }
    if page.first {
        discard_import(tasks.txn, object);
        object.header.keys.close();
        raise_restored_version(tasks.txn, object, page.version);
    } else if taken.map(PageNumber::next) != Some(number) {
        return (Err(Failure::refused("import_lapsed", LAPSED)), None);
    }
    let mut receipts = settled_receipts(tasks.txn, object);
    receipts.push(file);
    receipts.extend(page.last.then_some(whole_receipt(file)));
    let mut patch = Patch::default().with(RECEIPTS.into(), &receipts);
    if !page.last {
        patch = patch.with(IMPORT_ROW.into(), &number);
    } else if !page.first {
        patch = patch.remove(IMPORT_ROW);
    }
    take_page(tasks, object, page, file);
    // An id that was unborn can still leave for its site in one record, whatever is to follow.
    let filled = page.last || object.life == Life::Unborn;
    (Ok(()), Some(Applied { patch, filled, ..Applied::default() }))
}

/// Without that of an unfinished import, which is the last.
fn settled_receipts(txn: &Txn<'_>, object: &Object) -> Vec<FileId> {
    let mut receipts = receipts(txn, object);
    receipts.pop_if(|_| object.header.importing);
    receipts
}

/// Shows that the last page of the file came. Its plain receipt does not: earlier releases gave that
/// to ids that they skipped too.
fn whole_receipt(file: FileId) -> FileId {
    FileId(!file.0)
}

/// Keeps the late pages of a run from beginning again what was given up.
fn lapsed_receipt(run: u64) -> FileId {
    FileId(xxh3_64(&run.to_be_bytes()))
}

/// Whether all such rows of a partly imported object have come with the import.
fn is_only_imported(fates: Fates) -> bool {
    matches!(fates.import, OnImport::State | OnImport::Timers | OnImport::Work | OnImport::Derived)
}

/// Whether the object is the empty page that an import sends ahead of a pin or a confinement.
pub(crate) fn is_bare_claim(txn: &Txn<'_>, object: &Object) -> bool {
    let rows = txn.space(&object.space);
    is_at_first_page(txn, object)
        && RowKind::all_with(is_only_imported).all(|it| rows.under(it.prefix(), None, 1).is_empty())
}

/// Whether an import has claimed the object, and sent no page since.
pub(crate) fn is_at_first_page(txn: &Txn<'_>, object: &Object) -> bool {
    txn.space(&object.space).read::<PageNumber>(IMPORT_ROW).is_some_and(|taken| taken.index == 0)
}

fn take_page(tasks: &mut Tasks<'_, '_>, object: &mut Object, page: &ObjectPage, file: FileId) {
    object.header.importing = !page.last;
    let mut patch = Patch::default();
    if page.first {
        patch = patch.remove(LAST_WRITE_ROW); // That of the id's earlier life.
    }
    for (row, value) in &page.rows {
        let lineage = || Lineage::from_name(&(file, &object.key, row));
        if row.starts_with(KEY) {
            patch = import_key(tasks.txn, object, row, value, patch);
        } else if let Some(value) = restored(row, value, lineage) {
            patch = patch.put(row.clone(), value);
        }
    }
    tasks.txn.write(&object.space, patch);
    count_imported_rows(&mut object.header, page, tasks.txn.cx.now.wall);
    if page.last {
        tasks.sweep_old_timers(object);
    }
    // A page at a time, since an object may await any number. None runs before the last page.
    for (row, _) in page.rows.iter().filter(|(row, _)| row.starts_with(AWAITED)) {
        if let Ok(to) = ObjectKey::try_from(row.slice(AWAITED.len()..)) {
            tasks.schedule_now(object, &Task::ResumeMail { to }, None);
        }
    }
    let first_task = tasks.txn.space(&object.space).under(TASK, None, 1).pop();
    object.header.next_task = first_task.map(|(row, _)| TaskId::of_row(&row));
    if page.last {
        tasks.txn.cx.counters.births += 1;
        object.header.schema = page.schema;
        let exported = Header { version: page.version, time: page.time, ..Header::default() };
        let refused_here = object.last_write.refused_since;
        object.last_write = LastWrite::of(&exported, &tasks.txn.space(&object.space));
        object.last_write.refused_since = object.last_write.refused_since.or(refused_here);
        // Nobody could write to it between the old cluster's end and now.
        let (map, now) = (&tasks.txn.cx.map, tasks.txn.cx.now.wall);
        if let Some(since) = map.restored(object.key.tenant()).and_then(Restored::since) {
            object.discount((since.max(page.time), now));
        }
        tasks.adopt_failed_work(object);
        begin_life(tasks.txn, object);
    }
}

/// The row comes only once the upgrade is finished, and never for an empty object.
pub(super) fn begin_life(txn: &mut Txn<'_>, object: &Object) {
    if let Some(earlier) = txn.read(&object.space, LIVES_ROW) {
        let name = xxh3_64(&codec::encode(&(txn.cx.incarnation, object.header.version)));
        let (map, tenant) = (&txn.cx.map, object.key.tenant());
        let is_shut = matches!(map.restored(tenant), Some(Restored::Shut { .. }));
        let lives = lives::followed_by(earlier, name, !is_shut);
        txn.write(&object.space, Patch::default().with(LIVES_ROW.into(), &lives));
    }
}

pub(super) fn raise_restored_version(txn: &Txn<'_>, object: &mut Object, exported: Version) {
    raise_version(txn, object);
    object.header.version = object.header.version.max(Version(exported.0 + RESTORE_GAP));
}

/// Drops all that an unfinished import brought. Another run may then import the same file.
pub(crate) fn discard_import(txn: &mut Txn<'_>, object: &mut Object) {
    if !object.header.importing {
        return;
    }
    let mut receipts = settled_receipts(txn, object);
    let taken: Option<PageNumber> = txn.read(&object.space, IMPORT_ROW);
    receipts.extend(taken.map(|taken| lapsed_receipt(taken.run)));
    let mut patch = RowKind::dropping(is_only_imported).remove(IMPORT_ROW);
    let header = &mut object.header;
    for id in Vec::from_iter(header.keys.open_ids()) {
        header.keys.remove(id);
        patch = patch.clear(id.row(b""));
    }
    (header.importing, header.unsent, header.awaited, header.next_task) = (false, 0, 0, None);
    txn.write(&object.space, patch.with(RECEIPTS.into(), &receipts));
}
