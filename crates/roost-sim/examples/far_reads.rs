//! Counts the packets that a widely read object costs its owner, for one reading site and for 239.
//!
//! `cargo run --profile sim -p roost-sim --example far_reads`

use std::time::Duration;

use fastrand::Rng;
use roost_core::ids::NodeId;
use roost_sim::{Ask, Call, Class, Object, Seed, Sim, first_sites, secs};

const WARM_UP: Duration = secs(3);
const MEASURED: Duration = secs(4);
const WRITES_PER_SECOND: f64 = 200.0;
/// In each reading site.
const READS_PER_SECOND: f64 = 50.0;

struct Audience {
    register: Object,
    owner: NodeId,
    readers: Vec<NodeId>,
    random: Rng,
}

fn main() {
    [1, 239].into_iter().for_each(measure);
}

fn measure(sites: usize) {
    let mut sim = Sim::in_world(Seed(7), &first_sites(240), 1);
    let mut audience = Audience::in_farthest(&sim, sites);
    let counts = |sim: &Sim| {
        let each: Vec<_> = sim.nodes().map(|node| sim.packets_at(node)).collect();
        (each, sim.packets_sent(), sim.total(|it| it.snapshot_reads_forwarded))
    };
    audience.run_for(&mut sim, WARM_UP);
    let before = counts(&sim);
    audience.run_for(&mut sim, MEASURED);
    let after = counts(&sim);
    let per_second = |count| count / MEASURED.as_secs();
    let at = |node: NodeId| per_second(after.0[node.0 as usize] - before.0[node.0 as usize]);
    println!(
        "{sites} reading sites: {} packets/s at the owner, {} at the busiest other node, {} in \
         all; {} reads forwarded",
        at(audience.owner),
        sim.others(&[audience.owner]).into_iter().map(at).max().unwrap_or(0),
        per_second(after.1 - before.1),
        after.2 - before.2,
    );
}

impl Audience {
    fn in_farthest(sim: &Sim, sites: usize) -> Self {
        let owner = sim.node("nyc1");
        let farthest = sim.map().site_of(owner).nearest.iter().rev().take(sites);
        Self {
            register: Object::new(Class::Register, "0@nyc1"),
            owner,
            readers: farthest.map(|&site| sim.map().site(site).nodes[0]).collect(),
            random: Rng::with_seed(7),
        }
    }

    fn run_for(&mut self, sim: &mut Sim, span: Duration) {
        let Self { register, owner, readers, random } = self;
        let rate = WRITES_PER_SECOND + READS_PER_SECOND * readers.len() as f64;
        let end = sim.now() + span;
        while sim.now() < end {
            if random.f64() * rate < WRITES_PER_SECOND {
                sim.begin(*owner, Ask::new(register, Call::Put { value: random.u64(..1 << 40) }));
            } else {
                let gateway = readers[random.usize(..readers.len())];
                sim.begin(gateway, Ask::new(register, Call::Get).snapshot());
            }
            sim.run_for(roost_sim::poisson_gap(random, rate));
        }
    }
}
