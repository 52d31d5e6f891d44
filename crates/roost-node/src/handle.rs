//! A running node, as the tasks around it see it.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures_util::TryFutureExt;
use parking_lot::Mutex;
use roost_core::Node;
use roost_core::cluster::ClusterMap;
use roost_core::ids::NodeId;
use roost_core::io::Input;
use roost_core::request::{Operation, Outcome, Problem, Request, Response};
use roost_core::snapshot::PublishedViews;
use roost_core::time::Timestamp;
use roost_sdk::App;
use roost_sdk::runtime::{Classes, DeployNumber};
use tokio::sync::oneshot;

use crate::blocks::Blocks;
use crate::build::Build;
use crate::client::Clients;
use crate::client::threads::{self, Asker, ClientThreads};
use crate::config::NodeFolder;
use crate::counters::Metrics;
use crate::errands::Errands;
use crate::faults::FaultsInForce;
use crate::inbox::{Event, Inbox};
use crate::local_reads::LocalReads;
use crate::releases::Releases;
use crate::tenant::Tenant;
use crate::turns::Turns;
use crate::watch::{Gateway, Watches};

/// Usable from any thread. A node lasts as long as its process, so a clone counts no reference,
/// for which all threads would write to one cache line.
#[derive(Clone)]
pub struct Handle(&'static Shared);

/// Its locks are held briefly, but for the core's, which no client's call takes.
pub(crate) struct Shared {
    folder: NodeFolder,
    pub releases: Arc<Releases>,
    pub build: Arc<Build>,
    pub blocks: Blocks,
    is_open: bool,
    pub core: Mutex<Node>,
    pub views: Arc<PublishedViews>,
    pub inbox: Arc<Inbox>,
    pub errands: Errands,
    pub turns: Turns,
    pub watches: Arc<Watches>,
    pub faults: Mutex<FaultsInForce>,
    pub clients: Clients,
    /// The numbers that runs of `roost drain` drew for themselves.
    pub drains: Mutex<BTreeSet<u64>>,
    pub client_threads: Arc<ClientThreads>,
    pub local_reads: Arc<LocalReads>,
    pub tenant: Tenant,
    pub metrics: Metrics,
    pub started: Timestamp,
}

impl Handle {
    pub(crate) fn new(
        folder: NodeFolder,
        releases: Arc<Releases>,
        build: Arc<Build>,
        blocks: Blocks,
        core: Node,
        inbox: Arc<Inbox>,
        faults: FaultsInForce,
    ) -> std::io::Result<Self> {
        let is_open = folder.config().mode.is_open();
        let (client_threads, runtimes) = ClientThreads::new(folder.settings.threads.client())?;
        let client_threads = Arc::new(client_threads);
        let clients = Clients::new(&folder);
        clients.time.follow(&core.context().clock);
        Ok(Self(Box::leak(Box::new(Shared {
            clients,
            drains: Default::default(),
            watches: Arc::new(Watches::new(Arc::clone(&inbox), Arc::clone(&client_threads))),
            client_threads,
            local_reads: LocalReads::start(runtimes)?,
            folder,
            releases,
            build,
            blocks,
            is_open,
            views: Arc::clone(core.snapshots().views()),
            core: Mutex::new(core),
            inbox,
            errands: Errands::default(),
            turns: Turns::default(),
            faults: Mutex::new(faults),
            tenant: Tenant::default(),
            metrics: Metrics::default(),
            started: crate::clock::wall(),
        }))))
    }

    pub(crate) fn shared(&self) -> &Shared {
        self.0
    }

    pub fn folder(&self) -> &NodeFolder {
        &self.0.folder
    }

    /// What is compiled in.
    pub fn app(&self) -> &App {
        &self.0.releases.compiled
    }

    pub fn me(&self) -> NodeId {
        self.0.folder.me
    }

    /// Whether links are emulated, faults may be injected, and calls need no token.
    pub fn is_open(&self) -> bool {
        self.0.is_open
    }

    /// Whether it has heard, since it started, of every key and tenant that has been removed.
    pub(crate) fn is_informed(&self) -> bool {
        let changes = || self.0.folder.config().change_count();
        self.0.is_open || self.0.clients.gate.informed.is_enough(changes)
    }

    pub fn map(&self) -> Arc<ClusterMap> {
        Arc::clone(&self.0.folder.glance().map)
    }

    /// Calls an object with this node as the gateway. No token or limit is checked. The request is
    /// on its way whether or not its response is awaited.
    pub fn request(&self, request: Request) -> impl Future<Output = Response> + Unpin + use<> {
        let (client, response) = Asker::on_this_thread();
        match (threads::this_thread(), &request.operation) {
            // All that a client thread sends has been authorised, so callers may share answers there.
            (Some(thread), Operation::SnapshotRead { .. }) => {
                self.0.local_reads.add(thread, self, request, client)
            }
            _ => self.hand_to_core(request, client),
        }
        response.unwrap_or_else(|_| Response::failed(Problem::Unavailable, Outcome::Unknown))
    }

    pub(crate) fn hand_to_core(&self, request: Request, client: Asker) {
        match threads::this_thread() {
            Some(_) => self.0.inbox.push_request(request, client),
            None => self.0.inbox.push(Event::Request(request, client)),
        }
    }

    /// Hands the core an input in its next batch.
    pub fn input(&self, input: Input) {
        self.0.inbox.push(Event::Input(input));
    }

    /// Reads or changes the core. Be quick: the node waits.
    pub fn with_node<T>(&self, work: impl FnOnce(&mut Node) -> T) -> T {
        let result = work(&mut self.0.core.lock());
        self.0.inbox.push(Event::Wake);
        result
    }

    pub async fn open_links(&self) -> usize {
        let (asker, count) = oneshot::channel();
        self.0.inbox.push(Event::CountLinks(asker));
        count.await.unwrap_or(0)
    }
}

impl Gateway for Handle {
    fn request(&self, request: Request) -> impl Future<Output = Response> + Send {
        Self::request(self, request)
    }

    fn latest_deploy(&self) -> DeployNumber {
        self.0.releases.latest_deploy()
    }

    fn is_stopping(&self) -> bool {
        *self.0.clients.stopping.borrow()
    }
}
