//! Real nodes and the real `roost` command, with an app in a folder of its own.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use roost_client::{Client, Node, Protocol, Target};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;
use tokio::net::TcpSocket;
use tokio::process::{Child, Command};

use crate::support::SDK;

const FIVE_SITES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../topologies/one-room.json");

/// Far beyond what anything takes, though each node compiles the engine.
pub const DEADLINE: Duration = Duration::from_secs(300);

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

/// Five nodes, under `roost dev` or in production mode. They end with the test at the latest.
pub struct Cluster {
    dev: Option<Child>,
    started: Vec<Child>,
    /// Keeps other tests from the nodes' ports, where `roost dev` does not.
    _ports: Vec<TcpSocket>,
    pub nodes: Vec<Node>,
    pub client: Client,
    folder: TempDir,
}

impl Cluster {
    pub async fn start(options: &[&str]) -> Self {
        Self::start_in(FIVE_SITES, options).await
    }

    /// With a node in each site of the topology.
    pub async fn start_in(topology: &str, options: &[&str]) -> Self {
        let (mut dev, folder) = (roost(), TempDir::new().unwrap());
        dev.args(["dev", "--topology", topology, "--port", "0", "--cores-per-node", "4"]);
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
        let (started, _ports) = Default::default();
        Self { dev: Some(dev), started, _ports, nodes: found.nodes, client, folder }
    }

    /// With tokens and TLS. `settings` go at the top of each `node.toml`. Its `client` is an admin's.
    pub async fn start_production(settings: &str) -> Self {
        Self::found(settings, |_| {}).await
    }

    /// The same, as it is after every node has left 0.5.0 and before `roost finish-upgrade`.
    pub async fn start_upgrading() -> Self {
        Self::found("", |folder| {
            let own = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
            for path in own.map(|it| it.join("charter.json")).filter(|it| it.exists()) {
                let mut charter: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
                charter["map"]["wire_version"] = 8.into();
                fs::write(path, charter.to_string()).unwrap();
            }
        })
        .await
    }

    async fn found(settings: &str, prepare: impl FnOnce(&Path)) -> Self {
        let (folder, lists) = (TempDir::new().unwrap(), TempDir::new().unwrap());
        let (world, mut _ports) = (fs::read(FIVE_SITES).unwrap(), Vec::new());
        let world: Value = serde_json::from_slice(&world).unwrap();
        let line = |site: &Value| {
            format!("{} {}\n", site["name"].as_str().unwrap(), reserve_two_ports(&mut _ports))
        };
        let lines = String::from_iter(world["sites"].as_array().unwrap().iter().map(line));
        let list = lists.path().join("nodes.txt");
        fs::write(&list, lines).unwrap();
        let run = async |line: &[&str]| {
            outcome(roost().args(line).arg("--dir").arg(folder.path())).await.unwrap()
        };
        run(&["init", "--topology", FIVE_SITES, "--nodes", list.to_str().unwrap()]).await;
        prepare(folder.path());

        let token = run(&["token", "admin", "test"]).await;
        let found = target_with(folder.path(), &token).discover().await.unwrap();
        let start = |node: &Node| {
            let own = folder.path().join(&node.name);
            let written = fs::read_to_string(own.join("node.toml")).unwrap();
            fs::write(own.join("node.toml"), format!("{settings}\n{written}")).unwrap();
            let log = fs::File::create(own.join("node.log")).unwrap();
            let mut command = roost();
            command.args(["node", "--cores", "4", "--dir"]).arg(own);
            command.stderr(log).kill_on_drop(true).spawn().unwrap()
        };
        let started = found.nodes.iter().map(start).collect();
        let client = found.client().patience(DEADLINE).build().unwrap();
        let cluster = Self { dev: None, started, _ports, nodes: found.nodes, client, folder };
        until("the cluster is healthy", async || {
            let status = cluster.run(&["status", "--json"]).await;
            status.is_ok_and(|it| serde_json::from_str::<Value>(&it).unwrap()["healthy"] == true)
        })
        .await;
        cluster
    }

    /// The way in for the bearer of a new token, which `roost token` makes from `claims`.
    pub async fn target_of(&self, claims: &[&str]) -> Target {
        target_with(self.folder.path(), &self.run(&[&["token"], claims].concat()).await.unwrap())
    }

