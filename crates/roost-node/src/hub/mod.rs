//! What every room may know of its node: its folder, and the ways to the core.
//!
//! Each other room's handle dereferences to the [`Hub`].

pub mod budget;
pub mod client_threads;
pub mod counters;
pub mod file_work;
pub mod hold_ups;
pub mod inbox;
mod room;
pub mod trace;
mod tray;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use roost_config::{ClusterConfig, NodeFolder};
use roost_core::Node;
use roost_core::cluster::ClusterMap;
use roost_core::ids::NodeId;
use roost_core::io::Input;
use roost_core::request::{Request, Response};
use roost_core::runner::AllOwners;
use roost_core::snapshot::PublishedViews;
use roost_core::time::Timestamp;
use roost_disk::Usage;

use self::client_threads::{Asker, ClientThreads, this_thread};
use self::counters::Metrics;
use self::inbox::{Event, Inbox};
pub use self::room::Room;

/// Each try may cost the driver a millisecond.
const RUNNERS_TRIED_EVERY: Duration = Duration::from_millis(10);

pub type Hub = Room<HubState>;

/// Its locks are held briefly, but for the core's, which no client's call takes.
pub struct HubState {
    folder: NodeFolder,
    is_open: bool,
    /// How many changes the configuration must have to know of every import that a peer has told of.
    heard_shutting: AtomicUsize,
    pub core: Mutex<Node>,
    pub views: Arc<PublishedViews>,
    pub inbox: Arc<Inbox>,
    pub client_threads: Arc<ClientThreads>,
    pub metrics: Metrics,
    pub started: Timestamp,
}

impl Hub {
    pub fn open(folder: NodeFolder, core: Node, inbox: Arc<Inbox>, threads: ClientThreads) -> Self {
        Self::new(HubState {
            is_open: folder.config().mode.is_open(),
            folder,
            heard_shutting: AtomicUsize::new(0),
            views: Arc::clone(core.snapshots().views()),
            core: Mutex::new(core),
            inbox,
            client_threads: Arc::new(threads),
            metrics: Metrics::default(),
            started: crate::clock::wall(),
        })
    }

    pub fn folder(&self) -> &NodeFolder {
        &self.folder
    }

    pub fn me(&self) -> NodeId {
        self.folder.me
    }

    /// Whether links are emulated, faults may be injected, and calls need no token.
    pub fn is_open(&self) -> bool {
        self.is_open
    }

    pub fn map(&self) -> Arc<ClusterMap> {
        Arc::clone(&self.folder.glance().map)
    }

    /// A peer's news comes ahead of the restored objects, but takes a while to be saved.
    pub fn hear_of_imports(&self, news: &[u8]) {
        let changes = ClusterConfig::changes_to_last_shutting(news).unwrap_or(0);
        self.heard_shutting.fetch_max(changes, Ordering::AcqRel);
    }

    /// Whether a tenant that seems open here may have been shut. Read the map after this.
    pub fn lags_behind_import(&self) -> bool {
        self.heard_shutting.load(Ordering::Acquire) > self.folder.glance().change_count()
    }

    /// Calls an object with this node as the gateway. No token or limit is checked. The request is
    /// on its way whether or not its response is awaited.
    pub fn request(&self, request: Request) -> impl Future<Output = Response> + Unpin + use<> {
        let (asker, response) = Asker::on_this_thread(crate::clock::instant());
        self.hand_to_core(request, asker);
        response
    }

    pub fn hand_to_core(&self, request: Request, asker: Asker) {
        match this_thread() {
            Some(_) => self.inbox.push_request(request, asker),
            None => self.inbox.push(Event::Request(request, asker)),
        }
    }

    /// Hands the core an input in its next batch.
    pub fn input(&self, input: Input) {
        self.inbox.push(Event::Input(input));
    }

    /// Reads or changes the core. Be quick, and wait for no other thread: the node waits too.
    pub fn with_node<T>(&self, work: impl FnOnce(&mut Node) -> T) -> T {
        let result = work(&mut self.core.lock());
        self.inbox.push(Event::Wake);
        result
    }

    /// The same for work that looks into the shards that the node leads. While a shard thread is held
    /// up this task waits, and the driver does not.
    pub async fn with_runners<T>(&self, work: impl FnOnce(&mut Node, &AllOwners<'_>) -> T) -> T {
        loop {
            // Before the driver's own runner, as the driver takes them.
            if let mut core = self.core.lock()
                && let runners = core.runners()
                && let Some(owners) = runners.try_hold()
            {
                self.inbox.push(Event::Wake);
                return work(&mut core, &owners);
            }
            tokio::time::sleep(RUNNERS_TRIED_EVERY).await;
        }
    }

    /// `None` if the disk does not answer.
    pub async fn disk_usage(&self) -> Option<Usage> {
        self.metrics.disk.read(&self.folder.settings.data_dir).await
    }
}
