//! Which followers get a new entry at once. A commit needs only two of the four.
//!
//! An entry goes to the two that have lately been fastest, and the others get it in a later batch.
//! An entry with a [shortcut](super::shortcut) goes to the two that are best placed for its
//! gateways. If the commit is late, everyone gets everything, and the follower that was late is no
//! longer among the fastest.
//!
//! Where one that is late would cost too much, three followers *race*, and the first two count. That
//! takes a quarter more packets. It is done for a request with no time for a second try, and in a
//! busy shard whose fastest two are unsteady. All near followers of a hot shard race, since its node
//! sends each a packet in most batches anyway. See journal/urgent-packets.md.

use std::collections::VecDeque;
use std::time::Duration;

use roost_types::Context;
use roost_types::cluster::MEMBERS;
use roost_types::ids::{LogIndex, NodeId, SiteId};
use roost_types::time::Instant;
use roost_types::wire::raft::QUORUM;
use smallvec::SmallVec;

use super::followers::{Followers, Pair};
use crate::host::Peers;
use crate::log::{Log, PersistentState};
use crate::roster;
use crate::timing::{RequestPace, RequestRate};

/// Followers that were slow may be quick again, and must not then wait for their leader's disk.
const LATEST_OWN_SYNC: Duration = Duration::from_millis(3);

/// A shard is busy while other sites' requests come faster than this. A node leads about four shards.
const BUSY: RequestPace = RequestPace { gap: Duration::from_millis(4), burst: 50 };
/// And hot, from this.
const HOT: RequestPace = RequestPace { gap: Duration::from_millis(1), burst: 50 };
/// A follower that is so much slower than the second-fastest would seldom win.
const OUT_OF_THE_RACE: Duration = Duration::from_millis(5);

/// A second try comes too late for a request that the network holds for this long.
const NO_TIME_TO_RETRY: Duration = Duration::from_millis(4);
/// A follower by which a request's way is this long would come too late anyway.
const TOO_FAR_TO_HELP: Duration = Duration::from_millis(8);

/// Followers that are asked whatever any others are asked.
pub type Racers = SmallVec<[NodeId; MEMBERS]>;

/// An entry that is not yet committed.
#[derive(Clone, Copy)]
pub struct InFlight {
    pub sent_at: Instant,
    /// Who got it first, unless everyone did.
    pub pair: Option<Pair>,
    /// The pair was chosen for gateways, and may not be the fastest.
    is_steered: bool,
}

impl InFlight {
    fn steered_to(&self) -> Option<Pair> {
        self.pair.filter(|_| self.is_steered)
    }
}

#[derive(Clone, Copy)]
pub enum Recipients {
    Nobody,
    Two(Pair),
    Everyone,
}

impl Recipients {
    pub fn includes(self, node: NodeId) -> bool {
        match self {
            Self::Nobody => false,
            Self::Two(nodes) => nodes.contains(&node),
            Self::Everyone => true,
        }
    }
}

#[derive(Default)]
pub struct Fanout {
    /// One for each uncommitted entry of this term, oldest first.
    uncommitted: VecDeque<InFlight>,
    /// When to stop relying on two followers alone.
    hedge_at: Option<Instant>,
    busy: RequestRate,
    hot: RequestRate,
    /// The nearby sites at which requests have come in since the last flush.
    gateways: SmallVec<[SiteId; 8]>,
}

impl Fanout {
    pub fn on_request(&mut self, cx: &Context, site: SiteId) {
        if !self.gateways.contains(&site) && cx.map.rtt(site, cx.site()) < TOO_FAR_TO_HELP {
            self.gateways.push(site);
        }
        // One from the leader's own site brings no packet that a race could share.
        if site != cx.site() {
            self.busy.on_request(cx.now.instant, BUSY);
            self.hot.on_request(cx.now.instant, HOT);
        }
    }

    /// For the requests that have come since the last call.
    pub fn racers(
        &mut self,
        cx: &Context,
        peers: &Peers,
        followers: &Followers,
        log: &Log,
    ) -> Racers {
        let gateways = std::mem::take(&mut self.gateways);
        let is_busy = self.busy.exceeds(cx.now.instant, BUSY);
        if cx.must_spare_network() || !is_busy && gateways.is_empty() {
            return Racers::new();
        }
        let ranked = followers.ranked(cx, peers, log);
        let is_unsteady = || ranked.iter().take(QUORUM - 1).any(|it| peers.is_unsteady(cx, it.1));
        let most = match self.hot.exceeds(cx.now.instant, HOT) {
            true => MEMBERS,
            false if is_busy && is_unsteady() => QUORUM,
            false => 0,
        };
        let limit = ranked.get(QUORUM - 2).map(|&(latency, _)| latency + OUT_OF_THE_RACE);
        let fastest = ranked.iter().take(most).filter(|&&(latency, _)| Some(latency) <= limit);
        let mut racers = Racers::from_iter(fastest.map(|it| it.1));
        if racers.len() < ranked.len() {
            for node in gateways.iter().filter_map(|&it| race_of_three(cx, it, &ranked)).flatten() {
                racers.extend((!racers.contains(&node)).then_some(node));
            }
        }
        racers
    }

