//! The link to one peer, across the connections that come and go under it.

use std::collections::VecDeque;
use std::task::{Context, Waker};
use std::time::Duration;

use fastrand::Rng;
use roost_config::ClusterConfig;
use roost_core::time::Instant;

use super::in_transit::LEAD;
use super::outbox::Outbox;
use crate::clock::{self, MachineTime};
use crate::exec::blocks::Blocks;
use crate::net::connection::frame::Frame;
use crate::net::connection::{Connection, frame};
use crate::net::faults::Path;

/// Two connections this close in time were dialled across each other.
const CROSSED_WITHIN: Duration = Duration::from_secs(5);
/// One write's worth, so that a heartbeat never has more than this ahead of it in the process.
const WRITE_BYTES: usize = 256 << 10;

const RTT_SAMPLES: usize = 8;
const FIRST_PINGS_EVERY: Duration = Duration::from_millis(50);
const PINGS_EVERY: Duration = Duration::from_secs(10);

pub struct Link {
    /// At most one is open. The others are only read, to their end.
    pub connections: Vec<Connection>,
    pub outbox: Outbox,
    pub path: Path,
    /// Puts this link on its thread's list of those to read.
    pub waker: Waker,
    pub last_used: Instant,
    /// `None` while a dial is under way.
    pub dial_at: Option<Instant>,
    /// Dials that have failed in a row.
    pub failures: u32,
    /// It has carried heartbeats or votes.
    pub keeps_leases: bool,
    /// Entries have been queued since its last write.
    pub has_entries: bool,
    /// When the messages that are being read arrive, if the peer says so.
    pub arrival: Option<Instant>,
    /// Frames that skip the queues and the emulator.
    control: Vec<u8>,
    rtts: VecDeque<Duration>,
    pinged: Instant,
    /// When the last packet was queued, and when noise lets it set out.
    last_packet: (Instant, Instant),
    random: Rng,
}

impl Link {
    pub fn new(path: Path, waker: Waker, now: Instant) -> Self {
        Self {
            connections: Vec::new(),
            outbox: Outbox::default(),
            path,
            waker,
            last_used: now,
            dial_at: Some(now),
            failures: 0,
            keeps_leases: false,
            has_entries: false,
            arrival: None,
            control: Vec::new(),
            rtts: VecDeque::new(),
            pinged: Instant(0),
            last_packet: (Instant(0), Instant(0)),
            random: Rng::new(),
        }
    }

    pub fn open(&self) -> Option<&Connection> {
        self.connections.iter().find(|connection| connection.is_open())
    }

    /// The newer connection wins, since its dialler has given up on the older. If both ends dialled
    /// at once, both keep the one from the lower id.
    pub fn adopt(&mut self, mut new: Connection) {
        if let Some(old) = self.connections.iter_mut().find(|old| old.is_open()) {
            let crossed = new.opened - old.opened < CROSSED_WITHIN;
            if crossed && old.dialled_by < new.dialled_by { new.close() } else { old.close() }
        }
        (self.failures, self.last_used) = (0, new.opened);
        self.connections.push(new);
        self.outbox.rewind();
        self.waker.wake_by_ref();
    }

    /// A connection that cannot be moved is lost, and the next message dials again.
    pub fn move_to_this_thread(&mut self) {
        let connections = std::mem::take(&mut self.connections).into_iter();
        self.connections.extend(connections.filter_map(|it| it.move_to_this_thread().ok()));
        self.waker.wake_by_ref();
    }

    pub fn close(&mut self) {
        self.connections.iter_mut().for_each(Connection::close);
        self.waker.wake_by_ref();
    }

    /// Drops what was waiting: by the next connection it would be stale.
    pub fn back_off(&mut self, until: Instant) {
        self.dial_at = Some(until);
        self.failures = self.failures.saturating_add(1);
        self.outbox = Outbox::default();
    }

