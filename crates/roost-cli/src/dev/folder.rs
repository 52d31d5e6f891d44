//! A dev cluster's folder: founded on the first run, and resumed with its data on later ones.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use roost_config::{CONFIG_FILE, ClusterConfig, FAULTS_FILE, Mode, Settings, files};
use roost_core::cluster::{ClusterMap, Topology};
use serde::{Deserialize, Serialize};

use super::Args;
use super::ports::Ports;
use crate::operator::Operator;
use crate::{founding, listing};

/// Written last, so a folder that has it was founded whole.
const SHAPE_FILE: &str = "dev.json";

#[derive(Serialize, Deserialize)]
struct Shape {
    topology: Topology,
    nodes_per_site: u16,
}

/// Leaves every node's folder ready to start on `ports`, and no `cluster.json`.
pub fn prepare(
    dir: &Path,
    args: &Args,
    topology: Option<Topology>,
    ports: &mut Ports,
) -> Result<ClusterConfig> {
    if !dir.join(SHAPE_FILE).try_exists()? {
        return found(dir, args, topology, ports);
    }
    remove_if_present(&dir.join(listing::FILE))?;
    require_same_shape(dir, args, topology)?;
    resume(dir, args.port, ports)
}

fn found(
    dir: &Path,
    args: &Args,
    topology: Option<Topology>,
    ports: &mut Ports,
) -> Result<ClusterConfig> {
    let default = || Topology::parse(include_str!("world-10.json"));
    let topology = topology.map_or_else(default, Ok)?;
    let shape = Shape { topology, nodes_per_site: args.nodes_per_site.unwrap_or(1) };
    let map = ClusterMap::found(&shape.topology, shape.nodes_per_site);
    let addresses = ports.fresh(args.port, map.nodes.len())?;
    let config = founding::found(dir, Mode::Dev, map, addresses)?;
    // Not before founding, which refuses the folder of a real cluster and must leave it whole.
    remove_if_present(&dir.join(listing::FILE))?;
    files::write(&dir.join(SHAPE_FILE), serde_json::to_vec(&shape)?)?;
    Ok(config)
}

/// An option that is left out agrees with whatever the cluster was founded with.
fn require_same_shape(dir: &Path, args: &Args, topology: Option<Topology>) -> Result<()> {
    const ADVICE: &str = "name another --dir, or delete it";
    let shape: Shape = serde_json::from_str(&files::read_text(&dir.join(SHAPE_FILE))?)?;
    let (dir, founded) = (dir.display(), shape.nodes_per_site);
    ensure!(
        topology.is_none_or(|topology| topology == shape.topology),
        "{dir} holds a cluster with another topology; {ADVICE}"
    );
    ensure!(
        args.nodes_per_site.is_none_or(|asked| asked == founded),
        "{dir} holds a cluster with --nodes-per-site {founded}; {ADVICE}"
    );
    Ok(())
}

fn resume(dir: &Path, first_port: Option<u16>, ports: &mut Ports) -> Result<ClusterConfig> {
    let mut config = merged_config(dir)?;
    config.addresses = ports.again(first_port, &config.addresses)?;
    finish_adding(dir, &config)?;
    founding::in_parallel(&config, |node| {
        let folder = dir.join(&config.map.node(node).name);
        let _no_node_runs = files::lock_folder(&folder)?;
        remove_if_present(&folder.join(FAULTS_FILE))?;
        let old = Settings::load(&folder)?;
        let (listen, peer_listen) = founding::listeners(config.addresses_of(node))?;
        let new = Settings { listen, peer_listen, ..old.clone() };
        if new == old { Ok(()) } else { new.save(&folder) }
    })?;
    founding::share_config(dir, &config)?;
    Ok(config)
}

/// Writes the folders that an interrupted `roost add` did not. A folder gets its configuration
/// last, and no node can have run without one.
fn finish_adding(dir: &Path, config: &ClusterConfig) -> Result<()> {
    for node in config.nodes().filter(|&node| config.map.is_joining(node)) {
        let folder = dir.join(&config.map.node(node).name);
        if folder.join(CONFIG_FILE).try_exists()? {
            continue;
        }
        if folder.try_exists()? {
            fs::remove_dir_all(&folder)
                .with_context(|| format!("cannot remove {}", folder.display()))?;
        }
        let identity = Operator::of(dir).authority()?.issue(config, node)?;
        founding::write_node(&folder, config, node, &identity)?;
    }
    Ok(())
}

/// All that any node in `dir` had heard when it stopped.
fn merged_config(dir: &Path) -> Result<ClusterConfig> {
    let mut merged: Option<(ClusterConfig, Vec<u8>)> = None;
    for entry in fs::read_dir(dir)? {
        let path = entry?.path().join(CONFIG_FILE);
        // Most are the same, and comparing is far cheaper than parsing.
        let Ok(bytes) = fs::read(&path) else { continue };
        match &mut merged {
            Some((_, last)) if *last == bytes => {}
            Some((config, last)) => {
                config.merge(&ClusterConfig::load(&path)?)?;
                *last = bytes;
            }
            None => merged = Some((ClusterConfig::load(&path)?, bytes)),
        }
    }
    Ok(merged.with_context(|| format!("{} has no node folders", dir.display()))?.0)
}

fn remove_if_present(path: &Path) -> Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.with_context(|| format!("cannot remove {}", path.display())),
    }
}
