//! Keeps a leader whose clocks have stood still from storing a late time for a request.
//!
//! It cannot see such a pause by itself, and a hold that it took would be short by the pause. So a
//! write that goes by the time needs another clock to bear that out: its stamp's, or those of a quorum
//! that has answered since it arrived. Otherwise its turn is dropped, and runs again after a roll call.

use std::collections::VecDeque;

use roost_api::runtime::Changes;
use roost_raft::RollCall;
use roost_types::request::{Delivery, TIME_TOLERANCE};
use roost_types::time::{Instant, Timestamp};

use super::gates::WaitingRequest;
use super::leader::Owner;
use super::object::{InstanceId, Object};
use super::requests::Serving;

/// The objects that have deferred requests until each roll call, oldest first.
pub type TimeChecks = VecDeque<(RollCall, InstanceId)>;

impl Owner<'_> {
    /// Whether the changes of a turn that has just ended rest on a `time` that may have been late.
    pub fn needs_time_check(
        &self,
        object: &Object,
        serving: &Serving,
        time: Timestamp,
        changes: &Changes,
    ) -> bool {
        // A timer may have fallen due in the pause, and must run first.
        let goes_by_time = changes.reads_time
            || object.expire_after.is_some()
            || object.header.next_task.is_some();
        if !goes_by_time
            || changes.is_empty()
            || serving.was_deferred
            || serving.reads_version.is_some()
            || self.is_borne_out_by(&serving.delivery)
        {
            return false;
        }
        let cx = &self.txn.cx;
        let has_caught_up_since =
            cx.now.wall > time + (cx.now.instant - serving.began) + TIME_TOLERANCE;
        self.txn.log().first_unanswered_roll_call() <= RollCall(serving.arrived)
            || cx.clock.is_checking_pause()
            || has_caught_up_since
    }

    /// Has the request wait until the time is borne out, and behind those that were deferred before.
    pub fn defer(&mut self, object: &mut Object, delivery: Box<Delivery>, since: Instant) {
        let call = match self.is_borne_out_by(&delivery) || !delivery.request.operation.writes() {
            true => RollCall::default(),
            false => self.txn.call_roll(),
        };
        let waiting = WaitingRequest { delivery, since, checked_at: None };
        self.state.input.defer(&mut object.waiting, call, waiting);
        if self.state.time_checks.back() != Some(&(call, object.instance)) {
            self.state.time_checks.push_back((call, object.instance));
        }
    }

    pub fn release_deferred(&mut self) {
        let now = self.txn.cx.now.instant;
        let unanswered = self.txn.log().first_unanswered_roll_call();
        while let Some((_, instance)) = self.state.time_checks.pop_front_if(|it| it.0 < unanswered)
        {
            if let Some(object) = self.take_instance(instance) {
                self.with(object, |_, object| object.waiting.release(unanswered, now));
            }
        }
    }

    fn is_borne_out_by(&self, delivery: &Delivery) -> bool {
        delivery.was_sent_by(self.txn.cx.now.wall, self.txn.cx.me)
    }
}
