//! Gives a live object the data that it had in a backup, as one new write.
//!
//! The old rows are first *staged* beside the object's own, a page at a time, while it goes on
//! serving. If the pages stop coming, they are dropped and nothing has changed. One log entry then
//! *commits*: it drops the present data and raises the version. From there the owner needs nobody
//! else. It moves the staged rows into place, and calls and tasks wait until it has. A small object
//! is in place within the committing entry.
//!
//! Only data, and timers if the operator says so, come from the backup. Its messages, replies and
//! effects have been acted on since, so they would be acted on twice. Those that the live object
//! has, and its idempotency keys, stay as they are. `rows::kinds` has every kind of row.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use roost_api::runtime::{Call, Failure, Rows, Stride};
use roost_storage::Patch;
use roost_storage::copier::row_cost;
use roost_types::background::{Job, ROW_COST};
use roost_types::codec;
use roost_types::ids::Version;
use roost_types::request::{PageNumber, ReplacementStep, ReplacementTerms, TimerChoice};
use roost_types::time::Timestamp;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::floor::MAX_RESTORED_VERSION;
use super::import::{begin_life, is_well_formed, raise_restored_version};
use super::renumbering::Renumbering;
use crate::object::{Applied, Life, Object, raise_version, receipts, rise_to_floor};
use crate::rows::lives::{self, Lives};
use crate::rows::{
    DATA_PREFIX, DELAY_ROW, EFFECT, FileId, LIVES_ROW, Lineage, OnMigration, OnPutBack, PatchExt,
    RECEIPTS, REPLACEMENT, REPLACEMENT_ROW, RowKind, RowsExt, TASK, TIMER, TaskId, UNSENT, decode,
    decode_with_tail, fates_of, row,
};
use crate::tasks::{Task, Tasks, decode_task, failed_timer_in};
use crate::txn::Txn;

/// Staged rows are dropped once no page has come for this long.
pub const STAGING_LIFETIME: Duration = Duration::from_mins(10);

/// Comparing more timers would hold up the node, so the operator must choose.
const TIMERS_COMPARED: usize = 4096;

/// How much one step moves into place, in about a slice of background work.
pub(crate) const STEP_BYTES: usize = 64 << 10;
const KIBIBYTE_COST: Duration = Duration::from_micros(2);

/// Its row has a [`Renumbering`] as its tail, if the backup has timers.
#[derive(Serialize, Deserialize)]
enum ReplacementState {
    /// `lapse` is the task that drops the staged rows.
    Staging { last_page: PageNumber, lapse: TaskId },
    /// The staged rows up to this one are in place.
    Committed { moved_through: Bytes },
}

/// What a backup holds of one object.
#[derive(Default)]
pub struct Inventory {
    pub data_rows: u64,
    pub data_bytes: u64,
    /// Messages, replies and effects, none of which is put back.
    pub other_work: u64,
    /// Those that its timers call.
    pub timer_methods: BTreeSet<String>,
    timer_digests: BTreeMap<TaskId, u64>,
    /// A timer's task is cancelled unless its name leads to it.
    named_tasks: BTreeSet<TaskId>,
    /// By the next try of each failed timer, when it was first due.
    first_due: BTreeMap<TaskId, Timestamp>,
}

impl Inventory {
    /// Counts an exported row, and says whether a replacement stages it.
    pub fn add(&mut self, row: &[u8], value: &Bytes) -> Result<bool, MalformedRow> {
        if !is_well_formed(row, value) {
            return Err(MalformedRow);
        }
        match &row[..1] {
            DATA_PREFIX => {
                self.data_rows += 1;
                self.data_bytes += (row.len() - DATA_PREFIX.len() + value.len()) as u64;
            }
            TIMER => _ = self.named_tasks.insert(decode(value)),
            TASK => {
                let id = TaskId::of_row(row);
                self.timer_digests.extend(timer_digest(id, value).map(|digest| (id, digest)));
                self.timer_methods.extend(timer_in(value).map(|(_, it)| it.method.to_string()));
                self.other_work += u64::from(decode::<Task>(value).is_message_or_callback());
            }
            EFFECT | UNSENT => self.other_work += 1,
            _ => self
                .first_due
                .extend(failed_timer_in(row, value).map(|it| (it.task, it.not_before))),
        }
        Ok(is_staged(row, value))
    }

