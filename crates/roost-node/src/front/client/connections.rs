//! Keeps slow and idle connections from using up the node.
//!
//! A connection is *busy* while the node owes it something: an answer to a whole request, or a
//! watch. Any other is closed in time, and sooner if a new client needs its place.
//! An HTTP/2 stream that is owed nothing is *stalled*: it waits for its client to send or to read.
//! A connection that takes nothing of the large bodies on offer, or nothing at all of its watches, is
//! closed, busy or not.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::os::fd::RawFd;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use roost_core::time::{Instant, Now, Timestamp};
use roost_process::descriptors::Descriptors;
use tokio::sync::Notify;

use super::in_flight::{InFlight, Slot};
use super::pace::Pace;
use crate::clock;
use crate::hub::budget::{Budget, Share};
use crate::hub::client_threads::{PerThread, ThreadShare};

const FIRST_REQUEST_WITHIN: Duration = Duration::from_secs(10);
const NEXT_REQUEST_WITHIN: Duration = Duration::from_secs(120);
pub const TAKES_SOMETHING_WITHIN: Duration = Duration::from_secs(30);
/// A full node closes up to this share of its connections at once, so it seldom has to search.
const EVICTED_SHARE: usize = 32;
const MAX_STREAMS: usize = 250_000;
/// Beyond this many in all, the connections with the most are closed.
const MAX_STALLED_STREAMS: usize = 50_000;
/// Each search for them visits every connection.
const STREAMS_PER_SEARCH: usize = 10_000;

pub struct Connections {
    open: Arc<Mutex<Open>>,
    limit: usize,
    streams: InFlight,
    streams_opened: PerThread<AtomicUsize>,
}

#[derive(Default)]
struct Open {
    by_id: HashMap<u64, Arc<Activity>>,
    admitted: u64,
    awake: Arc<Awake>,
}

/// When the node was last seen to run. A long pause stops it for good, and later connections get
/// another, so whatever is read from the earlier ones counts as from before the pause.
#[derive(Default)]
struct Awake {
    instant: AtomicU64,
    wall: AtomicU64,
}

struct Activity {
    busy: AtomicUsize,
    streams: AtomicUsize,
    /// The [`Instant`] at which it is closed unless busy.
    expires: AtomicU64,
    closed: Notify,
    /// The microseconds for which the calls now being parsed waited in its intake, if that stands.
    standing_wait: AtomicU64,
    /// By [`Offered`]. They are apart so that a watch which is read excuses no unread answer.
    offers: [Offers; 2],
    /// Its socket takes no more for now. The kernel then knows better whether the client reads.
    is_full: AtomicBool,
    pace: Pace,
    writes: AtomicU64,
}

#[derive(Clone, Copy)]
pub enum Offered {
    LargeBody,
    Event,
}

#[derive(Default)]
struct Offers {
    count: AtomicUsize,
    /// The [`Instant`] at which the connection is closed, if there are still some and none is taken.
    taken_by: AtomicU64,
}

impl Offers {
    fn await_taking(&self, now: Instant) {
        self.taken_by.store((now + TAKES_SOMETHING_WITHIN).0, Relaxed);
    }
}

impl Activity {
    fn takes_nothing(&self, now: Instant) -> bool {
        self.offers.iter().any(|offers| {
            if self.is_full.load(Relaxed) {
                offers.await_taking(now);
            }
            offers.count.load(Acquire) > 0 && Instant(offers.taken_by.load(Relaxed)) <= now
        })
    }
}

/// A connection's place among the open ones, which it keeps until the last clone is dropped.
#[derive(Clone)]
pub struct Place(Arc<Held>);

struct Held {
    id: u64,
    activity: Arc<Activity>,
    open: Arc<Mutex<Open>>,
    scrapes: Budget,
    awake: Arc<Awake>,
    peer: OnceLock<(IpAddr, RawFd)>,
    share_of_thread: OnceLock<ThreadShare>,
}

/// Where a request comes from.
#[derive(Clone, Copy)]
pub struct Origin {
    /// Of IPv6 only the first 64 bits, since one host often has all the rest.
    pub address: IpAddr,
    pub connection: u64,
}

/// Keeps its connection from being closed as idle.
pub struct Busy(Place);

