//! The links that one thread serves.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use futures_util::task::AtomicWaker;
use parking_lot::Mutex;
use roost_config::ClusterConfig;
use roost_core::ids::NodeId;
use roost_core::io::{Input, PeerMessage, Priority};
use roost_core::time::{Instant, pop_due};

use super::handshake;
use super::in_transit::{InTransit, LEAD};
#[cfg(feature = "next-release")]
use super::next_release;
use super::outbox::Outbox;
use super::peer::Link;
use super::redial::Redials;
use crate::clock;
use crate::hub::trace;
use crate::net::connection::frame::{Errand, Frame};
use crate::net::connection::{Connection, frame};
use crate::net::faults::{Faults, Path};
use crate::net::port::Order;
use crate::net::{LinkEvent, Net, Side};

const LARGE_BYTES: usize = 512 << 10;
const READ_BYTES: usize = 256 << 10;
/// Over all links, and shared equally by the threads that serve them. Past it only what keeps leases is queued.
const MAX_QUEUED_BYTES: usize = 256 << 20;
const CLOSE_AFTER_IDLE: Duration = Duration::from_secs(300);
/// So many peers are drawn to hear of a change. Each passes it on, so hardly any node is missed.
const TOLD_AT_ONCE: usize = 16;
const SWEEP_EVERY: Duration = Duration::from_secs(60);

pub struct LinkSet {
    node: Net,
    side: Side,
    config: Arc<ClusterConfig>,
    /// The revision of the blocks for which every link was last touched.
    blocks_seen: u64,
    /// Those in force that concern this site.
    faults: Faults,
    links: HashMap<NodeId, Link>,
    /// The links that the next [`Self::transmit`] must look at, perhaps more than once each.
    touched: Vec<NodeId>,
    /// When to look again at links that hold messages back. It may be in vain by then.
    timers: BTreeSet<(Instant, NodeId)>,
    in_transit: InTransit<PeerMessage>,
    /// The links whose sockets are ready.
    ready: Arc<ReadyLinks>,
    /// Peers to report as down in the next batch.
    down: Vec<NodeId>,
    /// At least what is queued. It is counted afresh when that comes to matter.
    queued_bytes: usize,
    max_queued_bytes: usize,
    redials: Redials,
    next_sweep: Instant,
    read_buffer: Vec<u8>,
    write_buffer: Vec<u8>,
    frames: Vec<Frame>,
}

#[derive(Default)]
struct ReadyLinks {
    peers: Mutex<Vec<NodeId>>,
    thread: AtomicWaker,
}

struct LinkWaker(NodeId, Arc<ReadyLinks>);

impl Wake for LinkWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.1.peers.lock().push(self.0);
        self.1.thread.wake();
    }
}

impl LinkSet {
    pub fn new(node: Net, side: Side) -> Self {
        let config = node.folder().config();
        Self {
            faults: faults_here(&node, &config),
            max_queued_bytes: MAX_QUEUED_BYTES / node.sides().len(),
            config,
            node,
            side,
            blocks_seen: 0,
            links: HashMap::default(),
            touched: Vec::new(),
            timers: BTreeSet::new(),
            in_transit: InTransit::default(),
            ready: Arc::default(),
            down: Vec::new(),
            queued_bytes: 0,
            redials: Redials::default(),
            next_sweep: clock::instant() + SWEEP_EVERY,
            read_buffer: vec![0; READ_BYTES],
            write_buffer: Vec::new(),
            frames: Vec::new(),
        }
    }

    /// From now on its sockets wake the calling thread's runtime.
    pub fn move_to_this_thread(&mut self) {
        self.links.values_mut().for_each(Link::move_to_this_thread);
    }

    /// Appends all that has arrived.
    pub fn receive(&mut self, cx: &mut Context<'_>, inputs: &mut Vec<Input>) {
        self.ready.thread.register(cx.waker());
        self.follow_config();
        let mut ready = std::mem::take(&mut *self.ready.peers.lock());
        ready.sort_unstable();
        ready.dedup();
        for peer in ready {
            self.read(peer);
            let mut frames = std::mem::take(&mut self.frames);
            frames.drain(..).for_each(|frame| self.on_frame(peer, frame, inputs));
            self.frames = frames;
        }
        let now = clock::instant();
        while let Some((arrival, peer, message)) = self.in_transit.pop(now) {
            if self.side != Side::Far {
                trace::on_taken(arrival, &message);
            }
            self.on_message(peer, message, inputs);
        }
        self.down.iter().for_each(|&peer| self.in_transit.lose_all_from(peer));
        let known = |&peer: &NodeId| self.config.map.has_node(peer);
        inputs.extend(self.down.drain(..).filter(known).map(Input::LinkDown));
    }