    pub async fn client_of(&self, claims: &[&str], protocol: Protocol) -> Client {
        let client = self.target_of(claims).await.client(self.nodes.iter().map(|it| &it.url));
        client.protocol(protocol).patience(DEADLINE).build().unwrap()
    }

    pub fn path(&self, file: impl AsRef<Path>) -> PathBuf {
        self.folder.path().join(file)
    }

    pub async fn run(&self, line: &[&str]) -> Result<String, String> {
        outcome(roost().args(line).arg("--dir").arg(self.folder.path())).await
    }

    /// Opens the tenant that an import has shut, whatever effects its app has, with no backup and from a
    /// file of any release.
    pub async fn resume(&self) {
        self.run(&["resume", "--accept", "repeats,no-backup,unknown-setup"]).await.unwrap();
    }

    /// The command as the bearer of a token runs it, with none of the operator's keys.
    pub fn command_of(&self, bearer: &Target, line: &[&str]) -> Command {
        let mut command = roost();
        command.args(line).args(["--url", &self.nodes[0].url]);
        command.env("ROOST_TOKEN", bearer.token.as_ref().unwrap());
        command.env("ROOST_AUTHORITY", bearer.authority.as_ref().unwrap());
        command
    }

    pub async fn deploy(&self, source: &str, options: &[&str]) -> Result<String, String> {
        self.run(&[&["deploy", AppFolder::with(source).path()], options].concat()).await
    }

    pub async fn set_secret(&self, tenant: &str, name: &str, value: &str) {
        let path = self.path("input");
        fs::write(&path, format!("{value}\n")).unwrap();
        let mut command = roost();
        command.args(["secret", "set", name, "--tenant", tenant, "--dir"]).arg(self.folder.path());
        assert!(command.stdin(fs::File::open(path).unwrap()).status().await.unwrap().success());
    }

    pub async fn releases(&self) -> Value {
        serde_json::from_str(&self.run(&["releases", "--json"]).await.unwrap()).unwrap()
    }

    pub async fn skip_two_hours(&self) {
        self.skip_minutes(120).await;
    }

    pub async fn skip_minutes(&self, minutes: u64) {
        let (seconds, ms) = ((minutes * 60).to_string(), (minutes * 60_000).to_string());
        for node in &self.nodes {
            self.run(&["fault", "clock", &node.name, "--offset-ms", &ms]).await.unwrap();
        }
        until("the time has passed", async || {
            self.run(&["accept-time", "--by-seconds", &seconds]).await.is_ok()
        })
        .await;
    }

    pub fn node_in(&self, site: Option<&String>) -> usize {
        self.nodes.iter().position(|node| Some(&node.site) == site).unwrap()
    }

    pub fn kill(&self, node: usize) {
        self.send_signal(node, Signal::KILL);
    }

    pub fn send_signal(&self, node: usize, sent: Signal) {
        signal(self.nodes[node].process.as_ref().unwrap().pid, sent);
    }

    pub fn restart(&mut self, node: usize) {
        let process = self.nodes[node].process.as_mut().unwrap();
        let mut command = Command::new(&process.command[0]);
        command.args(&process.command[1..]).stderr(Stdio::null()).kill_on_drop(true);
        let child = command.spawn().unwrap();
        process.pid = child.id().unwrap();
        self.started.push(child);
    }

    pub async fn stop(mut self) {
        if let Some(dev) = &mut self.dev {
            signal(dev.id().unwrap(), Signal::TERM);
            dev.wait().await.unwrap();
        }
        for node in &mut self.started {
            node.kill().await.unwrap();
        }
    }
}

fn target_with(folder: &Path, token: &str) -> Target {
    let (token, authority) = (Some(token.trim().into()), Some(folder.join("operator/trusted.pem")));
    Target { token, authority, ..Target::dev(folder) }
}

/// Returns the first's address. A node can still listen on both, since these sockets never do.
fn reserve_two_ports(held: &mut Vec<TcpSocket>) -> SocketAddr {
    let hold = |port| {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], port).into()).ok()?;
        socket.set_reuseaddr(true).unwrap();
        Some(socket)
    };
    loop {
        let first = hold(0).unwrap();
        let address = first.local_addr().unwrap();
        if let Some(second) = address.port().checked_add(1).and_then(hold) {
            held.extend([first, second]);
            return address;
        }
    }
}

pub fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}
