//! A node's client threads, which share one reader here.
//!
//! They run at any moment between the core's steps, also while it is busy, and after a pause they run
//! before it has looked at a clock.

use std::time::Duration;

use roost_core::ids::NodeId;
use roost_core::io::Input;
use roost_core::request::Operation;
use roost_core::snapshot::ReaderOutput;

use crate::dice::us;
use crate::machine::Arrival;
use crate::{Event, Sim};

impl Sim {
    /// Returns the arrival, unless it is for the reader.
    pub(crate) fn unless_read_locally(&mut self, id: NodeId, arrival: Arrival) -> Option<Arrival> {
        let for_core = self.offer_to_reader(id, arrival);
        if for_core.is_none() {
            self.step_reader(id);
        }
        for_core
    }

    /// For the reads that came while the node was paused, as far as no peer's packet came before them.
    pub(crate) fn read_backlog_locally(&mut self, id: NodeId) {
        let Some(backlog) = self.process(id).map(|it| std::mem::take(&mut it.inbox)) else {
            return;
        };
        let mut has_packet = false;
        let rest = backlog.into_iter().filter_map(|arrival| {
            has_packet |= matches!(arrival, Arrival::Packet { .. });
            if has_packet { Some(arrival) } else { self.offer_to_reader(id, arrival) }
        });
        let rest = rest.collect();
        self.process(id).expect("a read ends no process").inbox = rest;
        self.step_reader(id);
    }

    pub(crate) fn on_reader_due(&mut self, id: NodeId) {
        let now = self.now;
        if let Some(process) = self.process(id).filter(|it| it.reader_wake_planned == now) {
            process.reader_wake_planned = Duration::MAX;
            self.step_reader(id);
        }
    }

    fn plan_reader(&mut self, id: NodeId, due: Duration) {
        if let Some(process) = self.process(id).filter(|it| due < it.reader_wake_planned) {
            process.reader_wake_planned = due;
            self.events.plan(due, Event::WakeReader(id));
        }
    }

    fn offer_to_reader(&mut self, id: NodeId, arrival: Arrival) -> Option<Arrival> {
        let machine = &mut self.machines[id.0 as usize];
        let Some(process) = &mut machine.process else { return Some(arrival) };
        let now = machine.clock.read(self.now).instant;
        match arrival {
            Arrival::Read(read) => process.reader.add_lent(now, read),
            Arrival::SlowTurn(turn) if turn.reader().is_some() => {
                process.reader.finish_turn(now, *turn);
            }
            // The node's own reads go to the core first.
            Arrival::Input(input)
                if is_snapshot_read(&input)
                    && !process.paused
                    && !self.dice.chance(self.hazards.held_batch) =>
            {
                let Input::Request(client, request) = *input else { unreachable!("it is a read") };
                process.reader.add(now, client, true, request);
            }
            other => return Some(other),
        }
        None
    }

    /// Under [`Hazards::held_batch`](crate::Hazards), a batch runs one turn and takes up to 2 ms.
    fn step_reader(&mut self, id: NodeId) {
        let (time, now) = (self.now, self.machines[id.0 as usize].clock.read(self.now));
        let Some(process) = self.process(id).filter(|process| !process.paused) else { return };
        let busy_until = process.reader_busy_until;
        if time < busy_until {
            return self.plan_reader(id, busy_until);
        }
        process.reader.begin_batch(|| now);
        let is_held = self.dice.chance(self.hazards.held_batch);
        while let Some(turn) = self.process(id).and_then(|it| it.reader.next_turn(now.instant)) {
            if let Some(turn) = self.run_turn(id, turn, &mut 1) {
                self.process(id).expect("it is running").reader.finish_turn(now.instant, turn);
            }
            if is_held {
                let ends = time + us(self.dice.u64(10..2000));
                self.process(id).expect("it is running").reader_busy_until = ends;
                break;
            }
        }
        let machine = &mut self.machines[id.0 as usize];
        let process = machine.process.as_mut().expect("it is running");
        let outputs = Vec::from_iter(process.reader.end_batch());
        if let Some(due) = process.reader.wake_at().map(|due| machine.clock.time_of(due)) {
            self.plan_reader(id, due.max(time));
        }
        for output in outputs {
            match output {
                ReaderOutput::Respond(client, response) => {
                    self.tally.note("snapshot reads on client threads");
                    self.on_response(client, response);
                }
                ReaderOutput::ToCore(client, request) => {
                    self.deliver(id, Input::Request(client, request).into());
                }
                ReaderOutput::GiveBack(read) => self.deliver(id, Arrival::EndedRead(read)),
            }
        }
    }
}

fn is_snapshot_read(input: &Input) -> bool {
    matches!(input, Input::Request(_, it) if matches!(it.operation, Operation::SnapshotRead { .. }))
}
