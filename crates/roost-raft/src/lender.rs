//! The node's side of [lending](crate::lending): which replica is where, and the post to each runner.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use roost_types::Context;
use roost_types::bugs::Bug;
use roost_types::ids::ShardId;
use roost_types::time::Instant;
use roost_types::wire::raft::{RaftMessage, SenderInfo};

use crate::host::ShardEvent;
use crate::lending::{
    AckTally, Borrower, LeaderSummary, LedShards, Loan, RaftMail, RaftParcel, RaftReport, RunnerId,
};
use crate::replica::Replica;
use crate::replication::DueTimers;
use crate::timing::{HEARTBEAT, LAZY_DELAY};
use crate::{Shards, roster};

/// A runner holds its lock for one step, unless a read of the store holds it up.
const LOCK_WAIT: Duration = Duration::from_millis(1);
const TRY_AGAIN_AFTER: Duration = Duration::from_millis(10);

/// Parcels share one copy of what is known of the peers for this long, unless a peer gives notice.
/// The rest of it changes slowly, and a copy costs as much as all else in a parcel.
const PEERS_COPIED_EVERY: Duration = Duration::from_millis(2);

impl Shards {
    /// Shards that start to serve from now on may be lent to the new runner.
    pub fn add_runner(&mut self) -> (RunnerId, Arc<Mutex<LedShards>>) {
        let (lends, arrivals) = mpsc::channel();
        let table = LedShards::new(self.hub.view, self.hub.storage.clone(), arrivals);
        let table = Arc::new(Mutex::new(table));
        let (shards, (mail, due, is_wanted, acks_due)) = (Arc::clone(&table), Default::default());
        self.runners.push(Borrower { shards, lends, mail, due, is_wanted, acks_due });
        (RunnerId(self.runners.len() - 1), table)
    }

    /// `Some` while this node [leads](Self::leads) the shard.
    pub fn runner_of(&self, shard: ShardId) -> Option<RunnerId> {
        self.loans.get(&shard).filter(|it| it.recalled_because.is_none()).map(|it| it.runner)
    }

    /// Lends each replica that has started to serve to the runner that has the fewest. It must come
    /// before the next flush, since the owner of its objects has a say in who its members may be.
    pub fn lend_new_leaders(&mut self, cx: &Context) {
        while let Some(event) = self.hub.events.pop_front() {
            let ShardEvent::Leading { shard, term } = event else {
                unreachable!("a replica that serves is lent, and its runner hears of its end");
            };
            let burden = |&runner: &RunnerId| {
                let loans = || self.loans.values().filter(|loan| loan.runner == runner);
                (loans().any(|loan| loan.recalled_because.is_some()), loans().count())
            };
            let runners = (0..self.runners.len()).map(RunnerId);
            let runner = runners.min_by_key(burden).expect("a node has a runner");
            let replica = self.replicas.remove(&shard).expect("it has just started to serve");
            let summary = LeaderSummary::of(cx.now.instant, &replica).expect("it serves");
            let acks = AckTally::default();
            self.loans.insert(shard, Loan { runner, term, summary, acks, recalled_because: None });
            let borrower = &mut self.runners[runner.0];
            assert!(borrower.lends.send(replica).is_ok(), "the node keeps the table too");
            borrower.post(RaftMail::Event(event));
        }
    }

    pub fn has_mail_for(&self, runner: RunnerId) -> bool {
        self.runners[runner.0].is_wanted
    }

    /// It must reach the runner no later than any call that the node has had for it so far.
    pub fn take_parcel(&mut self, now: Instant, runner: RunnerId) -> RaftParcel {
        let Borrower { mail, due, is_wanted, acks_due, .. } = &mut self.runners[runner.0];
        (*is_wanted, *acks_due) = (false, None);
        let (mail, due) = (std::mem::take(mail), std::mem::take(due));
        self.lent_peers.take_if(|(copied, _)| now - *copied >= PEERS_COPIED_EVERY);
        let (_, peers) =
            self.lent_peers.get_or_insert_with(|| (now, Arc::new(self.hub.peers.clone())));
        RaftParcel { view: self.hub.view, peers: Arc::clone(peers), due, mail }
    }

