//! `roost upgrade-folder`: brings stopped nodes' folders to the oldest wire version that this release
//! speaks. It is for clusters that are too old to run beside this release.
//!
//! Each folder is changed alone and in the same way, so the nodes need no agreement. The command can
//! be interrupted and run again.

mod members;

use std::collections::BTreeSet;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use roost_config::{CONFIG_FILE, ClusterConfig, DEFAULT_AUDIENCE, SETTINGS_FILE, Settings, files};
use roost_core::codec::OLDEST_WIRE_VERSION;
use roost_core::ids::NodeId;
use roost_disk::Claim;
use roost_node::exec::releases::tenants_with_old_sdk;
use roost_sdk::App;
use roost_sdk::old_sdk::OldSdk;

use crate::output;

#[derive(clap::Args)]
pub struct Args {
    /// A node's folder, or a folder of such folders
    #[arg(long)]
    dir: PathBuf,
    /// Make the change. Without this, the command only says what would follow from it
    #[arg(long)]
    yes: bool,
}

pub fn run(Args { dir, yes }: Args, app: App) -> Result<()> {
    let nodes = old_nodes(&dir)?;
    if nodes.is_empty() {
        return output::print(&"This release opens the folder as it is. Nothing was changed.\n");
    }

    for consequence in consequences(&nodes, app).context("nothing was changed")? {
        eprintln!("- {consequence}");
    }
    ensure!(
        yes,
        "nothing was changed. To go on, stop every node of the cluster and add --yes. The release \
         that ran here can then no longer return"
    );
    for node in &nodes {
        node.save().with_context(|| format!("cannot upgrade {}", node.folder.display()))?;
        output::print(&format_args!("Upgraded {}.\n", node.settings.name))?;
    }
    output::print(&"Upgrade every node's folder, start them, and run `roost finish-upgrade`.\n")
}

/// What the command would say of the folders, if `app` were the build.
pub fn consequences_of_upgrading(dir: &Path, app: App) -> Result<BTreeSet<String>> {
    consequences(&old_nodes(dir)?, app)
}

fn consequences(nodes: &[StoppedNode], app: App) -> Result<BTreeSet<String>> {
    let (app, mut lines) = (Arc::new(app), BTreeSet::new());
    for node in nodes {
        lines.extend(node.consequences(&app)?);
    }
    Ok(lines)
}

/// Those that need the upgrade, each with the configuration that it is to get.
fn old_nodes(dir: &Path) -> Result<Vec<StoppedNode>> {
    let folders = node_folders(dir)?.into_iter().map(StoppedNode::open);
    let mut nodes = folders.collect::<Result<Vec<_>>>()?;
    nodes.retain(|node| node.config.map.wire_version < OLDEST_WIRE_VERSION);
    nodes.iter_mut().for_each(|node| node.config.skip_to_oldest_wire_version());
    Ok(nodes)
}

fn node_folders(dir: &Path) -> Result<Vec<PathBuf>> {
    let is_of_a_node = |folder: &Path| folder.join(SETTINGS_FILE).exists();
    if is_of_a_node(dir) {
        return Ok(vec![dir.to_owned()]);
    }
    let entries = std::fs::read_dir(dir).with_context(|| format!("cannot read {}", dir.display()));
    let mut folders = entries?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    folders.retain(|folder| is_of_a_node(folder));
    folders.sort();
    ensure!(!folders.is_empty(), "{} is no node's folder, and holds none", dir.display());
    Ok(folders)
}

struct StoppedNode {
    folder: PathBuf,
    settings: Settings,
    config: ClusterConfig,
    _lock: File,
}

impl StoppedNode {
    fn open(folder: PathBuf) -> Result<Self> {
        let folder = std::path::absolute(folder)?;
        let settings = Settings::load(&folder)?.resolve(&folder)?;
        let lock = files::lock_folder(&folder).context("stop the node first")?;
        let config = ClusterConfig::load(&folder.join(CONFIG_FILE))?;
        Ok(Self { folder, settings, config, _lock: lock })
    }

    /// What the operator must know first. Fails if the node would refuse to start with this build.
    fn consequences(&self, app: &Arc<App>) -> Result<Vec<String>> {
        app.check_types()?;
        self.config.shapes.clone().deploy(&app.description())?;
        let mut lines = Vec::new();
        for class in app.classes() {
            lines.extend(class.expire_after.map(|span| {
                let (class, span) = (class.name, humantime::format_duration(span));
                format!("Each `{class}` that has had no write for {span} will be deleted.")
            }));
        }
        for tenant in tenants_with_old_sdk(&self.folder, &self.config) {
            lines.push(format!("The app of `{tenant}` will get 503, since {OldSdk}."));
        }
        for key in &self.config.token_keys {
            if self.config.awaits_review(key) {
                lines.push(format!(
                    "Servers' tokens of the key {0:?} will get 503 until you run \
                     `roost key set {0:?} --servers yes`, or `no` if it signs for users only.",
                    key.id
                ));
            }
            if self.config.required_audience(key) != key.audience.as_deref() {
                lines.push(format!(
                    "Tokens of the key {:?} will be refused unless their `aud` has \
                     {DEFAULT_AUDIENCE:?}.",
                    key.id
                ));
            }
        }
        let name = &self.settings.name;
        let me = self.config.map.node_named(name).context("node.toml names an unknown node")?;
        match self.consequences_for_data(me, app) {
            Ok(more) => lines.extend(more),
            // Such a node must still be upgraded, so that its peers can fill it again.
            Err(why) => lines.push(format!("The data of {name} was not checked: {why:#}.")),
        }
        Ok(lines)
    }

    fn consequences_for_data(&self, me: NodeId, app: &Arc<App>) -> Result<Vec<String>> {
        let Self { settings: Settings { name, data_dir, .. }, config, .. } = self;
        roost_disk::inspect(data_dir, &Claim::of(config, me), |disk| {
            let node = crate::replay::replay(config, me, disk, app.clone())?;
            let paths = members::unretired_members(config, &node, app);
            let mut lines = Vec::from_iter(paths.iter().map(|path| {
                format!(
                    "Rows or work hold a property that this build lacks, and will wait. If it is gone \
                     for good, run `roost retire '{}'` after the start.",
                    output::printable(path)
                )
            }));
            if node.shards().emptied_stand_ins > 0 {
                lines.push(format!(
                    "{name} stands in for a sibling, with a shard's log but not its rows. It will \
                     drop that log, which counts as a lost disk until the shard has five copies again. \
                     To avoid that, first run the old release until `roost status` is healthy."
                ));
            }
            Ok(lines)
        })?
    }

    /// The configuration comes last, since it is what shows that the folder is done.
    fn save(&self) -> Result<()> {
        roost_disk::adopt(&self.settings.data_dir)?;
        self.config.save(&self.folder.join(CONFIG_FILE))
    }
}
