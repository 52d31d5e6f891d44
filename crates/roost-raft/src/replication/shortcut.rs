//! Commit in three hops: followers tell a gateway themselves that they have synced an entry.
//!
//! The leader's node sends the reply as a provisional one once its own copy is synced, and the gateway
//! holds that until two followers have reported. So a client may learn of a commit before the
//! leader does. When the leader does learn, it tells the gateway too, in case a report was lost.
//! If one of the two is late, the other followers are asked as well.
//!
//! A shortcut costs packets, so it is taken only where it saves time. Safety rests on what a
//! [`Condition`] and a report say, and not on who is asked.

use std::collections::VecDeque;
use std::time::Duration;

use roost_storage::RecordSeq;
use roost_types::Context;
use roost_types::cluster::MEMBERS;
use roost_types::ids::{LogIndex, NodeId};
use roost_types::wire::raft::{CommitNews, Condition, EntryId, QUORUM, Rpc};
use smallvec::SmallVec;

use super::fanout::{Fanout, Racers, Recipients};
use super::followers::{Followers, Pair};
use super::reporters::{Reporters, Untold, ask_for_reports};
use crate::host::{Host, Peers, ReplicaOutput, TYPICAL_SYNC};
use crate::log::{Log, PersistentState};
use crate::member::Member;
use crate::roster;

/// Beyond this round trip the gain is a small part of the whole, and reports would need long links.
const FAR: Duration = Duration::from_millis(20);

/// Less than this is lost in the jitter, and not worth two more packets.
const LEAST_GAIN: Duration = Duration::from_micros(250);

/// What the fourth hop takes at the leader: a step of its runner, and a wait for the batch. Only a
/// [tight](Context::is_tight) call is worth more packets for that.
const LEADERS_PART: Duration = Duration::from_micros(600);

/// The most that a follower owes at once. Beyond it, gateways wait for the leader's word.
const MAX_OWED: usize = 4096;

/// The terms on which a reply may go ahead of its entry's commit.
#[derive(Clone, Copy)]
pub struct ReplyOffer {
    pub condition: Condition,
    /// The reply counts as the leader's copy, so it must not leave before this record is on disk.
    pub once_synced: Option<RecordSeq>,
}

/// A leader's shortcuts, each until its entry is committed.
#[derive(Default)]
pub struct Shortcuts {
    /// The gateways that are to have one for the open entry.
    for_open_entry: Vec<NodeId>,
    /// Sorted by index.
    sealed: VecDeque<Shortcut>,
    untold: Untold,
}

struct Shortcut {
    index: LogIndex,
    gateway: NodeId,
    /// Its pair are the followers that the entry went to first.
    reporters: Reporters,
}

/// Times the ways to a gateway, from the moment at which an entry is sent.
pub struct Forecast<'a> {
    pub cx: &'a Context,
    pub peers: &'a Peers,
    pub followers: &'a Followers,
    pub state: &'a PersistentState,
}

