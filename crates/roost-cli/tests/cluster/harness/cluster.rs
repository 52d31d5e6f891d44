//! One running cluster.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};

use roost_client::{Builder, Client, Node, Target};
use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::net::TcpSocket;

use super::{DEADLINE, ROOST, Ran, run, until};

/// The members of every shard that is anchored around New York, in the default cluster.
pub const NYC: [&str; 5] = ["nyc1-0", "nyc2-0", "nyc3-0", "nyc4-0", "nyc5-0"];
const SITES_FILE: &str = "sites.json";
const NODES_FILE: &str = "nodes.txt";

pub struct Cluster {
    pub nodes: Vec<Node>,
    /// Its credentials, where it needs any.
    pub target: Target,
    /// Variables that its nodes are started with.
    pub environment: Vec<(&'static str, String)>,
    /// Variables that its commands are run with.
    pub command_environment: Vec<(&'static str, String)>,
    /// What its commands and nodes run from now on.
    pub binary: String,
    dev: Option<Child>,
    /// Nodes that `roost dev` started, and that have not been ended since.
    inherited: BTreeMap<String, Pid>,
    started: BTreeMap<String, Child>,
    ports: Vec<TcpSocket>,
    dir: TempDir,
}

impl Cluster {
    /// `roost dev`: ten sites, `nyc1` to `nyc5` and `lon1` to `lon5`, with one node each.
    pub async fn dev() -> Self {
        let mut cluster = Self::empty();
        cluster.run_dev().await;
        cluster
    }

    /// `roost init` and `roost node`: the five [`NYC`] nodes, with HTTPS and tokens. Its clients
    /// have a server's token.
    pub async fn production() -> Self {
        let mut cluster = Self::empty();
        cluster.run_production().await;
        cluster
    }

    /// Makes this a [`Self::production`] cluster, and waits until it serves.
    pub async fn run_production(&mut self) {
        self.init().await;
        self.start(&NYC);
        self.renew_token().await;
        self.until_healthy(&NYC).await;
    }

    /// The same five nodes as a test bed, which allows faults and needs no tokens.
    pub async fn test_bed() -> Self {
        let mut cluster = Self::stopped_test_bed().await;
        cluster.start(&NYC);
        cluster.until_healthy(&NYC).await;
        cluster
    }

    pub async fn stopped_test_bed() -> Self {
        let mut cluster = Self::empty();
        cluster.write_lists();
        let [topology, nodes] = [SITES_FILE, NODES_FILE].map(|file| cluster.dir().join(file));
        let mut sites: Value = serde_json::from_slice(&std::fs::read(&topology).unwrap()).unwrap();
        let row = |from| Vec::from_iter((0..5).map(|to| if to == from { 0 } else { 2 }));
        sites["rtt_ms"] = json!(Vec::from_iter((0..5).map(row)));
        std::fs::write(&topology, sites.to_string()).unwrap();
        let [topology, nodes] = [&topology, &nodes].map(|path| path.to_str().unwrap());
        cluster.roost(&["init", "--test-bed", "--topology", topology, "--nodes", nodes]).await.ok();
        cluster.relist().await;
        cluster
    }

    /// Gives the clients that are made from now on a new server's token.
    pub async fn renew_token(&mut self) {
        self.target.token = Some(self.token(&["server", "test"]).await);
    }

    /// Founds the five [`NYC`] nodes, from a topology that has no round trips.
    pub async fn init(&mut self) {
        self.write_lists();
        let lists = self.dir().to_owned();
        self.init_from(&lists).await;
    }

    /// Leaves `sites.json` and `nodes.txt` in its folder.
    pub fn write_lists(&mut self) {
        self.write_lists_with(1);
    }

    pub fn write_lists_with(&mut self, nodes_per_site: usize) {
        let site = |n: u8| json!({"name": format!("nyc{n}"), "lat": 40.0 + f64::from(n) / 2.0, "lon": -74});
        let (topology, nodes) = (self.dir().join(SITES_FILE), self.dir().join(NODES_FILE));
        std::fs::write(&topology, json!({"sites": Vec::from_iter((1..=5).map(site))}).to_string())
            .unwrap();
        let sites = (1..=5).flat_map(|n| std::iter::repeat_n(n, nodes_per_site));
        let lines: String = sites.map(|n| format!("nyc{n} {}\n", self.free_address())).collect();
        std::fs::write(&nodes, lines).unwrap();
    }

    /// Founds a cluster from the two lists that [`Self::init`] left in `lists`.
    pub async fn init_from(&mut self, lists: &Path) {
        let [topology, nodes] = [SITES_FILE, NODES_FILE].map(|file| lists.join(file));
        let [topology, nodes] = [&topology, &nodes].map(|path| path.to_str().unwrap());
        self.roost(&["init", "--topology", topology, "--nodes", nodes]).await.ok();
        self.target.authority = Some(self.dir().join("operator/trusted.pem"));
        self.relist().await;
    }

    /// The output of `roost token` with these arguments.
    pub async fn token(&self, args: &[&str]) -> String {
        self.roost(&[&["token"], args].concat()).await.ok().trim().to_owned()
    }

    /// A loopback address whose port, and the next, are kept for a node of this cluster.
    pub fn free_address(&mut self) -> String {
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
                self.ports.extend([first, second]);
                return address.to_string();
            }
        }
    }