    /// Whether [`Self::receive`] has work.
    pub fn has_news(&self) -> bool {
        let has_arrived = self.in_transit.next_arrival().is_some_and(|at| at <= clock::instant());
        has_arrived || !self.down.is_empty() || !self.ready.peers.lock().is_empty()
    }

    fn read(&mut self, peer: NodeId) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        let cx = &mut Context::from_waker(&link.waker);
        let mut broke = None;
        link.connections.retain_mut(|connection| {
            let read = connection.read(cx, &mut self.read_buffer, &mut self.frames);
            // A node that has crashed lets its last client go on once this end has closed.
            let blocks = &self.node.exec.blocks;
            self.frames.retain(|frame| !matches!(frame, Frame::News(news) if blocks.hear(news)));
            match read.and_then(|()| Ok(connection.flush(cx)?)) {
                Ok(_) => return !connection.is_finished(),
                Err(why) if connection.is_open() => broke = Some(why),
                Err(_) => {}
            }
            false
        });
        self.touched.push(peer);
        if let Some(why) = broke {
            self.on_broken(peer, &why);
        }
    }

    fn on_frame(&mut self, peer: NodeId, frame: Frame, inputs: &mut Vec<Input>) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        #[cfg(feature = "next-release")]
        let frame = next_release::receive(link, frame);
        match frame {
            Frame::Message(message) => match link.arrival {
                Some(arrival) => self.in_transit.push(arrival, peer, message),
                None => self.on_message(peer, message, inputs),
            },
            // The bound matters only if the peer's clock is not this one after all.
            Frame::Arrival(at) => {
                link.arrival = Some(at.instant().min(clock::instant() + LEAD * 2))
            }
            Frame::News(news) if self.config.knows(&news) => {}
            Frame::News(news) => {
                self.node.hear_of_imports(&news);
                self.node.exec.build.hear(&self.node.folder().config(), &news);
                tokio::spawn(learn(self.node.clone(), peer, news));
            }
            Frame::Errand(_) if link.path.loses_received => {}
            Frame::Errand(errand) => self.node.errands.hear(peer, errand),
            Frame::Part(_) => {} // Its connection has joined all but those that no node sends.
            Frame::Ping(sent) => link.send_control(&Frame::Pong(sent)),
            Frame::Pong(sent) => link.on_pong(clock::instant() - sent),
            #[cfg(feature = "next-release")]
            Frame::Dated(..) | Frame::Echo(_) => {}
        }
    }

    fn on_message(&self, peer: NodeId, message: PeerMessage, inputs: &mut Vec<Input>) {
        let is_heard = self.links.get(&peer).is_some_and(|link| !link.path.loses_received);
        if is_heard && self.config.map.has_node(peer) {
            inputs.push(Input::Peer(peer, message));
        }
    }

    /// Takes up a changed configuration: passes it on, and cuts off whoever it no longer admits.
    pub fn follow_config(&mut self) {
        if Arc::ptr_eq(&self.node.folder().glance(), &self.config) {
            return;
        }
        let config = self.node.folder().config();
        self.links.retain(|&peer, link| {
            link.connections.retain(|it| it.is_allowed_by(&config));
            config.admits(peer)
        });
        if self.config.authorities.iter().any(|old| !config.authorities.contains(old)) {
            // Each peer must show again that an authority which is still trusted vouches for it.
            self.links.values_mut().for_each(Link::close);
        }
        for (&peer, link) in &mut self.links {
            if self.node.side_of(&config.map, peer) != self.side {
                link.close(); // Its next connection is the other thread's.
            }
        }
        self.config = config;
        self.follow_faults();
        self.spread_news();
    }

    /// Every link tells the news before its next message. If each did so at once, a change would cost
    /// the square of the nodes in messages.
    fn spread_news(&mut self) {
        let open = self.links.iter().filter(|(_, link)| link.open().is_some());
        self.touched.extend(fastrand::choose_multiple(open.map(|(&peer, _)| peer), TOLD_AT_ONCE));
    }

    pub fn take_events(&mut self) {
        let events = self.node.take_link_events(self.side);
        for event in events {
            match event {
                LinkEvent::Accepted(connection) => self.on_connected(*connection),
                LinkEvent::Dialled(peer, outcome) => self.on_dialled(peer, outcome),
                LinkEvent::Faults => self.on_faults(),
                LinkEvent::Healed => self.redial_all(clock::instant()),
                LinkEvent::Errand(peer, errand) => self.send_errand(peer, errand),
                LinkEvent::CountLinks(asker) => drop(asker.send(self.count_open())),
            }
        }
    }

    /// The node's faults have changed.
    fn on_faults(&mut self) {
        self.follow_faults();
        self.touched.extend(self.links.keys());
    }

    fn follow_faults(&mut self) {
        self.node.faults.lock().faults.shift_clock(self.node.folder());
        self.faults = faults_here(&self.node, &self.config);
        for (&peer, link) in &mut self.links {
            link.path = path(&self.faults, &self.node, &self.config, peer);
            if link.path.loses_sent {
                link.outbox = Outbox::default();
            }
        }
    }

    fn link(&mut self, peer: NodeId, now: Instant) -> &mut Link {
        self.links.entry(peer).or_insert_with(|| {
            let waker = Waker::from(Arc::new(LinkWaker(peer, Arc::clone(&self.ready))));
            Link::new(path(&self.faults, &self.node, &self.config, peer), waker, now)
        })
    }

    fn on_connected(&mut self, connection: Connection) {
        // The configuration may have changed during the handshake.
        if !connection.is_allowed_by(&self.config) {
            return;
        }
        let Ok(connection) = connection.move_to_this_thread() else { return };
        if self.node.faults.lock().hear(&connection.hello.faults) {
            self.on_faults();
            self.node.on_faults();
        }
        let (peer, now) = (connection.peer, connection.opened);
        self.link(peer, now).adopt(connection);
        if self.redials.on_connected(now, peer) {
            self.node.sides().iter().for_each(|&side| self.node.tell(side, LinkEvent::Healed));
        }
    }

    fn redial_all(&mut self, now: Instant) {
        self.redials.on_healed(now);
        for (&peer, link) in self.links.iter_mut().filter(|(_, link)| link.open().is_none()) {
            link.dial_at = link.dial_at.map(|at| at.min(now));
            self.touched.push(peer);
        }
    }

    fn on_dialled(&mut self, peer: NodeId, outcome: anyhow::Result<Box<Connection>>) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        link.dial_at = Some(clock::instant());
        self.touched.push(peer);
        match outcome {
            Ok(connection) => self.on_connected(*connection),
            Err(why) if link.open().is_none() => self.on_broken(peer, &why),
            Err(_) => {}
        }
    }

    fn on_broken(&mut self, peer: NodeId, why: &anyhow::Error) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        if link.failures == 0 {
            let name = self.config.map.find_node(peer).map(|node| node.name.as_str());
            tracing::info!(peer = name, %why, "a link is down");
        }
        link.connections.retain(|connection| !connection.is_open());
        let now = clock::instant();
        link.back_off(self.redials.next(now, peer, link.failures, link.keeps_leases, why));
        // A real partition would hide this too.
        if !link.path.loses_received {
            self.down.push(peer);
        }
    }

    /// Queues the messages that the driver has left at the port.
    pub fn send_all(&mut self, orders: &mut VecDeque<Order>) {
        let now = clock::instant();
        for order in orders.drain(..) {
            if let Order::Send(peer, message) = order {
                self.send(now, peer, &message);
            }
        }
    }

    /// Queues a message for [`Self::transmit`].
    pub fn send(&mut self, now: Instant, peer: NodeId, message: &PeerMessage) {
        if !self.config.admits(peer) {
            return;
        }
        #[cfg(not(feature = "next-release"))]
        let frame = Frame::Message(message);
        #[cfg(feature = "next-release")]
        let frame = next_release::frame(&self.config.map, now, message);
        let mut encoded = std::mem::take(&mut self.write_buffer);
        encoded.clear();
        if frame::encode(&frame, &mut encoded) {
            self.queue(now, peer, queue_for(message, encoded.len()), &encoded);
            if message.between_members().is_some_and(|it| it.priority() == Priority::Request) {
                self.link(peer, now).has_entries = true;
            }
        } else {
            self.node.metrics.messages_dropped.add(1);
        }
        self.write_buffer = encoded;
    }

    fn send_errand(&mut self, peer: NodeId, errand: Errand) {
        let mut encoded = Vec::new();
        if self.config.admits(peer) && frame::encode(&Frame::<()>::Errand(errand), &mut encoded) {
            self.queue(clock::instant(), peer, Priority::Bulk, &encoded);
        }
    }

    fn queue(&mut self, now: Instant, peer: NodeId, priority: Priority, frame: &[u8]) {
        let has_room = priority == Priority::Lease || self.queued_bytes < self.max_queued_bytes;
        let link = self.link(peer, now);
        link.last_used = now;
        link.keeps_leases |= priority == Priority::Lease;
        if link.path.loses_sent {
            return;
        }
        let departs = link.departure(now);
        if has_room && link.outbox.push(departs, priority, frame) {
            self.queued_bytes += frame.len();
            self.touched.push(peer);
        } else {
            self.node.metrics.messages_dropped.add(1);
        }
    }

    /// Writes all that is due, and says when there is next something to write or to receive.
    pub fn transmit(&mut self) -> Instant {
        let due = self.write_due();
        self.in_transit.next_arrival().map_or(due, |arrival| arrival.min(due))
    }

    /// Writes all that is due, dials where there is no connection, and says when to call again.
    fn write_due(&mut self) -> Instant {
        let (now, me) = (clock::instant(), self.node.me());
        if now >= self.next_sweep {
            self.close_idle(now);
        }
        let mut touched = std::mem::take(&mut self.touched);
        let revision = self.node.exec.blocks.revision();
        if std::mem::replace(&mut self.blocks_seen, revision) != revision {
            touched.extend(self.links.keys());
            self.node.wake_far_thread();
        }
        touched.extend(std::iter::from_fn(|| pop_due(&mut self.timers, now)));
        touched.sort_unstable();
        touched.dedup();
        // Each write holds up the rest. Many replies wait for an entry, and the furthest have least time.
        touched.sort_by_cached_key(|&peer| {
            let (map, link) = (&self.config.map, self.links.get_mut(&peer));
            let distance = map.find_node(peer).map(|it| map.rtt(map.node(me).site, it.site));
            Reverse((link.is_some_and(|it| std::mem::take(&mut it.has_entries)), distance))
        });
        touched.drain(..).for_each(|peer| self.write(now, peer));
        self.touched = touched;
        if self.queued_bytes >= self.max_queued_bytes / 2 {
            self.queued_bytes = self.links.values().map(|link| link.outbox.bytes()).sum();
        }
        self.write_buffer.shrink_to(2 * READ_BYTES);
        self.timers.first().map_or(self.next_sweep, |&(at, _)| at.min(self.next_sweep))
    }

    fn write(&mut self, now: Instant, peer: NodeId) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        match link.write(now, &self.config, &self.node.exec.blocks, &mut self.write_buffer) {
            Ok(writes) => drop(self.node.metrics.packets_sent.add(writes)),
            Err(why) => return self.on_broken(peer, &why.into()),
        }
        if link.outbox.oldest().is_none() {
            return;
        }
        if link.open().is_none() && link.dial_at.take_if(|at| *at <= now).is_some() {
            let healed = Arc::clone(&self.redials.healed);
            handshake::start_dial(&self.node, (self.side, peer), link.keeps_leases, healed);
        }
        let due = if link.open().is_some() { link.due() } else { link.dial_at };
        self.timers.extend(due.map(|due| (due, peer)));
    }

    fn close_idle(&mut self, now: Instant) {
        self.next_sweep = now + SWEEP_EVERY;
        self.links.retain(|_, link| {
            let idle = now - link.last_used >= CLOSE_AFTER_IDLE;
            if idle {
                link.close();
            }
            !(idle && link.connections.is_empty())
        });
    }

    fn count_open(&self) -> usize {
        self.links.values().filter(|link| link.open().is_some()).count()
    }
}

