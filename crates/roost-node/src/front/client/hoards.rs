//! Chooses the visitor whose connection makes way when the visitors' memory is full.
//!
//! A caller with no token can open any number of connections, so no share of its own could bound it.
//! One who has stopped reading or sending makes way for anyone. One who goes on reading never does.
//! An upload that goes on makes way for a much smaller one, since a full share may refuse its rest anyway.

use std::collections::BTreeMap;
use std::net::IpAddr;

use foldhash::HashMap;
use roost_core::time::Instant;

use super::connections::{Origin, Place};
use super::pace::TIME_PER_STEP;
use crate::clock;

/// A visitor who already holds something, and would hold more than this, takes nobody's room.
const LITTLE_BYTES: usize = 1 << 20;
/// A visitor who goes on sending makes way only if it holds over this many times as much.
const FAR_MORE: usize = 2;

#[derive(Clone)]
pub struct Visitor {
    pub origin: Origin,
    pub place: Place,
    /// A trusted proxy has other visitors' requests in flight on the same connection.
    pub shares_connection: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Source {
    Address(IpAddr),
    Connection(IpAddr, u64),
}

impl Visitor {
    fn sources(&self) -> [Source; 2] {
        let Origin { address, connection } = self.origin;
        [Source::Address(address), Source::Connection(address, connection)]
    }
}

/// A body that waits for its visitor, and the shares that it counts against.
pub struct Hoard<Share> {
    pub visitor: Visitor,
    pub shares: Vec<Share>,
    pub bytes: usize,
    is_upload: bool,
    since: Instant,
    /// How many writes its connection had made by then.
    writes_before: u64,
}

impl<Share> Hoard<Share> {
    pub fn new(visitor: Visitor, shares: Vec<Share>, bytes: usize, is_upload: bool) -> Self {
        let (since, writes_before) = (clock::instant(), visitor.place.writes());
        Self { visitor, shares, bytes, is_upload, since, writes_before }
    }

    /// Nobody can have left an answer unread that the node has yet to write.
    fn is_stalled(&self, now: Instant) -> bool {
        let place = &self.visitor.place;
        (place.writes() > self.writes_before || self.since + TIME_PER_STEP <= now)
            && place.is_stalled(now)
    }
}

pub struct Hoards<Share> {
    /// The oldest is first.
    by_id: BTreeMap<u64, Hoard<Share>>,
    last_id: u64,
    /// No entry is zero.
    bytes: HashMap<Source, usize>,
}

impl<Share> Default for Hoards<Share> {
    fn default() -> Self {
        Self { by_id: BTreeMap::new(), last_id: 0, bytes: HashMap::default() }
    }
}

impl<Share: PartialEq> Hoards<Share> {
    pub fn add(&mut self, hoard: Hoard<Share>) -> u64 {
        for source in hoard.visitor.sources() {
            *self.bytes.entry(source).or_default() += hoard.bytes;
        }
        self.last_id += 1;
        self.by_id.insert(self.last_id, hoard);
        self.last_id
    }

    pub fn has(&self, id: u64) -> bool {
        self.by_id.contains_key(&id)
    }

    /// `None` if it has made way.
    pub fn remove(&mut self, id: u64) -> Option<Hoard<Share>> {
        let hoard = self.by_id.remove(&id)?;
        for source in hoard.visitor.sources() {
            let held = self.bytes.get_mut(&source).expect("counted when it was added");
            *held -= hoard.bytes;
            if *held == 0 {
                self.bytes.remove(&source);
            }
        }
        Some(hoard)
    }

