//! Holds whatever would leave an object until every write that it may have seen is durable.
//!
//! An answer that committed nothing itself also waits for a roll call that began after its turn, or for
//! an entry that was sealed after it. If the leader steps down, each held request is told exactly what is known of it.
//!
//! A reply with a shortcut leaves sooner, as a provisional one, and its gateway holds it instead.
//! There is one shortcut for the wait for an entry, and one for the wait for a roll call.

use std::collections::VecDeque;

use roost_raft::{ReplyOffer, RollCall};
use roost_types::bugs::Bug;
use roost_types::ids::{LogIndex, NodeId, ObjectKey, ShardId};
use roost_types::request::{Delivery, Location, Reply, ReplyTo, Timing, Verdict};
use roost_types::time::Instant;
use roost_types::wire::Message;
use roost_types::wire::raft::Condition;

use crate::messages::{EffectTicket, Epoch, OwnerMessage, OwnerPayload};
use crate::txn::{EffectRun, OwnerOutputs};

const RECENT_FORECASTS: usize = 16;

/// What is large is boxed, since each reply passes through several queues of these.
pub enum HeldOutput {
    Reply(Box<HeldReply>),
    Forward(ShardId, Box<Delivery>),
    Message(ShardId, Box<OwnerPayload>),
    Located(NodeId, ObjectKey, Location),
    Effect(Box<EffectRun>),
}

pub struct HeldReply {
    pub to: ReplyTo,
    pub verdict: Verdict,
    /// Its own turn is in the log, so the commit proves that the node still led.
    pub logged: bool,
    pub timing: Timing,
    pub since: Option<Instant>,
    /// Its gateway waits for this roll call, by this condition unless it has one for an entry.
    pub read_shortcut: Option<(RollCall, Condition)>,
}

impl HeldReply {
    fn is_answer(&self) -> bool {
        matches!(
            self.verdict,
            Verdict::Answered { .. } | Verdict::ReadBy { .. } | Verdict::AnsweredAfter { .. }
        )
    }

    /// Also returns its gateway, which shows it to no client until any condition is met.
    fn into_message(
        self,
        now: Instant,
        unanswered: RollCall,
        entry: Option<Condition>,
    ) -> (NodeId, Message) {
        let commit = self.since.map(|since| now - since).unwrap_or_default();
        let ReplyTo { gateway, try_id } = self.to;
        let reply =
            Reply { try_id, verdict: self.verdict, timing: Timing { commit, ..self.timing } };
        let read_shortcut = self.read_shortcut.filter(|&(call, _)| call >= unanswered);
        let message = match (read_shortcut, entry) {
            (Some((call, no_entry)), _) => {
                Message::ProvisionalRead(entry.unwrap_or(no_entry), call.0, reply)
            }
            (None, Some(condition)) => Message::Provisional(condition, reply),
            (None, None) => Message::Reply(reply),
        };
        (gateway, message)
    }
}

impl HeldOutput {
    /// A verdict that no turn produced, such as where the object went.
    pub fn hint(to: ReplyTo, verdict: Verdict) -> Self {
        let timing = Timing::default();
        Self::Reply(Box::new(HeldReply {
            to,
            verdict,
            logged: false,
            timing,
            since: None,
            read_shortcut: None,
        }))
    }

    /// Returns whether it is a provisional reply.
    fn send(
        self,
        out: &mut OwnerOutputs,
        now: Instant,
        unanswered: RollCall,
        (from, epoch): (ShardId, Epoch),
    ) -> bool {
        match self {
            Self::Reply(held) => {
                let reply = held.into_message(now, unanswered, None);
                let is_provisional = !matches!(reply, (_, Message::Reply(_)));
                out.reply(reply);
                return is_provisional;
            }
            Self::Forward(shard, delivery) => out.forward(shard, *delivery),
            Self::Message(to, body) => {
                out.tell_leader(to, OwnerMessage { from, epoch, body: *body });
            }
            Self::Located(gateway, object, location) => {
                out.tell_location(gateway, object, location);
            }
            Self::Effect(run) => out.effects.push(*run),
        }
        false
    }
}

