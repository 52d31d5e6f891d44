//! Work in the outside world: recorded by a turn, run at least once, its result delivered once.
//!
//! Each run is logged before it starts, with the time of the next. So whoever owns the object then
//! runs it again, under the same key, unless a result has come.

use std::time::Duration;

use bytes::Bytes;
use roost_sdk::runtime::{Effect, Failure};
use serde::{Deserialize, Serialize};

use super::agenda::{Task, TaskId, backoff};
use super::layout::{EFFECT, Edit, FAILED_EFFECTS_ROW, row};
use super::lineage::Lineage;
use super::mail::Contents;
use super::object::Object;
use super::output_gate::Held;
use super::tenure::Owner;
use crate::ids::{ObjectKey, ShardId};
use crate::io::EffectRun;
use crate::storage::Patch;

/// A run with no result after this long has failed. The driver should give up on it by then.
pub const EFFECT_TIMEOUT: Duration = Duration::from_secs(10);

const FAILED_EFFECTS_KEPT: usize = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EffectTicket {
    pub(super) shard: ShardId,
    object: ObjectKey,
    /// Its key, which unlike its id is not reused after the object is deleted.
    key: String,
    id: u64,
    run: u32,
}

#[derive(Serialize, Deserialize)]
pub(super) struct EffectRecord {
    pub effect: Effect,
    pub key: String,
    pub runs: u32,
    pub last_error: Option<String>,
    /// Its next run.
    task: TaskId,
}

fn effect_row(id: u64) -> Bytes {
    row(&[EFFECT, &id.to_be_bytes()])
}

impl Owner<'_> {
    pub fn record_effect(&mut self, object: &mut Object, lineage: Lineage, effect: Effect) {
        let (id, key) = (object.header.next_serial(), lineage.to_string());
        let task = self.schedule_now(object, &Task::Effect { id }, None);
        let record = EffectRecord { effect, key, runs: 0, last_error: None, task };
        self.write(object, Patch::default().with(effect_row(id), &record));
    }

    /// The effect's task has come due, and has left the agenda.
    pub fn run_effect(&mut self, object: &mut Object, id: u64) {
        let Some(mut record) = self.read::<EffectRecord>(&object.space, &effect_row(id)) else {
            self.save(object, Patch::default()); // Only an edited backup can lack it.
            return;
        };
        if record.runs >= record.effect.max_attempts.max(1) {
            let error =
                record.last_error.clone().unwrap_or_else(|| "no result came in time".to_owned());
            return self.end_effect(object, id, record, Err(error));
        }
        record.runs += 1;
        let retry_at = object.time(self.cx.now.wall) + EFFECT_TIMEOUT + backoff(record.runs);
        record.task = self.schedule(object, retry_at, &Task::Effect { id }, None);
        let index = self.save(object, Patch::default().with(effect_row(id), &record));
        let EffectRecord { effect: Effect { name, args, .. }, key, runs: run, .. } = record;
        let ticket = EffectTicket {
            shard: self.shard,
            object: object.key.clone(),
            key: key.clone(),
            id,
            run,
        };
        self.tenure.output.hold(index, Held::Effect(EffectRun { ticket, name, key, args }));
    }

    /// The result goes as mail, which finds the object even if it has moved meanwhile.
    pub fn on_effect_done(&mut self, ticket: EffectTicket, result: Result<Bytes, String>) {
        if self.is_entry_full() {
            return; // As if it had been lost: the effect runs again.
        }
        self.deliver_locally(ticket.object.clone(), Contents::EffectResult(ticket, result));
    }

    pub fn on_effect_result(
        &mut self,
        object: &mut Object,
        ticket: EffectTicket,
        result: Result<Bytes, String>,
    ) {
        let record = self.read::<EffectRecord>(&object.space, &effect_row(ticket.id));
        let Some(mut record) = record.filter(|record| record.key == ticket.key) else { return };
        if result.is_err() && ticket.run != record.runs {
            return; // A later run has begun, and may yet succeed.
        }
        self.unschedule(object, record.task);
        self.cx.counters.effect_failures += u64::from(result.is_err());
        match result {
            Err(error) if record.runs < record.effect.max_attempts => {
                let retry_at = object.time(self.cx.now.wall) + backoff(record.runs);
                record.task =
                    self.schedule(object, retry_at, &Task::Effect { id: ticket.id }, None);
                record.last_error = Some(error);
                self.save(object, Patch::default().with(effect_row(ticket.id), &record));
            }
            result => self.end_effect(object, ticket.id, record, result),
        }
    }

    fn end_effect(
        &mut self,
        object: &mut Object,
        id: u64,
        mut record: EffectRecord,
        result: Result<Bytes, String>,
    ) {
        if let Some(callback) = &record.effect.then {
            let call = callback.call(result.clone().map_err(Failure::effect_failed).as_deref());
            self.schedule_now(object, &Task::callback(call), Some(Lineage::from_name(&record.key)));
        }
        let mut patch = Patch::default().remove(effect_row(id));
        if let Err(error) = result {
            tracing::warn!(
                object = ?object.key, effect = record.effect.name, error,
                "an effect failed for good"
            );
            record.last_error = Some(error);
            // These are of no more use, and may be large. All the failures share one row.
            (record.effect.args, record.effect.then) = (Bytes::new(), None);
            let mut failed: Vec<EffectRecord> =
                self.read(&object.space, FAILED_EFFECTS_ROW).unwrap_or_default();
            failed.insert(0, record);
            failed.truncate(FAILED_EFFECTS_KEPT);
            patch = patch.with(FAILED_EFFECTS_ROW.into(), &failed);
        }
        self.save(object, patch);
    }
}
