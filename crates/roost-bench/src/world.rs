//! The cluster under test: its sites, the round trips between them, and the way in at each.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use foldhash::HashMap;
use roost_client::{Builder, Client, Cluster, Node, Target};
use roost_core::cluster::Topology;
use serde::Deserialize;

use crate::language::Language;

/// A position among the world's sites.
pub type Site = usize;

/// The longest path that counts as near.
const NEAR_PATH_MS: f64 = 7.0;
/// The shortest round trip that counts as another continent.
const OVERSEAS_MS: f64 = 60.0;
/// How many gateways a client knows: enough to outlast the loss of several sites.
const GATEWAYS: usize = 16;

/// Who is how far from whom.
pub struct Geography {
    names: Vec<String>,
    by_name: HashMap<String, Site>,
    rtt_ms: Vec<Vec<f64>>,
    /// The least round trips, directly or through one other site.
    relayed_ms: Vec<Vec<f64>>,
    /// For each site, the others from nearest to farthest.
    neighbours: Vec<Vec<Site>>,
}

impl Geography {
    /// Keeps only the sites that `has_nodes`.
    pub fn new(topology: &Topology, has_nodes: impl Fn(&str) -> bool) -> Result<Self> {
        let all = topology.sites.iter().enumerate();
        let (kept, names): (Vec<_>, Vec<_>) = all
            .filter(|(_, site)| has_nodes(&site.name))
            .map(|(at, it)| (at, it.name.clone()))
            .unzip();
        ensure!(names.len() >= 3, "the cluster has nodes in only {} sites", names.len());
        let row = |&from: &usize| kept.iter().map(|&to| topology.rtt_ms[from][to]).collect();
        let rtt_ms: Vec<Vec<f64>> = kept.iter().map(row).collect();
        let by_distance = |from: Site| {
            let mut others: Vec<_> = (0..names.len()).filter(|&other| other != from).collect();
            others.sort_by(|&a, &b| rtt_ms[from][a].total_cmp(&rtt_ms[from][b]));
            others
        };
        let neighbours = (0..names.len()).map(by_distance).collect();
        let by_name = names.iter().cloned().zip(0..).collect();
        let relayed = |from: &Vec<f64>, to: &Vec<f64>| {
            from.iter().zip(to).map(|(there, on)| there + on).fold(f64::INFINITY, f64::min)
        };
        let row = |from| rtt_ms.iter().map(|to| relayed(from, to)).collect();
        let relayed_ms = rtt_ms.iter().map(row).collect();
        Ok(Self { names, by_name, rtt_ms, relayed_ms, neighbours })
    }

    pub fn sites(&self) -> std::ops::Range<Site> {
        0..self.names.len()
    }

    pub fn name(&self, site: Site) -> &str {
        &self.names[site]
    }

    pub fn site(&self, name: &str) -> Option<Site> {
        self.by_name.get(name).copied()
    }

    /// Like [`Self::site`], for a name that a user typed.
    pub fn named(&self, name: &str) -> Result<Site> {
        self.site(name).with_context(|| format!("the cluster has no site named {name:?}"))
    }

    pub fn rtt_ms(&self, a: Site, b: Site) -> f64 {
        self.rtt_ms[a][b]
    }

    pub fn relayed_ms(&self, a: Site, b: Site) -> f64 {
        self.relayed_ms[a][b]
    }

    /// The other sites, from nearest to farthest.
    pub fn neighbours(&self, site: Site) -> &[Site] {
        &self.neighbours[site]
    }

    /// The least that a durable write can take: to the owner, and on to its second-nearest site.
    pub fn path_ms(&self, client: Site, owner: Site) -> f64 {
        self.rtt_ms(client, owner) + self.rtt_ms(owner, self.neighbours[owner][1])
    }

    pub fn is_near(&self, client: Site, owner: Site) -> bool {
        self.path_ms(client, owner) <= NEAR_PATH_MS
    }