#[derive(Default)]
pub struct OutputGate {
    /// Sorted by index.
    held: VecDeque<(LogIndex, HeldOutput)>,
    /// Replies that logged nothing, until the next flush calls the roll for them.
    uncalled: Vec<(LogIndex, Box<HeldReply>)>,
    /// The same, until it is answered. Sorted by roll call.
    called: VecDeque<(RollCall, LogIndex, Box<HeldReply>)>,
    /// Tries whose gateways wait for a roll call. They need a verdict only if the leader steps down
    /// before it is answered. Sorted by roll call.
    called_at_gateways: VecDeque<(RollCall, ReplyTo)>,
    /// Every roll call before this one has been answered.
    unanswered: RollCall,
    /// Answers that need no roll call here, until the next flush decides which way they go.
    new_answers: Vec<(LogIndex, Box<HeldReply>)>,
    /// Replies with a shortcut, until their entry is sealed. Sorted by index.
    unsealed: VecDeque<(LogIndex, Box<HeldReply>)>,
    /// Tries whose replies have gone ahead, until its entry commits. They need a verdict only if the
    /// leader steps down. Sorted by index.
    provisional: VecDeque<(LogIndex, ReplyTo)>,
}

impl OutputGate {
    pub fn hold(&mut self, until: LogIndex, held: HeldOutput) {
        let until = if Bug::OpenOutputGate.is_planted() { LogIndex(0) } else { until };
        match held {
            HeldOutput::Reply(reply) if !reply.logged => self.uncalled.push((until, reply)),
            HeldOutput::Reply(reply) if matches!(reply.verdict, Verdict::Answered { .. }) => {
                self.new_answers.push((until, reply));
            }
            held => insert(&mut self.held, until, held),
        }
    }

    /// Each new answer that logged nothing, but waits for a commit anyway, waits for the `open` entry in
    /// place of a roll call. That entry is sent after its turn, so its commit proves as much.
    pub fn join_open_entry(&mut self, open: LogIndex, committed: LogIndex) {
        let open = if Bug::UncommittedRead.is_planted() { committed } else { open };
        let joins =
            self.uncalled.extract_if(.., |(until, it)| *until > committed && it.is_answer());
        self.new_answers.extend(joins.map(|(_, reply)| (open, reply)));
    }

    /// Asks for a shortcut for the roll call of each new answer that logged nothing. Comes before
    /// [`Self::call_roll`] and [`Self::take_shortcuts`].
    pub fn take_read_shortcuts(
        &mut self,
        mut try_shortcut: impl FnMut(NodeId) -> Option<(RollCall, Condition)>,
    ) {
        let takes_shortcut = |(_, reply): &mut (LogIndex, Box<HeldReply>)| {
            if reply.is_answer() {
                reply.read_shortcut = try_shortcut(reply.to.gateway);
            }
            self.called_at_gateways.extend(reply.read_shortcut.map(|(call, _)| (call, reply.to)));
            reply.read_shortcut.is_some()
        };
        self.new_answers.extend(self.uncalled.extract_if(.., takes_shortcut));
    }

    /// Calls the roll if any new reply needs that.
    pub fn call_roll(&mut self, call_roll: impl FnOnce() -> RollCall) {
        if !self.uncalled.is_empty() {
            let call = call_roll();
            self.called.extend(self.uncalled.drain(..).map(|(until, reply)| (call, until, reply)));
        }
    }

    /// Replies whose roll call is before `unanswered` now wait only for their entry. Comes before
    /// [`Self::release`].
    pub fn pass_called(&mut self, unanswered: RollCall) {
        self.unanswered = unanswered;
        while self.called_at_gateways.pop_front_if(|it| it.0 < unanswered).is_some() {}
        while let Some((_, until, reply)) = self.called.pop_front_if(|it| it.0 < unanswered) {
            insert(&mut self.held, until, HeldOutput::Reply(reply));
        }
    }

