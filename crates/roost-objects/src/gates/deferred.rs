//! An object's requests that wait for a [check of the time](crate::time_checks). Later ones of the
//! same flows wait behind them, and all others pass.

use std::collections::VecDeque;

use roost_raft::RollCall;
use roost_types::collections::Map;
use roost_types::request::Flow;

use super::WaitingRequest;

#[derive(Default)]
pub struct Deferred {
    requests: VecDeque<(RollCall, WaitingRequest)>,
    by_flow: Map<Flow, usize>,
}

impl Deferred {
    pub fn len(&self) -> usize {
        self.requests.len()
    }

    pub fn has(&self, flow: Flow) -> bool {
        self.by_flow.contains_key(&flow)
    }

    pub fn push(&mut self, call: RollCall, waiting: WaitingRequest) {
        *self.by_flow.entry(waiting.delivery.request.flow()).or_default() += 1;
        self.requests.push_back((call, waiting));
    }

    pub fn pop_answered(&mut self, first_unanswered: RollCall) -> Option<WaitingRequest> {
        let (_, waiting) = self.requests.pop_front_if(|(call, _)| *call < first_unanswered)?;
        let flow = waiting.delivery.request.flow();
        match self.by_flow.get_mut(&flow) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(self.by_flow.remove(&flow)),
        }
        Some(waiting)
    }

    pub fn iter(&self) -> impl Iterator<Item = &WaitingRequest> {
        self.requests.iter().map(|(_, waiting)| waiting)
    }

    pub fn into_iter(self) -> impl Iterator<Item = WaitingRequest> {
        self.requests.into_iter().map(|(_, waiting)| waiting)
    }
}
