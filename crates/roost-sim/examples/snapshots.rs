//! Counts what snapshot reads cost: in a flash on-sale, and for the owner of a widely read object.
//!
//! `cargo run --release -p roost-sim --example snapshots -- on-sale|far-reads`

use std::time::Duration;

use fastrand::Rng;
use roost_core::cluster::Topology;
use roost_core::ids::{NodeId, SiteId};
use roost_core::io::ClientId;
use roost_sim::{Ask, Call, Class, Object, Seed, Sim, ms, secs};

const WORLD_10: &str = include_str!("../../../topologies/world-10.json");
const WORLD_30: &str = include_str!("../../../topologies/world-30.json");
const WORLD_240: &str = include_str!("../../../topologies/world-240.json");

const WARM_UP: Duration = secs(3);
const MEASURED: Duration = secs(4);

/// The shape of `roost bench on-sale`, with registers for all classes.
const RATE_PER_SITE: f64 = 2000.0;
const OBJECTS_PER_SITE: f64 = 8000.0;
const SALE_OBJECTS_PER_SITE: usize = 400;
const BUSIEST: usize = 10;
const BUSIEST_SHARE: f64 = 0.2;
const OVERSEAS_SHARE: f64 = 0.1;
const WRITE_SHARE: f64 = 0.25;
const SNAPSHOT_SHARE: f64 = 0.8;

fn main() {
    match std::env::args().nth(1).as_deref() {
        Some("on-sale") => [WORLD_10, WORLD_30].into_iter().map(world).for_each(on_sale),
        Some("far-reads") => [1, 239].into_iter().for_each(|it| far_reads(world(WORLD_240), it)),
        _ => eprintln!("name one: on-sale or far-reads"),
    }
}

fn world(topology: &str) -> Sim {
    Sim::in_world(Seed(7), &Topology::parse(topology).expect("a valid world"), 1)
}

fn node_in(sim: &Sim, site: SiteId) -> NodeId {
    sim.map().site(site).nodes[0]
}

fn register(sim: &mut Sim, number: usize, home: SiteId) -> Object {
    let register = Object::new(Class::Register, &format!("{number}@{}", sim.map().site(home).name));
    sim.begin(node_in(sim, home), Ask::new(&register, Call::Put { value: 0 }));
    sim.run_for(ms(1) / 10);
    register
}

/// Has `request` called at random moments, `rate` times a second.
fn run(sim: &mut Sim, rate: f64, span: Duration, mut request: impl FnMut(&mut Sim, &mut Rng)) {
    let (end, mut random) = (sim.now() + span, Rng::with_seed(span.as_secs()));
    while sim.now() < end {
        request(sim, &mut random);
        sim.run_for(secs(1).mul_f64(-(1.0 - random.f64()).ln() / rate));
    }
}

fn per_second(count: u64) -> u64 {
    count / MEASURED.as_secs()
}

/// One register is written 200 times a second, and read 50 times in each of the farthest sites.
fn far_reads(mut sim: Sim, sites: usize) {
    let home = SiteId(0);
    let (register, owner) = (register(&mut sim, 0, home), node_in(&sim, home));
    let readers: Vec<_> = sim.map().site(home).nearest.iter().rev().take(sites).copied().collect();
    let (writes, reads) = (200.0, 50.0 * sites as f64);
    let request = |sim: &mut Sim, random: &mut Rng| {
        if random.f64() * (writes + reads) < writes {
            sim.begin(owner, Ask::new(&register, Call::Put { value: random.u64(..1 << 40) }));
        } else {
            let gateway = node_in(sim, readers[random.usize(..sites)]);
            sim.begin(gateway, Ask::new(&register, Call::Get).snapshot());
        }
    };
    let counts = |sim: &Sim| {
        let busiest = sim.nodes().map(|node| sim.packets_at(node)).collect::<Vec<_>>();
        (busiest, sim.packets_sent(), sim.total(|it| it.snapshot_reads_forwarded))
    };
    run(&mut sim, writes + reads, WARM_UP, request);
    let before = counts(&sim);
    run(&mut sim, writes + reads, MEASURED, request);
    let after = counts(&sim);
    let at = |node: NodeId| per_second(after.0[node.0 as usize] - before.0[node.0 as usize]);
    println!(
        "{sites} reading sites: {} packets/s at the owner, {} at the busiest other node, {} in \
         all; {} reads forwarded",
        at(owner),
        sim.others(&[owner]).into_iter().map(at).max().unwrap_or(0),
        per_second(after.1 - before.1),
        after.2 - before.2,
    );
}