    /// Asks for a shortcut for each new answer. Comes before [`Self::send_provisional`].
    pub fn take_shortcuts(&mut self, mut try_shortcut: impl FnMut(LogIndex, NodeId) -> bool) {
        // A forecast is dear, and most answers share their entry and their gateway with a recent one.
        let mut recent = [None; RECENT_FORECASTS];
        for (until, reply) in self.new_answers.drain(..) {
            let asked = (until, reply.to.gateway);
            let slot = &mut recent[asked.1.0 as usize % RECENT_FORECASTS];
            slot.take_if(|(known, _)| *known != asked);
            if slot.get_or_insert_with(|| (asked, try_shortcut(until, asked.1))).1 {
                insert(&mut self.unsealed, until, reply);
            } else {
                insert(&mut self.held, until, HeldOutput::Reply(reply));
            }
        }
    }

    pub fn awaits_seal(&self) -> bool {
        !self.unsealed.is_empty()
    }

    /// Of the replies with a shortcut that rest on entries up to `through`, sends those that have an
    /// `offer`. The others wait like any reply. Returns how many need not wait for a sync. Comes before
    /// [`Self::release`].
    pub fn send_provisional(
        &mut self,
        out: &mut OwnerOutputs,
        now: Instant,
        through: LogIndex,
        offer: impl Fn(LogIndex, NodeId) -> Option<ReplyOffer>,
    ) -> u64 {
        let mut sent = 0;
        while let Some((index, held)) = self.unsealed.pop_front_if(|(index, _)| *index <= through) {
            let Some(ReplyOffer { condition, once_synced }) = offer(index, held.to.gateway) else {
                insert(&mut self.held, index, HeldOutput::Reply(held));
                continue;
            };
            insert(&mut self.provisional, index, held.to);
            let reply = held.into_message(now, self.unanswered, Some(condition));
            sent += u64::from(once_synced.is_none());
            match once_synced {
                Some(record) => out.reply_once_synced(now, (condition.entry, record), reply),
                None => out.reply(reply),
            }
        }
        sent
    }

    /// `sender` is the shard and its epoch now. A cut lies before the whole open entry, so it also
    /// precedes the messages that were held when it was made. Returns how many replies were provisional.
    pub fn release(
        &mut self,
        out: &mut OwnerOutputs,
        now: Instant,
        sender: (ShardId, Epoch),
        committed: LogIndex,
    ) -> u64 {
        while self.provisional.pop_front_if(|(index, _)| *index <= committed).is_some() {}
        let mut provisional = 0;
        while let Some((_, held)) = self.held.pop_front_if(|(index, _)| *index <= committed) {
            provisional += u64::from(held.send(out, now, self.unanswered, sender));
        }
        provisional
    }

    pub fn validate(&self) {
        assert!(self.held.iter().map(|(index, _)| index).is_sorted());
        assert!(self.unsealed.iter().map(|(index, _)| index).is_sorted());
        assert!(self.provisional.iter().map(|(index, _)| index).is_sorted());
        assert!(self.called.iter().map(|(call, ..)| call).is_sorted());
    }

