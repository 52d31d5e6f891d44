//! Commit in three hops: followers tell a gateway themselves that they have synced an entry.
//!
//! The leader sends its reply as a provisional one once its own copy is synced, and the gateway
//! holds that until two followers have reported. So a client may learn of a commit before the
//! leader does. When the leader does learn, it tells the gateway too, in case a report was lost.
//! If one of the two is late, the other followers are asked as well.
//!
//! A shortcut costs packets, so it is taken only where it saves time. Safety rests on what a
//! [`Condition`] and a report say, and not on who is asked.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::fanout::{Audience, Pair};
use super::host::Host;
use super::leadership::Leadership;
use super::ledger::Ledger;
use super::log::Log;
use super::message::{Body, Note};
use super::peers::{Peers, TYPICAL_SYNC};
use super::progress::Progress;
use super::roster;
use crate::cluster::MEMBERS;
use crate::context::Context;
use crate::ids::{LogIndex, NodeId, ShardId, Term};
use crate::io::{Address, Letter};
use crate::time::Instant;

/// Beyond this round trip the gain is a small part of the whole, and reports would need long links.
const FAR: Duration = Duration::from_millis(20);

/// Less than this is lost in the jitter, and not worth two more packets.
const LEAST_GAIN: Duration = Duration::from_micros(250);

/// How long news of a commit waits for a packet to ride on. It is what a lost report costs.
const NEWS_PATIENCE: Duration = Duration::from_millis(2);

/// The most that a follower owes at once. Beyond it, gateways wait for the leader's word.
const MAX_OWED: usize = 4096;

/// Names one entry of one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryId {
    pub shard: ShardId,
    pub term: Term,
    pub index: LogIndex,
}

/// What a provisional reply waits for: a quorum of `voters` that have synced `entry`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Condition {
    pub entry: EntryId,
    /// It made the entry, is confirmed, and has synced it.
    pub leader: NodeId,
    /// In five sites. The leader needs no other quorum than one of these.
    pub voters: [NodeId; MEMBERS],
}

/// From a member to a gateway. It holds for every earlier entry of the term too.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum CommitNews {
    /// The member was confirmed, and still in the entry's term, when it had synced the entry.
    Synced { entry: EntryId, member: NodeId },
    /// From the leader. Unless it `is_awaited`, the gateway has most likely heard enough already.
    Committed { entry: EntryId, is_awaited: bool },
}

impl CommitNews {
    /// Whether a gateway is known to have no other way to its answer.
    pub fn is_awaited(self) -> bool {
        matches!(self, Self::Committed { is_awaited: true, .. })
    }

    /// How long it may wait for a packet to ride on.
    pub fn patience(self) -> Duration {
        match self {
            Self::Committed { is_awaited: false, .. } => NEWS_PATIENCE,
            _ => Duration::ZERO,
        }
    }
}

/// A leader's shortcuts, each until its gateway has been told of the commit.
#[derive(Default)]
pub struct Shortcuts {
    /// The gateways that are to have one for the open entry.
    for_open_entry: Vec<NodeId>,
    /// Sorted by index.
    sealed: VecDeque<Shortcut>,
}

struct Shortcut {
    index: LogIndex,
    gateway: NodeId,
    /// The followers that the entry went to first.
    reporters: Pair,
    /// The reporters, and the other followers too once the commit is late.
    asked: SmallVec<[NodeId; MEMBERS]>,
}

impl Shortcuts {
    fn has(&self, index: LogIndex, gateway: NodeId) -> bool {
        let from = self.sealed.partition_point(|it| it.index < index);
        self.sealed.range(from..).take_while(|it| it.index == index).any(|it| it.gateway == gateway)
    }

    fn add(&mut self, index: LogIndex, gateway: NodeId, reporters: Pair) {
        let place = self.sealed.partition_point(|it| it.index <= index);
        self.sealed.insert(place, Shortcut { index, gateway, reporters, asked: SmallVec::new() });
    }
}

