//! Runs a group's later calls, without the shard's leader.

use std::sync::Arc;

use roost_sdk::runtime::{Call, Caller, Changes, Classes, Completion, Ending, Failure, Invocation};
use roost_types::ids::Version;
use roost_types::time::{Instant, Timestamp};

use crate::group_rows::GroupRows;
use crate::object::GROUP_TIME;
use crate::requests::Serving;

/// The turn shares them with its handler, which it may outlive or be outlived by.
pub type LaterCalls = Arc<Vec<LaterCall>>;

pub struct LaterCall {
    pub(super) serving: Serving,
    unscoped_caller: Option<Caller>,
}

impl LaterCall {
    pub(super) fn new(serving: Serving) -> Self {
        Self { unscoped_caller: serving.delivery.request.unscoped_caller(), serving }
    }

    pub fn call(&self) -> &Call {
        self.serving.delivery.request.operation.call().expect("only writes are grouped")
    }

    pub fn caller(&self) -> &Caller {
        self.unscoped_caller.as_ref().unwrap_or(&self.serving.delivery.request.caller)
    }
}

pub struct LaterResult {
    /// What the call saw.
    pub(super) version: Version,
    pub(super) began: Instant,
    pub(super) result: Result<Completion, Failure>,
}

/// The driver asks for the [next call](Self::next_call), and may then [run](Self::run) it or stop.
pub struct GroupRun<'a> {
    /// That of the first call, with the version of the next.
    first: Invocation<'a>,
    calls: &'a [LaterCall],
    rows: Arc<GroupRows>,
    results: Vec<LaterResult>,
    /// No call begins from then on. `None` once no more can run.
    ends: Option<Instant>,
}

impl<'a> GroupRun<'a> {
    /// The `first` call `began` then, and has ended with `result`.
    pub fn after(
        first: Invocation<'a>,
        began: Instant,
        result: &Result<Completion, Failure>,
        calls: &'a [LaterCall],
    ) -> Self {
        let rows = Arc::new(GroupRows::over(Arc::clone(&first.rows), calls.len()));
        let (results, ends) = (Vec::with_capacity(calls.len()), Some(began + GROUP_TIME));
        let mut run = Self { first, calls, rows, results, ends };
        run.assume(result);
        run
    }

    /// With its place among the later calls.
    pub fn next_call(&self, now: Instant) -> Option<(usize, &'a LaterCall)> {
        self.ends.filter(|&ends| now < ends)?;
        Some((self.results.len(), self.calls.get(self.results.len())?))
    }

    pub fn run(&mut self, classes: &dyn Classes, now: Instant) {
        let (_, later) = self.next_call(now).expect("the driver has asked for it");
        let _span = later.serving.delivery.request.trace.as_ref().map(|it| it.span().entered());
        let (call, caller, rows) = (later.call(), later.caller(), self.rows.clone());
        let version = Version(self.first.version);
        let result = classes.invoke(Invocation { call, caller, rows, ..self.first });
        self.assume(&result);
        self.results.push(LaterResult { version, began: now, result });
    }

    pub fn into_results(self) -> Vec<LaterResult> {
        self.results
    }

    /// Has the next call see this one's changes, as if the leader had accepted them.
    fn assume(&mut self, result: &Result<Completion, Failure>) {
        let goes_on = match result {
            Ok(Completion { changes, ending: Ending::Result, .. }) => {
                let Changes { rows, timers, messages, .. } = changes;
                let writes = !(rows.is_empty() && timers.is_empty() && messages.is_empty());
                self.first.version += u64::from(writes);
                lets_a_call_follow(changes, self.first.time)
                    && Arc::get_mut(&mut self.rows).is_some_and(|it| it.add(rows))
            }
            Ok(_) | Err(Failure::NoSuchMethod | Failure::Forbidden(_)) => false,
            Err(_) => true,
        };
        self.ends = self.ends.filter(|_| goes_on);
    }
}

/// An effect, or a timer that is due, takes a step before any call.
fn lets_a_call_follow(changes: &Changes, time: Timestamp) -> bool {
    let mut timers = changes.timers.values().flatten();
    !changes.delete && changes.effects.is_empty() && timers.all(|timer| timer.at > time)
}