    /// What to stage for one of those rows, once all have been added. A failed timer gets its own time
    /// back, since it loses the record that would keep the object from expiring before its next try.
    pub fn staged(&self, (row, value): (Bytes, Bytes)) -> (Bytes, Bytes) {
        let first_try = |id| self.first_due.get(&id).map_or(id, |&due| TaskId { due, ..id });
        match &row[..1] {
            TASK => (first_try(TaskId::of_row(&row)).row(), value),
            TIMER => (row, codec::encode(&first_try(decode(&value)))),
            _ => (row, value),
        }
    }

    pub fn timers(&self) -> usize {
        self.named_tasks.len()
    }

    /// The choice that holds only if the live object has these very timers.
    pub fn same_timers(&self) -> TimerChoice {
        let digests = self.named_tasks.iter().filter_map(|id| self.timer_digests.get(id));
        TimerChoice::Same(digests.copied().fold(0, u64::wrapping_add))
    }
}

#[derive(Debug, thiserror::Error)]
#[error("it has a row that no export would")]
pub struct MalformedRow;

/// Whether the exported row is a timer's name or its task.
pub fn is_timer(row: &[u8], value: &[u8]) -> bool {
    row.starts_with(TIMER) || row.starts_with(TASK) && timer_in(value).is_some()
}

/// Whether the exported row says which timers are steps. An owner of release 0.5.0 stages none.
pub fn is_delay(row: &[u8]) -> bool {
    row == DELAY_ROW
}

pub(super) fn belongs_to_timers(row: &[u8], value: &[u8]) -> bool {
    is_timer(row, value) || is_delay(row)
}

fn is_staged(row: &[u8], value: &[u8]) -> bool {
    fates_of(row).is_some_and(|it| match it.put_back {
        OnPutBack::Replaced | OnPutBack::Merged => true,
        OnPutBack::Timers => belongs_to_timers(row, value),
        OnPutBack::Kept => false,
    })
}

/// The name and the call, if the task is a timer.
fn timer_in(task: &[u8]) -> Option<(String, Call)> {
    match codec::decode(task).ok()? {
        Task::Own { timer: Some(name), call, .. } => Some((name, call)),
        _ => None,
    }
}

fn timer_digest(id: TaskId, task: &[u8]) -> Option<u64> {
    Some(xxh3_64(&codec::encode(&(id.due, timer_in(task)?))))
}

pub(crate) enum ReplacementOutcome {
    /// Even a refusal may leave something to save.
    Now(Result<(), Failure>, Option<Applied>),
    /// The step's run has committed, at this version unless release 0.5.0 did that.
    Earlier(Option<Version>),
}

pub(crate) fn replace(
    tasks: &mut Tasks<'_, '_>,
    object: &mut Object,
    step: &ReplacementStep,
) -> ReplacementOutcome {
    rise_to_floor(tasks.txn, object);
    let number = match step {
        ReplacementStep::Check(terms) => {
            return ReplacementOutcome::Now(check(tasks.txn, object, terms), None);
        }
        ReplacementStep::Stage(number, _) | ReplacementStep::Commit(number, _) => *number,
    };
    // A repeat of a run that has committed must not undo the writes that have followed it.
    let receipts = receipts(tasks.txn, object);
    if let Some(place) = receipts.iter().position(|&it| it == receipt(number)) {
        let version = receipts[..place].last().map(|it| Version(it.0 ^ version_mask(number)));
        return ReplacementOutcome::Earlier(version.filter(|&it| it <= object.header.version));
    }
    let (result, applied) = take_step(tasks, object, number, step);
    ReplacementOutcome::Now(result, applied)
}

