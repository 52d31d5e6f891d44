//! Chooses the visitor whose connection makes way when the visitors' memory is full.
//!
//! A caller with no token can open any number of connections, so no share of its own could bound it.
//! One who has stopped reading or sending makes way for anyone. One who goes on makes way only for a
//! much smaller body, so that the members of an honest crowd do not keep cutting each other off.

use std::collections::BTreeMap;
use std::net::IpAddr;

use foldhash::HashMap;
use roost_core::time::Instant;

use super::connections::{Origin, Place};

/// A visitor who already holds something, and would hold more than this, takes nobody's room.
const LITTLE_BYTES: usize = 1 << 20;
/// A visitor who goes on reading makes way only if it holds over this many times as much.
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
        let others =
            self.by_id.values().filter(|it| it.shares.contains(full)).map(|it| &it.visitor);
        let others = others.filter(|it| it.origin.connection != asker.origin.connection);
        let stalled = others.clone().find(|it| it.place.is_stalled(now));
        let chosen =
            stalled.or_else(|| others.rev().filter(holds_far_more).max_by_key(|it| held(it)))?;
        chosen.place.close();
        let is_its = |it: &Hoard<Share>| it.visitor.origin.connection == chosen.origin.connection;
        let ids = Vec::from_iter(self.by_id.iter().filter(|(_, it)| is_its(it)).map(|(&id, _)| id));
        ids.into_iter().map(|id| self.remove(id)).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::client::Connections;
    use crate::clock;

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

        fn reader(&self, host: u8) -> Visitor {
            let place = self.connections.admit().unwrap();
            place.note_traffic(PAGE);
            let origin = place.origin([192, 0, 2, host].into());
            Visitor { origin, place, shares_connection: false }
        }

        fn give_page(&mut self, visitor: Visitor) -> u64 {
            let connection = visitor.origin.connection;
            self.hoards.add(Hoard { visitor, shares: vec![()], bytes: PAGE });
            connection
        }

        fn closed_for(&mut self, host: u8, size: usize, after: Duration) -> Option<u64> {
            let closed =
                self.hoards.close_one(&(), &self.reader(host), (0, size), self.began + after);
            Some(closed?[0].visitor.origin.connection)
        }
    }

    #[test]
    fn a_reader_makes_way_for_its_equal_only_once_it_has_stalled() {
        let mut crowd = Crowd::new();
        let [first, second] = [1, 1].map(|host| crowd.give_page(crowd.reader(host)));
        assert_eq!(crowd.closed_for(1, PAGE, Duration::ZERO), None);
        assert_eq!(crowd.closed_for(1, PAGE / 4, Duration::ZERO), Some(first));
        assert_eq!(crowd.closed_for(1, PAGE, Duration::from_hours(1)), Some(second));
    }

    #[test]
    fn the_address_that_holds_most_makes_way_and_cannot_close_anothers_connection() {
        let mut crowd = Crowd::new();
        let [_, first, second, ..] = [1, 2, 2, 2, 2].map(|it| crowd.give_page(crowd.reader(it)));
        assert_eq!(crowd.closed_for(3, PAGE, Duration::ZERO), Some(first));
        assert_eq!(crowd.closed_for(2, 1, Duration::ZERO), Some(second));
    }

    #[test]
    fn a_proxys_connection_stays_while_it_carries_anything() {
        let mut crowd = Crowd::new();
        let proxy = crowd.give_page(Visitor { shares_connection: true, ..crowd.reader(1) });
        assert_eq!(crowd.closed_for(2, 1, Duration::ZERO), None);
        assert_eq!(crowd.closed_for(2, 1, Duration::from_hours(1)), Some(proxy));
    }
}
