//! What each node's threads did between two moments. It knows no thread by name.

use std::collections::BTreeMap;

use roost_dilation::{MILLI, Nanos, Totals, World, real_now};

/// A node's peak is its busiest span of about this length.
pub const PEAK_SPAN: Nanos = 100 * MILLI;

/// Every account at one moment.
#[derive(Clone)]
pub struct Reading {
    pub time: Nanos,
    real: Nanos,
    totals: Vec<Totals>,
}

/// What was done between two readings.
pub struct Work {
    pub span: Nanos,
    pub real_span: Nanos,
    /// By process.
    pub threads: BTreeMap<u32, Vec<ThreadWork>>,
}

pub struct ThreadWork {
    pub name: String,
    pub tid: u32,
    pub totals: Totals,
}

impl Reading {
    pub fn take(world: &World) -> Self {
        let (real, totals) = (real_now(), world.accounts().iter().map(|it| it.totals()).collect());
        Self { time: world.clock.time_at(real), real, totals }
    }

    pub fn since(&self, earlier: &Self, world: &World) -> Work {
        let mut threads = BTreeMap::<_, Vec<_>>::new();
        for (nth, (account, &totals)) in world.accounts().iter().zip(&self.totals).enumerate() {
            let totals = totals - earlier.totals.get(nth).copied().unwrap_or_default();
            let thread = ThreadWork { name: account.name(), tid: account.tid(), totals };
            threads.entry(account.pid()).or_default().push(thread);
        }
        Work { span: self.time - earlier.time, real_span: self.real - earlier.real, threads }
    }
}

impl Work {
    pub fn threads_of(&self, pid: u32) -> &[ThreadWork] {
        self.threads.get(&pid).map_or(&[], |it| it)
    }

    pub fn of(&self, pids: impl IntoIterator<Item = u32>) -> Totals {
        pids.into_iter().flat_map(|pid| self.threads_of(pid)).map(|it| it.totals).sum()
    }

    /// How many cores that work kept busy.
    pub fn load(&self, totals: Totals) -> f64 {
        totals.charged as f64 / self.span as f64
    }
}

/// Follows a stretch of the run, slice by slice.
pub struct Meter {
    world: &'static World,
    first: Reading,
    latest: Reading,
    /// The most cores that each process kept busy in any slice.
    pub peaks: BTreeMap<u32, f64>,
}

impl Meter {
    pub fn start(world: &'static World) -> Self {
        let first = Reading::take(world);
        Self { world, latest: first.clone(), first, peaks: BTreeMap::new() }
    }

    /// Returns a slice's work whenever one has ended.
    pub fn poll(&mut self, now: Nanos) -> Option<Work> {
        (now - self.latest.time >= PEAK_SPAN).then_some(())?;
        let before = std::mem::replace(&mut self.latest, Reading::take(self.world));
        let slice = self.latest.since(&before, self.world);
        for &pid in slice.threads.keys() {
            let peak = self.peaks.entry(pid).or_default();
            *peak = peak.max(slice.load(slice.of([pid])));
        }
        Some(slice)
    }

    pub fn so_far(&self) -> Work {
        Reading::take(self.world).since(&self.first, self.world)
    }
}
