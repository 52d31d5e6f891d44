//! The node as its clients see it: connections, tokens, admission, calls, routes and watches.

pub mod client;
pub mod http;
mod metrics;
pub mod watch;

use std::ops::Deref;
use std::sync::Arc;

use roost_core::request::{Request, Response};
use roost_sdk::runtime::{Classes, DeployNumber};

use self::client::Clients;
use self::watch::{Gateway, Watches};
use crate::control::Control;
use crate::exec::Exec;
use crate::hub::{Hub, Room};
use crate::net::Net;

pub type Front = Room<FrontState>;

pub struct FrontState {
    hub: Hub,
    pub exec: Exec,
    pub net: Net,
    pub control: Control,
    pub clients: Clients,
    pub watches: Arc<Watches>,
}

impl Front {
    pub fn open(control: &Control) -> Self {
        let clients = Clients::new(control.folder());
        clients.time.follow(control.core.lock().context());
        let (inbox, threads) = (Arc::clone(&control.inbox), Arc::clone(&control.client_threads));
        let mailbox = Arc::clone(&control.exec.watch_mailbox);
        Self::new(FrontState {
            hub: Hub::clone(control),
            exec: control.exec.clone(),
            net: control.net.clone(),
            control: control.clone(),
            clients,
            watches: Arc::new(Watches::new(inbox, mailbox, threads)),
        })
    }
}

impl Deref for FrontState {
    type Target = Hub;

    fn deref(&self) -> &Hub {
        &self.hub
    }
}

impl Gateway for Front {
    fn call(&self, request: Request) -> impl Future<Output = Response> + Send {
        self.exec.call(request, crate::clock::instant())
    }

    fn latest_deploy(&self) -> DeployNumber {
        self.exec.releases.latest_deploy()
    }

    fn is_stopping(&self) -> bool {
        *self.clients.stopping.borrow()
    }
}
