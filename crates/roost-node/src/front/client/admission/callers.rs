//! What a node remembers of its callers, to rank their calls.
//!
//! It is a table of fixed size, in which a caller may take another's place, and two threads may lose a
//! count. Either only makes a caller look new.

use std::hash::{BuildHasher, Hash};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::quality::RandomState;
use roost_core::time::Instant;

/// 2 MiB, more than a node has connections.
const PLACES: usize = 1 << 18;
/// A person needs no more in a second, and a caller who makes more is greedy.
pub const FEW_CALLS: u8 = 16;
/// As long as a buyer usually has to pay.
const UNDER_WAY_SECONDS: u16 = 600;

pub struct Callers {
    /// An idle node has no need of them.
    places: std::sync::OnceLock<Box<[AtomicU64]>>,
    /// Random, so that nobody can choose whose place to take.
    hasher: RandomState,
}

#[derive(Clone, Copy)]
pub struct CallerId(u64);

/// What is known of a caller as it makes a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conduct {
    New,
    /// The node has lately served a write of theirs.
    UnderWay,
    Greedy,
}

/// Times are seconds that wrap.
#[derive(Clone, Copy, Default)]
struct Record {
    tag: u16,
    wrote_at: u16,
    counted_at: u16,
    calls: u8,
    has_written: bool,
}

impl Default for Callers {
    fn default() -> Self {
        Self { places: std::sync::OnceLock::new(), hasher: RandomState::default() }
    }
}

impl Callers {
    pub fn id(&self, name: impl Hash) -> CallerId {
        CallerId(self.hasher.hash_one(name))
    }

    pub fn count_call(&self, now: Instant, caller: CallerId) -> Conduct {
        let now = second(now);
        let record = self.update(caller, |record| {
            let earlier = if record.counted_at == now { record.calls } else { 0 };
            (record.counted_at, record.calls) = (now, earlier.saturating_add(1));
            record.has_written &= now.wrapping_sub(record.wrote_at) < UNDER_WAY_SECONDS;
        });
        match record {
            Record { calls, .. } if calls > FEW_CALLS => Conduct::Greedy,
            Record { has_written: true, .. } => Conduct::UnderWay,
            _ => Conduct::New,
        }
    }

    pub fn on_written(&self, now: Instant, caller: CallerId) {
        self.update(caller, |record| (record.wrote_at, record.has_written) = (second(now), true));
    }

    fn update(&self, CallerId(id): CallerId, change: impl FnOnce(&mut Record)) -> Record {
        let places = self.places.get_or_init(|| (0..PLACES).map(|_| AtomicU64::new(0)).collect());
        let (place, tag) = (&places[id as usize % PLACES], (id >> 48) as u16);
        let stored = Some(Record::unpack(place.load(Relaxed))).filter(|it| it.tag == tag);
        let mut record = stored.unwrap_or(Record { tag, ..Record::default() });
        change(&mut record);
        place.store(record.pack(), Relaxed);
        record
    }
}

impl Record {
    fn pack(self) -> u64 {
        let last = u16::from_le_bytes([self.calls, self.has_written.into()]);
        let parts = [self.tag, self.wrote_at, self.counted_at, last];
        parts.into_iter().fold(0, |packed, part| packed << 16 | u64::from(part))
    }

    fn unpack(packed: u64) -> Self {
        let [tag, wrote_at, counted_at, last] = [48, 32, 16, 0].map(|it| (packed >> it) as u16);
        let [calls, has_written] = last.to_le_bytes();
        Self { tag, wrote_at, counted_at, calls, has_written: has_written != 0 }
    }
}

fn second(now: Instant) -> u16 {
    (now - Instant(0)).as_secs() as u16
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn at(seconds: u64) -> Instant {
        Instant(0) + Duration::from_secs(seconds)
    }

    #[test]
    fn a_caller_is_under_way_for_ten_minutes_after_a_write_and_nobody_else_is() {
        let callers = Callers::default();
        let (ann, bob) = (CallerId(1), CallerId(2));
        assert_eq!(callers.count_call(at(65_500), ann), Conduct::New);
        callers.on_written(at(65_500), ann);
        assert_eq!(callers.count_call(at(66_099), ann), Conduct::UnderWay);
        assert_eq!(callers.count_call(at(66_099), bob), Conduct::New);
        assert_eq!(callers.count_call(at(66_100), ann), Conduct::New);
    }

    #[test]
    fn one_who_takes_anothers_place_is_new() {
        let callers = Callers::default();
        callers.on_written(at(1), CallerId(1));
        assert_eq!(callers.count_call(at(1), CallerId(1 + (1 << 48))), Conduct::New);
    }

    #[test]
    fn one_who_makes_many_calls_is_greedy_until_the_next_second() {
        let (callers, ann) = (Callers::default(), CallerId(1));
        callers.on_written(at(1), ann);
        let modest = (0..1000).filter(|_| callers.count_call(at(1), ann) != Conduct::Greedy);
        assert_eq!(modest.count(), usize::from(FEW_CALLS));
        assert_eq!(callers.count_call(at(2), ann), Conduct::UnderWay);
    }
}