    /// Notes that an entry is about to be appended, and returns when the leader's own copy is
    /// needed: not before enough followers have answered. On a busy node it shares a sync with some
    /// other shard's entry before that.
    pub fn on_append(
        &mut self,
        cx: &Context,
        peers: &Peers,
        followers: &Followers,
        log: &Log,
        steered: Option<Pair>,
    ) -> Instant {
        let (now, pair) = (cx.now.instant, steered.or_else(|| followers.fastest(cx, peers, log)));
        self.uncommitted.push_back(InFlight { sent_at: now, pair, is_steered: steered.is_some() });
        let wait = pair.map_or(Duration::ZERO, |[.., slower]| peers.latency(cx, slower));
        now + wait.min(LATEST_OWN_SYNC)
    }

    /// The commit has reached an entry of this term.
    pub fn on_commit(&mut self, state: &PersistentState) {
        let still_uncommitted = (state.log().last_index().0 - state.commit().0) as usize;
        self.uncommitted.drain(..self.uncommitted.len() - still_uncommitted);
    }

    /// Who gets new entries now. Also sets the time at which that becomes everyone.
    pub fn recipients(
        &mut self,
        cx: &mut Context,
        peers: &Peers,
        followers: &Followers,
        state: &PersistentState,
        is_handing_over: bool,
    ) -> Recipients {
        let was_on_time = self.hedge_at.take().is_some();
        if !state.is_settled() || is_handing_over {
            return Recipients::Everyone;
        }
        let Some(&oldest) = self.uncommitted.front() else { return Recipients::Nobody };
        let Some(fastest) = followers.fastest(cx, peers, state.log()) else {
            return Recipients::Everyone;
        };
        let [.., slower] = oldest.steered_to().unwrap_or(fastest);
        let hedge_at = oldest.sent_at + peers.ack_timeout(cx, slower);
        if cx.now.instant >= hedge_at {
            cx.counters.late_commits += u64::from(was_on_time);
            return Recipients::Everyone;
        }
        self.hedge_at = Some(hedge_at);
        Recipients::Two(self.uncommitted.back().and_then(InFlight::steered_to).unwrap_or(fastest))
    }

    /// For an entry after the commit of a leader that serves. `None` if it is the open one.
    pub fn in_flight(&self, index: LogIndex, commit: LogIndex) -> Option<InFlight> {
        self.uncommitted.get((index.0 - commit.0 - 1) as usize).copied()
    }

    pub fn oldest_sent_at(&self) -> Option<Instant> {
        self.uncommitted.front().map(|oldest| oldest.sent_at)
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.hedge_at
    }

    /// `first` is the term's first entry.
    pub fn validate(&self, state: &PersistentState, first: LogIndex) {
        let uncommitted = state.log().last_index().next().0 - state.commit().next().max(first).0;
        assert_eq!(self.uncommitted.len() as u64, uncommitted, "one for each uncommitted entry");
    }
}

/// The three of the `able` followers that are best placed for the gateway, if it needs a spare one.
fn race_of_three(
    cx: &Context,
    gateway: SiteId,
    able: &[(Duration, NodeId)],
) -> Option<[NodeId; QUORUM]> {
    let way_by = |&(_, node): &(Duration, NodeId)| {
        let site = roster::site(&cx.map, node)?;
        let legs = [(gateway, cx.site()), (cx.site(), site), (site, gateway)];
        Some((legs.map(|(a, b)| cx.measured_rtt(a, b)).iter().sum::<Duration>() / 2, node))
    };
    let mut ways: SmallVec<[_; MEMBERS]> = able.iter().filter_map(way_by).collect();
    ways.sort_unstable();
    let best @ [_, (needed, _), (spare, _)] = *ways.first_chunk()?;
    (needed >= NO_TIME_TO_RETRY && spare < TOO_FAR_TO_HELP).then(|| best.map(|(_, node)| node))
}