/// Times the ways to a gateway, from the moment at which an entry is sent.
struct Forecast<'a> {
    cx: &'a Context,
    peers: &'a Peers,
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

    fn by_shortcut(&self, pair: Pair, gateway: NodeId) -> Duration {
        let synced =
            |node| self.peers.latency(self.cx, node).saturating_sub(self.one_way(node, self.cx.me));
        let reports = pair.map(|node| synced(node) + self.one_way(node, gateway));
        reports.into_iter().fold(TYPICAL_SYNC + self.one_way(self.cx.me, gateway), Duration::max)
    }

    /// How long the longest of the waits is, from a request's leaving its gateway. Those who wait
    /// at the leader count too, since any later read of the entry will.
    fn longest_wait(&self, pair: Pair, gateways: &[NodeId]) -> Duration {
        let wait = |&gateway| self.one_way(gateway, self.cx.me) + self.by_shortcut(pair, gateway);
        gateways.iter().map(wait).fold(self.commit(pair), Duration::max)
    }
}

impl Leadership {
    /// Takes a shortcut to the gateway for the entry, open or sealed, if that would save time.
    pub fn try_shortcut(
        &mut self,
        cx: &Context,
        peers: &Peers,
        ledger: &Ledger,
        index: LogIndex,
        gateway: NodeId,
    ) -> bool {
        let log = ledger.log();
        let is_near = || gateway != cx.me && roster::rtt(&cx.map, cx.me, gateway) <= FAR;
        if index <= ledger.commit() || log.membership().is_joint() || !is_near() {
            return false;
        }
        let flight = self.uncommitted.get((index.0 - ledger.commit().0 - 1) as usize);
        let is_taken = match flight {
            Some(_) => self.shortcuts.has(index, gateway),
            None => self.shortcuts.for_open_entry.contains(&gateway),
        };
        if is_taken {
            return true;
        }

        let (usual, age) = match flight {
            Some(flight) => (flight.pair, cx.now.instant - flight.sent_at),
            None => (self.fastest(cx, peers, log), Duration::ZERO),
        };
        let Some(usual) = usual else { return false };
        // The fastest followers may be far from the gateway, and an open entry can go to others.
        let steered = || self.best_pair(cx, peers, log, &[gateway]);
        let pair = flight.is_none().then(steered).flatten().unwrap_or(usual);
        // Followers that have had the entry for a while have synced it, but must still be asked.
        let (forecast, late_by) = (Forecast { cx, peers }, age.saturating_sub(TYPICAL_SYNC));
        let by_shortcut = forecast.by_shortcut(pair, gateway) + late_by;
        if by_shortcut + LEAST_GAIN > forecast.by_leader(usual, gateway) {
            return false;
        }
        match flight {
            Some(_) => self.shortcuts.add(index, gateway, pair),
            None => self.shortcuts.for_open_entry.push(gateway),
        }
        true
    }

    /// Chooses the followers for the entry that is about to be appended, if gateways are to hear
    /// from them.
    pub fn steer(&mut self, cx: &Context, peers: &Peers, log: &Log) -> Option<Pair> {
        if self.shortcuts.for_open_entry.is_empty() {
            return None;
        }
        let gateways = std::mem::take(&mut self.shortcuts.for_open_entry);
        let (pair, index) = (self.best_pair(cx, peers, log, &gateways)?, log.last_index().next());
        gateways.into_iter().for_each(|gateway| self.shortcuts.add(index, gateway, pair));
        Some(pair)
    }

    fn best_pair(
        &self,
        cx: &Context,
        peers: &Peers,
        log: &Log,
        gateways: &[NodeId],
    ) -> Option<Pair> {
        let (forecast, fastest) = (Forecast { cx, peers }, self.fastest(cx, peers, log)?);
        // One whose ack is overdue is passed over, whatever its usual latency.
        let is_prompt = |&(latency, node): &(Duration, NodeId)| latency <= peers.patience(cx, node);
        let able: SmallVec<[_; MEMBERS]> =
            self.ranked(cx, peers, log).into_iter().filter(is_prompt).map(|it| it.1).collect();
        let pairs = (0..able.len()).flat_map(|b| (0..b).map(move |a| (a, b)));
        let pairs = [fastest].into_iter().chain(pairs.map(|(a, b)| [able[a], able[b]]));
        pairs.min_by_key(|&pair| forecast.longest_wait(pair, gateways))
    }