    /// A runner's reports must come in their order.
    pub fn on_report(&mut self, cx: &mut Context, report: RaftReport) {
        let RaftReport { summaries, outputs, returned, synced, paused_at } = report;
        for (shard, term, summary) in summaries {
            let Some(loan) = self.loans.get_mut(&shard).filter(|loan| loan.term == term) else {
                continue;
            };
            let Some(summary) = summary else {
                let (runner, why) = (loan.runner, "it has stepped down");
                loan.recalled_because = Some(why);
                self.try_take_back(cx, shard, runner, why);
                continue;
            };
            loan.acks.keep(&summary.membership.voters);
            loan.summary = summary;
            if paused_at < self.paused_at && !Bug::LeaseFromBeforePause.is_planted() {
                loan.summary.forfeit_lease();
            }
            let borrower = &mut self.runners[loan.runner.0];
            borrower.is_wanted |= loan.summary.awaits_sync && synced < self.hub.storage.synced()
                || loan.summary.needs_every_ack && borrower.acks_due.is_some();
        }
        self.hub.act_on(outputs);
        for (sender, message) in returned {
            if self.health.fault().is_none() && roster::is_present(&cx.map, sender.node) {
                self.on_part(cx, sender, message);
            }
        }
    }

    /// Gives the message back if its shard is not lent.
    pub(crate) fn post(&mut self, sender: SenderInfo, message: RaftMessage) -> Option<RaftMessage> {
        let Some(loan) = self.loans.get_mut(&message.shard) else { return Some(message) };
        // A runner that is stuck must not pile up mail.
        if loan.recalled_because.is_some() {
            return None;
        }
        let borrower = &mut self.runners[loan.runner.0];
        let is_spare = message.term == loan.term
            && loan.summary.membership.voters.contains(&sender.node)
            && loan.acks.is_spare(sender.node, &message.body);
        if is_spare && !loan.summary.needs_every_ack {
            borrower.acks_due.get_or_insert(sender.arrived + LAZY_DELAY);
            borrower.mail.push(RaftMail::Message(sender, message));
        } else {
            borrower.post(RaftMail::Message(sender, message));
        }
        None
    }

    pub(crate) fn unread_acks_due(&self) -> Option<Instant> {
        self.runners.iter().filter_map(|it| it.acks_due).min()
    }

    pub(crate) fn post_unread_acks(&mut self, now: Instant) {
        for borrower in &mut self.runners {
            borrower.is_wanted |= borrower.acks_due.is_some_and(|due| due <= now);
        }
    }

    /// Has each runner with a shard that `needs_it` take a step, in which these timers are `due`.
    pub(crate) fn wake_runners(&mut self, due: DueTimers, needs_it: fn(&LeaderSummary) -> bool) {
        for loan in self.loans.values().filter(|loan| loan.leading().is_some_and(needs_it)) {
            let borrower = &mut self.runners[loan.runner.0];
            (borrower.is_wanted, borrower.due) = (true, borrower.due | due);
        }
    }

    /// Something that all owners share has changed.
    pub fn wake_all_runners(&mut self) {
        self.wake_runners(DueTimers::default(), |_| true);
    }

    pub(crate) fn forfeit_lent_leases(&mut self) {
        self.loans.values_mut().for_each(|loan| loan.summary.forfeit_lease());
    }

    /// Takes back the replicas that may not go on: all if the node has failed, and otherwise those
    /// whose runners should have stepped down by now, and so must be stuck.
    pub(crate) fn recall_leaders(&mut self, cx: &Context) {
        let (now, has_failed) = (cx.now.instant, self.health.fault().is_some());
        let mut recalled = Vec::new();
        for (&shard, loan) in &mut self.loans {
            if has_failed {
                loan.recalled_because = Some("the node has failed");
            } else if !cx.map.is_live(shard) {
                loan.recalled_because = Some("the shard is void");
            } else if now >= loan.summary.supported_until + HEARTBEAT
                && !Bug::UnrecalledLeader.is_planted()
            {
                loan.recalled_because.get_or_insert("its thread has been held up");
            }
            recalled.extend(loan.recalled_because.map(|why| (shard, loan.runner, why)));
        }
        for (shard, runner, why) in recalled {
            self.try_take_back(cx, shard, runner, why);
        }
    }

    /// The loan has been recalled. If its runner is in a step, a later tick tries again.
    fn try_take_back(&mut self, cx: &Context, shard: ShardId, from: RunnerId, why: &'static str) {
        let lent_to = Arc::clone(&self.runners[from.0].shards);
        let Some(mut led) = self.try_lock(cx.now.instant, &lent_to) else { return };
        let mut replica = led.replicas.remove(&shard).expect("a lent replica is with its runner");
        drop(led);
        if replica.is_serving() {
            self.hub.step(|host| replica.withdraw(cx, host, why));
        }
        self.replicas.insert(shard, replica);
        self.end_loan(cx, shard);
        if !cx.map.is_live(shard) {
            self.resume_mapped(cx);
        }
    }

