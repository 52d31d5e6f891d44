//! Everything between this node and its peers: links, their frames, and emulated faults.

pub mod connection;
pub mod errands;
pub mod faults;
mod informed;
pub mod link;
mod mailbox;
pub mod port;

use std::ops::Deref;
use std::sync::Arc;

use parking_lot::Mutex;
use roost_core::cluster::ClusterMap;
use roost_core::ids::NodeId;
use tokio::sync::oneshot;

use self::connection::Connection;
use self::connection::frame::Errand;
use self::errands::Errands;
use self::faults::FaultsInForce;
use self::informed::Informed;
use self::port::LinkPort;
use crate::exec::Exec;
use crate::hub::inbox::Event;
use crate::hub::{Hub, Room};

pub type Net = Room<NetState>;

pub struct NetState {
    hub: Hub,
    /// Peers tell each other of blocks and builds.
    exec: Exec,
    far: Option<Arc<LinkPort>>,
    sides: Vec<Side>,
    /// By [`Side`].
    for_links: [Mutex<Vec<LinkEvent>>; 3],
    pub errands: Errands,
    pub faults: Mutex<FaultsInForce>,
    pub informed: Informed,
}

/// Which links a thread serves.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Side {
    /// The driver has them, unless it has lent them out.
    Near,
    /// Half of the near links, on a node that has the cores to lend them.
    OtherNear,
    Far,
}

/// What other tasks and threads leave for the [links](link::Links) of one side.
enum LinkEvent {
    Accepted(Box<Connection>),
    Dialled(NodeId, anyhow::Result<Box<Connection>>),
    /// The faults in force have changed.
    Faults,
    /// A peer that had timed out has been reached.
    Healed,
    /// To be sent to that peer.
    Errand(NodeId, Errand),
    CountLinks(oneshot::Sender<usize>),
}

impl Net {
    pub fn open(exec: &Exec, faults: FaultsInForce, far: Option<Arc<LinkPort>>) -> Self {
        let has_halves = exec.folder().settings.threads.may_lend_links();
        let sides = [
            Some(Side::Near),
            has_halves.then_some(Side::OtherNear),
            far.as_ref().map(|_| Side::Far),
        ];
        Self::new(NetState {
            sides: sides.into_iter().flatten().collect(),
            hub: Hub::clone(exec),
            exec: exec.clone(),
            far,
            for_links: Default::default(),
            errands: Errands::default(),
            faults: Mutex::new(faults),
            informed: Informed::default(),
        })
    }

    /// The faults in force have changed.
    pub fn on_faults(&self) {
        self.sides().iter().for_each(|&side| self.tell(side, LinkEvent::Faults));
    }

    /// Whether the node has heard, since it started, of every key and tenant that has been removed.
    pub fn is_informed(&self) -> bool {
        self.is_open() || self.has_heard_from_peers()
    }

    /// If so, it also knows of every tenant that an import had shut before it started.
    pub fn has_heard_from_peers(&self) -> bool {
        self.informed.is_enough(|| self.folder().config().change_count())
    }

    pub async fn open_links(&self) -> usize {
        let mut open = 0;
        for &side in self.sides() {
            let (asker, count) = oneshot::channel();
            self.tell(side, LinkEvent::CountLinks(asker));
            open += count.await.unwrap_or(0);
        }
        open
    }

    fn sides(&self) -> &[Side] {
        &self.sides
    }

    fn side_of(&self, map: &ClusterMap, peer: NodeId) -> Side {
        // Unlike the last bit, this also halves every second or fourth node, as a lane has them.
        let is_other = peer.0.count_ones() % 2 == 1 && self.sides.contains(&Side::OtherNear);
        match self.far.is_some() && map.is_far_link(self.me(), peer) {
            true => Side::Far,
            false if is_other => Side::OtherNear,
            false => Side::Near,
        }
    }

    fn tell_link_to(&self, peer: NodeId, event: LinkEvent) {
        self.tell(self.side_of(&self.map(), peer), event);
    }

    fn tell(&self, side: Side, event: LinkEvent) {
        self.for_links[side as usize].lock().push(event);
        match side {
            Side::Near | Side::OtherNear => self.inbox.push(Event::ForLinks),
            Side::Far => self.wake_far_thread(),
        }
    }

    fn take_link_events(&self, side: Side) -> Vec<LinkEvent> {
        std::mem::take(&mut self.for_links[side as usize].lock())
    }

    fn wake_far_thread(&self) {
        self.far.iter().for_each(|far| far.wake());
    }
}

impl Deref for NetState {
    type Target = Hub;

    fn deref(&self) -> &Hub {
        &self.hub
    }
}
