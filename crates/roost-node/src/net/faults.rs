//! Emulated distance and faults. Outside `roost dev` and a test bed there is neither.

use std::collections::BTreeMap;
use std::path::Path as FilePath;
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, io};

use foldhash::HashSet;
use roost_config::NodeFolder;
use roost_core::cluster::{ClusterMap, Noise};
use roost_core::ids::NodeId;
use roost_core::time::Timestamp;
use serde::{Deserialize, Serialize};

use crate::clock;

const MAX_SLOW_RTT_MS: f64 = 60_000.0;
/// Fifty years, which keeps a shifted clock after 1970.
const MAX_CLOCK_OFFSET_MS: u64 = 50 * 365 * 86_400_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Faults {
    pub partition: Option<Partition>,
    pub slow: Option<Slow>,
    pub noise: Option<Noise>,
    /// How many milliseconds each named node's wall clock is ahead of its machine's.
    #[serde(default)]
    pub clocks: BTreeMap<String, i64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Partition {
    pub from: Vec<String>,
    pub to: Vec<String>,
    #[serde(default)]
    pub one_way: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Slow {
    pub links: Vec<(String, String)>,
    #[serde(default = "Slow::default_rtt_ms")]
    pub rtt_ms: f64,
}

impl Slow {
    fn default_rtt_ms() -> f64 {
        200.0
    }
}

/// What is emulated between this node and one peer.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Path {
    pub rtt: Duration,
    pub noise: Noise,
    pub loses_sent: bool,
    pub loses_received: bool,
}

impl Faults {
    /// A part that `change` leaves out stays as it is.
    pub fn apply(&mut self, change: Self) {
        self.partition = change.partition.or(self.partition.take());
        self.slow = change.slow.or(self.slow.take());
        self.noise = change.noise.or(self.noise);
        self.clocks.extend(change.clocks);
        self.clocks.retain(|_, offset_ms| *offset_ms != 0);
    }

    pub fn check(&self, map: &ClusterMap) -> Result<(), String> {
        let cut = self.partition.iter().flat_map(|cut| cut.from.iter().chain(&cut.to));
        let slow = self.slow.iter().flat_map(|slow| &slow.links).flat_map(|(a, b)| [a, b]);
        let known: HashSet<_> = map.sites.iter().map(|site| &site.name).collect();
        if let Some(name) = cut.chain(slow).find(|name| !known.contains(name)) {
            return Err(format!("there is no site named {name:?}"));
        }
        if self.slow.as_ref().is_some_and(|slow| !(0.0..=MAX_SLOW_RTT_MS).contains(&slow.rtt_ms)) {
            return Err(format!("rtt_ms must be from 0 to {MAX_SLOW_RTT_MS}"));
        }
        if let Some(name) = self.clocks.keys().find(|name| map.node_named(name).is_none()) {
            return Err(format!("there is no node named {name:?}"));
        }
        if self.clocks.values().any(|offset_ms| offset_ms.unsigned_abs() > MAX_CLOCK_OFFSET_MS) {
            return Err(format!("a clock can be shifted by {MAX_CLOCK_OFFSET_MS} ms at most"));
        }
        self.noise.map_or(Ok(()), Noise::check)
    }

    /// Puts the fault of this node's clock into effect.
    pub(crate) fn shift_clock(&self, folder: &NodeFolder) {
        let offset_ms = self.clocks.get(&folder.settings.name);
        let is_open = folder.config().mode.is_open();
        clock::shift_wall(offset_ms.copied().filter(|_| is_open).unwrap_or(0));
    }

    /// The faults of links, without the slow ones that do not touch `site`, which are most.
    pub fn at(&self, site: &str) -> Self {
        let slow = self.slow.as_ref().map(|Slow { links, rtt_ms }| {
            let links = links.iter().filter(|(a, b)| a == site || b == site).cloned().collect();
            Slow { links, rtt_ms: *rtt_ms }
        });
        Self { partition: self.partition.clone(), slow, noise: self.noise, ..Self::default() }
    }

    pub fn path(&self, map: &ClusterMap, me: NodeId, peer: NodeId) -> Path {
        let Some(peer) = map.find_node(peer) else { return Path::default() };
        let my_site = map.node(me).site;
        let (here, there) = (&map.site(my_site).name, &map.site(peer.site).name);
        let is_this =
            |(a, b): &(String, String)| (a, b) == (here, there) || (b, a) == (here, there);
        let slow = self.slow.as_ref().filter(|slow| slow.links.iter().any(is_this));
        let slow_rtt = slow.and_then(|slow| Duration::try_from_secs_f64(slow.rtt_ms / 1e3).ok());
        let cuts = |from, to| self.partition.as_ref().is_some_and(|cut| cut.cuts(from, to));
        Path {
            rtt: map.direct_rtt(my_site, peer.site).max(slow_rtt.unwrap_or_default()),
            noise: self.noise.unwrap_or_default(),
            loses_sent: cuts(here, there),
            loses_received: cuts(there, here),
        }
    }
}

impl Partition {
    fn cuts(&self, sender: &String, receiver: &String) -> bool {
        let leads = |a, b| self.from.contains(a) && self.to.contains(b);
        sender != receiver && (leads(sender, receiver) || !self.one_way && leads(receiver, sender))
    }
}

/// The faults in force on one node. Peers exchange these as they connect, so that a node which was
/// down for a change has it before its first message.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FaultsInForce {
    pub faults: Faults,
    pub set_at: Timestamp,
    /// A node that has been told since it started or resumed missed nothing, whatever the clocks say.
    #[serde(skip)]
    pub told: bool,
    /// Until it meets its first peer: when its saved faults were set, and the changes since. A change
    /// leaves out most parts, so it does not make up for what the node missed while it was down.
    #[serde(skip)]
    alone: Option<(Timestamp, Vec<Faults>)>,
}