    /// What a reply that rests on the entry must wait for at the gateway, if it may be sent now.
    pub fn condition(
        &self,
        me: NodeId,
        ledger: &Ledger,
        index: LogIndex,
        gateway: NodeId,
    ) -> Option<Condition> {
        let membership = ledger.log().membership();
        let is_pending = ledger.commit() < index && index <= ledger.durable();
        if !is_pending || membership.is_joint() || !self.shortcuts.has(index, gateway) {
            return None;
        }
        assert!(index > self.first, "an earlier term's entry never commits by a count of copies");
        let entry = EntryId { shard: ledger.shard, term: ledger.term(), index };
        Some(Condition { entry, leader: me, voters: membership.voters[..].try_into().ok()? })
    }

    /// The latest moment at which no gateway can have known of a commit that this leader does not.
    pub fn ahead_of_gateways_at(&self, now: Instant, commit: LogIndex) -> Instant {
        let may_lag = self.shortcuts.sealed.back().is_some_and(|it| it.index > commit);
        self.uncommitted.front().filter(|_| may_lag).map_or(now, |oldest| oldest.sent_at)
    }

    /// Tells gateways of commits, and asks for reports: of every follower, if all get the entries.
    pub fn flush_shortcuts(
        &mut self,
        cx: &mut Context,
        host: &mut Host,
        ledger: &Ledger,
        audience: Audience,
    ) {
        self.announce_commit(cx, ledger);
        let is_late = matches!(audience, Audience::Everyone);
        for shortcut in self.shortcuts.sealed.iter_mut().filter(|it| is_late || it.asked.is_empty())
        {
            let Shortcut { index, gateway, reporters, .. } = *shortcut;
            if shortcut.asked.is_empty() && index > ledger.durable() {
                // The provisional reply should arrive no later than the reports.
                let forecast = Forecast { cx, peers: &host.peers };
                let spare =
                    forecast.by_shortcut(reporters, gateway) - forecast.one_way(cx.me, gateway);
                host.storage.hurry(cx.now.instant + spare);
            }
            for &Progress { node, confirmed, .. } in &self.followers {
                let is_wanted = reporters.contains(&node) || (is_late && confirmed);
                if is_wanted && !shortcut.asked.contains(&node) {
                    shortcut.asked.push(node);
                    let body = Body::Report { index, gateway };
                    host.outbox.send(node, Note { shard: ledger.shard, term: ledger.term(), body });
                }
            }
        }
    }

    /// A gateway awaits the news if too few of those who were asked to report have the entry.
    fn announce_commit(&mut self, cx: &mut Context, ledger: &Ledger) {
        let entry = EntryId { shard: ledger.shard, term: ledger.term(), index: ledger.commit() };
        let mut gateways = SmallVec::<[(NodeId, bool); 8]>::new();
        while let Some(done) = self.shortcuts.sealed.pop_front_if(|it| it.index <= entry.index) {
            let has_synced =
                |&node: &NodeId| self.follower(node).is_some_and(|it| it.matched >= done.index);
            let is_short =
                done.asked.iter().filter(|node| has_synced(node)).count() < done.reporters.len();
            match gateways.iter_mut().find(|(gateway, _)| *gateway == done.gateway) {
                Some((_, is_awaited)) => *is_awaited |= is_short,
                None => gateways.push((done.gateway, is_short)),
            }
        }
        for (gateway, is_awaited) in gateways {
            let news = CommitNews::Committed { entry, is_awaited };
            cx.post(Address::Node(gateway), Letter::CommitNews(news));
        }
    }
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
    pub fn send(&mut self, cx: &mut Context, synced: EntryId) {
        let mut told = SmallVec::<[NodeId; 8]>::new();
        for (gateway, _) in self.0.extract_if(.., |(_, index)| *index <= synced.index) {
            if !told.contains(&gateway) {
                told.push(gateway);
                let news = CommitNews::Synced { entry: synced, member: cx.me };
                cx.post(Address::Node(gateway), Letter::CommitNews(news));
            }
        }
    }
}