    /// The leader has stepped down. Sends what is committed, and tells the other requests what is
    /// known.
    pub fn close(
        mut self,
        out: &mut OwnerOutputs,
        now: Instant,
        (shard, epoch): (ShardId, Epoch),
        committed: LogIndex,
        leader: Option<NodeId>,
    ) {
        self.take_shortcuts(|_, _| false);
        self.send_provisional(out, now, LogIndex(u64::MAX), |_, _| None);
        // Even if its entry is committed, the news of that will no longer go out.
        for &(_, to) in &self.provisional {
            out.post_verdict(to, Verdict::Unknown { shard });
        }
        self.release(out, now, (shard, epoch), committed);
        let called = self.called.into_iter().map(|(.., reply)| reply);
        for reply in called.chain(self.uncalled.into_iter().map(|(_, reply)| reply)) {
            disown(out, shard, leader, reply.to);
        }
        for (_, to) in self.called_at_gateways {
            disown(out, shard, leader, to);
        }
        for (_, held) in self.held {
            match held {
                HeldOutput::Reply(reply) if reply.logged => {
                    out.post_verdict(reply.to, Verdict::Unknown { shard });
                }
                HeldOutput::Reply(reply) => disown(out, shard, leader, reply.to),
                HeldOutput::Forward(_, delivery) => disown(out, shard, leader, delivery.reply_to),
                // If their cause commits after all, the next leader finds it in the rows.
                HeldOutput::Message(..) | HeldOutput::Located(..) | HeldOutput::Effect(_) => {}
            }
        }
    }

    /// The runs that would never begin if the gate were closed at `committed`.
    pub fn effects_after(&self, committed: LogIndex) -> impl Iterator<Item = &EffectTicket> {
        self.held.iter().filter_map(move |(index, held)| match held {
            HeldOutput::Effect(run) if *index > committed => Some(&run.ticket),
            _ => None,
        })
    }
}

fn insert<T>(queue: &mut VecDeque<(LogIndex, T)>, until: LogIndex, item: T) {
    // A write's place is at the back, and a search through a busy gate is slow.
    if queue.back().is_none_or(|(last, _)| *last <= until) {
        return queue.push_back((until, item));
    }
    queue.insert(queue.partition_point(|(index, _)| *index <= until), (until, item));
}

/// Tells a gateway that its try changed nothing, and to look for the leader.
pub fn disown(out: &mut OwnerOutputs, shard: ShardId, leader: Option<NodeId>, to: ReplyTo) {
    out.post_verdict(to, Verdict::NotLeader { shard, leader });
}

#[cfg(test)]
mod tests {
    use roost_storage::RecordSeq;

    use super::*;
    use roost_types::ids::{Term, Version};
    use roost_types::request::Answer;
    use roost_types::wire::raft::EntryId;

    const SHARD: ShardId = ShardId(0);
    const SENDER: (ShardId, Epoch) = (SHARD, Epoch(3));
    const ENTRY: LogIndex = LogIndex(7);
    const NOW: Instant = Instant(0);
    const BEFORE: LogIndex = LogIndex(6);

    /// A gate that holds one answer, which rests on [`ENTRY`] and has a shortcut.
    fn gate_with_answer(logged: bool) -> (OutputGate, OwnerOutputs) {
        let answer = Answer { result: Ok(Default::default()), version: Version(1) };
        let verdict = Verdict::Answered { answer, recorded: logged, location: None };
        let (to, timing) = (ReplyTo { gateway: NodeId(1), try_id: 0 }, Timing::default());
        let mut gate = OutputGate::default();
        let reply = HeldReply { to, verdict, logged, timing, since: None, read_shortcut: None };
        gate.hold(ENTRY, HeldOutput::Reply(reply.into()));
        gate.take_shortcuts(|_, _| true);
        (gate, OwnerOutputs::default())
    }

    fn condition(index: LogIndex, _: NodeId) -> Option<ReplyOffer> {
        let entry = EntryId { shard: SHARD, term: Term(1), index };
        let condition = Condition { entry, leader: NodeId(0), voters: [0, 1, 2, 3, 4].map(NodeId) };
        Some(ReplyOffer { condition, once_synced: None })
    }

