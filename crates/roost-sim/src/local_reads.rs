//! A node's client threads, which answer snapshot reads from what its core has published.
//!
//! They run at any moment between the core's steps, also while it is busy, and after a pause they run
//! before it has looked at a clock.

use std::time::Duration;

use roost_core::ids::NodeId;
use roost_core::io::{Input, LocalAnswer, PeerRead};
use roost_core::request::{Operation, Request};
use roost_core::snapshot::{LocalMiss, LocalTry, RETRY_AFTER};

use crate::Sim;
use crate::flaws::Build;
use crate::machine::Arrival;

impl Sim {
    /// Returns the arrival, unless it is a read that a client thread has answered.
    pub(crate) fn unless_read_locally(&mut self, id: NodeId, arrival: Arrival) -> Option<Arrival> {
        if let Arrival::PeerRead(read, ahead_since) = arrival {
            return self.read_for_peer(id, read, ahead_since);
        }
        let Arrival::Input(input) = &arrival else { return Some(arrival) };
        let Input::Request(client, request) = &**input else { return Some(arrival) };
        let ahead_since = self.process(id).and_then(|it| it.reads_ahead.remove(client));
        let ahead_for = ahead_since.map(|since| self.now - since);
        match self.read_locally(id, request, LocalTry { is_for_peer: false, ahead_for }) {
            Some(Ok(response)) => {
                self.tally.note("snapshot reads on client threads");
                self.on_response(*client, response.into());
            }
            Some(Err(LocalMiss::Ahead)) => {
                let since = ahead_since.unwrap_or(self.now);
                self.process(id).expect("it has just read").reads_ahead.insert(*client, since);
                self.deliver_after(RETRY_AFTER, id, arrival);
            }
            Some(Err(LocalMiss::ForCore)) | None => return Some(arrival),
        }
        None
    }

    fn read_for_peer(
        &mut self,
        id: NodeId,
        mut read: Box<PeerRead>,
        ahead_since: Option<Duration>,
    ) -> Option<Arrival> {
        let ahead_for = ahead_since.map(|since| self.now - since);
        let tried = self.read_locally(id, &read.request, LocalTry { is_for_peer: true, ahead_for });
        if let Some(Err(LocalMiss::Ahead)) = tried {
            self.deliver_after(
                RETRY_AFTER,
                id,
                Arrival::PeerRead(read, ahead_since.or(Some(self.now))),
            );
            return None;
        }
        read.answer = tried.and_then(Result::ok);
        Some(Input::PeerRead(read).into())
    }

    /// For the reads that came while the node was paused, as far as no peer's packet came before them.
    pub(crate) fn read_backlog_locally(&mut self, id: NodeId) {
        let Some(backlog) = self.process(id).map(|it| std::mem::take(&mut it.inbox)) else {
            return;
        };
        let mut has_packet = false;
        let rest = backlog.into_iter().filter_map(|arrival| {
            has_packet |= matches!(arrival, Arrival::Packet { .. });
            if has_packet { Some(arrival) } else { self.unless_read_locally(id, arrival) }
        });
        let rest = rest.collect();
        self.process(id).expect("a read ends no process").inbox = rest;
    }

    fn read_locally(
        &mut self,
        id: NodeId,
        request: &Request,
        this_try: LocalTry,
    ) -> Option<Result<LocalAnswer, LocalMiss>> {
        let Operation::SnapshotRead { call, .. } = &request.operation else { return None };
        let is_kept_off = self.slow_methods.contains_key(&call.method)
            || self.blocked_methods.get(&id) == Some(&&*call.method);
        // A real thread leaves the rest of a long batch to the core.
        if is_kept_off || self.dice.chance(self.hazards.held_batch) {
            return None;
        }
        let machine = &mut self.machines[id.0 as usize];
        let process = machine.process.as_mut().filter(|process| !process.paused)?;
        let moment = process.reader.begin_batch(|| machine.clock.read(self.now))?;
        let build = Build { classes: &*process.classes, flaw: process.flaw };
        let response = process.reader.answer(moment, request, this_try, |call, deployed| {
            Some((deployed.unwrap_or(&build).invoke(call), Duration::ZERO))
        });
        process.reader.end_batch();
        Some(response)
    }
}
