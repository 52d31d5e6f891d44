//! Rules a key out of nearly all tables at once, where each run would cost a search and a wait for memory.
//!
//! The tables that are written in one *era* share a filter. An era ends when its filter is full, and the next
//! has room for twice the keys that there are. Merges rewrite the tables that take new keys long before that is
//! full, so two eras cover them, and no filter is ever rebuilt. Older tables are asked one by one.

use std::sync::Arc;

use roost_core::storage::KeyFilter;

use super::huge_words::HugeWords;

const BITS_PER_KEY: usize = 10;
const MIN_KEYS: usize = if cfg!(test) { 64 } else { 16 << 10 };
/// So many take 40 MiB.
const MAX_KEYS: usize = 32 << 20;

/// Keys are asked for this far ahead as they are added.
const PREFETCHED_KEYS: usize = 16;

/// The default is that of the tables from before the process started, which no shared filter covers.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct FilterEra(u64);

impl FilterEra {
    /// Later than that of any table.
    pub const NEVER: Self = Self(u64::MAX);
}

/// A clone has every key of the tables that had been added when it was made.
#[derive(Clone, Default)]
pub(super) struct SharedFilters {
    era: FilterEra,
    /// Of that era, and of the one before.
    filters: [Option<Arc<KeyFilter<HugeWords>>>; 2],
    /// How many more keys the first takes.
    room: usize,
}

impl SharedFilters {
    /// Takes the hashes of a new table's keys. `others` counts those of the other tables that have an era.
    pub fn add_table(&mut self, hashes: &[u64], others: impl FnOnce() -> usize) -> FilterEra {
        if hashes.len() >= self.room {
            self.room = (2 * (others() + hashes.len())).clamp(MIN_KEYS, MAX_KEYS);
            let words = HugeWords::zeroed(self.room * BITS_PER_KEY / u64::BITS as usize);
            let empty = Arc::new(KeyFilter::empty_in(words));
            self.filters = [Some(empty), self.filters[0].take()];
            self.era.0 += 1;
        }
        let filter = self.filters[0].as_ref().expect("there is no room without one");
        for (nth, &hash) in hashes.iter().enumerate() {
            hashes.get(nth + PREFETCHED_KEYS).into_iter().for_each(|&it| filter.prefetch(it));
            self.room = self.room.saturating_sub(filter.add(hash).into());
        }
        self.era
    }

    pub fn prefetch(&self, hash: u64) {
        self.filters.iter().flatten().for_each(|filter| filter.prefetch(hash));
    }

    /// No table of this era or a later one has the key.
    pub fn absent_from(&self, hash: u64) -> FilterEra {
        self.prefetch(hash);
        let lacking = self.filters.iter().flatten().take_while(|it| !it.may_contain(hash));
        FilterEra(self.era.0 + 1 - lacking.count() as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_key_is_ruled_out_of_its_table_and_few_others_are_sought_in_the_last_two_eras() {
        let (mut random, mut filters) = (fastrand::Rng::with_seed(1), SharedFilters::default());
        let mut tables = Vec::new();
        for count in 0..100 {
            let hashes = Vec::from_iter((0..100).map(|_| random.u64(..)));
            tables.push((filters.add_table(&hashes, || count * 100), hashes));
            for (era, hashes) in &tables {
                assert!(hashes.iter().all(|&hash| *era < filters.absent_from(hash)));
            }
        }
        assert!(filters.era.0 > 3);
        let is_sought = |_: &u32| filters.absent_from(random.u64(..)) >= filters.era;
        assert!((0..10_000).filter(is_sought).count() < 500);
    }
}
