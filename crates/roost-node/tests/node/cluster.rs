//! Founds and runs a cluster of five sites.

use std::fs::{self, File};
use std::num::NonZero;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use roost_config::{
    Addresses, Authority, CONFIG_FILE, ClusterConfig, Mode, NodeFolder, Settings, Threads,
};
use roost_core::cluster::{ClusterMap, Topology, TopologySite};
use roost_core::ids::NodeId;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::net::TcpSocket;

use crate::client::Client;

pub const FOLDER_VARIABLE: &str = "ROOST_TEST_NODE";
pub const SITES: [&str; 5] = ["a", "b", "c", "d", "e"];

/// A process forked while another test founds a disk would inherit its lock for a moment.
static FORKING: Mutex<()> = Mutex::new(());

pub struct Cluster {
    pub config: ClusterConfig,
    pub authority: Authority,
    pub settings: Vec<Settings>,
    processes: Vec<Option<Child>>,
    dir: TempDir,
    /// Bound and not listening, which keeps the ports for the nodes.
    _ports: Vec<TcpSocket>,
}

impl Cluster {
    pub async fn start() -> Self {
        Self::plan(Mode::Dev, 0.0).launch().await
    }

    /// Its configuration and settings may be changed until it is launched.
    pub fn plan(mode: Mode, rtt_ms: f64) -> Self {
        let site = |name: &str| TopologySite { name: name.into(), lat: 0.0, lon: 0.0 };
        let row = |from| SITES.map(|to| if from == to { 0.0 } else { rtt_ms }).to_vec();
        let topology = Topology { sites: SITES.map(site).into(), rtt_ms: SITES.map(row).into() };
        let map = ClusterMap::found(&topology, 1);

        let ports: Vec<_> = (0..2 * SITES.len()).map(|_| reserve_port()).collect();
        let address = |port: usize| ports[port].local_addr().unwrap();
        let nodes = map.nodes.iter().enumerate();
        let settings: Vec<_> = nodes
            .map(|(n, node)| Settings {
                // Every test then meets nodes with several threads of each kind, with one and with none.
                threads: Threads {
                    client: Some([2, 0, 1][n % 3]),
                    shard: Some([2, 1, 0][n % 3]),
                    // Enough for every kind of thread, and other tests' nodes share the machine.
                    cores: NonZero::new(Threads::default().cores().min(8)),
                },
                ..Settings::new(&node.name, address(2 * n), address(2 * n + 1))
            })
            .collect();
        let scheme = if mode.is_open() { "http" } else { "https" };
        let addresses = settings.iter().map(|node| Addresses {
            url: format!("{scheme}://{}", node.listen),
            peer: node.peer_listen.to_string(),
        });
        let mut config = ClusterConfig::found("test".into(), mode, map, addresses.collect());
        let authority = Authority::generate(&config.id).unwrap();
        config.authorities.push(authority.0.certificate.clone());
        let (processes, dir) = (SITES.map(|_| None).into(), TempDir::new().unwrap());
        Self { config, authority, settings, processes, dir, _ports: ports }
    }

    pub async fn launch(mut self) -> Self {
        for node in 0..SITES.len() {
            let folder = self.folder(node);
            fs::create_dir(&folder).unwrap();
            self.settings[node].save(&folder).unwrap();
            self.config.save(&folder.join(CONFIG_FILE)).unwrap();
            let identity = self.authority.issue(&self.config, NodeId(node as u32)).unwrap();
            identity.save(&folder, NodeFolder::IDENTITY).unwrap();
            let preamble = roost_core::shard::founding_preamble();
            let claim = roost_disk::Claim::of(&self.config, NodeId(node as u32));
            let no_forks = FORKING.lock();
            roost_disk::found(&folder.join("data"), &claim, preamble).unwrap();
            drop(no_forks);
            self.spawn(node);
        }
        for node in 0..SITES.len() {
            self.until_healthy(node).await;
        }
        self
    }

    pub fn spawn(&mut self, node: usize) {
        let log = File::options().create(true).append(true).open(self.folder(node).join("log"));
        let _turn = FORKING.lock();
        let process = Command::new(std::env::current_exe().unwrap())
            .args(["node_process", "--exact", "--ignored", "--nocapture"])
            .env(FOLDER_VARIABLE, self.folder(node))
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(log.unwrap())
            .spawn();
        self.processes[node] = Some(process.unwrap());
    }

    pub async fn until_listening(&self, node: usize) {
        let client = self.client(node);
        eventually("the node listens", async || client.connect().await.is_ok()).await;
    }

    pub async fn until_healthy(&self, node: usize) {
        let client = self.client(node);
        eventually("the node is healthy", async || {
            client.connect().await.is_ok() && client.get("/healthz").await.status == 200
        })
        .await;
    }

    pub fn signal(&self, node: usize, signal: Signal) {
        kill_process(Pid::from_child(self.processes[node].as_ref().unwrap()), signal).unwrap();
    }

    /// Returns whether the node ended with success.
    pub async fn stop(&mut self, node: usize) -> bool {
        self.signal(node, Signal::TERM);
        let mut process = self.processes[node].take().unwrap();
        eventually("the node has stopped", async || process.try_wait().unwrap().is_some()).await;
        process.wait().unwrap().success()
    }

    pub fn client(&self, node: usize) -> Client {
        let authority = (!self.config.mode.is_open()).then_some(&*self.authority.0.certificate);
        Client::new(self.config.addresses[node].client().parse().unwrap(), authority)
    }

    pub fn folder(&self, node: usize) -> PathBuf {
        self.dir.path().join(SITES[node])
    }

    pub fn log(&self, node: usize) -> String {
        fs::read_to_string(self.folder(node).join("log")).unwrap_or_default()
    }

    /// The sum of one series over all nodes.
    pub async fn metric(&self, series: &str) -> f64 {
        let mut sum = 0.0;
        for node in 0..SITES.len() {
            sum += self.client(node).metric(series).await;
        }
        sum
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for process in self.processes.iter_mut().flatten() {
            let _ = (process.kill(), process.wait());
        }
        if std::thread::panicking() {
            (0..SITES.len()).for_each(|node| eprintln!("--- {}\n{}", SITES[node], self.log(node)));
        }
    }
}

fn reserve_port() -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    socket
}

pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !holds().await {
        assert!(Instant::now() < deadline, "it never came about that {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}