fn take_step(
    tasks: &mut Tasks<'_, '_>,
    object: &mut Object,
    number: PageNumber,
    step: &ReplacementStep,
) -> (Result<(), Failure>, Option<Applied>) {
    let staged = staging(tasks.txn, object).map(|(last_page, _)| last_page);
    let is_staged_already =
        staged.is_some_and(|last| last.run == number.run && last.index >= number.index);
    let is_next = staged.map(PageNumber::next) == Some(number);
    match step {
        ReplacementStep::Stage(..) if is_staged_already => (Ok(()), None),
        ReplacementStep::Stage(_, rows) if is_next || number.index == 0 => {
            if !rows.iter().all(|(row, value)| is_well_formed(row, value) && is_staged(row, value))
            {
                return (Err(Failure::BadArguments(MalformedRow.to_string())), None);
            }
            stage(tasks, object, number, rows);
            // An id that was unborn leaves for its site while one record can still hold it.
            (Ok(()), Some(Applied { filled: object.life == Life::Unborn, ..Applied::default() }))
        }
        ReplacementStep::Commit(_, terms) if is_next => match check(tasks.txn, object, terms) {
            Ok(()) => (Ok(()), Some(commit(tasks, object, number, terms))),
            Err(failure) => {
                discard_staged_rows(tasks, object);
                (Err(failure), Some(Applied::default()))
            }
        },
        _ => {
            let detail = "it was deleted meanwhile, another import of it began, or this one \
                          stalled for ten minutes";
            (Err(Failure::refused("import_lapsed", detail)), None)
        }
    }
}

/// It is also what `Turn::restored_from` gives, which every restore must change.
fn receipt(PageNumber { run, .. }: PageNumber) -> FileId {
    FileId(run)
}

/// The receipt before a run's own is its commit's version, so that it goes wherever they go. The mask makes it
/// as random as any other, and any other too high for a version.
fn version_mask(number: PageNumber) -> u64 {
    xxh3_64(&codec::encode(&("version", number.run)))
}

fn renumbering(txn: &Txn<'_>, object: &Object) -> Option<Renumbering> {
    decode_with_tail::<ReplacementState, _>(&txn.space(&object.space).get(REPLACEMENT_ROW)?).1
}

fn staging(txn: &Txn<'_>, object: &Object) -> Option<(PageNumber, TaskId)> {
    match txn.read(&object.space, REPLACEMENT_ROW)? {
        ReplacementState::Staging { last_page, lapse } => Some((last_page, lapse)),
        ReplacementState::Committed { .. } => None,
    }
}

pub(crate) fn staged_run(txn: &Txn<'_>, object: &Object) -> Option<u64> {
    staging(txn, object).map(|(last_page, _)| last_page.run)
}

fn check(txn: &Txn<'_>, object: &Object, terms: &ReplacementTerms) -> Result<(), Failure> {
    let (header, refuse) =
        (&object.header, |code, detail: &str| Err(Failure::refused(code, detail)));
    if terms.version > MAX_RESTORED_VERSION {
        Err(Failure::BadArguments("its version is too high".to_owned()))
    } else if Some(terms.schema) > object.code.schema() {
        refuse("newer_schema", "this cluster's build lacks its class, or has an earlier schema")
    } else if header.importing {
        refuse("partly_imported", "the import of a whole file has yet to finish it")
    } else if header.schema.is_some() && !terms.may_overwrite {
        refuse("exists", "it has data now")
    } else if terms.if_version.is_some_and(|version| version != header.version) {
        refuse("other_version", &format!("it is at version {}", header.version))
    } else if matches!(terms.timers, TimerChoice::Same(then) if timers_now(txn, object) != Some(then))
    {
        refuse("other_timers", "its timers differ from those it had, or are too many to compare")
    } else {
        Ok(())
    }
}

/// The sum of their digests, unless there are too many.
fn timers_now(txn: &Txn<'_>, object: &Object) -> Option<u64> {
    let space = txn.space(&object.space);
    let names = space.under(TIMER, None, TIMERS_COMPARED + 1);
    let ids = names.iter().map(|(_, id)| decode::<TaskId>(id));
    let digests = ids.filter_map(|id| timer_digest(id, &space.get(&id.row())?));
    (names.len() <= TIMERS_COMPARED).then(|| digests.fold(0, u64::wrapping_add))
}

fn stage(
    tasks: &mut Tasks<'_, '_>,
    object: &mut Object,
    page: PageNumber,
    rows: &[(Bytes, Bytes)],
) {
    if page.index == 0 {
        discard_staged_rows(tasks, object);
    }
    let rows = rows.iter().map(|(key, value)| (row(&[REPLACEMENT, key]), value.clone()));
    stage_patch(tasks, object, page, Patch::of_rows(rows.collect()));
}

