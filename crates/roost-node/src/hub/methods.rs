//! Counts the rate, failures and times of each method, effect and route.
//!
//! Only names that an app declares become series, and only [`MAX_SERIES`] of them. Each thread adds to
//! counts of its own, so counting takes no lock and writes nowhere that another thread does.

use std::array::from_fn;
use std::hash::BuildHasher;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use foldhash::fast::FixedState;
use parking_lot::Mutex;

use super::counters::{Counter, Histogram, Latencies};

const MAX_SERIES: usize = 256;
/// Half stay empty, so that a search soon ends.
const PLACES: usize = 2 * MAX_SERIES;
/// The method of whatever has no series of its own.
const OTHER: &str = "(other)";

/// A process has one node.
static NAMES: Names = Names::new();
/// A table outlasts its thread, and goes to the next that needs one.
static TABLES: Mutex<Vec<Arc<Table>>> = Mutex::new(Vec::new());

thread_local! {
    static OWN_TABLE: Arc<Table> = take_table();
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Write,
    Read,
    SnapshotRead,
    /// The turn of a timer, a message or a callback.
    Task,
    Effect,
    Route,
}

impl Kind {
    pub const CALLS: [Self; 3] = [Self::Write, Self::Read, Self::SnapshotRead];
    const ALL: [Self; 6] =
        [Self::Write, Self::Read, Self::SnapshotRead, Self::Task, Self::Effect, Self::Route];

    pub fn name(self) -> &'static str {
        ["write", "read", "snapshot_read", "task", "effect", "route"][self as usize]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The app said no, or the caller made a mistake. That is an answer like any other.
    Refusal,
    Error,
}

impl Fault {
    pub const ALL: [Self; 2] = [Self::Refusal, Self::Error];

    /// To pass a limit is an error.
    pub fn of_status(status: u16) -> Option<Self> {
        match status {
            ..400 => None,
            413 | 429 | 500.. => Some(Self::Error),
            _ => Some(Self::Refusal),
        }
    }

    pub fn name(self) -> &'static str {
        ["refusal", "error"][self as usize]
    }
}

/// One kind of use of one name. Tenants whose apps have the same names share it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Series(u16);

impl Series {
    /// `is_declared` is asked only about a name that has no series.
    #[inline]
    pub fn of(kind: Kind, class: &str, method: &str, is_declared: impl FnOnce() -> bool) -> Self {
        NAMES.find(kind, class, method, is_declared)
    }

    pub fn class_and_method(self) -> (&'static str, &'static str) {
        let (_, class, method) = NAMES.labels(self);
        (class, method)
    }

    pub fn count(self, took: Duration, fault: Option<Fault>) {
        OWN_TABLE.with(|table| {
            let counts = table[usize::from(self.0)].get_or_init(Box::default);
            counts.latencies.observe(took, Counter::add_alone);
            fault.inspect(|&fault| counts.faults[fault as usize].add_alone(1));
        });
    }
}

/// A hash table that only grows, so it is read with no lock.
struct Names {
    places: [OnceLock<Name>; PLACES],
    taken: Mutex<usize>,
    is_full: OnceLock<()>,
}

struct Name {
    /// Names are told apart by this alone. A clash would only miscount.
    hash: u64,
    kind: Kind,
    class: Box<str>,
    method: Box<str>,
}

impl Names {
    const fn new() -> Self {
        Self {
            places: [const { OnceLock::new() }; _],
            taken: Mutex::new(0),
            is_full: OnceLock::new(),
        }
    }

    #[inline]
    fn find(
        &self,
        kind: Kind,
        class: &str,
        method: &str,
        is_declared: impl FnOnce() -> bool,
    ) -> Series {
        let hash = FixedState::with_seed(0).hash_one((kind as u8, class, method));
        self.place_of(hash).unwrap_or_else(|_| {
            let name = || Name { hash, kind, class: class.into(), method: method.into() };
            let added = (self.is_full.get().is_none() && is_declared()).then(|| self.add(name()));
            added.flatten().unwrap_or(Series((PLACES + kind as usize) as u16))
        })
    }

