//! Runs apps' code: methods, snapshot reads, effects and routes, whether compiled in or deployed.
//! It keeps code that is slow, hangs or crashes from holding up the rest.

mod aside;
pub mod blocks;
pub(crate) mod build;
pub(crate) mod crash;
pub(crate) mod in_cluster;
mod local_reads;
pub mod releases;
pub(crate) mod shard;
pub(crate) mod tenant;
mod turn_start;
pub(crate) mod turns;
pub(crate) mod watch_mailbox;

use std::io;
use std::ops::Deref;
use std::sync::Arc;

use roost_core::request::{Operation, Request, Response};
use roost_sdk::App;
use tokio::runtime::Runtime;

use self::blocks::Blocks;
use self::build::Build;
use self::local_reads::LocalReads;
use self::releases::Releases;
use self::tenant::Tenant;
use self::turns::Turns;
use self::watch_mailbox::Mailbox;
use crate::hub::client_threads::{Asker, this_thread};
use crate::hub::{Hub, Room};

pub(crate) type Exec = Room<ExecState>;

pub(crate) struct ExecState {
    hub: Hub,
    pub releases: Arc<Releases>,
    pub build: Arc<Build>,
    pub blocks: Blocks,
    pub turns: Turns,
    pub local_reads: LocalReads,
    pub tenant: Tenant,
    pub watch_mailbox: Arc<Mailbox>,
}

impl Exec {
    /// Starts a thread on each of `client_runtimes`, since those threads also answer snapshot reads.
    pub(crate) fn start(
        hub: &Hub,
        releases: Arc<Releases>,
        build: Arc<Build>,
        blocks: Blocks,
        client_runtimes: Vec<Runtime>,
    ) -> io::Result<Self> {
        let node = Self::new(ExecState {
            hub: hub.clone(),
            releases,
            build,
            blocks,
            turns: Turns::default(),
            local_reads: LocalReads::new(&hub.views, client_runtimes.len()),
            tenant: Tenant::new(hub.folder().settings.threads.cores()),
            watch_mailbox: Arc::default(),
        });
        LocalReads::start(&node, client_runtimes)?;
        Ok(node)
    }

    /// What is compiled in.
    pub(crate) fn app(&self) -> &App {
        &self.releases.compiled
    }

    /// As [`Hub::request`], but a snapshot read goes to a reader first. Its deadline counts from `since`.
    pub(crate) fn call(
        &self,
        request: Request,
        since: roost_core::time::Instant,
    ) -> impl Future<Output = Response> + Unpin + use<> {
        let (asker, response) = Asker::on_this_thread(since);
        match request.operation {
            Operation::SnapshotRead { .. } => {
                self.local_reads.add(self, this_thread(), request, asker)
            }
            _ => self.hand_to_core(request, asker),
        }
        response
    }
}

impl Deref for ExecState {
    type Target = Hub;

    fn deref(&self) -> &Hub {
        &self.hub
    }
}