/// An event or a piece of a large body, which is dropped once the client has taken it.
pub struct Offer(Arc<Activity>, Offered);

/// One HTTP/2 stream, answered or not.
pub struct Stream {
    place: Place,
    _slot: Slot,
}

impl Connections {
    pub fn new(limit: usize) -> Self {
        let limit = limit.min(Descriptors::of_process().connections);
        Self {
            open: Arc::default(),
            limit,
            streams: InFlight::new(MAX_STREAMS),
            streams_opened: PerThread::default(),
        }
    }

    /// `None` if the node is full and every connection is busy.
    pub fn admit(&self) -> Option<Place> {
        let mut open = self.open.lock();
        if open.by_id.len() >= self.limit {
            let mut idle: Vec<_> = open.idle().collect();
            idle.sort_unstable();
            open.close(idle.into_iter().take(self.limit.div_ceil(EVICTED_SHARE)));
        }
        if open.by_id.len() >= self.limit {
            return None;
        }
        let expires = AtomicU64::new((clock::instant() + FIRST_REQUEST_WITHIN).0);
        let activity = Arc::new(Activity {
            busy: 0.into(),
            streams: 0.into(),
            expires,
            closed: Notify::new(),
            standing_wait: 0.into(),
            offers: Default::default(),
            is_full: false.into(),
            pace: Pace::default(),
            writes: 0.into(),
        });
        open.admitted += 1;
        let id = open.admitted;
        open.by_id.insert(id, Arc::clone(&activity));
        let (scrapes, awake) = (Budget::new(1), Arc::clone(&open.awake));
        let (open, peer, share_of_thread) =
            (Arc::clone(&self.open), OnceLock::new(), OnceLock::new());
        let held = Held { id, activity, open, scrapes, awake, peer, share_of_thread };
        Some(Place(Arc::new(held)))
    }

    /// `None` if the node has as many as it can hold.
    pub fn admit_stream(&self, place: &Place) -> Option<Stream> {
        let is_due =
            self.streams_opened.here().fetch_add(1, Relaxed).is_multiple_of(STREAMS_PER_SEARCH);
        if is_due && self.streams.used() > MAX_STALLED_STREAMS {
            self.open.lock().close_most_stalled();
        }
        let slot = self.streams.take()?;
        place.0.activity.streams.fetch_add(1, Relaxed);
        Some(Stream { place: place.clone(), _slot: slot })
    }

    pub fn close_expired(&self, now: Instant) {
        let mut open = self.open.lock();
        let expired: Vec<_> = open.idle().filter(|&(expires, _)| expires <= now).collect();
        open.close(expired);
        let deaf = open.by_id.iter().filter(|(_, activity)| activity.takes_nothing(now));
        let deaf: Vec<_> = deaf.map(|(&id, _)| ((), id)).collect();
        open.close(deaf);
    }

    pub fn note_awake(&self, now: Now) {
        let awake = &self.open.lock().awake;
        awake.instant.store(now.instant.0, Relaxed);
        awake.wall.store(now.wall.0, Relaxed);
    }

    pub fn close_all_after_pause(&self) {
        let mut open = self.open.lock();
        open.awake = Arc::default();
        let all: Vec<_> = open.by_id.keys().map(|&id| ((), id)).collect();
        open.close(all);
    }

    pub fn count(&self) -> usize {
        self.open.lock().by_id.len()
    }
}

impl Open {
    fn idle(&self) -> impl Iterator<Item = (Instant, u64)> {
        let idle = self.by_id.iter().filter(|(_, activity)| activity.busy.load(Relaxed) == 0);
        idle.map(|(&id, activity)| (Instant(activity.expires.load(Relaxed)), id))
    }

    fn close_most_stalled(&mut self) {
        let stalled =
            |it: &Activity| it.streams.load(Relaxed).saturating_sub(it.busy.load(Relaxed));
        let counts = self.by_id.iter().map(|(&id, activity)| (stalled(activity), id));
        let mut counts: Vec<_> = counts.filter(|&(count, _)| count > 0).collect();
        counts.sort_unstable();
        let mut kept = 0;
        self.close(counts.into_iter().skip_while(|(count, _)| {
            kept += count;
            kept <= MAX_STALLED_STREAMS
        }));
    }

