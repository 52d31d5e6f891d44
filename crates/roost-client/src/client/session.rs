//! Keeps a client's snapshot reads from going backwards, in bounded memory.
//!
//! A snapshot is at most 2 s stale, so a version seen longer ago than that is in every snapshot
//! and may be forgotten. Versions therefore live in two generations, each at least that long.
//!
//! A watch's feed can be staler than that, so a watched object's version is never forgotten.

use std::collections::hash_map::Entry;
use std::time::{Duration, Instant};

use foldhash::HashMap;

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
}

struct Watched {
    watches: usize,
    version: u64,
}

#[derive(Default)]
struct Generation {
    versions: HashMap<ObjectKey, u64>,
    overflowed: bool,
}

impl Session {
    pub fn new(now: Instant) -> Self {
        let (current, previous, has_forgotten, watched) = Default::default();
        Self { began: now, current, previous, has_forgotten, watched }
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

    pub fn floor(&self, object: ObjectKey) -> Floor {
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
    pub fn begin_watch(&mut self, object: ObjectKey) -> bool {
        let version = if let Floor::Version(version) = self.floor(object) { version } else { 0 };
        self.watched.entry(object).or_insert(Watched { watches: 0, version }).watches += 1;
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

    pub fn floor_of_watch(&self, object: ObjectKey) -> u64 {
        self.watched.get(&object).expect("the watch has begun").version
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
        assert_eq!(session.floor(cart(0)), Floor::Version(7));

        session.observe(cart(1), 1, start + GENERATION * 2);
        session.observe(cart(1), 1, start + GENERATION * 3);
        assert_eq!(session.floor(cart(0)), Floor::Any);
    }

    #[test]
    fn an_object_that_did_not_fit_is_read_from_its_owner() {
        let now = Instant::now();
        let mut session = Session::new(now);
        for number in 0..=OBJECTS_PER_GENERATION {
            session.observe(cart(number), 1, now);
        }
        assert_eq!(session.floor(cart(0)), Floor::Version(1));
        assert_eq!(session.floor(cart(OBJECTS_PER_GENERATION)), Floor::Forgotten);
    }
}
