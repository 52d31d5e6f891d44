//! What one node spends on a new site, and the links that an idle one keeps, in each topology.
//!
//! `cargo run --profile sim -p roost-sim --example growth TOPOLOGY...`

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use roost_core::cluster::{ClusterMap, MapChange, Topology, TopologySite};
use roost_core::ids::{NodeId, SiteId};
use roost_sim::{Seed, Sim, secs};

fn main() {
    println!("sites  add site ms  add node ms  enlist ms  all paths ms  encode ms  links  most");
    for path in std::env::args().skip(1) {
        let text = std::fs::read_to_string(path).expect("the file can be read");
        let topology = Topology::parse(&text).expect("it is a topology");
        let (mut map, sites) = (ClusterMap::found(&topology, 1), topology.sites.len());
        let site = TopologySite { name: "new".into(), lat: 40.0, lon: -74.0 };
        let estimates = topology.sites.iter().map(|it| (site.estimate_rtt_ms(it) * 1e3) as u32);
        let changes = [
            MapChange::AddSite { rtt_micros: estimates.collect(), site },
            MapChange::AddNode { site: SiteId(sites as u16), absent: Vec::new() },
            MapChange::Enlist(NodeId(sites as u32)),
            MapChange::UseRelays,
        ];
        print!("{sites:>5}");
        for change in changes {
            print!("{:>13.1}", least_ms(|| map.clone().apply(&change)));
            map.apply(&change).expect("it fits");
        }
        print!("{:>11.1}", least_ms(|| serde_json::to_vec(&map)));
        let links = idle_links(&topology);
        println!(
            "{:>7}{:>6}",
            links.iter().sum::<usize>() / sites,
            links.iter().max().unwrap_or(&0)
        );
    }
}

/// For each node: how many it uses until every list has been fetched.
fn idle_links(topology: &Topology) -> Vec<usize> {
    let (mut sim, sites) = (Sim::cold(Seed(7), topology, 1), topology.sites.len());
    let mut peers = vec![BTreeSet::new(); sites];
    for _ in 0..sites / 20 + 5 {
        for packet in sim.tap(|sim| sim.run_for(secs(1))) {
            peers[packet.from.0 as usize].insert(packet.to);
            peers[packet.to.0 as usize].insert(packet.from);
        }
    }
    peers.iter().map(BTreeSet::len).collect()
}

fn least_ms<T>(work: impl Fn() -> T) -> f64 {
    let time = |_| {
        let began = Instant::now();
        std::hint::black_box(work());
        began.elapsed()
    };
    (0..9).map(time).min().unwrap_or(Duration::ZERO).as_secs_f64() * 1e3
}