    fn close<Rank>(&mut self, connections: impl IntoIterator<Item = (Rank, u64)>) {
        for (_, id) in connections {
            self.by_id.remove(&id).inspect(|activity| activity.closed.notify_one());
        }
    }
}

impl Place {
    /// Connections are numbered in the order that they came.
    pub fn number(&self) -> u64 {
        self.0.id
    }

    /// Counts the connection as its thread's for as long as it has this place.
    pub fn keep(&self, share_of_thread: ThreadShare) {
        let _ = self.0.share_of_thread.set(share_of_thread);
    }

    pub fn set_peer(&self, address: IpAddr, socket: RawFd) {
        let _ = self.0.peer.set((address.to_canonical(), socket));
    }

    /// The number may be another file's once the connection has closed.
    pub fn socket(&self) -> Option<RawFd> {
        self.0.peer.get().map(|it| it.1)
    }

    pub fn address(&self) -> IpAddr {
        self.0.peer.get().map_or(Ipv4Addr::UNSPECIFIED.into(), |it| it.0)
    }

    /// For a request of `client`, which is another address than the connection's behind a proxy.
    pub fn origin(&self, client: IpAddr) -> Origin {
        let address = match client {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        };
        Origin { address, connection: self.0.id }
    }

    /// No request that is read from it now came much earlier than this.
    pub fn awake_at(&self) -> Now {
        let Awake { instant, wall } = &*self.0.awake;
        Now { instant: Instant(instant.load(Relaxed)), wall: Timestamp(wall.load(Relaxed)) }
    }

    pub fn busy(&self) -> Busy {
        self.0.activity.busy.fetch_add(1, Relaxed);
        Busy(self.clone())
    }

    /// Awaits the turn of a connection that has yet to make a request. The wait is the node's doing,
    /// so it is added to the time that the client has for that.
    pub async fn wait_in_line(&self, turn: impl Future<Output = ()>) {
        let expires = &self.0.activity.expires;
        let left = Instant(expires.swap(u64::MAX, Relaxed)) - clock::instant();
        turn.await;
        expires.store((clock::instant() + left).0, Relaxed);
    }

    pub fn offer(&self, offered: Offered) -> Offer {
        let offers = &self.0.activity.offers[offered as usize];
        if offers.count.load(Relaxed) == 0 {
            offers.await_taking(clock::instant());
        }
        offers.count.fetch_add(1, Release);
        Offer(Arc::clone(&self.0.activity), offered)
    }

    /// Room for one answer of `/metrics`, which no other client can take.
    pub fn room_for_scrape(&self) -> Option<Share> {
        self.0.scrapes.take(1)
    }

    pub fn set_full(&self, is_full: bool) {
        self.0.activity.is_full.store(is_full, Relaxed);
    }

    pub fn note_read(&self, bytes: usize) {
        self.0.activity.pace.note_traffic(bytes);
    }

    pub fn note_write(&self, bytes: usize) {
        self.0.activity.pace.note_traffic(bytes);
        self.0.activity.writes.fetch_add(1, Release);
    }

    pub fn writes(&self) -> u64 {
        self.0.activity.writes.load(Acquire)
    }

    pub fn is_stalled(&self, now: Instant) -> bool {
        let Activity { pace, is_full, .. } = &*self.0.activity;
        pace.is_stalled(now, self.socket().filter(|_| is_full.load(Relaxed)))
    }

    pub fn standing_wait(&self) -> Duration {
        Duration::from_micros(self.0.activity.standing_wait.load(Relaxed))
    }

    pub fn set_standing_wait(&self, wait: Duration) {
        self.0.activity.standing_wait.store(wait.as_micros() as u64, Relaxed);
    }

    /// Ends the connection, whatever it is owed.
    pub fn close(&self) {
        self.0.open.lock().close([((), self.0.id)]);
    }

    /// Starts the wait for its next request afresh. A new client may still take its place.
    pub fn renew(&self) {
        self.0.activity.expires.store((clock::instant() + NEXT_REQUEST_WITHIN).0, Relaxed);
    }

    /// Ends once the connection has lost its place. One task at a time may wait for this.
    pub async fn lost(&self) {
        self.0.activity.closed.notified().await;
    }
}

