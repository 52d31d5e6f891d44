//! Writes the folders of a new cluster. This is the only source of disks that may found a shard,
//! and it never writes over a folder that exists.

pub mod init;
mod machines;

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
pub use machines::{Host, assign_ports, listeners};
use roost_config::{
    Addresses, Authority, CONFIG_FILE, ClusterConfig, Identity, Mode, NodeFolder, Settings, files,
};
use roost_core::cluster::{ClusterMap, Topology, TopologyError};
use roost_core::ids::NodeId;
use roost_disk::Claim;

use crate::operator::{Operator, TokenSigner, hex, random_bytes};

/// Founding mostly waits for syncs, so it pays to overlap more of them than there are cores.
const WRITERS: usize = 32;

pub fn read_topology(
    path: &Path,
    parse: fn(&str) -> Result<Topology, TopologyError>,
) -> Result<Topology> {
    parse(&files::read_text(path)?).with_context(|| format!("in {}", path.display()))
}

/// Writes the operator's keys and every node's folder into `dir`.
pub fn found(
    dir: &Path,
    mode: Mode,
    map: ClusterMap,
    addresses: Vec<Addresses>,
) -> Result<ClusterConfig> {
    let operator = Operator::of(dir);
    ensure!(!operator.exists(), "{} already holds a cluster; name an empty folder", dir.display());
    fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;

    let mut config =
        ClusterConfig::found(hex(&random_bytes::<8>()?), mode, map.founded_wide(), addresses);
    let (authority, signer) = (Authority::generate(&config.id)?, TokenSigner::generate()?);
    config.authorities.push(authority.0.certificate.clone());
    config.token_keys.push(signer.public_key());
    operator.create(&authority, &signer)?;

    in_parallel(&config, |node| {
        let folder = dir.join(&config.map.node(node).name);
        write_node(&folder, &config, node, &authority.issue(&config, node)?)
    })?;
    share_config(dir, &config)?;
    Ok(config)
}

/// Writes all of a new node's folder but its configuration.
pub fn write_node(
    folder: &Path,
    config: &ClusterConfig,
    node: NodeId,
    identity: &Identity,
) -> Result<()> {
    fs::create_dir(folder).with_context(|| format!("cannot create {}", folder.display()))?;
    let (listen, peer_listen) = listeners(config.addresses_of(node))?;
    let settings = Settings::new(&config.map.node(node).name, listen, peer_listen);
    settings.save(folder)?;
    identity.save(folder, NodeFolder::IDENTITY)?;
    let data_dir = settings.resolve(folder)?.data_dir;
    roost_disk::found(&data_dir, &Claim::of(config, node), roost_core::shard::founding_preamble())
        .with_context(|| format!("cannot write {}", data_dir.display()))
}

/// Gives each node in `dir` the configuration. A large one is half a megabyte, so they start with
/// links to one file; a node replaces its own and never writes into it.
pub fn share_config(dir: &Path, config: &ClusterConfig) -> Result<()> {
    let shared = dir.join(CONFIG_FILE);
    config.save(&shared)?;
    in_parallel(config, |node| {
        let folder = dir.join(&config.map.node(node).name);
        let draft =
            tempfile::Builder::new().make_in(&folder, |path| fs::hard_link(&shared, path))?;
        draft.persist(folder.join(CONFIG_FILE))?;
        Ok(fs::File::open(folder)?.sync_all()?)
    })?;
    Ok(fs::remove_file(shared)?)
}

/// Works on each node that is not gone.
pub fn in_parallel(
    config: &ClusterConfig,
    work: impl Fn(NodeId) -> Result<()> + Sync,
) -> Result<()> {
    let nodes: Vec<_> = config.nodes().collect();
    std::thread::scope(|scope| {
        let shares = nodes.chunks(nodes.len().div_ceil(WRITERS));
        let writers: Vec<_> =
            shares.map(|share| scope.spawn(|| share.iter().copied().try_for_each(&work))).collect();
        writers.into_iter().try_for_each(|writer| writer.join().expect("writers do not panic"))
    })
}