/// A peer tells each piece of news once, so one that cannot be saved now must be kept.
async fn learn(node: Net, peer: NodeId, news: Bytes) {
    const FIRST_WAIT: Duration = Duration::from_millis(100);
    const LONGEST_WAIT: Duration = Duration::from_secs(30);

    for wait in std::iter::successors(Some(FIRST_WAIT), |&wait| Some(LONGEST_WAIT.min(2 * wait))) {
        let news = news.clone();
        let Err(why) = node.with_files(move |node| node.folder().learn(&news)).await else {
            return;
        };
        if wait == FIRST_WAIT {
            tracing::warn!(%peer, %why, "cannot take up a peer's configuration");
        }
        tokio::time::sleep(wait).await;
    }
}

/// Large calls and replies wait with bulk, so that they cannot crowd out log entries.
fn queue_for(message: &PeerMessage, bytes: usize) -> Priority {
    match message.datagram() {
        Some(_) if bytes > LARGE_BYTES => Priority::Bulk,
        _ => message.priority(),
    }
}

fn faults_here(node: &Net, config: &ClusterConfig) -> Faults {
    node.faults.lock().faults.at(&config.map.site_of(node.me()).name)
}

fn path(faults: &Faults, node: &Net, config: &ClusterConfig, peer: NodeId) -> Path {
    if !config.mode.is_open() {
        return Path::default();
    }
    faults.path(&config.map, node.me(), peer)
}