    /// `home`, and the sites whose clients are near an object there.
    pub fn metro(&self, home: Site) -> Vec<Site> {
        self.sites().filter(|&site| site == home || self.is_near(site, home)).collect()
    }

    pub fn is_overseas(&self, a: Site, b: Site) -> bool {
        self.rtt_ms(a, b) >= OVERSEAS_MS
    }

    /// The sites on other continents than `home`, or the farthest site if there are none.
    pub fn overseas(&self, home: Site) -> &[Site] {
        let others = self.neighbours(home);
        let first = others.partition_point(|&site| !self.is_overseas(home, site));
        &others[first.min(others.len() - 1)..]
    }

    /// Every site in a random order, those in metros that can hold a whole shard first.
    pub fn homes(&self, rng: &mut fastrand::Rng) -> Vec<Site> {
        let mut homes: Vec<_> = self.sites().collect();
        rng.shuffle(&mut homes);
        homes.sort_by_cached_key(|&home| self.metro(home).len() < roost_core::cluster::MEMBERS);
        homes
    }
}

pub struct World {
    pub map: Geography,
    pub cluster: Cluster,
    pub language: Language,
    nodes_by_site: Vec<Vec<Node>>,
}

impl World {
    pub async fn discover(target: &Target) -> Result<Self> {
        #[derive(Deserialize)]
        struct Description {
            topology: Topology,
        }
        let cluster = target.discover().await?;
        let Description { topology } = cluster.describe().await?;
        let nodes_in = |site: &str| -> Vec<Node> {
            cluster.nodes.iter().filter(|node| node.site == site).cloned().collect()
        };
        let map = Geography::new(&topology, |site| !nodes_in(site).is_empty())?;
        let nodes_by_site = map.sites().map(|site| nodes_in(map.name(site))).collect();
        Ok(Self { map, cluster, language: Language::default(), nodes_by_site })
    }

    pub fn nodes_in(&self, site: Site) -> &[Node] {
        &self.nodes_by_site[site]
    }

    /// The positions of a site's nodes among the cluster's.
    pub fn node_numbers_in(&self, site: Site) -> Vec<usize> {
        let nodes = self.cluster.nodes.iter().enumerate();
        nodes.filter(|(_, node)| node.site == self.map.name(site)).map(|(at, _)| at).collect()
    }

    /// A client for each node, in the cluster's order, that asks only that node and only once.
    pub fn client_of_each_node(&self, patience: Duration) -> Result<Vec<Client>> {
        let builders = self.cluster.nodes.iter().map(|node| self.cluster.client_of([node]));
        builders.map(|it| Ok(it.patience(patience).without_retries().build()?)).collect()
    }

    /// The `nth` client of `site`. Clients spread over the site's nodes, and fail over to the
    /// nearest others.
    pub fn client_in(&self, site: Site, nth: usize) -> Builder {
        let sites = std::iter::once(&site).chain(self.map.neighbours(site));
        let nodes = sites.flat_map(|&site| {
            let nodes = self.nodes_in(site);
            nodes.iter().cycle().skip(nth % nodes.len()).take(nodes.len())
        });
        self.cluster.client_of(nodes.take(GATEWAYS))
    }
}

#[cfg(test)]
impl World {
    pub fn without_nodes() -> Self {
        let cluster = serde_json::from_str(r#"{"nodes": []}"#).unwrap();
        Self {
            map: Geography::two_metros(),
            cluster,
            language: Language::default(),
            nodes_by_site: Vec::new(),
        }
    }
}

#[cfg(test)]
impl Geography {
    /// Five sites around New York, then five around London.
    pub fn two_metros() -> Self {
        let json = include_str!("../../../topologies/world-10.json");
        Self::new(&serde_json::from_str(json).unwrap(), |_| true).unwrap()
    }
}

/// One of `items`, which must not be empty.
pub fn pick<T: Copy>(items: &[T], rng: &mut fastrand::Rng) -> T {
    items[rng.usize(..items.len())]
}
