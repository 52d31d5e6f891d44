//! Keeps a client's snapshot reads from going backwards, in bounded memory.
//!
//! A snapshot is at most 2 s stale, so a version seen longer ago than that is in every snapshot
//! and may be forgotten. Versions therefore live in two generations, each at least that long.
//!
//! A watch's feed can be staler than that, so a watched object's version is never forgotten.
//!
//! What a route has seen and could not name is read from its owner until every snapshot has it.

use std::collections::hash_map::Entry;
use std::time::{Duration, Instant};

use foldhash::HashMap;

use super::route_versions::{Named, RouteVersions};
use crate::call::ObjectKey;

/// The bound on staleness, with room for clocks that run at different rates.
const GENERATION: Duration = Duration::from_secs(3);
const OBJECTS_PER_GENERATION: usize = 1 << 18;

/// What a snapshot read of one object must reflect.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Floor {
    Any,
    Version(u64),
    /// The client saw too many objects to remember this one, so only the owner will do.
    Forgotten,
}

pub(crate) struct Session {
    began: Instant,
    current: Generation,
    previous: Generation,
    has_forgotten: bool,
    watched: HashMap<ObjectKey, Watched>,
    /// Until then a copy may lack what a route has seen of objects that only routes can reach.
    hidden_until: Instant,
    /// The same, of any object.
    blind_until: Instant,
    /// How many answers of routes have had more objects than they could name.
    era: u64,
    /// The last that began with the answer to a request that may have written.
    era_of_last_write: u64,
}

struct Watched {
    watches: usize,
    version: u64,
    /// Unless it is the session's, `version` may be too low.
    era: u64,
    /// The version of an owner read, and the era in which it ended. Wide routes may answer more
    /// often than an owner can, so that version may be shown in that era.
    owner_read: Option<(u64, u64)>,
}

#[derive(Default)]
struct Generation {
    versions: HashMap<ObjectKey, u64>,
    overflowed: bool,
}

impl Session {
    pub fn new(now: Instant) -> Self {
        let (current, previous, has_forgotten, watched) = Default::default();
        let (began, hidden_until, blind_until) = (now, now, now);
        Self {
            began,
            current,
            previous,
            has_forgotten,
            watched,
            hidden_until,
            blind_until,
            era: 0,
            era_of_last_write: 0,
        }
    }

    /// Says whether none of the versions was behind the session.
    pub fn observe_route(&mut self, seen: &RouteVersions, may_write: bool, now: Instant) -> bool {
        let is_current = |named: &Named| match self.floor(named.object, now) {
            Floor::Any => true,
            Floor::Version(floor) => named.lowest >= floor,
            Floor::Forgotten => false,
        };
        let are_current = !seen.has_more && seen.named.iter().all(is_current);
        seen.named.iter().for_each(|it| self.observe(it.object, it.highest, now));
        if seen.has_hidden || seen.has_more {
            self.hidden_until = now + GENERATION;
        }
        if seen.has_more {
            (self.blind_until, self.has_forgotten) = (now + GENERATION, true);
            self.era += 1;
            if may_write {
                self.era_of_last_write = self.era;
            }
        }
        are_current
    }

    pub fn may_ask_route_for_copies(&self, now: Instant) -> bool {
        now >= self.hidden_until
    }

    pub fn era(&self) -> u64 {
        self.era
    }

    /// Takes a watched object's version from an owner read that began in `era`.
    pub fn on_owner_read(&mut self, object: ObjectKey, version: u64, era: u64) {
        if let Some(watched) = self.watched.get_mut(&object) {
            (watched.version, watched.era) = (version.max(watched.version), era.max(watched.era));
            if era >= self.era_of_last_write {
                watched.owner_read = Some((version, self.era));
            }
        }
    }

    pub fn observe(&mut self, object: ObjectKey, version: u64, now: Instant) {
        if let Some(watched) = self.watched.get_mut(&object) {
            watched.version = version.max(watched.version);
        }
        if now.duration_since(self.began) >= GENERATION {
            self.has_forgotten |= !self.previous.versions.is_empty();
            std::mem::swap(&mut self.current, &mut self.previous);
            self.current.versions.clear();
            self.current.overflowed = false;
            self.began = now;
        }
        let Generation { versions, overflowed } = &mut self.current;
        if let Some(seen) = versions.get_mut(&object) {
            *seen = version.max(*seen);
        } else if versions.len() < OBJECTS_PER_GENERATION {
            versions.insert(object, version);
        } else {
            (*overflowed, self.has_forgotten) = (true, true);
        }
    }