    fn sent(out: &mut OwnerOutputs) -> Vec<&'static str> {
        let kind = |(_, message)| match message {
            Message::Provisional(..) => "provisional",
            Message::ProvisionalRead(it, ..) if it.entry.index == ENTRY => "read for entry",
            Message::ProvisionalRead(..) => "read",
            Message::Reply(Reply { verdict: Verdict::Answered { .. }, .. }) => "answer",
            Message::Reply(Reply { verdict: Verdict::Unknown { .. }, .. }) => "unknown",
            Message::Reply(Reply { verdict: Verdict::NotLeader { .. }, .. }) => "not leader",

            Message::Shard(message) if message.epoch == SENDER.1 => "message",
            other => panic!("{other:?}"),
        };
        out.drain_messages().map(kind).collect()
    }

    #[test]
    fn a_provisional_reply_whose_entry_is_not_synced_is_left_for_the_node_to_hold() {
        let (mut gate, mut out) = gate_with_answer(true);
        let once_synced = Some(RecordSeq(3));
        let offer = |index, gateway| Some(ReplyOffer { once_synced, ..condition(index, gateway)? });
        assert_eq!(gate.send_provisional(&mut out, NOW, ENTRY, offer), 0);
        assert!(sent(&mut out).is_empty());
        let held = out.drain_unsynced().map(|it| (it.entry.index, it.record, it.replies.len()));
        assert_eq!(Vec::from_iter(held), [(ENTRY, RecordSeq(3), 1)]);
    }

    #[test]
    fn a_provisional_reply_waits_for_its_entrys_seal_and_replaces_the_usual_one() {
        let (mut gate, mut out) = gate_with_answer(true);
        gate.send_provisional(&mut out, NOW, BEFORE, condition);
        assert!(sent(&mut out).is_empty());
        gate.send_provisional(&mut out, NOW, ENTRY, condition);
        gate.release(&mut out, NOW, SENDER, ENTRY);
        assert_eq!(sent(&mut out), ["provisional"]);
    }

    #[test]
    fn an_answer_that_logged_nothing_leaves_neither_way_until_its_own_roll_call_is_answered() {
        let (mut gate, mut out) = gate_with_answer(false);
        gate.call_roll(|| RollCall(Instant(5)));
        for (unanswered, committed, released) in
            [(5, ENTRY, &[][..]), (6, BEFORE, &[]), (6, ENTRY, &["answer"])]
        {
            gate.pass_called(RollCall(Instant(unanswered)));
            gate.send_provisional(&mut out, NOW, ENTRY, condition);
            gate.release(&mut out, NOW, SENDER, committed);
            assert_eq!(sent(&mut out), released);
        }
    }

    #[test]
    fn an_answer_that_logged_nothing_may_wait_for_the_open_entry_in_place_of_a_roll_call() {
        let open = ENTRY.next();
        for (committed, messages) in [(ENTRY, ["not leader"]), (open, ["answer"])] {
            let (mut gate, mut out) = gate_with_answer(false);
            gate.join_open_entry(open, BEFORE);
            gate.call_roll(|| panic!("it needs no roll call"));
            gate.take_shortcuts(|_, _| false);
            gate.release(&mut out, NOW, SENDER, ENTRY);
            assert!(sent(&mut out).is_empty(), "what it saw was sent before its turn");
            gate.close(&mut out, NOW, SENDER, committed, None);
            assert_eq!(sent(&mut out), messages);
        }
    }

    /// A gate that holds one answer which logged nothing, and whose gateway waits for roll call 5.
    fn gate_with_read(has_entry_shortcut: bool) -> (OutputGate, OwnerOutputs) {
        let (mut gate, out) = gate_with_answer(false);
        gate.take_read_shortcuts(|gateway| {
            Some((RollCall(Instant(5)), condition(LogIndex(0), gateway)?.condition))
        });
        gate.take_shortcuts(|_, _| has_entry_shortcut);
        (gate, out)
    }

    #[test]
    fn a_read_with_a_shortcut_names_all_that_it_still_waits_for() {
        for (has_entry_shortcut, unanswered, committed, messages) in [
            (true, 5, BEFORE, &["read for entry"][..]),
            (true, 6, BEFORE, &["provisional"]),
            (false, 5, BEFORE, &[]),
            (false, 5, ENTRY, &["read"]),
            (false, 6, ENTRY, &["answer"]),
        ] {
            let (mut gate, mut out) = gate_with_read(has_entry_shortcut);
            gate.pass_called(RollCall(Instant(unanswered)));
            gate.send_provisional(&mut out, NOW, ENTRY, condition);
            gate.release(&mut out, NOW, SENDER, committed);
            assert_eq!(sent(&mut out), messages);
        }
    }

    #[test]
    fn a_leader_that_steps_down_disowns_the_reads_that_gateways_still_hold() {
        for (unanswered, messages) in [(5, &["read", "not leader"][..]), (6, &["read"])] {
            let (mut gate, mut out) = gate_with_read(false);
            gate.release(&mut out, NOW, SENDER, ENTRY);
            gate.pass_called(RollCall(Instant(unanswered)));
            gate.close(&mut out, NOW, SENDER, ENTRY, None);
            assert_eq!(sent(&mut out), messages);
        }
    }

    #[test]
    fn an_answer_whose_shortcut_has_closed_waits_for_the_commit() {
        let (mut gate, mut out) = gate_with_answer(true);
        gate.send_provisional(&mut out, NOW, ENTRY, |_, _| None);
        gate.release(&mut out, NOW, SENDER, BEFORE);
        assert!(sent(&mut out).is_empty());
        gate.release(&mut out, NOW, SENDER, ENTRY);
        assert_eq!(sent(&mut out), ["answer"]);
    }

    #[test]
    fn a_leader_that_steps_down_leaves_no_gateway_waiting() {
        for (synced, committed, messages) in [
            (BEFORE, BEFORE, &["unknown"][..]),
            (BEFORE, ENTRY, &["answer"]),
            (ENTRY, BEFORE, &["provisional", "unknown"]),
            (ENTRY, ENTRY, &["provisional", "unknown"]),
        ] {
            let (mut gate, mut out) = gate_with_answer(true);
            gate.send_provisional(&mut out, NOW, synced, condition);
            gate.close(&mut out, NOW, SENDER, committed, None);
            assert_eq!(sent(&mut out), messages);
        }
    }

    fn message() -> HeldOutput {
        HeldOutput::Message(ShardId(1), OwnerPayload::Received(Default::default()).into())
    }

    fn redirect() -> HeldOutput {
        HeldOutput::hint(ReplyTo { gateway: NodeId(1), try_id: 0 }, Verdict::Elsewhere(None))
    }

    #[test]
    fn each_output_waits_for_its_own_entry_in_whatever_order_they_were_held() {
        let (mut gate, mut out) = gate_with_answer(true);
        gate.send_provisional(&mut out, NOW, ENTRY, |_, _| None);
        gate.hold(ENTRY.next(), message());
        gate.hold(BEFORE, message());
        gate.validate();
        for (committed, released) in [
            (LogIndex(5), &[][..]),
            (BEFORE, &["message"]),
            (ENTRY, &["answer"]),
            (ENTRY.next(), &["message"]),
        ] {
            gate.release(&mut out, NOW, SENDER, committed);
            assert_eq!(sent(&mut out), released);
        }
    }

    #[test]
    fn a_reply_that_waits_for_a_roll_call_holds_up_nothing_else() {
        let (mut gate, mut out) = (OutputGate::default(), OwnerOutputs::default());
        gate.hold(BEFORE, redirect());
        gate.hold(ENTRY, message());
        gate.release(&mut out, NOW, SENDER, ENTRY);
        gate.validate();
        assert_eq!(sent(&mut out), ["message"]);
    }

    #[test]
    fn a_leader_that_steps_down_reveals_nothing_uncommitted_and_no_read() {
        let (mut gate, mut out) = gate_with_answer(false);
        gate.hold(ENTRY.next(), message());
        gate.close(&mut out, NOW, SENDER, ENTRY, None);
        assert_eq!(sent(&mut out), ["not leader"]);
    }
}
