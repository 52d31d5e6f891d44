//! Brings an object to a later schema when its migration is too long for one turn. This crate calls that a
//! *conversion*, since its `migration` is a move.
//!
//! The new rows replace the old as [a backup's would](crate::backup). The migration runs a step in each turn,
//! and its changes are staged. The rows that it left alone are then staged too, and one entry commits them all.
//! Until that entry the old rows are whole, so a migration that fails has changed nothing. Meanwhile calls
//! are declined, which gateways retry, and tasks wait.
//!
//! A migration's variables are in its owner's memory. So a new owner begins it again, unless it had
//! returned. `journal/long-migrations.md` has the reasons.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use roost_api::failed::of_migration;
use roost_api::runtime::{Call, Caller, Completion, Ending, Failure, Rows, Stride};
use roost_storage::Patch;
use roost_types::TurnResult;
use roost_types::ids::Version;
use roost_types::request::{PageNumber, Problem};
use serde::{Deserialize, Serialize};

use super::backup::{
    STEP_BYTES, charge_step, commit_converted_rows, discard_staged_rows, stage_patch, staged_run,
};
use super::leader::Owner;
use super::object::{Conversion, ConversionStage, Life, Object};
use super::owner_turn::{OwnerCall, StepCall, TurnCause};
use super::rows::{CONVERSION_ROW, DATA_PREFIX, PatchExt, REMOVED, RowsExt, STAGED_DATA, row};

/// In place of the random number of a restore.
const RUN: u64 = u64::MAX;

/// A limit on time, or a full disk, need not stop it again.
const RETRY_AFTER: Duration = Duration::from_mins(1);

/// A migration that passes its limit of steps is taken never to end. Any may have this part of the longest
/// chain of timers, and more for its object's rows and bytes.
const CHAIN_TURNS_PER_FREE_STEP: u32 = 32;
const STEPS_PER_ROW: u64 = 4;
const BYTES_PER_STEP: u64 = 64;

/// Stored once the migration has returned.
#[derive(Serialize, Deserialize)]
struct CopyProgress {
    version: Version,
    schema: Option<u32>,
    through: Option<Bytes>,
}

