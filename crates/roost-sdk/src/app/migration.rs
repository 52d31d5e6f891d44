//! Runs a class's migration, which is one plain function however large the object is.
//!
//! Its use of rows is counted in *steps*. One that ends within its first runs in the turn of the call that
//! found the old rows. A longer one is given up there, and the object's owner runs it again, a step in each
//! turn. It then has a thread of its own, which keeps its variables between two turns, and runs only
//! while a turn waits for it.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex, PoisonError};
use std::thread;
use std::time::Duration;

use bytes::Bytes;

use super::failure_of_panic;
use crate::class::Migrate;
use crate::console::{self, Logged};
use crate::runtime::{
    Changes, Completion, Direction, Ending, KeyRange, PausedMigration, RowChanges, Rows,
};
use crate::shape::Gaps;
use crate::state::{Draft, Guard, Unreadable};
use crate::{Caller, Failure, Secrets, cpu, limits};

/// In TypeScript these take about 3 ms, once for each object.
const ROWS_IN_TURN: usize = 512;
/// Other objects' calls may wait for each step, so those are shorter.
const ROWS_PER_STEP: usize = 128;

/// No less than a thread that runs turns has.
const STACK_BYTES: usize = 8 << 20;

/// What becomes of a migration that is too long for one turn.
#[derive(Clone, Copy)]
pub enum LongMigration {
    /// The turn fails as a missing method does, which sends a read of a copy on to the owner.
    LeftToOwner,
    /// For a host that holds all rows in memory, and keeps nobody waiting.
    RunsWhole,
}

struct TooLong;

/// Ahead of a method, in its draft.
#[cold]
pub fn run_in_turn(
    migrate: &Migrate,
    (draft, rows): (&Rc<Draft>, &dyn Rows),
    from: u32,
    long: LongMigration,
) -> Result<(), Failure> {
    let end_step = move |_: &Draft| {
        if let LongMigration::LeftToOwner = long {
            std::panic::resume_unwind(Box::new(TooLong))
        }
    };
    let ended = catch_unwind(AssertUnwindSafe(|| {
        draft.migrate(ROWS_IN_TURN, end_step, || migrate(draft, from))
    }));
    // A row with a member that this build lacks waits for another build, and is no fault of this one's.
    if ended.as_ref().map_or_else(|panic| !panic.is::<Unreadable>(), Result::is_err) {
        rows.note_unmigrated();
    }
    ended.unwrap_or_else(|panic| match panic.is::<TooLong>() {
        true => Err(Failure::NoSuchMethod),
        false => std::panic::resume_unwind(panic),
    })
}