/// Adds to the rows that are staged, and keeps them all for another lifetime.
pub(crate) fn stage_patch(
    tasks: &mut Tasks<'_, '_>,
    object: &mut Object,
    page: PageNumber,
    patch: Patch,
) {
    if let Some((_, lapse)) = staging(tasks.txn, object) {
        tasks.unschedule(object, lapse);
    }
    let lapse = tasks.schedule_after(object, STAGING_LIFETIME, &Task::DropStagedRows, None);
    let timers = patch
        .rows
        .keys()
        .filter_map(|it| it.strip_prefix(REPLACEMENT).filter(|it| it.starts_with(TASK)));
    let serials = timers.map(|row| TaskId::of_row(row).serial);
    let numbers = serials.fold(renumbering(tasks.txn, object), Renumbering::with);
    let state = (ReplacementState::Staging { last_page: page, lapse }, numbers);
    tasks.txn.write(&object.space, patch.with(REPLACEMENT_ROW.into(), &state));
}

/// Gives up a replacement that has yet to commit, if there is one.
pub(crate) fn discard_staged_rows(tasks: &mut Tasks<'_, '_>, object: &mut Object) {
    if let Some((_, lapse)) = staging(tasks.txn, object) {
        tasks.drop_staged_rows(object, lapse);
    }
}

fn commit(
    tasks: &mut Tasks<'_, '_>,
    object: &mut Object,
    number: PageNumber,
    terms: &ReplacementTerms,
) -> Applied {
    let mut receipts = receipts(tasks.txn, object);
    raise_restored_version(tasks.txn, object, terms.version);
    receipts.extend([FileId(object.header.version.0 ^ version_mask(number)), receipt(number)]);

    let numbers =
        renumbering(tasks.txn, object).filter(|_| matches!(terms.timers, TimerChoice::Then));
    let numbers = numbers.and_then(|it| it.reserve(&mut object.header));
    let replaced = RowKind::dropping(|it| it.put_back == OnPutBack::Replaced);
    let mut patch = committing_patch(tasks, object, replaced, numbers);

    // The data has forgotten what was done after the backup, both where that was taken and here.
    let (space, staged_lives) = (tasks.txn.space(&object.space), row(&[REPLACEMENT, LIVES_ROW]));
    let lives_here = lives::of(&space, tasks.txn.cx.cluster);
    let mut lives: Lives = space.read(&staged_lives).unwrap_or_default();
    lives.retain(|life| !lives_here.contains(life));
    lives.extend(lives_here);

    tasks.note_lost_visits(object);
    match terms.timers {
        TimerChoice::Then => {
            tasks.cancel_all_timers(object);
            (patch, object.delay) = (patch.remove(DELAY_ROW), None);
        }
        TimerChoice::Now | TimerChoice::Same(_) => {
            let kinds = RowKind::all_with(|it| it.put_back == OnPutBack::Timers);
            patch.cleared.extend(kinds.map(|kind| row(&[REPLACEMENT, kind.prefix()])));
        }
    }
    let patch = (patch.remove(staged_lives).with(LIVES_ROW.into(), &lives))
        .with(RECEIPTS.into(), &receipts);
    tasks.txn.write(&object.space, patch);

    let was_empty = object.header.schema.replace(terms.schema).is_none();
    tasks.txn.cx.counters.writes += 1;
    tasks.txn.cx.counters.births += u64::from(was_empty);
    object.on_write(object.time(tasks.txn.cx.now.wall));
    begin_life(tasks.txn, object);
    move_staged_rows(tasks, object);
    Applied { filled: was_empty, ..Applied::default() }
}

/// As [`commit`], for the rows of a migration. They are the same object's, in the same life.
pub(crate) fn commit_converted_rows(tasks: &mut Tasks<'_, '_>, object: &mut Object) {
    let replaced = RowKind::dropping(|it| it.migration == OnMigration::Replaced);
    let patch = committing_patch(tasks, object, replaced, None);
    tasks.txn.write(&object.space, patch);
    object.header.schema = object.code.schema();
    tasks.txn.cx.counters.writes += 1;
    raise_version(tasks.txn, object);
    object.on_upkeep(object.time(tasks.txn.cx.now.wall));
    move_staged_rows(tasks, object);
}