impl FaultsInForce {
    /// Those that a node starts with. Its clock is shifted before anything reads it.
    pub fn resume(folder: &NodeFolder) -> anyhow::Result<Self> {
        if !folder.config().mode.is_open() {
            return Ok(Self::default());
        }
        let saved = Self::load(&folder.faults_path())?;
        saved.faults.shift_clock(folder);
        Ok(Self { alone: Some((saved.set_at, Vec::new())), ..saved })
    }

    pub fn load(file: &FilePath) -> anyhow::Result<Self> {
        let text = match fs::read(file) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Self::default()),
            text => text?,
        };
        let Ok(faults) = serde_json::from_slice(&text) else {
            tracing::warn!(?file, "the saved faults are torn, so the peers' will be taken");
            return Ok(Self::default());
        };
        let modified = fs::metadata(file)?.modified()?.duration_since(UNIX_EPOCH)?;
        Ok(Self { faults, set_at: Timestamp(0) + modified, ..Self::default() })
    }

    pub fn change(&mut self, change: Faults) {
        self.alone.iter_mut().for_each(|(_, changes)| changes.push(change.clone()));
        self.faults.apply(change);
        (self.set_at, self.told) = (clock::unshifted_wall(), true);
    }

    /// Returns whether the peer's faults replaced ours.
    pub fn hear(&mut self, peers: &Self) -> bool {
        let unsure = self.alone.take().or_else(|| (!self.told).then(|| (self.set_at, Vec::new())));
        let Some((sure_until, changes)) = unsure else { return false };
        let missed = peers.set_at > sure_until;
        if missed {
            (self.faults, self.set_at) = (peers.faults.clone(), peers.set_at);
            changes.into_iter().for_each(|change| self.change(change));
        }
        missed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_that_comes_before_any_peer_does_not_hide_a_missed_one() {
        let cut = Partition { from: vec!["a".into()], to: vec!["b".into()], one_way: false };
        let mut restarted = FaultsInForce {
            faults: Faults { partition: Some(cut), ..Faults::default() },
            alone: Some((Timestamp(1), Vec::new())),
            ..FaultsInForce::default()
        };
        let shift = Faults { clocks: [("a-0".into(), 5)].into(), ..Faults::default() };
        restarted.change(shift.clone());
        assert!(
            restarted.hear(&FaultsInForce { set_at: Timestamp(2), ..FaultsInForce::default() })
        );
        assert_eq!(restarted.faults, shift);
    }
}