    /// The error is the place that it would take.
    #[inline]
    fn place_of(&self, hash: u64) -> Result<Series, usize> {
        let mut place = hash as usize % PLACES;
        while self.places[place].get().ok_or(place)?.hash != hash {
            place = (place + 1) % PLACES;
        }
        Ok(Series(place as u16))
    }

    #[cold]
    fn add(&self, name: Name) -> Option<Series> {
        let mut taken = self.taken.lock();
        match self.place_of(name.hash) {
            Ok(series) => Some(series),
            Err(_) if *taken == MAX_SERIES => {
                _ = self.is_full.set(());
                None
            }
            Err(place) => {
                *taken += 1;
                self.places[place].get_or_init(|| name);
                Some(Series(place as u16))
            }
        }
    }

    fn labels(&self, Series(place): Series) -> (Kind, &str, &str) {
        match self.places.get(usize::from(place)).and_then(OnceLock::get) {
            Some(name) => (name.kind, &name.class, &name.method),
            None => (Kind::ALL[usize::from(place) - PLACES], "", OTHER),
        }
    }
}

/// By series: those with a name, and then the rest of each kind.
type Table = [OnceLock<Box<Counts>>; PLACES + Kind::ALL.len()];

#[derive(Default)]
#[repr(align(64))]
struct Counts {
    latencies: Latencies,
    faults: [Counter; Fault::ALL.len()],
}

fn take_table() -> Arc<Table> {
    let mut tables = TABLES.lock();
    let free = tables.iter_mut().position(|table| Arc::get_mut(table).is_some());
    Arc::clone(match free {
        Some(free) => &tables[free],
        None => tables.push_mut(Arc::new([const { OnceLock::new() }; _])),
    })
}

/// What all threads have counted for one series.
pub struct Totals {
    pub kind: Kind,
    pub class: &'static str,
    pub method: &'static str,
    pub latencies: Histogram,
    /// In the order of [`Fault::ALL`].
    pub faults: [u64; Fault::ALL.len()],
}

pub fn totals() -> Vec<Totals> {
    let tables = TABLES.lock().clone();
    let of_place = |place: usize| {
        let counts = || tables.iter().filter_map(|table| table[place].get());
        counts().next()?;
        let (kind, class, method) = NAMES.labels(Series(place as u16));
        let latencies = Histogram::of(counts().map(|it| &it.latencies));
        let faults = from_fn(|fault| counts().map(|it| it.faults[fault].get()).sum());
        Some(Totals { kind, class, method, latencies, faults })
    };
    (0..PLACES + Kind::ALL.len()).filter_map(of_place).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn only_so_many_declared_names_get_a_series_and_they_keep_it() {
        let names = Names::new();
        let method_of = |method: &str, is_declared| {
            names.labels(names.find(Kind::Write, "cart", method, || is_declared)).2
        };
        assert_eq!(method_of("made up by a caller", false), OTHER);
        let all = BTreeSet::from_iter((0..2 * PLACES).map(|it| method_of(&format!("m{it}"), true)));
        assert_eq!(all.len(), MAX_SERIES + 1);
        assert_eq!([method_of("m0", true), method_of("late", true)], ["m0", OTHER]);
    }

    #[test]
    fn no_count_is_lost_as_threads_come_and_go() {
        let series = Series::of(Kind::Effect, "", "a test's own", || true);
        let count =
            move || (0..1000).for_each(|_| series.count(Duration::ZERO, Some(Fault::Error)));
        for _ in 0..20 {
            let threads = [(); 4].map(|()| std::thread::spawn(count));
            threads.into_iter().for_each(|thread| thread.join().unwrap());
        }
        count();
        let totals = totals().into_iter().find(|it| it.method == "a test's own").unwrap();
        assert_eq!(totals.faults, [0, 81_000]);
        assert!(TABLES.lock().len() < 20);
    }
}