impl Forecast<'_> {
    fn one_way(&self, from: NodeId, to: NodeId) -> Duration {
        let map = &self.cx.map;
        let sites = roster::site(map, from).zip(roster::site(map, to));
        sites.map_or_else(|| roster::rtt(map, from, to), |(a, b)| self.cx.measured_rtt(a, b)) / 2
    }

    fn commit(&self, pair: Pair) -> Duration {
        pair.map(|node| self.peers.latency(self.cx, node)).into_iter().max().unwrap_or_default()
    }

    fn by_leader(&self, pair: Pair, gateway: NodeId) -> Duration {
        self.commit(pair) + self.one_way(self.cx.me, gateway)
    }

    fn is_tight(&self, gateway: NodeId) -> bool {
        let site = roster::site(&self.cx.map, gateway);
        site.is_some_and(|site| self.cx.is_tight(site, self.cx.site()))
    }

    fn gains(&self, gateway: NodeId, by_shortcut: Duration, by_leader: Duration) -> bool {
        by_shortcut + LEAST_GAIN <= by_leader
            || by_shortcut + LEAST_GAIN <= by_leader + LEADERS_PART && self.is_tight(gateway)
    }

    /// When the gateway hears from a follower whose ack takes `latency`.
    fn reported_by(&self, (latency, node): (Duration, NodeId), gateway: NodeId) -> Duration {
        latency.saturating_sub(self.one_way(node, self.cx.me)) + self.one_way(node, gateway)
    }

    /// Of the followers that the leader asks, the three that are best placed for the gateway.
    pub fn reporters(&self, gateway: NodeId, pair: Pair, racers: &Racers) -> Racers {
        let Self { cx, peers, followers, .. } = *self;
        let mut asked = racers.clone();
        asked.extend(pair.into_iter().filter(|it| !racers.contains(it)));
        if asked.len() > QUORUM {
            let worst = (0..asked.len()).max_by_key(|&nth| {
                let waited = followers.get(asked[nth]).map(|it| it.waited(cx.now.instant));
                let latency = peers.latency(cx, asked[nth]).max(waited.unwrap_or_default());
                self.reported_by((latency, asked[nth]), gateway)
            });
            worst.into_iter().for_each(|nth| _ = asked.swap_remove(nth));
        }
        asked
    }

    fn is_near(&self, gateway: NodeId) -> bool {
        gateway != self.cx.me && roster::rtt(&self.cx.map, self.cx.me, gateway) <= FAR
    }

    /// The two followers through which the gateway would hear soonest of a roll call's answer, if
    /// that is sooner than through the leader. The latencies include a sync, which cancels out.
    pub fn reporters_for_read(&self, gateway: NodeId) -> Option<Pair> {
        let Self { cx, peers, followers, state } = *self;
        if !self.is_near(gateway) {
            return None;
        }
        let mut able = followers.ranked(cx, peers, state.log());
        let by_leader = able.get(QUORUM - 2)?.0 + self.one_way(cx.me, gateway);
        able.iter_mut().for_each(|it| it.0 = self.reported_by(*it, gateway));
        able.sort_unstable();
        let best @ [.., (by_shortcut, _)] = *able.first_chunk::<{ QUORUM - 1 }>()?;
        self.gains(gateway, by_shortcut, by_leader).then(|| best.map(|(_, node)| node))
    }

    fn by_shortcut(&self, pair: Pair, gateway: NodeId) -> Duration {
        let reports =
            pair.map(|it| self.reported_by((self.peers.latency(self.cx, it), it), gateway));
        reports.into_iter().fold(TYPICAL_SYNC + self.one_way(self.cx.me, gateway), Duration::max)
    }

    /// How long the leader's own sync may wait to be shared with another. To use all of that time
    /// makes the reply one more message that can be late, which a tight write cannot afford.
    fn time_to_sync(&self, pair: Pair, gateway: NodeId) -> Duration {
        match self.is_tight(gateway) {
            true => Duration::ZERO,
            false => self.by_shortcut(pair, gateway) - self.one_way(self.cx.me, gateway),
        }
    }

    /// The two fastest followers, and the two that make the longest wait shortest. A wait counts from
    /// a request's leaving its gateway. Those who wait at the leader count too, since any later read of
    /// the entry will.
    fn fastest_and_best(&self, gateways: &[NodeId]) -> Option<[Pair; 2]> {
        let Self { cx, peers, followers, state } = *self;
        let ranked = followers.ranked(cx, peers, state.log());
        let fastest = Followers::fastest_of(&ranked, cx, state.log())?;
        // A pair is as slow as its slower member, so each follower is timed once and not in each pair.
        let mut waits = SmallVec::<[Duration; MEMBERS]>::new();
        let mut synced = waits.clone();
        for &(_, node) in &ranked {
            let latency = peers.latency(cx, node);
            waits.push(latency);
            synced.push(latency.saturating_sub(self.one_way(node, cx.me)));
        }
        for &gateway in gateways {
            let way_in = self.one_way(gateway, cx.me);
            let reply = TYPICAL_SYNC + self.one_way(cx.me, gateway);
            for ((wait, &synced), &(_, node)) in waits.iter_mut().zip(&synced).zip(&ranked) {
                *wait = (way_in + reply.max(synced + self.one_way(node, gateway))).max(*wait);
            }
        }
        // One whose ack is overdue is passed over, whatever its usual latency.
        let is_prompt = |rank: usize| ranked[rank].0 <= peers.ack_timeout(cx, ranked[rank].1);
        let wait_of = |[one, other]: [usize; 2]| waits[one].max(waits[other]);
        let mut best = [0, 1];
        for pair in (2..ranked.len()).flat_map(|slower| (0..slower).map(move |it| [it, slower])) {
            if wait_of(pair) < wait_of(best) && pair.into_iter().all(is_prompt) {
                best = pair;
            }
        }
        Some([fastest, best.map(|rank| ranked[rank].1)])
    }
}