impl Owner<'_> {
    /// For a turn that could not migrate its object. Its `result` becomes what its caller is to hear.
    #[cold]
    pub fn on_unmigrated(
        &mut self,
        object: &mut Object,
        call: (Call, Caller),
        result: &mut TurnResult,
    ) {
        let now = self.txn.cx.now.instant;
        let is_being_restored = staged_run(&self.txn, object).is_some_and(|run| run != RUN);
        let stage = match (&*result, object.conversion_stage()) {
            (Ok(Err(Failure::NoSuchMethod)), Some(ConversionStage::Failed(failure, at)))
                if now - *at < RETRY_AFTER || is_being_restored =>
            {
                return *result = Ok(Err(failure.clone()));
            }
            (Ok(Err(Failure::NoSuchMethod)), _) => {
                *result = Err(Problem::Unavailable);
                self.stage_to_begin_with(object)
            }
            (Ok(Err(why)), _) => {
                let failure = of_migration(why);
                *result = Ok(Err(failure.clone()));
                ConversionStage::Failed(failure, now)
            }
            _ => return,
        };
        let (version, release) = (object.header.version, object.code.release().cloned());
        object.conversion = Some(Box::new(Conversion { stage, rows: 0, version, release, call }));
    }

    fn stage_to_begin_with(&mut self, object: &Object) -> ConversionStage {
        let progress = self.txn.read::<CopyProgress>(&object.space, CONVERSION_ROW);
        let present = (object.header.version, object.code.schema());
        match progress.filter(|it| (it.version, it.schema) == present) {
            Some(progress) => ConversionStage::Copying(progress.through),
            None => {
                self.state.conversions.enqueue(&object.key, self.txn.cx.now.instant);
                ConversionStage::Waiting
            }
        }
    }

    pub fn begin_waiting_conversions(&mut self) {
        while self.state.conversions.has_any()
            && !self.txn.is_entry_full()
            && self.txn.log().may_grow(self.txn.cx)
            && let Some((key, running)) = self.state.conversions.take_place(self.txn.cx.now.instant)
        {
            self.with_object(&key, |owner, object| {
                if let Some(ConversionStage::Waiting) = object.conversion_stage() {
                    discard_staged_rows(&mut owner.tasks(), object);
                    owner.stage(object, Patch::default());
                    conversion_of(object).enter(ConversionStage::Running(running));
                }
            });
        }
    }

    /// Whether its migration cannot begin, since the disks could not hold the new rows beside the old.
    pub fn awaits_room(&self, object: &Object) -> bool {
        let is_resting =
            || self.state.conversions.is_resting(object.key.tenant(), self.txn.cx.now.instant);
        matches!(object.conversion_stage(), Some(ConversionStage::Waiting))
            && (!self.may_grow(object) || is_resting())
    }

    fn wait_for_place(&mut self, object: &mut Object, rest: Duration) {
        conversion_of(object).enter(ConversionStage::Waiting);
        self.state.conversions.enqueue(&object.key, self.txn.cx.now.instant + rest);
    }

    /// Does its next step, unless that takes a turn.
    #[cold]
    pub fn continue_conversion(&mut self, object: &mut Object) -> Option<OwnerCall> {
        // Repeats get their answers, and operators' orders are served.
        for _ in 0..object.waiting.len() {
            let turn = self.start_request(object, false);
            assert!(turn.is_none(), "a call ran on rows that are not migrated");
            self.state.conversions.review(object);
            if object.life != Life::Here || !object.is_converting() || self.txn.is_entry_full() {
                return None;
            }
        }
        if !object.has_conversion_steps() {
            return None;
        } else if staged_run(&self.txn, object) != Some(RUN) {
            // A restore has taken the place of its rows.
            self.wait_for_place(object, Duration::ZERO);
            return None;
        } else if !self.may_grow(object) {
            // Its own rows may have filled the disks, and would at once again.
            discard_staged_rows(&mut self.tasks(), object);
            self.save(object, Patch::default());
            self.wait_for_place(object, RETRY_AFTER);
            return None;
        } else if self.has_used_up_its_steps(object) {
            return None;
        }
        let key = object.key.clone();
        let Conversion { stage, call: (call, caller), .. } = conversion_of(object);
        match stage {
            ConversionStage::Running(running) => match running.unstaged.take() {
                Some(step) => self.stage_step(object, step),
                None => {
                    let (call, caller) = (call.clone(), caller.clone());
                    let paused = Arc::clone(&running.paused);
                    let step = Box::new(StepCall { object: key, call, caller, paused });
                    let rows = self.txn.space(&object.space);
                    return Some(self.start_turn(object, TurnCause::MigrationStep(step), rows));
                }
            },
            ConversionStage::Copying(through) => {
                let through = through.take();
                self.copy_rows(object, through);
            }
            _ => unreachable!("it has steps"),
        }
        None
    }

    /// If so, it counts more of the object's rows, which few migrations need, or else fails it.
    fn has_used_up_its_steps(&mut self, object: &mut Object) -> bool {
        let free = u64::from(self.txn.cx.longest_chain / CHAIN_TURNS_PER_FREE_STEP);
        let space = object.space.clone();
        let running = match &mut conversion_of(object).stage {
            ConversionStage::Running(it) if it.steps > free + it.steps_earned => it,
            _ => return false,
        };
        let Some(after) = running.uncounted.take() else {
            let why = "it has used far more rows than its object has, and may never end";
            self.fail_conversion(object, Failure::Panicked(why.into()));
            return true;
        };
        let Stride { rows, more_after } =
            self.txn.space(&space).page(DATA_PREFIX, after.as_deref(), STEP_BYTES);
        charge_step(&mut self.txn, &rows);
        let earned = rows.iter().map(|(_, it)| STEPS_PER_ROW + it.len() as u64 / BYTES_PER_STEP);
        running.steps_earned += earned.sum::<u64>();
        running.uncounted = more_after.map(Some);
        true
    }

    pub fn end_migration_step(&mut self, object: &mut Object, result: TurnResult) {
        object.running = false;
        let stage = object.conversion.as_mut().map(|it| &mut it.stage);
        match (stage, result) {
            (Some(ConversionStage::Running(it)), Ok(Ok(step))) => {
                (it.unstaged, it.steps) = (Some(step), it.steps + 1);
            }
            (Some(ConversionStage::Running(_)), Ok(Err(why))) => self.fail_conversion(object, why),
            // It has not run, or its conversion has been dropped.
            _ => {}
        }
    }

    fn fail_conversion(&mut self, object: &mut Object, why: Failure) {
        let failure = match why {
            Failure::NoSuchMethod => why,
            _ => of_migration(&why),
        };
        self.txn.cx.counters.handler_panics += 1;
        discard_staged_rows(&mut self.tasks(), object);
        self.save(object, Patch::default());
        conversion_of(object).enter(ConversionStage::Failed(failure, self.txn.cx.now.instant));
    }

    fn stage_step(&mut self, object: &mut Object, step: Completion) {
        let (space, mut patch) = (self.txn.space(&object.space), Patch::default());
        for (key, value) in step.changes.rows {
            let hides = || space.get(&row(&[DATA_PREFIX, &key])).map(|_| REMOVED);
            patch.rows.insert(row(&[STAGED_DATA, &key]), value.or_else(hides));
        }
        drop(space);
        conversion_of(object).rows += patch.rows.len() as u64;
        if step.ending == Ending::Result {
            conversion_of(object).enter(ConversionStage::Copying(None));
            patch = with_progress(patch, object, None);
        }
        self.stage(object, patch);
    }

    /// Stages the next rows that the migration left alone, and drops the marks of those that it removed.
    fn copy_rows(&mut self, object: &mut Object, through: Option<Bytes>) {
        let (space, mut patch) = (self.txn.space(&object.space), Patch::default());
        let Stride { rows, more_after } = space.page(DATA_PREFIX, through.as_deref(), STEP_BYTES);
        conversion_of(object).rows += rows.len() as u64;
        charge_step(&mut self.txn, &rows);
        for (own, value) in rows {
            let staged = row(&[STAGED_DATA, &own[DATA_PREFIX.len()..]]);
            match space.get(&staged) {
                None => patch = patch.put(staged, value),
                Some(value) if value == REMOVED => patch = patch.remove(staged),
                Some(_) => {}
            }
        }
        drop(space);
        if more_after.is_some() {
            conversion_of(object).stage = ConversionStage::Copying(more_after.clone());
            let patch = with_progress(patch, object, more_after);
            return self.stage(object, patch);
        }
        self.txn.write(&object.space, patch.remove(CONVERSION_ROW));
        conversion_of(object).enter(ConversionStage::Placing);
        commit_converted_rows(&mut self.tasks(), object);
        self.save(object, Patch::default());
    }

    fn stage(&mut self, object: &mut Object, patch: Patch) {
        stage_patch(&mut self.tasks(), object, PageNumber { run: RUN, index: 0 }, patch);
        self.save(object, Patch::default());
    }
}

fn conversion_of(object: &mut Object) -> &mut Conversion {
    object.conversion.as_mut().expect("it is being converted")
}

fn with_progress(patch: Patch, object: &Object, through: Option<Bytes>) -> Patch {
    let (version, schema) = (object.header.version, object.code.schema());
    patch.with(CONVERSION_ROW.into(), &CopyProgress { version, schema, through })
}