    /// A folder, in which nothing runs yet.
    pub fn empty() -> Self {
        let dir = tempfile::Builder::new().prefix("roost-test-").tempdir().unwrap();
        let (inherited, started, ports) = Default::default();
        Self {
            nodes: Vec::new(),
            target: Target::dev(dir.path()),
            environment: Vec::new(),
            command_environment: Vec::new(),
            binary: ROOST.into(),
            dev: None,
            inherited,
            started,
            ports,
            dir,
        }
    }

    /// Starts `roost dev` on this cluster's folder, and waits until it serves.
    pub async fn run_dev(&mut self) {
        self.run_dev_with(&[]).await;
    }

    pub async fn run_dev_with(&mut self, options: &[&str]) {
        let listing = self.dir().join("cluster.json");
        let _ = std::fs::remove_file(&listing);
        let mut command = Command::new(&self.binary);
        command.args(["dev", "--port", "0", "--dir"]).arg(self.dir()).args(options);
        command.envs(self.environment.clone());
        let dev = self.dev.insert(command.stdout(Stdio::null()).spawn().unwrap());
        until("roost dev serves", async || {
            assert_eq!(dev.try_wait().unwrap(), None, "roost dev ended");
            listing.exists().then_some(())
        })
        .await;
        self.relist().await;
        let pid = |node: &Node| Pid::from_raw(node.process.as_ref().unwrap().pid as i32).unwrap();
        self.inherited = self.nodes.iter().map(|node| (node.name.clone(), pid(node))).collect();
    }

    /// Signals `roost dev` itself, and waits for it to end.
    pub fn stop_dev(&mut self, signal: Signal) -> ExitStatus {
        let mut dev = self.dev.take().expect("roost dev runs");
        self.inherited.clear();
        kill_process(Pid::from_child(&dev), signal).unwrap();
        dev.wait().unwrap()
    }

    /// Reads `cluster.json` again.
    pub async fn relist(&mut self) {
        self.nodes = self.target.discover().await.unwrap().nodes;
    }

    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    pub fn node(&self, name: &str) -> &Node {
        self.nodes.iter().find(|node| node.name == name).expect("the node is listed")
    }