impl Shortcuts {
    /// Takes a shortcut to the gateway for the entry, open or sealed, if that would save time.
    pub fn try_add(
        &mut self,
        forecast: &Forecast,
        fanout: &Fanout,
        index: LogIndex,
        gateway: NodeId,
    ) -> bool {
        let Forecast { cx, state, .. } = *forecast;
        if index <= state.commit()
            || state.log().membership().is_joint()
            || !forecast.is_near(gateway)
        {
            return false;
        }
        let sealed = fanout.in_flight(index, state.commit());
        let is_taken = match sealed {
            Some(_) => self.has(index, gateway),
            None => self.for_open_entry.contains(&gateway),
        };
        if is_taken {
            return true;
        }

        let (pairs, age) = match sealed {
            Some(entry) => (entry.pair.map(|pair| [pair; 2]), cx.now.instant - entry.sent_at),
            // The fastest followers may be far from the gateway, and an open entry can go to others.
            None => (forecast.fastest_and_best(&[gateway]), Duration::ZERO),
        };
        let Some([usual, pair]) = pairs else { return false };
        // Followers that have had the entry for a while have synced it, but must still be asked.
        let by_shortcut = forecast.by_shortcut(pair, gateway) + age.saturating_sub(TYPICAL_SYNC);
        if !forecast.gains(gateway, by_shortcut, forecast.by_leader(usual, gateway)) {
            return false;
        }
        match sealed {
            Some(_) => self.add(index, gateway, pair),
            None => self.for_open_entry.push(gateway),
        }
        true
    }

    /// Chooses the followers for the entry that is about to be appended, if gateways are to hear
    /// from them.
    pub fn on_append(&mut self, forecast: &Forecast) -> Option<Pair> {
        if self.for_open_entry.is_empty() {
            return None;
        }
        let gateways = std::mem::take(&mut self.for_open_entry);
        let ([_, pair], index) =
            (forecast.fastest_and_best(&gateways)?, forecast.state.log().last_index().next());
        gateways.into_iter().for_each(|gateway| self.add(index, gateway, pair));
        Some(pair)
    }

    /// For a reply that rests on the entry, if that is sealed and has a shortcut to the gateway.
    pub fn offer(
        &self,
        me: NodeId,
        member: &Member,
        index: LogIndex,
        gateway: NodeId,
    ) -> Option<ReplyOffer> {
        let state = &member.state;
        if index <= state.commit() || !self.has(index, gateway) {
            return None;
        }
        let is_own = state.log().entry(index).is_some_and(|entry| entry.term == state.term());
        assert!(is_own, "an earlier term's entry never commits by a count of copies");
        let condition = gateway_condition(me, member, index)?;
        Some(ReplyOffer { condition, once_synced: state.unsynced_record_of(index) })
    }

    /// Whether any entry after this one has a shortcut.
    pub fn any_after(&self, index: LogIndex) -> bool {
        self.sealed.back().is_some_and(|last| last.index > index)
    }

