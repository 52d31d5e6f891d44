//! Topologies: made-up metros with oceans between them, and parts of a bundled world.

use roost_core::cluster::{Topology, TopologySite};

const METROS: [&str; 6] = ["nyc", "lon", "sin", "gru", "syd", "jnb"];

/// A world with so many sites in each metro. They are named `nyc1`, `nyc2`, `lon1`, and so on
/// through `sin`, `gru`, `syd` and `jnb`.
pub fn metros(sizes: &[usize]) -> Topology {
    let places: Vec<(usize, usize)> = (sizes.iter().enumerate())
        .flat_map(|(metro, size)| (0..*size).map(move |site| (metro, site)))
        .collect();
    let site = |&(metro, site): &(usize, usize)| TopologySite {
        name: format!("{}{}", METROS[metro], site + 1),
        lat: site as f64,
        lon: metro as f64 * 30.0,
    };
    let row = |from| places.iter().map(|to| rtt_ms(from, *to)).collect();
    Topology {
        sites: places.iter().map(site).collect(),
        rtt_ms: places.iter().copied().map(row).collect(),
    }
}

/// So many of the 240 sites of the largest bundled world.
pub fn first_sites(count: usize) -> Topology {
    let world = include_str!("../../../topologies/world-240.json");
    let mut world = Topology::parse(world).expect("a valid world");
    world.sites.truncate(count);
    world.rtt_ms.truncate(count);
    world.rtt_ms.iter_mut().for_each(|row| row.truncate(count));
    world
}

fn rtt_ms(from: (usize, usize), to: (usize, usize)) -> f64 {
    let within = from.1.abs_diff(to.1) as f64 * 0.4;
    match from.0.abs_diff(to.0) {
        0 if from == to => 0.0,
        0 => 1.0 + within,
        oceans => 40.0 + 35.0 * oceans as f64 + within,
    }
}