    pub fn names(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.name.clone()).collect()
    }

    pub fn data_dir(&self, name: &str) -> PathBuf {
        self.dir().join(name).join("data")
    }

    /// To nodes that are down, this is as if their machines had rebooted.
    pub fn forget_boots(&self, names: &[String]) {
        names.iter().for_each(|it| std::fs::remove_file(self.data_dir(it).join("clock")).unwrap());
    }

    pub fn last_checkpoint(&self, name: &str) -> Vec<u8> {
        std::fs::read(self.data_dir(name).join("store/manifest")).unwrap()
    }

    pub async fn until_checkpoint_after(&self, name: &str, earlier: &[u8]) {
        let is_later = async || (self.last_checkpoint(name) != earlier).then_some(());
        until("a checkpoint is written", is_later).await;
    }

    pub fn log(&self, name: &str) -> String {
        std::fs::read_to_string(self.dir().join(name).join("node.log")).unwrap()
    }

    pub async fn status(&self) -> Value {
        self.roost(&["status", "--json"]).await.json()
    }

    /// The value of one series, which the node must serve.
    pub async fn metric(&self, name: &str, series: &str) -> f64 {
        let page = self
            .client(name)
            .request_bytes(roost_client::Method::GET, "/metrics", &())
            .await
            .unwrap();
        let mut lines = str::from_utf8(&page).unwrap().lines();
        let value = lines.find_map(|line| line.strip_prefix(series)?.strip_prefix(' '));
        value.unwrap_or_else(|| panic!("{name} serves no {series}")).parse().unwrap()
    }

    /// Runs a command, such as `["drain", "nyc1-0"]`, against this cluster.
    pub async fn roost(&self, args: &[&str]) -> Ran {
        let dir = self.dir().to_str().unwrap();
        let args = [&[args[0], "--dir", dir], &args[1..]].concat();
        run(&self.binary, &args, &self.command_environment).await
    }

    /// Opens the tenant that an import has shut, with no backup and from a file of any release.
    pub async fn resume(&self) {
        let line = ["resume", "--accept", "no-backup,unknown-setup"];
        // The last release has neither doubt.
        self.roost(if self.binary == ROOST { &line } else { &line[..1] }).await.ok();
    }

    /// What an operator can read of a register, even in a tenant that is shut. Null if it is empty.
    pub async fn stored(&self, register: &str) -> Value {
        let got = self.roost(&["get", "register", register]).await;
        if got.has_succeeded() {
            return got.json()["value"].take();
        }
        let error = got.error();
        assert!(error.contains("has no data"), "{error}");
        Value::Null
    }

    pub async fn admin(&self, name: &str) -> Client {
        self.builder(name).token(self.token(&["admin", "test"]).await).build().unwrap()
    }

    /// A client of one node, which retries until the deadline.
    pub fn client(&self, name: &str) -> Client {
        self.builder(name).build().unwrap()
    }

    /// A client of one node, which never retries.
    pub fn strict_client(&self, name: &str) -> Client {
        self.builder(name).without_retries().build().unwrap()
    }

    pub fn builder(&self, name: &str) -> Builder {
        self.target.client([&self.node(name).url]).patience(DEADLINE)
    }

    /// A client that starts at one node, and goes on to the others when it must.
    pub fn roaming_client(&self, first: &str) -> Client {
        let urls = std::iter::once(self.node(first)).chain(&self.nodes).map(|node| &node.url);
        self.target.client(urls).patience(DEADLINE).build().unwrap()
    }

    /// Sends a signal that does not end the node, such as `STOP` or `CONT`.
    pub fn signal(&self, name: &str, signal: Signal) {
        let pid = self.started.get(name).map_or_else(|| self.inherited[name], Pid::from_child);
        kill_process(pid, signal).unwrap();
    }

    /// Kills the nodes at once, and waits until they are gone.
    pub async fn kill(&mut self, names: &[impl AsRef<str>]) {
        self.end(names, Signal::KILL).await;
    }

    pub async fn end(&mut self, names: &[impl AsRef<str>], signal: Signal) {
        names.iter().for_each(|name| self.signal(name.as_ref(), signal));
        for name in names.iter().map(AsRef::as_ref) {
            let (pid, mut child) = (self.inherited.remove(name), self.started.remove(name));
            until("the node has ended", async || match &mut child {
                Some(child) => child.try_wait().unwrap().map(drop),
                None => test_kill_process(pid.unwrap()).err().map(drop),
            })
            .await;
        }
    }

    /// Starts nodes by their `command`, or else from their folders, without waiting for them.
    pub fn start(&mut self, names: &[impl AsRef<str>]) {
        for name in names.iter().map(AsRef::as_ref) {
            let folder = self.dir().join(name);
            // Eight are enough for every kind of thread, and other tests' nodes share the machine.
            let cores = std::thread::available_parallelism().unwrap().get().min(8).to_string();
            let plain =
                [&self.binary, "node", "--cores", &cores, "--dir", folder.to_str().unwrap()];
            let plain = plain.map(String::from).into();
            let command = self.node(name).process.clone().map_or(plain, |process| process.command);
            self.start_as(name, Command::new(self.binary.clone()).args(&command[1..]));
        }
    }

    /// Has the nodes that start from now on load these C files of the tests' folder.
    pub fn preload(&mut self, sources: &[&str]) {
        let compile = |source: &&str| {
            let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/cluster").join(source);
            let library = self.dir().join(source.file_name().unwrap()).with_extension("so");
            let mut cc = Command::new("cc");
            let compiled =
                cc.args(["-shared", "-fPIC"]).arg(source).arg("-o").arg(&library).status();
            assert!(compiled.unwrap().success());
            library.display().to_string()
        };
        let libraries: Vec<_> = sources.iter().map(compile).collect();
        self.environment.push(("LD_PRELOAD", libraries.join(" ")));
    }

    /// Starts a node by any command.
    pub fn start_as(&mut self, name: &str, command: &mut Command) {
        let log = self.dir().join(name).join("node.log");
        let log = File::options().create(true).append(true).open(log).unwrap();
        let child = command.envs(self.environment.clone()).stderr(log).spawn().unwrap();
        assert!(self.started.insert(name.to_owned(), child).is_none(), "{name} runs");
    }

    /// Waits for a node that this test started to end by itself.
    pub async fn exit_code(&mut self, name: &str) -> Option<i32> {
        let child = self.started.get_mut(name).expect("the test started the node");
        let status = until("the node has ended", async || child.try_wait().unwrap()).await;
        self.started.remove(name);
        status.code()
    }

    /// The HTTP status with which a node that the cluster has shut out fails a read.
    pub async fn status_from_outcast(&self, name: &str, [class, id, method]: [&str; 3]) -> u16 {
        let client = self.strict_client(name);
        let status = async || {
            let reply = client.object(class, id).read::<Value>(method, &()).await;
            reply.expect_err("no peer will talk to it").problem().map(|problem| problem.status)
        };
        until(&format!("{name} answers"), status).await
    }

    /// Waits for `/healthz` to say 200 on each of these nodes.
    pub async fn until_healthy(&self, names: &[impl AsRef<str>]) {
        for name in names.iter().map(AsRef::as_ref) {
            let client = self.strict_client(name);
            let healthz = async || {
                client.request_bytes(roost_client::Method::GET, "/healthz", &()).await.ok()
            };
            until(&format!("{name} is healthy"), healthz).await;
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for child in self.started.values_mut() {
            let _ = child.kill().and_then(|()| child.wait());
        }
        if self.dev.is_some() {
            self.stop_dev(Signal::TERM);
        }
        // A test of a known bug panics on every run, and would fill the disk with its folders.
        let is_expected = std::thread::current().name().is_some_and(|it| it.contains("known_bug_"));
        if std::thread::panicking() && !is_expected {
            self.dir.disable_cleanup(true);
            eprintln!("the cluster's logs and disks are in {}", self.dir().display());
        }
    }
}
