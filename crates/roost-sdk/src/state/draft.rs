//! A turn's changes so far, laid over the stored rows so that it reads its own writes.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;

use super::Guard;
use crate::limits;
use crate::runtime::{
    Call, Callback, Changes, Direction, Effect, Event, KeyRange, Message, RowChanges, RowValue,
    Rows, StartedWork, Timer,
};

/// Counted for each row, timer, message and effect, so that tiny ones are limited too.
const ITEM_OVERHEAD_BYTES: usize = 16;
/// A message is logged with the full names of both ends, and a turn's messages must fit one entry.
const ENVELOPE_BYTES: usize = 64;

/// A step of a migration ends once it has used its rows, or so many bytes.
const STEP_BYTES: usize = 256 << 10;

/// A key, and its row if it has one.
type ReadRow = (Bytes, Option<Bytes>);

type EndStep = Rc<dyn Fn(&Draft)>;

pub struct Draft {
    stored: Arc<dyn Rows>,
    changes: RefCell<Changes>,
    events: RefCell<Option<Vec<Event>>>,
    read_bytes: Cell<usize>,
    written_bytes: Cell<usize>,
    broadcast_bytes: Cell<usize>,
    /// The object's, by which lists name their branches. A migration does not see it, since it must
    /// give the same rows whenever it runs.
    pub(crate) version: Cell<Option<u64>>,
    /// Since this was last cleared.
    pub(crate) has_stored: Cell<bool>,
    pub(crate) is_postponed: Cell<bool>,
    pub(crate) is_transient: Cell<bool>,
    pub(crate) has_read_claims: Cell<bool>,
    pub(crate) guard: Guard,
    /// Only within [`Self::noting_reads`].
    noted_reads: RefCell<Option<Vec<ReadRow>>>,
    /// Only while a migration runs.
    end_step: RefCell<Option<EndStep>>,
    /// How many the step has used, and may use.
    step_rows: Cell<Option<(usize, usize)>>,
    /// Whenever it changes, the stored rows have.
    pub(super) steps_taken: Cell<u64>,
}

impl Draft {
    /// Whether a client could send a member of that name to the object's class.
    pub fn could_be_written_back(&self, member: &str) -> bool {
        self.guard.is_writable(member)
    }

    pub(crate) fn new(stored: Arc<dyn Rows>, guard: Guard) -> Self {
        let (changes, read_bytes, written_bytes, broadcast_bytes, is_postponed) =
            Default::default();
        Self {
            stored,
            changes,
            events: RefCell::default(),
            read_bytes,
            written_bytes,
            broadcast_bytes,
            is_postponed,
            version: Cell::new(None),
            has_stored: Cell::new(false),
            is_transient: Cell::new(false),
            has_read_claims: Cell::new(false),
            guard,
            noted_reads: RefCell::new(None),
            end_step: RefCell::new(None),
            step_rows: Cell::new(None),
            steps_taken: Cell::new(0),
        }
    }

    /// Runs a migration, and `end_step` between each two of its steps. Each step has a turn's limits.
    pub(crate) fn migrate<T>(
        &self,
        rows_per_step: usize,
        end_step: impl Fn(&Self) + 'static,
        migration: impl FnOnce() -> T,
    ) -> T {
        self.end_step.replace(Some(Rc::new(end_step)));
        self.step_rows.set(Some((0, rows_per_step)));
        let ended = self.guard.migrate(migration);
        self.step_rows.set(None);
        ended
    }

    /// Runs `work`, which must not unwind, and undoes all that it has done.
    pub(crate) fn rehearse<T>(&self, work: impl FnOnce() -> T) -> T {
        let mut kept = self.take_changes();
        let counts = [&self.read_bytes, &self.written_bytes, &self.broadcast_bytes];
        let marks = [&self.has_stored, &self.is_postponed];
        let (counted, marked) = (counts.map(Cell::get), marks.map(Cell::get));
        self.changes.borrow_mut().delete = kept.delete;
        kept.rows.iter().for_each(|(key, row)| _ = self.changes.borrow_mut().rows.set(key, row));
        let ended = work();
        kept.reads_time |= self.take_changes().reads_time;
        self.events.replace(Some(std::mem::take(&mut kept.events).into()));
        self.changes.replace(kept);
        counts.iter().zip(counted).for_each(|(count, before)| count.set(before));
        marks.iter().zip(marked).for_each(|(mark, before)| mark.set(before));
        ended
    }