    /// Closes one connection that uses the `full` share, if any must make way, and returns its bodies.
    /// The asker's body has `size` bytes, of which `counted` are here already.
    pub fn close_one(
        &mut self,
        full: &Share,
        asker: &Visitor,
        (counted, size): (usize, usize),
        now: Instant,
    ) -> Option<Vec<Hoard<Share>>> {
        let held = |it: &Visitor| it.sources().map(|it| self.bytes.get(&it).copied().unwrap_or(0));
        let [of_address, of_connection] = held(asker).map(|bytes| bytes - counted + size);
        if of_connection > size.max(LITTLE_BYTES) {
            return None;
        }
        let holds_far_more = |other: &&Visitor| {
            let [address, connection] = held(other);
            !other.shares_connection
                && (address > FAR_MORE * of_address
                    || connection > FAR_MORE * of_connection && address + size >= of_address)
        };
        let others = self.by_id.values().filter(|it| it.shares.contains(full));
        let others = others.filter(|it| it.visitor.origin.connection != asker.origin.connection);
        let stalled = others.clone().find(|it| it.is_stalled(now)).map(|it| &it.visitor);
        let senders = others.filter(|it| it.is_upload).map(|it| &it.visitor);
        let chosen =
            stalled.or_else(|| senders.rev().filter(holds_far_more).max_by_key(|it| held(it)))?;
        chosen.place.close();
        let is_its = |it: &Hoard<Share>| it.visitor.origin.connection == chosen.origin.connection;
        let ids = Vec::from_iter(self.by_id.iter().filter(|(_, it)| is_its(it)).map(|(&id, _)| id));
        ids.into_iter().map(|id| self.remove(id)).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::AsRawFd;
    use std::time::Duration;

    use super::*;
    use crate::front::client::Connections;

    const PAGE: usize = 1 << 20;

    struct Crowd {
        connections: Connections,
        hoards: Hoards<()>,
        began: Instant,
    }

    impl Crowd {
        fn new() -> Self {
            let (connections, hoards) = (Connections::new(100), Hoards::default());
            Self { connections, hoards, began: clock::instant() }
        }

        fn visitor(&self, host: u8) -> Visitor {
            let place = self.connections.admit().unwrap();
            let origin = place.origin([192, 0, 2, host].into());
            Visitor { origin, place, shares_connection: false }
        }

        fn give_page(&mut self, visitor: Visitor) -> u64 {
            let connection = visitor.origin.connection;
            self.hoards.add(Hoard::new(visitor.clone(), vec![()], PAGE, false));
            visitor.place.note_write(PAGE / 2);
            connection
        }

        fn begin_upload(&mut self, visitor: Visitor) -> u64 {
            let connection = visitor.origin.connection;
            visitor.place.note_read(PAGE);
            self.hoards.add(Hoard::new(visitor, vec![()], PAGE, true));
            connection
        }

        fn closed_for(&mut self, host: u8, size: usize, after: Duration) -> Option<u64> {
            let closed =
                self.hoards.close_one(&(), &self.visitor(host), (0, size), self.began + after);
            Some(closed?[0].visitor.origin.connection)
        }
    }

    #[test]
    fn an_upload_makes_way_for_its_equal_only_once_it_has_stalled() {
        let mut crowd = Crowd::new();
        let [first, second] = [1, 1].map(|host| crowd.begin_upload(crowd.visitor(host)));
        assert_eq!(crowd.closed_for(1, PAGE, Duration::ZERO), None);
        assert_eq!(crowd.closed_for(1, PAGE / 4, Duration::ZERO), Some(first));
        assert_eq!(crowd.closed_for(1, PAGE, Duration::from_hours(1)), Some(second));
    }

    #[test]
    fn a_reader_makes_way_for_nobody_until_it_has_used_up_the_time_that_it_earned() {
        let mut crowd = Crowd::new();
        let reader = crowd.give_page(crowd.visitor(1));
        assert_eq!(crowd.closed_for(2, 1, Duration::ZERO), None);
        assert_eq!(crowd.closed_for(2, PAGE, Duration::from_secs(9)), None);
        assert_eq!(crowd.closed_for(2, PAGE, Duration::from_secs(30)), Some(reader));
    }

    #[test]
    fn nor_does_one_whose_answer_has_yet_to_be_written() {
        let mut crowd = Crowd::new();
        let reader = crowd.visitor(1);
        crowd.hoards.add(Hoard::new(reader.clone(), vec![()], PAGE, false));
        assert_eq!(crowd.closed_for(2, PAGE, Duration::ZERO), None);
        reader.place.note_write(100);
        assert_eq!(crowd.closed_for(2, PAGE, Duration::ZERO), Some(reader.origin.connection));
    }

    #[test]
    fn nor_does_one_who_reads_what_the_kernel_had_buffered() {
        let (mut crowd, listener) = (Crowd::new(), TcpListener::bind("127.0.0.1:0").unwrap());
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let ((mut socket, peer), reader) = (listener.accept().unwrap(), crowd.visitor(1));
        socket.set_nonblocking(true).unwrap();
        let buffered = std::iter::from_fn(|| socket.write(&[0; 4096]).ok()).sum();
        reader.place.set_peer(peer.ip(), socket.as_raw_fd());
        reader.place.set_full(true);
        let connection = crowd.give_page(reader);

        client.read_exact(&mut vec![0; buffered]).unwrap();
        let mut closed_after = |hours| crowd.closed_for(2, PAGE, Duration::from_hours(hours));
        assert_eq!(closed_after(1), None);
        // The last acknowledgements may still be on their way.
        assert_eq!((2..1000).find_map(closed_after), Some(connection));
    }

    #[test]
    fn assumed_a_few_addresses_that_keep_reading_a_whole_share_of_pages_pass_for_a_crowd() {
        let mut crowd = Crowd::new();
        for nth in 0..48 {
            crowd.give_page(crowd.visitor(10 + nth % 5));
        }
        assert_eq!(crowd.closed_for(2, PAGE, Duration::ZERO), None, "a reader has made way");
    }

    #[test]
    fn the_address_that_holds_most_makes_way_and_cannot_close_anothers_connection() {
        let mut crowd = Crowd::new();
        let [_, first, second, ..] =
            [1, 2, 2, 2, 2].map(|it| crowd.begin_upload(crowd.visitor(it)));
        assert_eq!(crowd.closed_for(3, PAGE, Duration::ZERO), Some(first));
        assert_eq!(crowd.closed_for(2, 1, Duration::ZERO), Some(second));
    }

    #[test]
    fn a_proxys_connection_stays_while_it_carries_anything() {
        for begin in [Crowd::begin_upload, Crowd::give_page] {
            let mut crowd = Crowd::new();
            let visitor = Visitor { shares_connection: true, ..crowd.visitor(1) };
            let proxy = begin(&mut crowd, visitor);
            assert_eq!(crowd.closed_for(2, 1, Duration::ZERO), None);
            assert_eq!(crowd.closed_for(2, 1, Duration::from_hours(1)), Some(proxy));
        }
    }

    #[test]
    #[should_panic(expected = "KNOWN BUG")]
    fn known_bug_a_reader_whose_own_buffers_last_long_keeps_its_place_in_a_full_share() {
        let mut crowd = Crowd::new();
        crowd.give_page(crowd.visitor(1));
        let closed = crowd.closed_for(2, PAGE, Duration::from_secs(30));
        assert_eq!(closed, None, "KNOWN BUG: it looks like one that has stopped");
    }
}
