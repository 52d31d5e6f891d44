//! Whole clusters of the real [`roost_core::Node`] on one thread, in simulated time.
//!
//! Messages pass through the wire encoding and records through the log format. Only the network,
//! the disks and the clocks are made up, and a [`Seed`] decides all that they do. A broken promise
//! is a panic, whether a node, an invariant or the history check notices it.
//!
//! ```
//! use roost_sim::{Call, Class, Object, Reply, Seed, Sim, secs};
//!
//! let mut sim = Sim::new(Seed(7));
//! let price = Object::new(Class::Register, "price");
//! sim.call(sim.node("nyc1"), &price, Call::Put { value: 40 });
//! sim.crash_site(sim.site("nyc1"));
//! sim.run_for(secs(2));
//! assert_eq!(sim.call(sim.node("lon1"), &price, Call::Get), Some(Reply::Number(40)));
//! sim.finish();
//! ```

pub mod account;
mod ask;
mod audit;
mod backups;
pub mod calls;
mod clients;
mod clock;
mod cpu;
mod cue;
mod deadlines;
pub mod decoders;
mod departures;
mod deploys;
pub mod diarist;
mod dice;
mod errand;
mod event_queue;
mod faults;
mod finish;
mod flaws;
mod flood;
mod inspect;
mod invariants;
mod keeper_thread;
mod link;
mod local_reads;
mod lost_metros;
mod machine;
mod membership;
mod nemesis;
mod network;
mod on_call;
mod outages;
mod past_restores;
mod payments;
mod reboots;
mod restores;
mod resumes;
mod rewinds;
mod rival_restores;
mod run;
mod scenario;
mod shard_threads;
mod shipping;
mod strangers;
mod tally;
mod thin_quorums;
mod time_errors;
mod time_orders;
mod trace;
mod traffic;
mod transfers;
mod waivers;
mod wall_clocks;
mod watches;
mod world;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

pub use ask::{Ask, Object, object_key, plain_request};
pub use audit::{Task, diarist_key};
pub use backups::{Backup, Meanwhile};
pub use cpu::{CpuCosts, Work};
pub use cue::Cue;
pub use deadlines::run_deadlines;
pub use dice::{Dice, Seed, ms, poisson_gap, secs, us};
pub use errand::{ERRAND_LIFETIME, Errand, ErrandStep, Fate, WITNESS, Witness};
pub use faults::Hazards;
pub use flaws::Flaw;
pub use flood::Flood;
pub use link::Packet;
pub use lost_metros::{run_doubling, run_lost_metro, run_widening};
pub use nemesis::Nemesis;
pub use network::NetworkFaults;
pub use past_restores::run_past_restore;
pub use restores::run_restore;
pub use rewinds::{run_rewind, run_rewind_with_no_reboot};
pub use rival_restores::run_rival_restores;
pub use roost_check::{Call, Class, Reply, Seat};
use roost_core::cluster::{ClusterMap, Topology};
use roost_core::ids::NodeId;
use roost_core::io::ClientId;
use roost_core::storage::MemoryDisk;
use roost_sdk::runtime::Classes;
pub use run::{Summary, run_seeds};
pub use scenario::{run_hindered_outage, run_rush, run_seed, run_transfers};
pub use shipping::{ContinuousBackup, at_once};
pub use strangers::{Second, Strangers};
pub use tally::Tally;
pub use traffic::Traffic;
pub use transfers::{account_key, payment_request};
pub use waivers::run_waiver;
pub use world::{first_sites, metros};

use crate::machine::{Arrival, Machine};

/// How often the invariants are checked.
const PATROL_PERIOD: Duration = ms(200);

