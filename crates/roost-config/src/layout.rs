//! Finds machines that hold more than one site.
//!
//! A shard keeps its five copies in five sites, and a write needs three. A machine with two sites,
//! lost along with a third site, can therefore take every copy of a write. One with three can alone.
//! New nodes that would share a machine are refused. Old ones are only reported, and keep running.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::future::join_all;
use tokio::time::timeout;

use super::{Addresses, ClusterConfig, Mode};

/// Long enough for the second name server to answer if the first is down.
const LOOKUP_PATIENCE: Duration = Duration::from_secs(6);

/// The host of a `host:port`, in one form however it was spelt.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum HostKey {
    Ip(IpAddr),
    Name(String),
}

impl HostKey {
    pub fn of(address: &str) -> Self {
        let host = host_of(address).trim_end_matches('.').to_ascii_lowercase();
        let host = if host == "localhost" { "127.0.0.1" } else { &host };
        match host.trim_matches(['[', ']']).parse::<IpAddr>() {
            Ok(ip) => Self::Ip(ip.to_canonical()),
            Err(_) => Self::Name(host.to_owned()),
        }
    }
}

/// Two nodes that have the same sign are on the same machine.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Sign {
    Loopback,
    Host(HostKey),
    BootId(String),
}

struct PlacedNode {
    /// `None` if it is yet to be added.
    name: Option<String>,
    site: String,
    address: String,
    signs: Vec<Sign>,
}

/// What is known of where a cluster's nodes run.
pub struct Layout {
    mode: Mode,
    nodes: Vec<PlacedNode>,
}

impl Layout {
    pub fn empty(mode: Mode) -> Self {
        Self { mode, nodes: Vec::new() }
    }

    /// Of the nodes that are not gone.
    pub fn of(config: &ClusterConfig) -> Self {
        let mut layout = Self::empty(config.mode);
        for node in config.nodes() {
            let info = config.map.node(node);
            let site = &config.map.site(info.site).name;
            layout.place(Some(info.name.clone()), site, config.addresses_of(node));
        }
        layout
    }

    pub fn add_new(&mut self, site: &str, addresses: &Addresses) {
        self.place(None, site, addresses);
    }

    /// Finds names of one address. A name that gives no answer is passed over, since a cluster may
    /// be founded before its names exist, or on a machine that cannot see them.
    pub async fn look_up_names(&mut self) {
        if self.is_for_trials() {
            return;
        }
        let look_up = async |node: &mut PlacedNode| {
            let lookup = timeout(LOOKUP_PATIENCE, roost_dns::SERVERS.resolve(&node.address));
            let Ok(Ok(found)) = lookup.await else { return };
            // A loopback answer holds only here, and says nothing of where peers find the node.
            let ips = found.iter().map(|it| it.ip().to_canonical()).filter(|ip| !ip.is_loopback());
            node.signs.extend(ips.map(|ip| Sign::Host(HostKey::Ip(ip))));
        };
        join_all(self.nodes.iter_mut().map(look_up)).await;
    }

    /// The kernel's boot id gives away a machine that has several addresses, or several containers.
    pub fn note_boot_id(&mut self, name: &str, boot_id: &str) {
        if let Some(node) = self.nodes.iter_mut().find(|it| it.name.as_deref() == Some(name)) {
            node.signs.push(Sign::BootId(boot_id.to_owned()));
        }
    }

    /// Fails if a new node would share a machine with another site.
    pub fn check_new(&self) -> Result<()> {
        let has_new = |group: &Vec<&PlacedNode>| group.iter().any(|node| node.name.is_none());
        match self.groups().into_iter().find(has_new) {
            None => Ok(()),
            Some(group) => bail!(
                "one machine would hold several sites: {}. Losing it, alone or with one other \
                 site, could lose acknowledged writes. Give each site machines of its own",
                describe(&group)
            ),
        }
    }

    /// Names the nodes of each machine that holds more than one site.
    pub fn shared_machines(&self) -> Vec<Vec<String>> {
        let names = |group: Vec<&PlacedNode>| group.iter().flat_map(|it| it.name.clone()).collect();
        self.groups().into_iter().map(names).collect()
    }

    fn place(&mut self, name: Option<String>, site: &str, addresses: &Addresses) {
        let sign = match HostKey::of(&addresses.peer) {
            HostKey::Ip(ip) if ip.is_loopback() => Sign::Loopback,
            host => Sign::Host(host),
        };
        let (site, address) = (site.to_owned(), addresses.peer.clone());
        self.nodes.push(PlacedNode { name, site, address, signs: vec![sign] });
    }

    /// Nobody takes a test bed, or a cluster that is wholly on loopback, for separate machines.
    fn is_for_trials(&self) -> bool {
        self.mode.is_open() || self.nodes.iter().all(|node| node.signs.contains(&Sign::Loopback))
    }

    /// The largest sets of nodes that have a sign in common and are not all of one site.
    fn groups(&self) -> Vec<Vec<&PlacedNode>> {
        if self.is_for_trials() {
            return Vec::new();
        }
        let mut by_sign: BTreeMap<&Sign, BTreeSet<usize>> = BTreeMap::new();
        for (index, node) in self.nodes.iter().enumerate() {
            for sign in &node.signs {
                by_sign.entry(sign).or_default().insert(index);
            }
        }
        let nodes = |set: &BTreeSet<usize>| Vec::from_iter(set.iter().map(|&it| &self.nodes[it]));
        let spans_sites = |set: &_| nodes(set).windows(2).any(|two| two[0].site != two[1].site);
        let sets: BTreeSet<_> = by_sign.into_values().filter(spans_sites).collect();
        let is_largest = |set: &&_| !sets.iter().any(|it| it != *set && it.is_superset(set));
        sets.iter().filter(is_largest).map(nodes).collect()
    }
}

fn describe(nodes: &[&PlacedNode]) -> String {
    let describe_one = |node: &&PlacedNode| {
        format!("{} at {}", node.name.as_ref().unwrap_or(&node.site), host_of(&node.address))
    };
    Vec::from_iter(nodes.iter().map(describe_one)).join(", ")
}

fn host_of(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _port)| host)
}