impl Busy {
    pub fn place(&self) -> &Place {
        &self.0
    }
}

impl Drop for Busy {
    fn drop(&mut self) {
        self.0.renew();
        (self.0).0.activity.busy.fetch_sub(1, Relaxed);
    }
}

impl Drop for Offer {
    fn drop(&mut self) {
        let (offers, now) = (&self.0.offers, clock::instant());
        // A large event is taken piece by piece.
        offers[Offered::Event as usize].await_taking(now);
        offers[self.1 as usize].await_taking(now);
        offers[self.1 as usize].count.fetch_sub(1, Relaxed);
    }
}

impl Stream {
    pub fn place(&self) -> &Place {
        &self.place
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.place.0.activity.streams.fetch_sub(1, Relaxed);
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.open.lock().by_id.remove(&self.id);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    fn is_lost(place: &Place) -> bool {
        place.lost().now_or_never().is_some()
    }

    #[test]
    fn a_full_node_gives_the_place_of_a_silent_connection_to_a_new_one() {
        let connections = Connections::new(3);
        let [watching, served, silent] = [(); 3].map(|()| connections.admit().unwrap());
        let _watch = watching.busy();
        drop(served.busy());
        let newcomer = connections.admit().unwrap();
        assert_eq!([&watching, &served, &silent].map(is_lost), [false, false, true]);

        let _calls = (served.busy(), newcomer.busy());
        assert!(connections.admit().is_none());
    }

    #[test]
    fn the_connection_with_the_most_stalled_streams_makes_way_and_one_with_watches_stays() {
        let connections = Connections::new(10);
        let [watching, slow, stuck] = [(); 3].map(|()| connections.admit().unwrap());
        let open =
            |place, count| Vec::from_iter((0..count).map(|_| connections.admit_stream(place)));
        let watches = MAX_STALLED_STREAMS * 2;
        let _busy = Vec::from_iter((0..watches).map(|_| watching.busy()));
        let _streams = [
            open(&watching, watches),
            open(&slow, 10),
            open(&stuck, MAX_STALLED_STREAMS + STREAMS_PER_SEARCH),
        ];
        assert_eq!([&watching, &slow, &stuck].map(is_lost), [false, false, true]);
    }

    #[test]
    fn a_connection_that_takes_no_offer_is_closed_however_busy_it_is() {
        let connections = Connections::new(10);
        let places = [(); 3].map(|()| connections.admit().unwrap());
        let [deaf, served, backed_up] = &places;
        let _busy = places.each_ref().map(Place::busy);
        let _offers = [deaf.offer(Offered::LargeBody), backed_up.offer(Offered::LargeBody)];
        drop(served.offer(Offered::LargeBody));
        backed_up.set_full(true);
        connections.close_expired(clock::instant() + FIRST_REQUEST_WITHIN);
        assert!(!is_lost(deaf));
        connections.close_expired(clock::instant() + TAKES_SOMETHING_WITHIN);
        assert_eq!(places.each_ref().map(is_lost), [true, false, false]);
    }

    #[test]
    fn a_connection_does_not_expire_while_it_waits_in_line_and_does_afterwards() {
        let connections = Connections::new(10);
        let [waiting, through] = [(); 2].map(|()| connections.admit().unwrap());
        assert!(waiting.wait_in_line(std::future::pending()).now_or_never().is_none());
        assert!(through.wait_in_line(async {}).now_or_never().is_some());
        connections.close_expired(clock::instant() + FIRST_REQUEST_WITHIN);
        assert_eq!([&waiting, &through].map(is_lost), [false, true]);
    }

    #[test]
    fn only_connections_that_are_owed_nothing_expire() {
        let connections = Connections::new(10);
        let [watching, served, silent] = [(); 3].map(|()| connections.admit().unwrap());
        let _watch = watching.busy();
        drop(served.busy());
        connections.close_expired(clock::instant() + FIRST_REQUEST_WITHIN);
        assert_eq!([&served, &silent].map(is_lost), [false, true]);
        connections.close_expired(clock::instant() + NEXT_REQUEST_WITHIN);
        assert_eq!([&watching, &served].map(is_lost), [false, true]);
    }
}
