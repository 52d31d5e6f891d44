//! Whether an object is read enough here to be worth a copy, and how large a copy.
//!
//! Reads and watches earn the copy a *budget* in bytes. It is dropped if it costs more.

use std::time::Duration;

use roost_types::collections::Map;
use roost_types::ids::ObjectKey;
use roost_types::time::Instant;
use roost_types::wire::snapshot::News;

/// After this many reads within one window, a node asks for the object by name.
const READS_TO_SUBSCRIBE: u8 = 6;
const WINDOW: Duration = Duration::from_secs(2);

/// Rates are averaged over about this long.
const SMOOTHING: Duration = Duration::from_secs(3);
/// It stops asking below this many reads a second.
const MIN_READ_RATE: f64 = 0.5;

/// The budget that one read a second earns, and that being watched does.
const BYTES_PER_READ_RATE: f64 = 256.0 * 1024.0;
const BYTES_FOR_WATCHES: usize = 16 << 20;

/// A shared object is copied up to this size, however little it is read.
pub const SHARED_BYTES: usize = 1 << 20;

/// The least time between two pushes of a busy object.
pub const PUSH_EVERY: Duration = Duration::from_millis(50);
/// A copy that is asked for by name gets a push for about this many reads.
const READS_PER_PUSH: f64 = 2.0;

/// How long after one push of a copy with this budget the next may come.
pub fn push_interval(budget_bytes: usize) -> Duration {
    let reads_per_second = (budget_bytes as f64 / BYTES_PER_READ_RATE).max(MIN_READ_RATE);
    Duration::from_secs_f64(READS_PER_PUSH / reads_per_second).max(PUSH_EVERY)
}

/// What a stream of changes costs: as much as holding this many seconds of it.
#[derive(Clone, Copy)]
pub struct ChangePrice(f64);

impl ChangePrice {
    pub const PLAIN: Self = Self(16.0);
    /// For a copy that only saves its readers the way to their region's holder. A read then pays for
    /// about twenty small rows, which take as long to apply as it would take to pass on.
    pub const BESIDE_A_HOLDER: Self = Self(1024.0);
}

/// What it takes to send and take in a delta, beyond its rows, counted as bytes of them.
const DELTA_OVERHEAD_BYTES: usize = 128;
/// The changes that one read pays for, in a whole copy [beside a holder](ChangePrice::BESIDE_A_HOLDER).
const BYTES_PER_READ: usize = 1024;

/// A node's copies should take no more changed rows than this each second, since one thread applies
/// them, and their number grows with the whole cluster's writes.
const MOST_CHANGED_ROWS: f64 = 100_000.0;

/// The rate at which all of a node's copies change.
#[derive(Default)]
pub struct ChangeLoad {
    rows: SmoothedRate,
    sampled_at: Instant,
}

impl ChangeLoad {
    pub fn add(&mut self, now: Instant, rows: usize) {
        self.rows.add(rows);
        self.rows.sample(now - std::mem::replace(&mut self.sampled_at, now));
    }

    pub fn has_room(&self) -> bool {
        self.rows.per_second < MOST_CHANGED_ROWS
    }

    /// Past the limit it rises steeply, so the copies with the most changes for each read go first.
    pub fn price(&self) -> ChangePrice {
        let excess = (self.rows.per_second / MOST_CHANGED_ROWS).max(1.0);
        ChangePrice(ChangePrice::PLAIN.0 * excess * excess * excess * excess)
    }
}

/// What a copy takes.
#[derive(Clone, Copy, Default)]
pub struct CopyCost {
    held_bytes: f64,
    changed_bytes_per_second: f64,
}

impl CopyCost {
    pub fn bytes_at(self, price: ChangePrice) -> usize {
        (self.held_bytes + self.changed_bytes_per_second * price.0) as usize
    }

    pub fn quote(self) -> News {
        let (held_bytes, changed) = (self.held_bytes as usize, self.changed_bytes_per_second);
        News::Quote { held_bytes, changed_bytes_per_second: changed as usize }
    }