    pub fn floor(&self, object: ObjectKey, now: Instant) -> Floor {
        if now < self.blind_until {
            return Floor::Forgotten;
        }
        let mut highest = None;
        for generation in [&self.current, &self.previous] {
            match generation.versions.get(&object) {
                None if generation.overflowed => return Floor::Forgotten,
                seen => highest = highest.max(seen.copied()),
            }
        }
        highest.map_or(Floor::Any, Floor::Version)
    }

    /// Says whether the watch's floor holds all that the session has ever seen of the object.
    pub fn begin_watch(&mut self, object: ObjectKey, now: Instant) -> bool {
        let version = if let Floor::Version(seen) = self.floor(object, now) { seen } else { 0 };
        let new = Watched { watches: 0, version, era: self.era, owner_read: None };
        self.watched.entry(object).or_insert(new).watches += 1;
        !self.has_forgotten
    }

    pub fn end_watch(&mut self, object: ObjectKey) {
        if let Entry::Occupied(mut watched) = self.watched.entry(object) {
            watched.get_mut().watches -= 1;
            if watched.get().watches == 0 {
                watched.remove();
            }
        }
    }

    pub fn may_watch_show(&self, object: ObjectKey, version: u64) -> bool {
        let watched = self.watched.get(&object).expect("the watch has begun");
        let is_owners = watched.owner_read == Some((version, self.era));
        (watched.era == self.era || is_owners) && version >= watched.version
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cart(number: usize) -> ObjectKey {
        ObjectKey::new("cart", &number.to_string())
    }

    #[test]
    fn a_version_is_kept_until_every_snapshot_must_have_it() {
        let start = Instant::now();
        let mut session = Session::new(start);
        session.observe(cart(0), 7, start + GENERATION / 2);
        session.observe(cart(0), 5, start + GENERATION);
        assert_eq!(session.floor(cart(0), start), Floor::Version(7));

        session.observe(cart(1), 1, start + GENERATION * 2);
        session.observe(cart(1), 1, start + GENERATION * 3);
        assert_eq!(session.floor(cart(0), start), Floor::Any);
    }

    #[test]
    fn what_a_route_could_not_name_is_read_from_owners_until_every_snapshot_has_it() {
        let (start, hall) = (Instant::now(), cart(0));
        for (seen, floor) in [("hidden", Floor::Any), ("more", Floor::Forgotten)] {
            let mut session = Session::new(start);
            session.observe_route(&RouteVersions::parse(seen), true, start);
            let [before, after] = [start + GENERATION / 2, start + GENERATION];
            assert_eq!(
                [session.floor(hall, before), session.floor(hall, after)],
                [floor, Floor::Any]
            );
            assert_eq!(
                [before, after].map(|it| session.may_ask_route_for_copies(it)),
                [false, true]
            );
        }
    }

    #[test]
    fn a_watch_then_waits_for_an_owner_read_that_began_after_the_routes_answer() {
        let (now, hall) = (Instant::now(), cart(0));
        let mut session = Session::new(now);
        session.begin_watch(hall, now);
        let earlier = session.era();
        session.observe_route(&RouteVersions::parse("more"), true, now);
        session.on_owner_read(hall, 1, earlier);
        assert!(!session.may_watch_show(hall, 9));
        session.on_owner_read(hall, 2, session.era());
        assert_eq!([1, 2].map(|it| session.may_watch_show(hall, it)), [false, true]);
    }

    #[test]
    fn a_watch_shows_an_owner_read_that_only_a_wide_read_has_overtaken() {
        let (now, hall, more) = (Instant::now(), cart(0), RouteVersions::parse("more"));
        let mut session = Session::new(now);
        session.begin_watch(hall, now);
        let earlier = session.era();
        session.observe_route(&more, false, now);
        session.on_owner_read(hall, 2, earlier);
        assert_eq!([1, 2, 3].map(|it| session.may_watch_show(hall, it)), [false, true, false]);
        session.observe_route(&more, false, now);
        assert!(!session.may_watch_show(hall, 2));
    }

    #[test]
    fn an_object_that_did_not_fit_is_read_from_its_owner() {
        let now = Instant::now();
        let mut session = Session::new(now);
        for number in 0..=OBJECTS_PER_GENERATION {
            session.observe(cart(number), 1, now);
        }
        assert_eq!(session.floor(cart(0), now), Floor::Version(1));
        assert_eq!(session.floor(cart(OBJECTS_PER_GENERATION), now), Floor::Forgotten);
    }
}
