//! What the layers on one thread of a node share. It holds no outputs: each layer keeps its own.
//!
//! A thread that leads shards has a [fork](Context::fork) of the node's, which it keeps up to date
//! with [`NodeView`]s.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use roost_api::runtime::{Classes, LONGEST_CHAIN};

use crate::background::{Limits, Scheduler};
use crate::cluster::{ClusterMap, Distances};
use crate::collections::Set;
use crate::ids::{ClusterId, Incarnation, NodeId, SiteId};
use crate::overwork::Overwork;
use crate::spreading::Spreading;
use crate::time::{ClusterClock, CopyMark, Instant, Now};
use crate::wire::objects::EntryStamp;
use crate::{Counters, KnownDeploy};

const SPARE_NETWORK_FOR: Duration = Duration::from_secs(5);

/// A write whose two round trips take this long misses 10 ms if it waits at each node. So it is worth
/// packets of its own, where a quicker one has time to spare and a slower one would gain little.
const TIGHT: Range<Duration> = Duration::from_millis(6)..Duration::from_millis(12);

pub struct Context {
    pub cluster: ClusterId,
    pub me: NodeId,
    pub incarnation: Incarnation,
    /// As [`clock`](Self::clock) last gave it.
    pub now: Now,
    pub clock: ClusterClock,
    pub map: Arc<ClusterMap>,
    pub classes: Arc<dyn Classes>,
    pub known_deploy: KnownDeploy,
    /// On the node's own thread: at least that of every entry that it has heard of, by any way.
    pub stamp: EntryStamp,
    /// Until then it may not know that a backup runs.
    pub has_heard_a_peer: bool,
    pub random: fastrand::Rng,
    pub counters: Counters,
    pub scheduler: Scheduler,
    /// When this node's network was last found full.
    pub congested_at: Option<Instant>,
    pub distances: Distances,
    pub overwork: Overwork,
    pub spreading: Spreading,
    /// The peers that only a long detour reaches, in either direction.
    pub far_round: Set<NodeId>,
    /// After this many turns, timers that set each other for now hold up no delete.
    pub longest_chain: u32,
}

/// The parts of a node's [`Context`] that change, as they were at one moment.
pub struct NodeView {
    map: Arc<ClusterMap>,
    /// Left out while the last copy is good.
    clock: Option<Box<ClusterClock>>,
    limits: Limits,
    congested_at: Option<Instant>,
    distances: Distances,
    overwork: Overwork,
    spreading: Spreading,
    far_round: Set<NodeId>,
    longest_chain: u32,
}

impl Context {
    pub fn new(
        me: NodeId,
        incarnation: Incarnation,
        now: Now,
        map: Arc<ClusterMap>,
        classes: Arc<dyn Classes>,
    ) -> Self {
        Self {
            cluster: ClusterId::default(),
            me,
            incarnation,
            now,
            clock: ClusterClock::new(me, now),
            map,
            classes,
            known_deploy: KnownDeploy::default(),
            stamp: EntryStamp::default(),
            has_heard_a_peer: false,
            random: fastrand::Rng::with_seed(incarnation.0 as u64),
            counters: Counters::default(),
            scheduler: Scheduler::default(),
            congested_at: None,
            distances: Distances::default(),
            overwork: Overwork::default(),
            spreading: Spreading::default(),
            far_round: Set::default(),
            longest_chain: LONGEST_CHAIN,
        }
    }

    /// For another thread, with random numbers and counters of its own. The scheduler stays one.
    pub fn fork(&mut self) -> Self {
        let (map, classes) = (Arc::clone(&self.map), Arc::clone(&self.classes));
        Self {
            cluster: self.cluster,
            clock: self.clock.clone(),
            known_deploy: self.known_deploy.clone(),
            random: self.random.fork(),
            scheduler: self.scheduler.clone(),
            ..Self::new(self.me, self.incarnation, self.now, map, classes)
        }
    }

    /// For the fork whose copy of the clock bears the mark.
    pub fn view(&self, clock: &mut CopyMark) -> NodeView {
        NodeView {
            map: Arc::clone(&self.map),
            clock: self.clock.copy_after(clock),
            limits: self.scheduler.limits,
            congested_at: self.congested_at,
            distances: self.distances.clone(),
            overwork: self.overwork.clone(),
            spreading: self.spreading.clone(),
            far_round: self.far_round.clone(),
            longest_chain: self.longest_chain,
        }
    }

    /// On a fork, which must then [advance](Self::advance) to a reading that is later than the view.
    pub fn follow(&mut self, view: NodeView) {
        view.clock.into_iter().for_each(|clock| self.clock.replace_with(*clock));
        self.map = view.map;
        self.scheduler.limits = view.limits;
        self.congested_at = view.congested_at;
        self.distances = view.distances;
        self.overwork = view.overwork;
        self.spreading = view.spreading;
        self.far_round = view.far_round;
        self.longest_chain = view.longest_chain;
    }

    /// Takes a new reading of the machine's clocks.
    pub fn advance(&mut self, machine: Now) {
        self.clock.advance(machine);
        self.now = self.clock.now();
    }

    /// Whether work that only saves time later should wait, since the network has lately been full.
    pub fn must_spare_network(&self) -> bool {
        self.congested_at.is_some_and(|at| self.now.instant - at < SPARE_NETWORK_FOR)
    }

    /// Whether its own work has lately made this node slow, so that it should not blame its health or
    /// its links.
    pub fn is_overworked(&self) -> bool {
        self.overwork.is_overworked(self.now.instant)
    }

    pub fn site(&self) -> SiteId {
        self.map.node(self.me).site
    }

    /// The round trip between two sites as it is now, round any slow link nearby.
    pub fn measured_rtt(&self, a: SiteId, b: SiteId) -> Duration {
        self.distances.rtt(&self.map, a, b)
    }

    /// Whether a write from the one site to an owner in the other is *tight*, with little of 10 ms left.
    pub fn is_tight(&self, gateway: SiteId, owner: SiteId) -> bool {
        let commit = self.distances.commit_rtt(&self.map, owner);
        TIGHT.contains(&(self.measured_rtt(gateway, owner) + commit))
    }
}
