//! A `roost dev` cluster in the run's scratch folder.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::SystemTime;

use anyhow::{Result, bail};
use serde::Deserialize;

use crate::isolation::{Isolation, Priority, Process};
use crate::load::Load;

const LINES_SHOWN: usize = 12;

pub struct Cluster {
    pub folder: PathBuf,
    /// Empty until it serves.
    pub nodes: Vec<Node>,
    dev: Process,
}

#[derive(Clone, Deserialize)]
pub struct Node {
    pub name: String,
    pub pid: u32,
    data_dir: PathBuf,
}

impl Cluster {
    /// `roost` is the program, with its environment.
    pub fn start(
        isolation: &Isolation,
        name: &str,
        mut roost: Command,
        load: &Load,
    ) -> Result<Self> {
        let folder = isolation.scratch.join(name);
        let log = File::create(folder.with_extension("log"))?;
        roost.args(["dev", "--port=0", "--dir"]).arg(&folder).arg("--topology").arg(&load.topology);
        roost.arg(format!("--nodes-per-site={}", load.nodes_per_site));
        roost.arg(format!("--cores-per-node={}", load.cores));
        roost.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        Ok(Self { folder, nodes: Vec::new(), dev: isolation.spawn(&mut roost, Priority::Nodes)? })
    }

    pub fn serves(&mut self) -> Result<bool> {
        #[derive(Deserialize)]
        struct Listing {
            nodes: Vec<Node>,
        }
        if let Some(status) = self.dev.0.try_wait()? {
            bail!(
                "`roost dev` ended ({status}):\n{}",
                last_lines(&self.folder.with_extension("log"))
            );
        }
        if let Ok(listing) = fs::read(self.folder.join("cluster.json")) {
            self.nodes = serde_json::from_slice::<Listing>(&listing)?.nodes;
        }
        Ok(!self.nodes.is_empty())
    }

    /// Fails if more nodes have ended than the run `killed`.
    pub fn check_running(&self, killed: usize) -> Result<()> {
        let ended =
            self.nodes.iter().filter(|node| !Path::new(&format!("/proc/{}", node.pid)).exists());
        let ended: Vec<_> = ended.collect();
        if ended.len() > killed {
            let tell = |node: &&Node| {
                format!("{} ended:\n{}\n", node.name, last_lines(&self.log_of(node)))
            };
            bail!(
                "a node ended by itself\n{}",
                String::from_iter(ended.iter().take(killed + 3).map(tell))
            );
        }
        Ok(())
    }

    pub fn keep_logs(&self, folder: &Path) -> Result<()> {
        fs::create_dir_all(folder)?;
        for node in &self.nodes {
            fs::copy(self.log_of(node), folder.join(format!("{}.log", node.name)))?;
        }
        Ok(())
    }

    pub fn nodes_that_limped(&self) -> Vec<String> {
        let has_limped = |node: &&Node| {
            fs::read_to_string(self.log_of(node)).is_ok_and(|log| log.contains("this node limps"))
        };
        self.nodes.iter().filter(has_limped).map(|node| node.name.clone()).collect()
    }

    fn log_of(&self, node: &Node) -> PathBuf {
        self.folder.join(&node.name).join("node.log")
    }
}

impl Node {
    /// It changes when a checkpoint or a merge ends.
    pub fn store_changed_at(&self) -> Option<SystemTime> {
        fs::metadata(self.data_dir.join("store/manifest")).ok()?.modified().ok()
    }
}

pub fn last_lines(log: &Path) -> String {
    let text = String::from_utf8_lossy(&fs::read(log).unwrap_or_default()).into_owned();
    let lines: Vec<_> = text.lines().collect();
    lines[lines.len().saturating_sub(LINES_SHOWN)..].join("\n")
}