    pub fn send_control(&mut self, frame: &Frame<()>) {
        frame::encode(frame, &mut self.control);
    }

    pub fn on_pong(&mut self, rtt: Duration) {
        self.rtts.truncate(RTT_SAMPLES - 1);
        self.rtts.push_front(rtt);
    }

    /// When a message that is queued `now` sets out. Those of one batch are one packet, and none
    /// passes an earlier one.
    pub fn departure(&mut self, now: Instant) -> Instant {
        let (queued, departs) = self.last_packet;
        if queued != now {
            let mut noise = self.path.noise;
            if self.open().is_some_and(|connection| !connection.same_machine) {
                noise.jitter_ms = 0.0; // A real link has its own.
            }
            self.last_packet =
                (now, departs.max(now + noise.lateness(self.path.rtt, &mut self.random)));
        }
        self.last_packet.1
    }

    /// The real link's round trip. The least sample is the one that waited in no queue.
    fn real_rtt(&self) -> Option<Duration> {
        self.rtts.iter().copied().min()
    }

    /// The one-way delay to add, so that the real link has the emulated round trip. Until it is
    /// well measured it counts for nothing, so that emulation errs on the slow side.
    fn delay(&self) -> Duration {
        let real = self.real_rtt().filter(|_| self.rtts.len() == RTT_SAMPLES).unwrap_or_default();
        self.path.rtt.saturating_sub(real) / 2
    }

    /// How long before its arrival a packet is written. That needs a clock which both ends share.
    fn lead(&self) -> Duration {
        let shares_clock = self.open().is_some_and(|connection| connection.same_machine);
        let is_emulated = !self.path.rtt.is_zero();
        if shares_clock && is_emulated { LEAD } else { Duration::ZERO }
    }

    /// When the open connection next has something to write, if the socket is taking any.
    pub fn due(&self) -> Option<Instant> {
        self.open().filter(|connection| !connection.is_blocked())?;
        Some(self.outbox.oldest()? + self.delay() - self.lead())
    }

    /// Writes what is due, in one piece if the socket takes it, and counts the writes.
    pub fn write(
        &mut self,
        now: Instant,
        config: &ClusterConfig,
        blocks: &Blocks,
        buffer: &mut Vec<u8>,
    ) -> std::io::Result<u64> {
        let (delay, lead) = (self.delay(), self.lead());
        let Some(connection) = self.connections.iter_mut().find(|it| it.is_open()) else {
            return Ok(0);
        };
        if connection.is_blocked() {
            return Ok(0);
        }
        buffer.clear();
        if let Some(news) = config.news_since(connection.hello.config_version) {
            frame::encode(&Frame::<()>::News(news), buffer);
            connection.hello.config_version = config.config_version();
        }
        let revision = blocks.revision();
        if std::mem::replace(&mut connection.blocks_told, revision) != revision {
            frame::encode(&Frame::<()>::News(blocks.news()), buffer);
        }
        buffer.append(&mut self.control);
        while buffer.len() < WRITE_BYTES
            && let Some((sent, chunk)) = self.outbox.pop(now + lead, delay)
        {
            if !lead.is_zero() {
                // A packet that could leave at once does so only now, as a real one would.
                let sent = if delay <= lead { sent.max(clock::instant()) } else { sent };
                frame::encode(&Frame::<()>::Arrival(MachineTime::of(sent + delay)), buffer);
            }
            buffer.extend_from_slice(&chunk);
        }
        if buffer.is_empty() {
            return Ok(0);
        }
        let every = if self.rtts.len() < RTT_SAMPLES { FIRST_PINGS_EVERY } else { PINGS_EVERY };
        if !connection.same_machine && now - self.pinged >= every {
            frame::encode(&Frame::<()>::Ping(now), buffer);
            self.pinged = now;
        }
        connection.write(buffer);
        connection.flush(&mut Context::from_waker(&self.waker))
    }
}
