//! Everything between this node and its peers: links, their frames, and emulated faults.

pub mod connection;
pub mod errands;
pub mod faults;
mod informed;
pub mod link;

use std::ops::Deref;

use parking_lot::Mutex;
use roost_core::ids::NodeId;
use tokio::sync::oneshot;

use self::connection::Connection;
use self::connection::frame::Errand;
use self::errands::Errands;
use self::faults::FaultsInForce;
use self::informed::Informed;
use crate::exec::Exec;
use crate::hub::inbox::Event;
use crate::hub::{Hub, Room};

pub type Net = Room<NetState>;

pub struct NetState {
    hub: Hub,
    /// Peers tell each other of blocks and builds.
    exec: Exec,
    for_links: Mutex<Vec<LinkEvent>>,
    pub errands: Errands,
    pub faults: Mutex<FaultsInForce>,
    pub informed: Informed,
}

/// What other tasks and threads leave for the [links](link::Links).
pub enum LinkEvent {
    Accepted(Box<Connection>),
    Dialled(NodeId, anyhow::Result<Box<Connection>>),
    /// The faults in force have changed.
    Faults,
    /// To be sent to that peer.
    Errand(NodeId, Errand),
    CountLinks(oneshot::Sender<usize>),
}

impl Net {
    pub fn open(exec: &Exec, faults: FaultsInForce) -> Self {
        Self::new(NetState {
            hub: Hub::clone(exec),
            exec: exec.clone(),
            for_links: Mutex::default(),
            errands: Errands::default(),
            faults: Mutex::new(faults),
            informed: Informed::default(),
        })
    }

    pub fn tell_links(&self, event: LinkEvent) {
        self.for_links.lock().push(event);
        self.inbox.push(Event::ForLinks);
    }

    /// Whether the node has heard, since it started, of every key and tenant that has been removed.
    pub fn is_informed(&self) -> bool {
        self.is_open() || self.informed.is_enough(|| self.folder().config().change_count())
    }

    pub async fn open_links(&self) -> usize {
        let (asker, count) = oneshot::channel();
        self.tell_links(LinkEvent::CountLinks(asker));
        count.await.unwrap_or(0)
    }
}

impl Deref for NetState {
    type Target = Hub;

    fn deref(&self) -> &Hub {
        &self.hub
    }
}