pub struct Sim {
    seed: Seed,
    dice: dice::Dice,
    /// True time since the start, which no node can see.
    now: Duration,
    events: event_queue::EventQueue<Event>,
    /// The newest. Each machine has its own copy.
    map: Arc<ClusterMap>,
    classes: Arc<dyn Classes>,
    /// Of that build, if a test installed it.
    lifespans: Option<roost_core::io::Lifespans>,
    /// When a node last started with other spans than it had.
    lifespans_set: roost_core::time::Timestamp,
    /// By node id.
    machines: Vec<Machine>,
    network: network::Network,
    hazards: Hazards,
    /// In each node.
    shard_threads: usize,
    /// How long each turn of these methods takes, beside its node's thread.
    slow_methods: BTreeMap<String, Duration>,
    blocked_methods: BTreeMap<NodeId, &'static str>,
    cpu_costs: Option<CpuCosts>,
    handler_time: Duration,
    /// Of all nodes, since it was last taken.
    work: Work,
    reboots: Option<reboots::Reboots>,
    outages: Option<outages::Outages>,
    time_errors: time_errors::TimeErrors,
    standby: time_orders::Standby,
    clients: clients::Clients,
    watches: BTreeMap<ClientId, watches::Watching>,
    /// Each with the node that it reached.
    pub broadcasts: Vec<(NodeId, roost_core::io::Broadcast)>,
    audit: audit::Audit,
    payments: payments::Payments,
    invariants: invariants::Invariants,
    tally: Tally,
    last_stepped: NodeId,
    steps: u64,
    packets: u64,
    bytes_sent: u64,
    /// Every packet sent since [`Sim::tap`].
    tapped: Option<Vec<Packet>>,
    /// How much log makes a checkpoint due.
    checkpoint_bytes: usize,
    widenings: BTreeMap<NodeId, roost_core::shard::Widening>,
    /// The shards that a partial export goes without.
    unexported: std::collections::BTreeSet<roost_core::ids::ShardId>,
}

enum Event {
    /// With a `life`, it is for that start of the node only.
    Arrive {
        to: NodeId,
        life: Option<u32>,
        arrival: Arrival,
    },
    /// The same by a far link, where it waits for the beat.
    ArriveFromAfar {
        to: NodeId,
        life: Option<u32>,
        arrival: Arrival,
    },
    Wake(NodeId),
    WakeShardThread(NodeId, usize),
    Written(NodeId),
    WakeReader(NodeId),
    RunKeeperJob(NodeId),
    /// The node fetches the newest map.
    MapNews(NodeId),
    Patrol,
}

impl Sim {
    /// A healthy cluster with one node in each of `nyc1` to `nyc5` and `lon1` to `lon5`.
    pub fn new(seed: Seed) -> Self {
        Self::in_world(seed, &metros(&[5, 5]), 1)
    }

    pub fn in_world(seed: Seed, topology: &Topology, nodes_per_site: u16) -> Self {
        let mut sim = Self::cold(seed, topology, nodes_per_site);
        sim.wait_until_healthy();
        sim
    }

    /// A cluster whose nodes have only just started, for the first time. They run all inline.
    pub fn cold(seed: Seed, topology: &Topology, nodes_per_site: u16) -> Self {
        Self::threaded(seed, topology, nodes_per_site, 0)
    }

    /// As [`Self::cold`], with this many shard threads in each node.
    pub fn threaded(seed: Seed, topology: &Topology, nodes_per_site: u16, threads: usize) -> Self {
        Self::founded_at(Duration::ZERO, seed, ClusterMap::found(topology, nodes_per_site), threads)
    }

    /// As [`Self::threaded`], with wide shards if it has three metros, as `roost init` founds it.
    pub fn wide(seed: Seed, topology: &Topology, nodes_per_site: u16, threads: usize) -> Self {
        let map = ClusterMap::found(topology, nodes_per_site).founded_wide();
        Self::founded_at(Duration::ZERO, seed, map, threads)
    }

    /// A cluster none of whose nodes has heard of `finish-upgrade`.
    pub fn before_finish_upgrade(seed: Seed, topology: &Topology) -> Self {
        let mut map = ClusterMap::found(topology, 1);
        map.wire_version = roost_core::codec::OLDEST_WIRE_VERSION;
        let mut sim = Self::founded_at(Duration::ZERO, seed, map, 0);
        sim.wait_until_healthy();
        sim
    }

    /// A cluster of release 0.4.0 whose folders have been upgraded, before `finish-upgrade`.
    pub fn after_skip(seed: Seed, topology: &Topology) -> Self {
        let mut map = ClusterMap::found(topology, 1);
        map.wire_version = 7;
        map.skip_to_oldest_wire_version();
        let mut sim = Self::founded_at(Duration::ZERO, seed, map, 0);
        sim.wait_until_healthy();
        sim
    }

    /// Ends this cluster. After `wait`, another is founded with the same payment server.
    pub fn into_successor(mut self, topology: &Topology, wait: Duration) -> Self {
        let map = ClusterMap::found(topology, 1);
        let mut next =
            Self::founded_at(self.now + wait, Seed(self.dice.u64(..)), map, self.shard_threads);
        next.payments = std::mem::take(&mut self.payments);
        next.wait_until_healthy();
        next
    }