fn committing_patch(
    tasks: &mut Tasks<'_, '_>,
    object: &mut Object,
    replaced: Patch,
    numbers: Option<Renumbering>,
) -> Patch {
    let (_, lapse) = staging(tasks.txn, object).expect("the commit follows a page");
    tasks.unschedule(object, lapse);
    // The tasks and the delay sort first. Each task is moved with its timer's name, and the delay after them all.
    let moved_through = row(&[REPLACEMENT, DELAY_ROW]);
    replaced.with(REPLACEMENT_ROW.into(), &(ReplacementState::Committed { moved_through }, numbers))
}

/// For a step that reads these rows, and writes them elsewhere.
pub(crate) fn charge_step(txn: &mut Txn<'_>, rows: &[(Bytes, Bytes)]) {
    let bytes: usize = rows.iter().map(|(row, value)| row_cost(row, Some(value))).sum();
    let cost = ROW_COST * 3 * rows.len() as u32 + KIBIBYTE_COST * (bytes >> 10) as u32;
    txn.cx.scheduler.charge(Job::Backups, txn.cx.now.instant, cost);
}

/// Moves the next rows of a committed replacement into place, and counts them. The caller saves the object.
pub(crate) fn move_staged_rows(tasks: &mut Tasks<'_, '_>, object: &mut Object) -> usize {
    let space = tasks.txn.space(&object.space);
    let Some(ReplacementState::Committed { moved_through }) = space.read(REPLACEMENT_ROW) else {
        panic!("{:?} is being replaced, and has no record of that", object.key)
    };
    let Stride { rows, more_after } = space.page(REPLACEMENT, Some(&moved_through), STEP_BYTES);
    charge_step(tasks.txn, &rows);

    let (count, mut patch, numbers) =
        (rows.len(), Patch::default(), renumbering(tasks.txn, object));
    for (staged, value) in rows {
        let own = staged.slice(REPLACEMENT.len()..);
        patch = patch.remove(staged);
        if own.starts_with(DATA_PREFIX) {
            patch = patch.put(own, value);
        } else {
            set_staged_timer(tasks, object, &space, decode(&value), numbers);
        }
    }
    object.header.importing = more_after.is_some();
    if let (None, Some(numbers)) = (&more_after, numbers)
        && let Some(delay) = space.read(&row(&[REPLACEMENT, DELAY_ROW]))
    {
        patch = patch.with(DELAY_ROW.into(), &numbers.of_delay(delay));
    }
    tasks.txn.write(&object.space, patch);
    let progress = match more_after {
        Some(moved_through) => Patch::default().with(
            REPLACEMENT_ROW.into(),
            &(ReplacementState::Committed { moved_through }, numbers),
        ),
        None => Patch::clearing(REPLACEMENT).remove(REPLACEMENT_ROW),
    };
    tasks.txn.write(&object.space, progress);
    // Failed work may succeed on this data.
    tasks.adopt_failed_work(object);
    count
}

/// The timer keeps its lineage. So if it has rung since the backup, its effects run again under the
/// keys that they had.
fn set_staged_timer(
    tasks: &mut Tasks<'_, '_>,
    object: &mut Object,
    space: &impl Rows,
    id: TaskId,
    numbers: Option<Renumbering>,
) {
    let Some(task) = space.get(&row(&[REPLACEMENT, &id.row()])) else { return };
    let (name, call) = timer_in(&task).expect("no other task is staged");
    let ((_, lineage), _) = decode_task(&task);
    let lineage = lineage.unwrap_or_else(|| Lineage::from_name(&(&object.key, id)));
    let serial = numbers.and_then(|it| it.of_timer(id.serial));
    let id = TaskId { serial: serial.unwrap_or_else(|| object.header.next_serial()), ..id };
    tasks.set_timer(object, name.clone(), None);
    tasks.insert_task(object, id, &Task::first_try(Some(name), call), Some(lineage));
}
