//! Finds the watches that have read a row, in a time that does not depend on how many have not.

use std::collections::BTreeSet;

use interavl::IntervalTree;

use super::reads::{KeyEdge, ReadSet, hash_of};
use crate::io::ClientId;

/// Those of one object.
#[derive(Default)]
pub struct RowReaders {
    of_keys: BTreeSet<(u64, ClientId)>,
    /// No set is empty.
    of_spans: IntervalTree<KeyEdge, BTreeSet<ClientId>>,
}

impl RowReaders {
    pub fn add(&mut self, client: ClientId, reads: &ReadSet) {
        self.of_keys.extend(reads.keys.iter().map(|&key| (key, client)));
        for span in &reads.spans {
            match self.of_spans.get_mut(span) {
                Some(readers) => _ = readers.insert(client),
                None => _ = self.of_spans.insert(span.clone(), [client].into()),
            }
        }
    }

    pub fn remove(&mut self, client: ClientId, reads: &ReadSet) {
        for &key in &reads.keys {
            self.of_keys.remove(&(key, client));
        }
        for span in &reads.spans {
            if self.of_spans.get_mut(span).is_some_and(|it| it.remove(&client) && it.is_empty()) {
                self.of_spans.remove(span);
            }
        }
    }

    /// A watch may be named more than once.
    pub fn of(&self, key: &[u8]) -> Vec<ClientId> {
        let (hash, span) = (hash_of(key), KeyEdge::around(key));
        let exact = self.of_keys.range((hash, ClientId(0))..=(hash, ClientId(u64::MAX)));
        let ranged = self.of_spans.iter_overlaps(&span).flat_map(|(_, readers)| readers);
        exact.map(|(_, client)| client).chain(ranged).copied().collect()
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Bound::{Excluded, Included, Unbounded};
    use std::sync::Arc;

    use bytes::Bytes;
    use fastrand::Rng;
    use roost_api::runtime::{Direction, Rows};
    use roost_storage::MemoryStore;

    use super::super::reads::RecordingRows;
    use super::*;

    /// Short, and of few letters with zero among them, so that keys are often next to each other.
    fn any_key(random: &mut Rng) -> Bytes {
        (0..random.usize(..4)).map(|_| random.u8(..3)).collect()
    }

    /// What a method that is made from `seed` reads.
    fn run(seed: u64, rows: &dyn Rows) -> Vec<Vec<(Bytes, Bytes)>> {
        let random = &mut Rng::with_seed(seed);
        let count = if seed.is_multiple_of(50) { 300 } else { random.usize(1..3) };
        let read = |_| {
            let keys = [any_key(random), any_key(random)];
            let [start, end] = keys
                .each_ref()
                .map(|key| [Included(&key[..]), Excluded(key), Unbounded][random.usize(..3)]);
            match random.u8(..3) {
                0 => Vec::from_iter(rows.get(&keys[0]).map(|value| (Bytes::new(), value))),
                1 => rows.scan((start, end), Direction::Ascending, random.usize(1..4)),
                _ => rows.scan((start, end), Direction::Descending, random.usize(1..4)),
            }
        };
        (0..count).map(read).collect()
    }

    #[test]
    fn every_run_that_a_change_would_alter_is_found_and_most_others_are_not() {
        let (mut random, mut store) = (Rng::with_seed(7), MemoryStore::default());
        let (mut altered, mut found) = (0, 0);
        for round in 0..300_u64 {
            let (mut readers, before) = (RowReaders::default(), Arc::new(store.clone()));
            let runs = Vec::from_iter((round * 40..(round + 1) * 40).map(|seed| {
                let rows = RecordingRows::new(before.clone());
                let (seen, reads) = (run(seed, &rows), rows.take_reads());
                readers.add(ClientId(seed), &reads);
                (ClientId(seed), seen, reads)
            }));
            let key = any_key(&mut random);
            let is_removed = store.get(&key).is_some() && random.bool();
            store.apply([(key.clone(), (!is_removed).then(|| round.to_string().into()))]);
            let touched = readers.of(&key);
            for (client, seen, reads) in &runs {
                let is_altered = run(client.0, &store) != *seen;
                assert!(!is_altered || touched.contains(client), "{client:?} missed {key:?}");
                altered += usize::from(is_altered);
                found += usize::from(touched.contains(client));
                readers.remove(*client, reads);
            }
            assert!(readers.of_keys.is_empty() && readers.of_spans.iter().next().is_none());
        }
        assert!(altered > 500 && found < altered * 11 / 10, "{found} found, {altered} altered");
    }
}