    /// Another cluster that begins now, and has a payment server of its own.
    fn found_another(&mut self, topology: &Topology) -> Self {
        let map = ClusterMap::found(topology, 1);
        let mut other =
            Self::founded_at(self.now, Seed(self.dice.u64(..)), map, self.shard_threads);
        other.wait_until_healthy();
        other
    }

    fn founded_at(now: Duration, seed: Seed, map: ClusterMap, shard_threads: usize) -> Self {
        trace::init();
        let map = Arc::new(map);
        let machine = |_| Machine::new(map.clone(), founding_disk());
        let mut sim = Self {
            seed,
            dice: dice::Dice::new(seed),
            now,
            events: event_queue::EventQueue::new(),
            classes: Arc::new(
                larkspur::app()
                    .with_class::<diarist::Diarist>()
                    .with_class::<account::Account>()
                    .with_class::<Errand>()
                    .with_class::<Witness>(),
            ),
            lifespans: None,
            lifespans_set: Default::default(),
            machines: map.nodes.iter().map(machine).collect(),
            map,
            network: Default::default(),
            hazards: Default::default(),
            shard_threads,
            slow_methods: BTreeMap::new(),
            blocked_methods: BTreeMap::new(),
            cpu_costs: None,
            handler_time: Duration::ZERO,
            work: Work::default(),
            time_errors: Default::default(),
            standby: Default::default(),
            reboots: None,
            outages: None,
            clients: Default::default(),
            watches: Default::default(),
            broadcasts: Vec::new(),
            audit: Default::default(),
            payments: Default::default(),
            invariants: Default::default(),
            tally: Default::default(),
            last_stepped: NodeId(0),
            steps: 0,
            packets: 0,
            bytes_sent: 0,
            tapped: None,
            widenings: BTreeMap::new(),
            unexported: Default::default(),
            checkpoint_bytes: 1 << (11 + seed.0 % 8),
        };
        sim.nodes().for_each(|id| sim.start(id));
        sim.events.plan(now + PATROL_PERIOD, Event::Patrol);
        sim
    }

    pub fn now(&self) -> Duration {
        self.now
    }

    pub fn payments(&self) -> &payments::Payments {
        &self.payments
    }

    pub fn run_for(&mut self, span: Duration) {
        self.run_until(span, |_| false);
    }

    /// Runs until `done`, which is asked after every event, or for `limit`. Says whether it is.
    pub fn run_until(&mut self, limit: Duration, mut done: impl FnMut(&Self) -> bool) -> bool {
        let end = self.now + limit;
        while !done(self) {
            let next = self.events.next_until(end);
            self.now = next.as_ref().map_or(end, |(at, _)| *at);
            trace::enter(self.now, None);
            match next {
                Some((_, event)) => self.happen(event),
                None => return false,
            }
            self.look_for_outages();
        }
        true
    }

    fn happen(&mut self, event: Event) {
        match event {
            Event::Arrive { to, life, arrival } => {
                if life.is_none_or(|life| life == self.machines[to.0 as usize].life)
                    && let Some(arrival) = self.unless_read_locally(to, arrival)
                {
                    self.deliver(to, arrival);
                }
            }
            Event::ArriveFromAfar { to, life, arrival } => {
                let at = self.network.next_beat(to, self.now);
                self.events.plan(at, Event::Arrive { to, life, arrival });
            }
            Event::Wake(id) => self.on_wake(id),
            Event::WakeShardThread(id, at) => self.on_shard_thread_due(id, at),
            Event::WakeReader(id) => self.on_reader_due(id),
            Event::RunKeeperJob(id) => self.run_keeper_job(id),
            Event::Written(id) => self.finish_writing(id),
            Event::MapNews(id) => self.fetch_map(id),
            Event::Patrol => {
                self.assert_invariants();
                self.attend_to_standby();
                self.events.plan(self.now + PATROL_PERIOD, Event::Patrol);
            }
        }
    }
}

impl Drop for Sim {
    fn drop(&mut self) {
        if std::thread::panicking() {
            tracing::error!("{}{}", self.describe_shards(), self.describe_clocks());
            eprintln!("{:?} failed at {}", self.seed, trace::place().trim());
        }
    }
}

fn founding_disk() -> MemoryDisk {
    MemoryDisk::founded(roost_core::shard::founding_preamble())
}