    pub fn raise_to(&mut self, held_bytes: usize, changed_bytes_per_second: usize) {
        self.held_bytes = self.held_bytes.max(held_bytes as f64);
        self.changed_bytes_per_second =
            self.changed_bytes_per_second.max(changed_bytes_per_second as f64);
    }

    #[must_use]
    pub fn times(self, factor: f64) -> Self {
        Self {
            held_bytes: self.held_bytes * factor,
            changed_bytes_per_second: self.changed_bytes_per_second * factor,
        }
    }
}

/// Counts the reads of objects that the node does not ask for by name.
#[derive(Default)]
pub struct Candidates {
    reads: Map<u64, u8>,
    window_end: Instant,
}

impl Candidates {
    /// Returns whether the object is now worth a subscription.
    pub fn count(&mut self, now: Instant, object: &ObjectKey) -> bool {
        if now >= self.window_end {
            (self.reads, self.window_end) = (Map::default(), now + WINDOW);
        }
        let reads = self.reads.entry(object.stable_hash()).or_default();
        *reads = reads.saturating_add(1);
        *reads >= READS_TO_SUBSCRIBE
    }
}

/// The rates of one subscription's reads and changes, which give its budget and its cost.
pub struct ReadDemand {
    pub reads: SmoothedRate,
    changed_bytes: SmoothedRate,
    sampled_at: Instant,
}

impl ReadDemand {
    pub fn new(now: Instant) -> Self {
        Self {
            reads: SmoothedRate::default(),
            changed_bytes: SmoothedRate::default(),
            sampled_at: now,
        }
    }

    /// Counts the reads that made the object a candidate.
    pub fn credit_first_reads(&mut self) {
        self.reads.per_second += f64::from(READS_TO_SUBSCRIBE) / WINDOW.as_secs_f64();
    }

    pub fn on_delta(&mut self, bytes: usize) {
        self.changed_bytes.add(bytes.saturating_add(DELTA_OVERHEAD_BYTES));
    }

    /// A read that was ahead of the copy has gone elsewhere, so it pays for nothing.
    pub fn on_missed_read(&mut self) {
        self.changed_bytes.add(BYTES_PER_READ);
    }

    pub fn sample(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.sampled_at, now);
        self.reads.sample(elapsed);
        self.changed_bytes.sample(elapsed);
    }

    pub fn is_read(&self) -> bool {
        self.reads.per_second >= MIN_READ_RATE
    }

    pub fn budget_bytes(&self, is_watched: bool) -> usize {
        let for_watches = if is_watched { BYTES_FOR_WATCHES } else { 0 };
        (self.reads.per_second * BYTES_PER_READ_RATE) as usize + for_watches
    }

    pub fn cost(&self, held_bytes: usize) -> CopyCost {
        let changed_bytes_per_second = self.changed_bytes.per_second;
        CopyCost { held_bytes: held_bytes as f64, changed_bytes_per_second }
    }
}

#[derive(Default)]
pub struct SmoothedRate {
    per_second: f64,
    unsampled: usize,
}

impl SmoothedRate {
    pub fn add(&mut self, count: usize) {
        self.unsampled = self.unsampled.saturating_add(count);
    }

    fn sample(&mut self, elapsed: Duration) {
        let remembered = self.per_second * SMOOTHING.as_secs_f64();
        let total = remembered + std::mem::take(&mut self.unsampled) as f64;
        self.per_second = total / (SMOOTHING + elapsed).as_secs_f64();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changes_are_dear_only_while_a_node_takes_too_many() {
        let (mut load, mut now) = (ChangeLoad::default(), Instant::default());
        let after_a_minute = [90_000, 200_000, 0].map(|rows| {
            for _ in 0..60 {
                now = now + Duration::from_secs(1);
                load.add(now, rows);
            }
            (load.has_room(), (load.price().0 / ChangePrice::PLAIN.0).round() as u32)
        });
        assert_eq!(after_a_minute, [(true, 1), (false, 16), (true, 1)]);
    }
}
