//! The on-sale's traffic and slow links, free of any machine's noise: how long requests take, what
//! the slowest wait for, and which packets they cost.
//!
//! `cargo run --profile sim -p roost-sim --example on_sale -- --help`

mod buyers;
mod packets;
mod spells;
mod waits;

use std::time::Duration;

use clap::Parser;
use roost_core::cluster::Topology;
use roost_core::collections::Map;
use roost_core::io::ClientId;
use roost_sim::{Seed, Sim, secs};

use crate::buyers::Buyers;
use crate::spells::Spells;
use crate::waits::{Question, Waits};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const WARM_UP: Duration = secs(3);
/// Packets are looked into for this long, after the timed part.
const TAPPED: Duration = secs(1);

#[derive(Parser)]
struct Options {
    /// Picks the file in topologies/
    #[arg(long, default_value_t = 30)]
    sites: usize,
    #[arg(long, default_value_t = 1)]
    nodes_per_site: u16,
    /// Requests a second [default: 2,000 for each node]
    #[arg(long)]
    rate: Option<f64>,
    #[arg(long, default_value_t = 600)]
    objects: usize,
    /// The percentage of links at 200 ms
    #[arg(long, default_value_t = 1.0)]
    slow_links: f64,
    /// Requests enter at their object's lane
    #[arg(long)]
    by_lane: bool,
    #[arg(long, default_value_t = 15)]
    seconds: u64,
    #[arg(long, default_value_t = 7)]
    seed: u64,
}

struct Sale {
    buyers: Buyers,
    spells: Spells,
    open: Map<ClientId, Question>,
}

fn main() {
    let options = Options::parse();
    let mut sim = start(&options);
    let mut random = fastrand::Rng::with_seed(options.seed);
    let buyers = Buyers::new(&mut sim, &options, random.fork());
    let spells = Spells::new(options.slow_links, buyers.busy_sites(), random);
    let mut sale = Sale { buyers, spells, open: Map::default() };

    sale.run_for(&mut sim, WARM_UP);
    sale.run_for(&mut sim, secs(options.seconds)).print();

    let (steps, mut writes) = (sim.steps(), 0);
    let tapped = sim.tap(|sim| writes = sale.run_for(sim, TAPPED).writes);
    println!("\n{:.2} wake-ups for each write", (sim.steps() - steps) as f64 / writes as f64);
    let owner = sim.owner(&sale.buyers.busiest().key).expect("nothing has failed");
    packets::print(&sim, &tapped, writes, owner);
    sim.finish();
}

fn start(options: &Options) -> Sim {
    let root = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
    let json = std::fs::read_to_string(format!("{root}/topologies/world-{}.json", options.sites));
    let world = Topology::parse(&json.expect("a world of that size")).expect("a valid world");
    let mut sim = Sim::cold(Seed(options.seed), &world, options.nodes_per_site);
    sim.set_checkpoint_bytes(32 << 20);
    sim.nodes().for_each(|id| sim.restart(id));
    sim.wait_until_healthy();
    sim
}

impl Sale {
    fn run_for(&mut self, sim: &mut Sim, span: Duration) -> Waits {
        let (end, mut waits) = (sim.now() + span, Waits::default());
        while sim.now() < end {
            self.spells.advance(sim);
            let (gateway, home, ask) = self.buyers.next(sim);
            let question = Question::new(sim, &self.spells, sim.site_of(gateway), home, &ask);
            self.open.insert(sim.begin(gateway, ask), question);
            let next = sim.now() + self.buyers.gap();
            while sim.run_until(next - sim.now(), |sim| sim.requests_in_flight() < self.open.len())
            {
                for (client, response) in sim.poll_all() {
                    let question = self.open.remove(&client).expect("it was asked");
                    waits.add(sim.now(), question, &response.expect("no gateway dies"));
                }
            }
        }
        waits
    }
}