/// The latencies of one kind of snapshot read.
#[derive(Default)]
struct Reads {
    waiting: Vec<(ClientId, Duration)>,
    latencies: Vec<Duration>,
}

impl Reads {
    fn collect(&mut self, sim: &mut Sim) {
        let ended = self.waiting.extract_if(.., |(client, _)| sim.poll(*client).is_some());
        let began: Vec<_> = ended.map(|(_, began)| began).collect();
        self.latencies.extend(began.into_iter().map(|began| sim.now() - began));
    }

    fn describe(&self) -> String {
        let count = self.latencies.len();
        let quick = self.latencies.iter().filter(|&&latency| latency < ms(1)).count();
        let mean = self.latencies.iter().sum::<Duration>() / count as u32;
        format!("{:.1}% within 1 ms, mean {mean:.2?}", 100.0 * quick as f64 / count as f64)
    }
}

/// Each site's buyers share one session, as they do in the load generator.
fn on_sale(mut sim: Sim) {
    let sites: Vec<_> = sim.map().site_ids().collect();
    let home = |rank: usize| sites[rank / 3 * 7 % sites.len()];
    let sale_objects = SALE_OBJECTS_PER_SITE * sites.len();
    let objects: Vec<_> = (0..2 * sale_objects).map(|n| register(&mut sim, n, home(n))).collect();
    let (rate, mut near, mut far) =
        (RATE_PER_SITE * sites.len() as f64, Reads::default(), Reads::default());
    let tail = OBJECTS_PER_SITE * sites.len() as f64 / BUSIEST as f64;
    let request = |sim: &mut Sim, random: &mut Rng, near: &mut Reads, far: &mut Reads| {
        let rank = match random.f64() < BUSIEST_SHARE {
            true => random.usize(..BUSIEST),
            false => (BUSIEST as f64 * tail.powf(random.f64())) as usize,
        };
        let is_cart = rank >= sale_objects;
        let rank = if is_cart { sale_objects + rank % sale_objects } else { rank };
        let is_overseas = !is_cart && random.f64() < OVERSEAS_SHARE;
        let fits = |&site: &SiteId| (sim.map().rtt(site, home(rank)) > ms(20)) == is_overseas;
        let crowd: Vec<_> = sites.iter().copied().filter(fits).collect();
        let site = if is_cart { home(rank) } else { crowd[random.usize(..crowd.len())] };
        let is_write = random.f64() < WRITE_SHARE;
        let call = if is_write { Call::Put { value: random.u64(..1 << 40) } } else { Call::Get };
        let ask = Ask { session: Some(site.0.into()), ..Ask::new(&objects[rank], call) };
        if is_write || is_cart || random.f64() >= SNAPSHOT_SHARE {
            sim.begin(node_in(sim, site), ask);
        } else {
            let reads = if is_overseas { &mut *far } else { &mut *near };
            reads.waiting.push((sim.begin(node_in(sim, site), ask.snapshot()), sim.now()));
        }
        [near, far].into_iter().for_each(|reads| reads.collect(sim));
    };
    let counts = |sim: &Sim| {
        let forwarded = sim.total(|it| it.snapshot_reads_forwarded);
        [sim.packets_sent(), sim.steps(), sim.total(|it| it.snapshot_reads_local), forwarded]
    };
    run(&mut sim, rate, WARM_UP, |sim, random| request(sim, random, &mut near, &mut far));
    let before = counts(&sim);
    (near, far) = Default::default();
    run(&mut sim, rate, MEASURED, |sim, random| request(sim, random, &mut near, &mut far));
    let [packets, steps, local, forwarded] =
        std::array::from_fn(|index| per_second(counts(&sim)[index] - before[index]));
    let census = |node| sim.core(node).expect("it is up").snapshots().census().whole_copies;
    println!(
        "On-sale in {} sites, each second: {packets} packets, {steps} wake-ups, {local} reads \
         local and {forwarded} forwarded; {} copies\n  near: {}\n  overseas: {}",
        sites.len(),
        sim.nodes().map(census).sum::<usize>(),
        near.describe(),
        far.describe(),
    );
}
