//! The thread that keeps a node's snapshot copies current. Nodes that have shard threads have one.
//!
//! A job runs a while after the node has made it, and its report is late again. Under
//! [`Hazards::late_post`](crate::Hazards) either may take longer than a lease.

use roost_core::ids::NodeId;

use crate::machine::Arrival;
use crate::{Event, Sim};

impl Sim {
    /// Stops the thread, as a read of a slow store would, until it is freed or the node is
    /// [revived](Self::revive).
    pub fn hold_up_keeper(&mut self, id: NodeId) {
        self.process(id).into_iter().for_each(|process| process.keeper_is_held_up = true);
        self.fault(id, "fault: keeper held up");
    }

    pub fn free_keeper(&mut self, id: NodeId) {
        self.process(id).into_iter().for_each(|process| process.keeper_is_held_up = false);
        self.run_keeper_job(id);
    }

    pub(crate) fn post_keeper_job(&mut self, id: NodeId) {
        let Some(process) = self.process(id) else { return };
        if let Some(job) = process.node.take_keeper_job() {
            process.keeper_job = Some(job);
            let runs_at = self.now + self.time_in_post();
            self.events.plan(runs_at, Event::RunKeeperJob(id));
        }
    }

    pub(crate) fn run_keeper_job(&mut self, id: NodeId) {
        let running = self.process(id).filter(|it| !it.paused && !it.keeper_is_held_up);
        if let Some(job) = running.and_then(|process| process.keeper_job.take()) {
            let delay = self.time_in_post();
            self.deliver_after(delay, id, Arrival::Keeper(job.run().into()));
        }
    }
}