    /// Asks for reports: of every follower, if all get the entries.
    pub fn ask(
        &mut self,
        cx: &Context,
        host: &mut Host<'_>,
        member: &Member,
        followers: &Followers,
        (recipients, racers): (Recipients, &Racers),
    ) {
        let (state, is_late) = (&member.state, matches!(recipients, Recipients::Everyone));
        let due = self.sealed.iter_mut().filter(|it| is_late || !it.reporters.are_asked());
        let mut due = SmallVec::<[_; 16]>::from_iter(due);
        // Each provisional reply should arrive no later than its reports.
        let forecast = Forecast { cx, peers: host.peers, followers, state };
        let unsynced =
            due.iter().filter(|it| !it.reporters.are_asked() && it.index > state.durable());
        if let Some(time) =
            unsynced.map(|it| forecast.time_to_sync(it.reporters.pair, it.gateway)).min()
        {
            host.storage.hurry(cx.now.instant + time);
        }
        if due.iter().any(|it| !it.reporters.are_asked() && forecast.is_tight(it.gateway)) {
            host.outbox.push(ReplicaOutput::Hurry);
        }
        due.iter_mut().for_each(|it| {
            it.reporters.choose(|pair| forecast.reporters(it.gateway, pair, racers))
        });
        for of_entry in due.chunk_by_mut(|one, next| one.index == next.index) {
            let index = of_entry[0].index;
            for follower in followers.iter() {
                let enlist = |it: &mut &mut Shortcut| {
                    it.reporters.enlist(follower, is_late).then_some(it.gateway)
                };
                let gateways =
                    SmallVec::<[_; 16]>::from_iter(of_entry.iter_mut().filter_map(enlist));
                ask_for_reports(
                    (host, member),
                    (follower.node, &gateways),
                    |gateway| Rpc::Report { index, gateway },
                    |gateways| Rpc::Reports { index, gateways },
                );
            }
        }
    }

    /// Tells gateways of commits.
    pub fn announce(
        &mut self,
        cx: &Context,
        host: &mut Host<'_>,
        state: &PersistentState,
        followers: &Followers,
        is_timer_due: bool,
    ) {
        let entry = EntryId { shard: state.shard, term: state.term(), index: state.commit() };
        while let Some(done) = self.sealed.pop_front_if(|it| it.index <= entry.index) {
            let has_synced = |node| followers.get(node).is_some_and(|it| it.matched >= done.index);
            self.untold.add(done.gateway, done.reporters.need(has_synced));
        }
        self.untold.tell((cx, host), is_timer_due, |is_awaited| CommitNews::Committed {
            entry,
            is_awaited,
        });
    }

    pub fn validate(&self, log: &Log) {
        assert!(self.sealed.iter().map(|it| it.index).chain([log.last_index()]).is_sorted());
    }

    fn has(&self, index: LogIndex, gateway: NodeId) -> bool {
        let from = self.sealed.partition_point(|it| it.index < index);
        self.sealed.range(from..).take_while(|it| it.index == index).any(|it| it.gateway == gateway)
    }

    fn add(&mut self, index: LogIndex, gateway: NodeId, pair: Pair) {
        let place = self.sealed.partition_point(|it| it.index <= index);
        self.sealed.insert(place, Shortcut { index, gateway, reporters: Reporters::new(pair) });
    }
}

/// `None` unless the leader counts itself, and needs no other quorum than one of five voters.
pub fn gateway_condition(me: NodeId, member: &Member, index: LogIndex) -> Option<Condition> {
    let (state, membership) = (&member.state, member.state.log().membership());
    if !member.is_confirmed() || membership.is_joint() {
        return None;
    }
    let entry = EntryId { shard: state.shard, term: state.term(), index };
    Some(Condition { entry, leader: me, voters: membership.voters[..].try_into().ok()? })
}

/// The reports that a follower owes. They end with the term in which they were asked for.
#[derive(Default)]
pub struct OwedReports(Vec<(NodeId, LogIndex)>);

impl OwedReports {
    pub fn add(&mut self, index: LogIndex, gateway: NodeId) {
        if self.0.len() < MAX_OWED {
            self.0.push((gateway, index));
        }
    }

    /// Sends one report to each gateway that waits for no more than `synced`.
    pub fn send(&mut self, cx: &Context, host: &mut Host<'_>, synced: EntryId) {
        let mut told = SmallVec::<[NodeId; 8]>::new();
        for (gateway, _) in self.0.extract_if(.., |(_, index)| *index <= synced.index) {
            if !told.contains(&gateway) {
                told.push(gateway);
                let news = CommitNews::Synced { entry: synced, member: cx.me };
                host.outbox.push(ReplicaOutput::TellGateway(gateway, news));
            }
        }
    }
}
