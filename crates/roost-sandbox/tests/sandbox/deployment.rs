//! Real nodes and the real `roost` command, with an app in a folder of its own.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use roost_client::{Client, Node, Target};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;
use tokio::process::{Child, Command};

use crate::support::SDK;

const FIVE_SITES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../topologies/one-room.json");

/// Far beyond what anything takes, though each node compiles the engine.
const DEADLINE: Duration = Duration::from_secs(300);

pub async fn until(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let began = Instant::now();
    while !holds().await {
        assert!(began.elapsed() < DEADLINE, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

pub fn roost() -> Command {
    Command::new(std::env::current_exe().unwrap().with_file_name("../roost"))
}

/// Its standard output, or else its standard error.
pub async fn outcome(command: &mut Command) -> Result<String, String> {
    let ended = command.stdin(Stdio::null()).output().await.unwrap();
    let [out, error] = [ended.stdout, ended.stderr].map(|it| String::from_utf8(it).unwrap());
    if ended.status.success() { Ok(out) } else { Err(error + &out) }
}

/// An app whose SDK is the repository's.
pub struct AppFolder(TempDir);

impl AppFolder {
    pub fn with(source: &str) -> Self {
        let folder = TempDir::new().unwrap();
        for name in ["src", "node_modules"] {
            fs::create_dir(folder.path().join(name)).unwrap();
        }
        std::os::unix::fs::symlink(SDK, folder.path().join("node_modules/roost-sdk")).unwrap();
        fs::write(folder.path().join("src/app.ts"), source).unwrap();
        Self(folder)
    }

    pub fn path(&self) -> &str {
        self.0.path().to_str().unwrap()
    }
}

/// Five nodes under `roost dev`. They end with the test's process at the latest.
pub struct Cluster {
    dev: Child,
    restarted: Vec<Child>,
    pub nodes: Vec<Node>,
    pub client: Client,
    folder: TempDir,
}

impl Cluster {
    pub async fn start(options: &[&str]) -> Self {
        let (mut dev, folder) = (roost(), TempDir::new().unwrap());
        dev.args(["dev", "--topology", FIVE_SITES, "--port", "0", "--cores-per-node", "4"]);
        dev.args(options).arg("--dir").arg(folder.path());
        let said = fs::File::create(folder.path().join("dev.log")).unwrap();
        let mut dev = dev.stdout(said).kill_on_drop(true).spawn().expect("`roost` is built");
        until("the cluster serves", async || {
            assert_eq!(dev.try_wait().unwrap(), None, "`dev` has ended");
            folder.path().join("cluster.json").exists()
        })
        .await;
        let found = Target::dev(folder.path()).discover().await.unwrap();
        let client = found.client().patience(DEADLINE).build().unwrap();
        Self { dev, restarted: Vec::new(), nodes: found.nodes, client, folder }
    }

    pub fn path(&self, file: impl AsRef<Path>) -> PathBuf {
        self.folder.path().join(file)
    }

    pub async fn run(&self, line: &[&str]) -> Result<String, String> {
        outcome(roost().args(line).arg("--dir").arg(self.folder.path())).await
    }

    pub async fn deploy(&self, source: &str, options: &[&str]) -> Result<String, String> {
        self.run(&[&["deploy", AppFolder::with(source).path()], options].concat()).await
    }

    pub async fn set_secret(&self, name: &str, value: &str) {
        let path = self.path("input");
        fs::write(&path, format!("{value}\n")).unwrap();
        let mut command = roost();
        command.args(["secret", "set", name, "--dir"]).arg(self.folder.path());
        assert!(command.stdin(fs::File::open(path).unwrap()).status().await.unwrap().success());
    }

    pub async fn releases(&self) -> Value {
        serde_json::from_str(&self.run(&["releases", "--json"]).await.unwrap()).unwrap()
    }

    pub fn node_in(&self, site: Option<&String>) -> usize {
        self.nodes.iter().position(|node| Some(&node.site) == site).unwrap()
    }

    pub fn kill(&self, node: usize) {
        signal(self.nodes[node].process.as_ref().unwrap().pid, Signal::KILL);
    }

    pub fn restart(&mut self, node: usize) {
        let process = self.nodes[node].process.as_mut().unwrap();
        let mut command = Command::new(&process.command[0]);
        command.args(&process.command[1..]).stderr(Stdio::null()).kill_on_drop(true);
        let child = command.spawn().unwrap();
        process.pid = child.id().unwrap();
        self.restarted.push(child);
    }

    pub async fn stop(mut self) {
        signal(self.dev.id().unwrap(), Signal::TERM);
        self.dev.wait().await.unwrap();
    }
}

fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}