    /// Also gives the stored rows that `work` has read by their keys.
    pub(crate) fn noting_reads<T>(&self, work: impl FnOnce() -> T) -> (T, Vec<ReadRow>) {
        self.noted_reads.replace(Some(Vec::new()));
        (work(), self.noted_reads.take().unwrap_or_default())
    }

    /// Comes before each use of a row, which is to write so many bytes.
    #[inline]
    pub(super) fn pace(&self, bytes: usize) {
        let Some((rows, most)) = self.step_rows.get() else { return };
        let bytes = bytes + self.read_bytes.get() + self.written_bytes.get();
        if rows >= most || rows > 0 && bytes > STEP_BYTES {
            self.end_migration_step();
        }
        self.step_rows.update(|rows| rows.map(|(rows, most)| (rows + 1, most)));
    }

    /// The migration that is running may pause here.
    #[cold]
    pub fn end_migration_step(&self) {
        let end_step = self.end_step.borrow().clone();
        end_step.expect("a migration is running")(self);
        self.step_rows.update(|rows| rows.map(|(_, most)| (0, most)));
        self.read_bytes.set(0);
        self.written_bytes.set(0);
    }

    /// The rows that a migration has changed since the last call. They must be stored before it goes on.
    pub(crate) fn take_step(&self) -> RowChanges {
        self.steps_taken.update(|steps| steps + 1);
        self.take_changes().rows
    }

    #[inline]
    pub(crate) fn take_changes(&self) -> Changes {
        if let Some(events) = self.events.take() {
            self.changes.borrow_mut().events = events.into();
        }
        self.changes.take()
    }

    pub fn note_time_read(&self) {
        self.changes.borrow_mut().reads_time = true;
        self.stored.note_time_read();
    }

    /// What this turn has made of the row, if it has written or removed it.
    #[inline]
    pub(super) fn written(&self, key: &[u8]) -> Option<Option<Bytes>> {
        let changes = self.changes.borrow();
        let written = changes.rows.get(key).map(|value| value.map(RowValue::to_bytes));
        written.or_else(|| changes.delete.then_some(None))
    }

    /// The row as it was when the turn began.
    pub(crate) fn stored(&self, key: &[u8]) -> Option<Bytes> {
        let row = self.stored.get(key);
        if let Some(noted) = &mut *self.noted_reads.borrow_mut() {
            noted.push((Bytes::copy_from_slice(key), row.clone()));
        }
        row
    }

    /// Whether it helps to [say](super::GuestField::note_members_used) which members of a row were used.
    pub fn notes_members(&self) -> bool {
        self.stored.notes_members() && self.changes.borrow().is_empty()
    }

    pub(super) fn note_members_used(&self, key: &[u8], members: &[&str]) {
        self.stored.note_members_used(key, members);
    }

    pub(super) fn recoveries(&self) -> u64 {
        self.stored.recoveries()
    }

    pub(super) fn restored_from(&self) -> Option<u64> {
        self.stored.restored_from()
    }

    /// Stored rows, without this turn's writes.
    pub(crate) fn scan(
        &self,
        range: KeyRange,
        from: Direction,
        limit: usize,
    ) -> Vec<(Bytes, Bytes)> {
        if self.changes.borrow().delete {
            return Vec::new();
        }
        self.stored.scan(range, from, limit)
    }

    /// The first row of the range that this turn wrote or removed.
    pub(crate) fn first_written(
        &self,
        range: KeyRange,
        direction: Direction,
    ) -> Option<(Bytes, Option<Bytes>)> {
        self.changes.borrow().rows.first_in(range, direction)
    }