    /// When the node should next try to get what it has recalled.
    pub(crate) fn recall_due_at(&self) -> Option<Instant> {
        self.loans.values().any(|it| it.recalled_because.is_some()).then_some(self.try_locks_at)
    }

    /// The replica is with the node, and does not serve.
    fn end_loan(&mut self, cx: &Context, shard: ShardId) {
        let loan = self.loans.remove(&shard).expect("it was lent");
        let is_its_end = |event: &ShardEvent| matches!(*event, ShardEvent::SteppedDown { shard: ended, .. } if ended == shard);
        // There is none if it stepped down at the runner, which has then told the owner itself.
        let end = self.hub.events.iter().position(is_its_end);
        let end = end.and_then(|position| self.hub.events.remove(position));
        end.into_iter().for_each(|end| self.runners[loan.runner.0].post(RaftMail::Event(end)));
        if let Some(replica) = self.replicas.get_mut(&shard) {
            self.hub.step(|host| replica.on_synced(cx, host));
        }
    }

    /// Runs `work` with every replica in the node's own table. It may make a leader step down, but must
    /// not flush one. It waits for any runner that is in a step, so a real node holds them all first.
    pub(crate) fn gathered<T>(&mut self, cx: &Context, work: impl FnOnce(&mut Self) -> T) -> T {
        let tables = self.tables();
        let mut locked = Vec::from_iter(tables.iter().map(|table| settled(table.lock())));
        self.take_all(&mut locked);
        let result = work(self);
        self.give_all_back(cx, locked);
        result
    }

    /// As [`Self::gathered`], unless that would hold the node up.
    pub(crate) fn try_gathered(&mut self, cx: &mut Context, work: fn(&mut Self, &mut Context)) {
        let tables = self.tables();
        let locked = tables.iter().map(|table| self.try_lock(cx.now.instant, table));
        let Some(mut locked) = locked.collect::<Option<Vec<_>>>() else { return };
        if Bug::CheckpointWithoutRunners.is_planted() {
            return work(self, cx);
        }
        self.take_all(&mut locked);
        work(self, cx);
        self.give_all_back(cx, locked);
    }

    fn take_all(&mut self, locked: &mut [MutexGuard<'_, LedShards>]) {
        locked.iter_mut().for_each(|led| self.replicas.append(&mut led.replicas));
    }

    fn give_all_back(&mut self, cx: &Context, mut locked: Vec<MutexGuard<'_, LedShards>>) {
        for (shard, runner) in Vec::from_iter(self.loans.iter().map(|(&id, it)| (id, it.runner))) {
            if self.replicas.get(&shard).is_some_and(Replica::is_serving) {
                locked[runner.0].replicas.extend(self.replicas.remove_entry(&shard));
            } else {
                self.end_loan(cx, shard);
            }
        }
    }

    /// Shows `read` every replica, in the order of their shards. It waits as [`Self::gathered`] does.
    pub(crate) fn read_all<T>(&self, read: impl FnOnce(&[&Replica]) -> T) -> T {
        let locked =
            Vec::from_iter(self.runners.iter().map(|runner| settled(runner.shards.lock())));
        let lent = locked.iter().flat_map(|led| led.replicas.values());
        let mut all = Vec::from_iter(self.replicas.values().chain(lent));
        all.sort_unstable_by_key(|replica| replica.member().state.shard);
        read(&all)
    }

    fn tables(&self) -> Vec<Arc<Mutex<LedShards>>> {
        self.runners.iter().map(|runner| Arc::clone(&runner.shards)).collect()
    }

    fn try_lock<'a>(
        &mut self,
        now: Instant,
        table: &'a Mutex<LedShards>,
    ) -> Option<MutexGuard<'a, LedShards>> {
        if now < self.try_locks_at {
            return None;
        }
        let locked = table.try_lock_for(LOCK_WAIT);
        if locked.is_none() {
            self.try_locks_at = now + TRY_AGAIN_AFTER;
        }
        locked.map(settled)
    }
}

fn settled(mut table: MutexGuard<'_, LedShards>) -> MutexGuard<'_, LedShards> {
    table.take_arrivals();
    table
}
