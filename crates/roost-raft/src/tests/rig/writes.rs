//! Writes numbered rows to [`SHARD`], and follows which were acknowledged and who has them.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use roost_sdk::runtime::Rows;
use roost_storage::copier::Limits;
use roost_storage::{Patch, Space};
use roost_types::ids::LogIndex;
use roost_types::time::Instant;

use super::{Process, Rig, SHARD, ms};
use crate::ShardEvent;

impl Rig {
    /// Offers a write to every node that believes it leads.
    pub fn write(&mut self) {
        self.write_at_once(1);
    }

    /// Offers so many writes in one batch. The leader takes those that it has room for.
    pub fn write_at_once(&mut self, count: u64) {
        for node in self.nodes() {
            let machine = self.machine(node);
            let process = machine.process.as_mut().filter(|_| !machine.is_paused);
            if process.and_then(|it| it.shards.leader(SHARD)).is_some_and(|it| it.has_room()) {
                let (mut number, now, row) = (self.writes, self.now, vec![0; self.row_bytes]);
                self.drive(node, |process| {
                    let mut leader = process.shards.leader(SHARD).expect("it leads");
                    let last = number + count;
                    while number < last && leader.has_room() {
                        number += 1;
                        let (space, key) = place(number);
                        let index = leader.write(&space, Patch::default().put(key, row.clone()));
                        process.pending.push_back((index, number, now));
                    }
                });
                self.writes = number;
            }
        }
    }

    /// Until each node's next start.
    pub fn set_copy_limits(&mut self, limits: Limits) {
        let processes = self.machines.iter_mut().filter_map(|machine| machine.process.as_mut());
        processes.for_each(|process| process.cx.scheduler.limits = limits);
    }

    /// Makes a write every 2 ms.
    pub fn write_for(&mut self, span: Duration) {
        for _ in 0..span.as_millis() / 2 {
            self.write();
            self.run_for(ms(2));
        }
    }

    /// As [`Self::run_until`], with a write every 2 ms.
    #[track_caller]
    pub fn write_until(&mut self, limit: Duration, is_done: impl Fn(&Self) -> bool) {
        self.step_until(limit, |rig| rig.write_for(ms(10)), is_done);
    }

    pub fn has_written(&self, node: u32, number: u64) -> bool {
        let (space, key) = place(number);
        let rows = self.process(node).map(|it| it.shards.storage().committed(SHARD, &space));
        rows.is_some_and(|rows| rows.get(&key).is_some())
    }

    pub fn has_everything(&self, node: u32) -> bool {
        self.acknowledged.iter().rev().all(|&number| self.has_written(node, number))
    }

    pub fn leader_has_everything(&self) -> bool {
        self.leader().is_some_and(|leader| self.has_everything(leader))
    }

    /// How many writes were taken and never acknowledged.
    pub fn unanswered(&self) -> u64 {
        self.writes - self.acknowledged.len() as u64
    }

    pub(super) fn acknowledge(&mut self, process: &mut Process) {
        let mut settle = |pending: &mut VecDeque<(LogIndex, u64, Instant)>, committed| {
            while let Some((_, number, at)) = pending.pop_front_if(|it| it.0 <= committed) {
                self.acknowledged.push(number);
                self.latencies.push(self.now - at);
            }
        };
        while let Some(event) = process.shards.poll_event() {
            if let ShardEvent::SteppedDown { shard: SHARD, committed, .. } = event {
                settle(&mut process.pending, committed);
                process.pending.clear();
            } else if let ShardEvent::Leading { shard, .. } = event
                && let Some(mut leader) = process.shards.leader(shard)
            {
                leader.withhold(None); // Bare shards have no channels to audit.
            }
        }
        if let Some(leader) = process.shards.leader(SHARD) {
            settle(&mut process.pending, leader.committed());
        }
    }

    pub(super) fn assert_no_leaseholder_is_stale(&self) {
        for node in self.nodes().filter(|&node| self.holds_lease(node, SHARD)) {
            let latest = self.acknowledged.last();
            assert!(latest.is_none_or(|&it| self.has_written(node, it)), "{node} would read stale");
        }
    }
}

/// Spreads rows over spaces of several scans each.
fn place(number: u64) -> (Space, Bytes) {
    (Space(format!("rows{}", number / 100).into()), number.to_be_bytes().to_vec().into())
}