    pub(crate) fn set_row(&self, key: &[u8], value: Option<RowValue<'_>>) {
        self.pace(value.map_or(0, |value| value.len()));
        if let Some(replaced_bytes) = self.changes.borrow_mut().rows.set(key, value) {
            let freed = key.len() + replaced_bytes + ITEM_OVERHEAD_BYTES;
            self.written_bytes.update(|bytes| bytes.saturating_sub(freed));
        }
        self.count_write(key.len() + value.map_or(0, |value| value.len()));
    }

    pub(crate) fn set_timer(&self, name: &str, timer: Option<Timer>) {
        limits::enforce(name.len(), limits::KEY_BYTES, "a timer's name may take");
        self.count_write(name.len() + timer.as_ref().map_or(0, |timer| call_bytes(&timer.call)));
        self.changes.borrow_mut().timers.insert(name.into(), timer);
        self.count_tasks();
    }

    pub(crate) fn push_message(&self, message: Message) {
        let Message { to, call, reply } = &message;
        limits::enforce(to.id.len(), limits::KEY_BYTES, "an id may take");
        self.count_write(ENVELOPE_BYTES + to.id.len() + call_bytes(call) + callback_bytes(reply));
        self.changes.borrow_mut().messages.push(message);
    }

    pub(crate) fn push_effect(&self, effect: Effect) {
        self.count_write(effect.args.len() + callback_bytes(&effect.then));
        self.changes.borrow_mut().effects.push(effect);
        self.count_tasks();
    }

    pub(crate) fn push_event(&self, event: Event) {
        limits::enforce(event.json.len(), limits::EVENT_BYTES, "an event may take");
        self.broadcast_bytes.update(|bytes| bytes + event.json.len() + ITEM_OVERHEAD_BYTES);
        limits::enforce(
            self.broadcast_bytes.get(),
            limits::BROADCAST_BYTES,
            "a turn may broadcast",
        );
        self.events.borrow_mut().get_or_insert_default().push(event);
    }

    fn begin_to_store(&self) {
        assert!(!self.is_transient.get(), "a transient method may only read and broadcast");
        self.has_stored.set(true);
    }

    /// Has the callback of the last message answer the turn's caller.
    pub(crate) fn answer_by_last_message(&self) {
        let count = self.changes.borrow().messages.len() as u32;
        self.answer_by(StartedWork::Message(count - 1));
    }

    pub(crate) fn answer_by_last_effect(&self) {
        let count = self.changes.borrow().effects.len() as u32;
        self.answer_by(StartedWork::Effect(count - 1));
    }

    fn answer_by(&self, work: StartedWork) {
        let earlier = self.changes.borrow_mut().answered_by.replace(work);
        assert!(earlier.is_none(), "a turn may name only one callback that answers");
    }

    pub(crate) fn delete_object(&self) {
        self.begin_to_store();
        let mut changes = self.changes.borrow_mut();
        changes.delete = true;
        changes.rows = RowChanges::default();
        changes.timers.clear();
    }

    pub(crate) fn count_read(&self, bytes: usize) {
        self.read_bytes.update(|read| read + bytes + ITEM_OVERHEAD_BYTES);
        limits::enforce(self.read_bytes.get(), limits::READ_BYTES, "a turn may read");
    }

    fn count_tasks(&self) {
        let changes = self.changes.borrow();
        limits::enforce_tasks(changes.timers.len() + changes.effects.len());
    }

    fn count_write(&self, bytes: usize) {
        self.begin_to_store();
        self.written_bytes.update(|written| written + bytes + ITEM_OVERHEAD_BYTES);
        limits::enforce(self.written_bytes.get(), limits::WRITE_BYTES, "a turn may write");
    }
}

fn call_bytes(call: &Call) -> usize {
    call.method.len() + call.args.len()
}

fn callback_bytes(callback: &Option<Callback>) -> usize {
    callback.as_ref().map_or(0, |callback| callback.method.len() + callback.context.len())
}