/// Runs the next step on `rows`, which must show the changes of all earlier ones.
#[cold]
pub fn run_step(
    (class, migrate, gaps): (&'static str, &Arc<Migrate>, &Arc<Gaps>),
    paused: &PausedMigration,
    from: u32,
    rows: Arc<dyn Rows>,
) -> Result<Completion, Failure> {
    let thread = match paused.take::<MigrationThread>() {
        Some(thread) => thread,
        None => MigrationThread::start(class, Arc::clone(migrate), Arc::clone(gaps), from)?,
    };
    let step = thread.rows.send(rows).ok().and_then(|()| thread.steps.recv().ok());
    let Step { changed, ending, logged, cpu } = step.expect("its thread answers each step");
    cpu::take_on(cpu);
    for (level, line) in logged.into_iter().flat_map(|it| it.lines) {
        console::log(level, &Secrets::hide_current_in(line));
    }
    let ending = ending?;
    paused.keep(thread);
    let changes = Changes { rows: changed, ..Changes::default() };
    Ok(Completion { result: Bytes::new(), changes, ending })
}

/// Dropping this ends the migration at its next step.
struct MigrationThread {
    rows: Sender<Arc<dyn Rows>>,
    steps: Receiver<Step>,
}

struct Step {
    changed: RowChanges,
    ending: Result<Ending, Failure>,
    logged: Option<Logged>,
    cpu: Duration,
}

impl MigrationThread {
    fn start(
        class: &'static str,
        migrate: Arc<Migrate>,
        gaps: Arc<Gaps>,
        from: u32,
    ) -> Result<Self, Failure> {
        let ((rows, given), (done, steps)) = (channel(), channel());
        let work = move || {
            let turns = Rc::new(Turns { rows: Arc::default(), given, done, cpu: Cell::default() });
            let draft = Rc::new(Draft::new(turns.rows.clone(), Guard::new(gaps, class)));
            let own = Rc::clone(&turns);
            let end_step = move |draft: &Draft| {
                own.end_step(draft, Ok(Ending::Postponed));
                own.await_step();
            };
            let ended = catch_unwind(AssertUnwindSafe(|| {
                turns.await_step();
                draft.migrate(ROWS_PER_STEP, end_step, || migrate(&draft, from))
            }));
            let any_client = Caller::Server(String::new());
            let ended = ended.unwrap_or_else(|panic| Err(failure_of_panic(panic, &any_client)));
            turns.end_step(&draft, ended.map(|()| Ending::Result));
        };
        let started = thread::Builder::new().name("migration".into()).stack_size(STACK_BYTES);
        started.spawn(work).map_err(|error| Failure::Panicked(format!("no thread: {error}")))?;
        Ok(Self { rows, steps })
    }
}

/// The migration's end of its channels.
struct Turns {
    rows: Arc<LentRows>,
    given: Receiver<Arc<dyn Rows>>,
    done: Sender<Step>,
    /// Its thread's, as its last step ended.
    cpu: Cell<Duration>,
}

impl Turns {
    fn await_step(&self) {
        let Ok(rows) = self.given.recv() else { limits::end_turn(Failure::NoSuchMethod) };
        self.rows.with(|lent| *lent = Some(rows));
    }

    fn end_step(&self, draft: &Draft, ending: Result<Ending, Failure>) {
        self.rows.with(|lent| *lent = None);
        let ending = draft.guard.met().map_or(ending, |_| Err(Failure::NoSuchMethod));
        let (changed, logged, used) = (draft.take_step(), console::take(), cpu::thread_time());
        _ = self.done.send(Step { changed, ending, logged, cpu: used - self.cpu.replace(used) });
    }
}

/// Those of the present step. A write under a view that was kept would copy what it changes.
#[derive(Default)]
struct LentRows(Mutex<Option<Arc<dyn Rows>>>);

impl LentRows {
    fn with<T>(&self, work: impl FnOnce(&mut Option<Arc<dyn Rows>>) -> T) -> T {
        work(&mut self.0.lock().unwrap_or_else(PoisonError::into_inner))
    }

    /// Code that catches the unwinding of a migration that was given up meets it again.
    fn lent(&self) -> Arc<dyn Rows> {
        self.with(|lent| lent.clone()).unwrap_or_else(|| limits::end_turn(Failure::NoSuchMethod))
    }
}

impl Rows for LentRows {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        self.lent().get(key)
    }

    fn scan(&self, range: KeyRange<'_>, direction: Direction, limit: usize) -> Vec<(Bytes, Bytes)> {
        self.lent().scan(range, direction, limit)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn the_thread_that_waits_for_a_step_is_charged_its_time() {
        const WORK: Duration = Duration::from_millis(20);
        let migrate: Arc<Migrate> = Arc::new(|_, _| {
            while cpu::thread_time() < WORK {}
            Ok(())
        });
        let (before, rows) = (cpu::thread_time(), Arc::new(BTreeMap::<Bytes, Bytes>::new()));
        run_step(("hall", &migrate, &Arc::default()), &PausedMigration::default(), 1, rows)
            .unwrap();
        assert!(cpu::thread_time() - before >= WORK);
    }
}
