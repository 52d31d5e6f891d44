//! What an operator can do with an object's failed work.
//!
//! Orders pass the input gate, so none meets a turn that is under way. A message is therefore
//! either applied or discarded, and its sender hears which.

use bytes::Bytes;
use roost_api::failed::{Cause, History, Kind, NEVER, discarded};
use roost_api::runtime::Failure;
use roost_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use super::Tasks;
use super::failed::FailedWork;
use super::queue::Task;
use crate::messages::FailedOrder;
use crate::object::Object;

const PAGE_RECORDS: usize = 256;

#[derive(Debug, Serialize, Deserialize)]
pub struct FailedPage {
    pub work: Vec<FailedReport>,
    /// Where the next page starts, unless this is the last.
    pub more_after: Option<u64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct FailedReport {
    /// Its id within its object, which stays the same from try to try.
    pub number: u64,
    pub kind: Kind,
    /// Of the method or the effect.
    pub name: String,
    /// The sender of a message, as `CLASS/ID`.
    pub from: Option<String>,
    pub cause: Cause,
    pub error: String,
    pub tries: u32,
    pub since: Timestamp,
    /// `None` if time alone will bring none.
    pub next_try: Option<Timestamp>,
    /// As JSON text.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub arguments: Option<String>,
}

impl FailedReport {
    fn new(number: u64, work: FailedWork) -> Self {
        let next_try = Some(work.task.due).filter(|&due| due != NEVER && !work.is_set_aside());
        let FailedWork { kind, name, from, history, .. } = work;
        let History { since, tries, cause, error, .. } = history;
        let from = from.map(|sender| format!("{}/{}", sender.class(), sender.id()));
        Self { number, kind, name, from, cause, error, tries, since, next_try, arguments: None }
    }
}

fn json(report: &impl Serialize) -> Bytes {
    serde_json::to_vec(report).expect("it is plain data").into()
}

impl Tasks<'_, '_> {
    /// Returns the answer's JSON. The caller saves the object after an order that writes.
    pub fn on_failed_order(
        &mut self,
        object: &mut Object,
        order: FailedOrder,
    ) -> Result<Bytes, Failure> {
        match order {
            FailedOrder::List { after } => Ok(json(&self.list_failed(object, after))),
            FailedOrder::Show(id) => self.show_failed(object, id).map(|it| json(&it)),
            FailedOrder::RetryUnlessRefused(id)
                if self.require_failed(object, id)?.is_refused_send() =>
            {
                Err(Failure::refused("no_such_work", "the send has been refused since"))
            }
            FailedOrder::Retry(id) | FailedOrder::RetryUnlessRefused(id) => {
                self.retry_failed(object, id).map(|it| json(&it))
            }
            FailedOrder::Discard(id) => self.discard_failed(object, id).map(|it| json(&it)),
        }
    }

    fn list_failed(&self, object: &Object, after: u64) -> FailedPage {
        let records = self.failed_after(object, after, PAGE_RECORDS);
        let more_after = records.get(PAGE_RECORDS - 1).map(|&(id, _)| id);
        let is_live = |id| {
            self.task(object, id).is_none_or(|(task, _)| !self.is_cancelled(object, id, &task))
        };
        let live = records.into_iter().filter(|(_, it)| it.kind != Kind::Timer || is_live(it.task));
        let work = live.map(|(id, work)| FailedReport::new(id, work)).collect();
        FailedPage { work, more_after }
    }

    fn show_failed(&self, object: &Object, id: u64) -> Result<FailedReport, Failure> {
        let work = self.require_failed(object, id)?;
        let arguments = match self.task(object, work.task).map(|(task, _)| task) {
            Some(Task::Own { call, .. }) => Some(call.args),
            Some(Task::Message { message, .. }) => Some(message.call.args),
            _ => self.effect(object, id).map(|record| record.effect.args),
        };
        let arguments = arguments.map(|json| String::from_utf8_lossy(&json).into_owned());
        Ok(FailedReport { arguments, ..FailedReport::new(id, work) })
    }

    fn retry_failed(&mut self, object: &mut Object, id: u64) -> Result<(), Failure> {
        let mut work = self.require_failed(object, id)?;
        if work.history.cause == Cause::Exhausted || work.is_refused_send() {
            work.history.errors = 0;
            self.keep_failed(object, id, &work);
        }
        self.make_due(object, id, work);
        Ok(())
    }

    fn discard_failed(&mut self, object: &mut Object, id: u64) -> Result<(), Failure> {
        let work = self.require_failed(object, id)?;
        if work.lists_deadline() {
            self.stop_waiting_for_answers(object);
        }
        let FailedWork { kind, name, task, not_before, .. } = work;
        tracing::warn!(object = ?object.key, id, %kind, name, "failed work was discarded");
        if let Some(record) = self.effect(object, id) {
            let runs_until = Some(not_before).filter(|&it| it > object.time(self.txn.cx.now.wall));
            self.end_effect(object, id, record, Err(discarded(kind)), runs_until);
        } else if let Some((work, lineage)) = self.task(object, task)
            && !self.drop_if_cancelled(object, task, &work)
        {
            self.end_task(object, task, &work);
            self.report_failure(object, work, lineage, &discarded(kind));
        }
        self.forget_failed(object, id); // An edited backup can hold a record with no work.
        Ok(())
    }

    fn require_failed(&self, object: &Object, id: u64) -> Result<FailedWork, Failure> {
        let detail = "the object has no failed work of that number; it may have ended since";
        let work = self.failed_work(object, id).filter(|_| !object.header.importing);
        work.ok_or_else(|| Failure::refused("no_such_work", detail))
    }
}
