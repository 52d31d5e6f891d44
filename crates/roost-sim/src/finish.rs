//! The end of every story: once the faults stop, the cluster must recover, and the whole history
//! must pass its checks.

use std::time::Duration;

use roost_check::{Limits, Report};
use roost_core::Node;

use crate::ask::{Ask, Object};
use crate::calls::read_all;
use crate::dice::{ms, secs};
use crate::{Sim, Tally};

/// How long after healing, even from a power cut everywhere, every node must be confirmed.
const RECOVERY_LIMIT: Duration = secs(15);
/// Covers the longest backoff of a timer, a message or an effect.
const TASK_LIMIT: Duration = secs(300);
/// Covers the longest slow turn and a hold that lapses late.
const WATCH_LIMIT: Duration = secs(10);

impl Sim {
    /// Heals every fault, then checks progress and the whole history.
    pub fn finish(mut self) -> Tally {
        self.assert_history();
        self.heal();
        self.wait_until_healthy();
        self.run_until(secs(6), |sim| sim.requests_in_flight() == 0);
        self.read_every_object();
        self.assert_holds_lapse();
        self.eventually(TASK_LIMIT, Self::audit_diaries);
        self.eventually(WATCH_LIMIT, Self::watches_are_current);
        self.eventually(RECOVERY_LIMIT, self.members_catch_up());
        self.assert_replicas_agree();
        self.assert_history();

        for process in std::mem::take(&mut self.machines).into_iter().filter_map(|it| it.process) {
            self.retire_counters(&process.node);
        }
        self.tally.add("simulated milliseconds", self.now.as_millis() as u64);
        self.tally.add("steps", self.steps);
        self.tally.add("packets", self.packets);
        std::mem::take(&mut self.tally)
    }

    pub fn wait_until_healthy(&mut self) {
        self.eventually(RECOVERY_LIMIT, |sim| {
            sim.end_any_wait_for_time();
            sim.health()
        });
    }

    /// Runs until `condition` holds, and panics with its last complaint if it does not in time.
    pub fn eventually(
        &mut self,
        limit: Duration,
        mut condition: impl FnMut(&mut Self) -> Result<(), String>,
    ) {
        let began = self.now;
        while let Err(complaint) = condition(self) {
            assert!(self.now - began < limit, "no progress in {limit:?}: {complaint}");
            self.run_for(((self.now - began) / 4).max(ms(25)));
        }
    }

    fn check_history(&self) -> Report {
        let limits = Limits { clock_error: self.clock_error(), ..Limits::default() };
        roost_check::check(&self.clients.history_at(self.now), limits)
    }

    pub(crate) fn assert_history(&self) {
        if let Some(violation) = self.check_history().violations.first() {
            panic!("{violation}");
        }
    }

    fn read_every_object(&mut self) {
        let named = self.clients.history.objects().map(|(class, id, _)| Object::new(class, id));
        for object in named.collect::<Vec<_>>() {
            self.eventually(secs(10), |sim| {
                let gateway = sim.any_gateway();
                let reply = sim.call(gateway, &object, read_all(object.class));
                reply.map(drop).ok_or(format!("{:?} does not answer node {gateway}", object.key))
            });
        }
    }

    fn watches_are_current(&mut self) -> Result<(), String> {
        for (client, Ask { object, call, .. }) in self.live_watches() {
            let gateway = self.any_gateway();
            let (shown, truth) = (self.watched(client), self.call(gateway, &object, call));
            if shown != truth {
                return Err(format!("a watch of {:?} shows {shown:?}, not {truth:?}", object.key));
            }
        }
        Ok(())
    }

    pub(crate) fn retire_counters(&mut self, node: &Node) {
        let counters = &node.context().counters;
        self.tally.add("births", counters.births);
        self.tally.add("reservations", counters.reservations);
        self.tally.add("moves", counters.moves);
        self.tally.add("moves aborted", counters.moves_aborted);
        self.tally.add("elections", counters.elections);
        self.tally.add("calls held at gateways", counters.held);
        self.tally.add("calls shed", counters.shed);
        self.tally.add("writes", counters.writes);
    }
}
