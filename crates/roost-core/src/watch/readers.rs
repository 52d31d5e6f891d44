//! Finds the watches that have read a row, in a time that does not depend on how many have not.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use interavl::IntervalTree;
use roost_api::json_parts;
use roost_api::runtime::Rows;
use roost_types::bugs::Bug;

use super::reads::{KeyEdge, ReadSet, hash_of, hash_of_member};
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

    /// Those who have read what a write of this row may have changed. One may be named more than once.
    pub fn of(&self, key: &[u8], [old, new]: [&dyn Rows; 2]) -> Vec<ClientId> {
        let (hash, span) = (hash_of(key), KeyEdge::around(key));
        let ranged = self.of_spans.iter_overlaps(&span).flat_map(|(_, readers)| readers).copied();
        let mut found = Vec::from_iter(self.of_hash(hash).chain(ranged));
        let of_member = |member: Option<&str>| self.of_hash(hash_of_member(hash, member));
        if of_member(None).next().is_some() {
            match changed_members(old.get(key), new.get(key)) {
                Some(members) => found.extend(members.iter().flat_map(|it| of_member(Some(it)))),
                None => found.extend(of_member(None)),
            }
        }
        found
    }

    fn of_hash(&self, hash: u64) -> impl Iterator<Item = ClientId> {
        self.of_keys.range((hash, ClientId(0))..=(hash, ClientId(u64::MAX))).map(|it| it.1)
    }
}

/// `None` unless both values are objects.
fn changed_members(old: Option<Bytes>, new: Option<Bytes>) -> Option<Vec<String>> {
    fn members(json: &[u8]) -> Option<BTreeMap<String, &str>> {
        json_parts::members(str::from_utf8(json).ok()?).map(BTreeMap::from_iter)
    }
    let (old, new) = (members(old.as_ref()?)?, members(new.as_ref()?)?);
    let added = new.keys().filter(|&it| !old.contains_key(it));
    let added = added.filter(|_| !Bug::UnwatchedNewMember.is_planted());
    Some(old.keys().filter(|&it| old.get(it) != new.get(it)).chain(added).cloned().collect())
}

#[cfg(test)]
mod tests {
    use std::ops::Bound::{Excluded, Included, Unbounded};
    use std::sync::Arc;

    use fastrand::Rng;
    use roost_api::runtime::Direction;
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
            let touched = readers.of(&key, [&*before, &store]);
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

    const MEMBERS: [&str; 4] = ["a", "b", "c", "d"];

    /// What a method sees that reads a few rows, most of them by member. What it sees decides its next read.
    fn run_by_member(seed: u64, rows: &dyn Rows) -> Vec<Option<String>> {
        let (mut random, mut seen) = (Rng::with_seed(seed), Vec::new());
        for _ in 0..random.usize(1..4) {
            let (key, member) = ([random.u8(..3)], MEMBERS[random.usize(..MEMBERS.len())]);
            let row = rows.get(&key).map(|it| String::from_utf8(it.into()).unwrap());
            seen.push(match row.as_deref().and_then(json_parts::members) {
                Some(members) if random.u8(..8) > 0 => {
                    rows.note_members_used(&key, &[member]);
                    members.iter().find(|it| it.0 == member).map(|it| it.1.to_owned())
                }
                _ => row.clone(),
            });
            random.seed(random.get_seed() ^ hash_of(format!("{seen:?}").as_bytes()));
        }
        seen
    }

    /// Runs are kept for as long as no write finds them, and are compared with a fresh one after each.
    /// Gives how many of those would have been wrong, how many were found, and how many of those had changed.
    fn follow_history_by_member() -> [usize; 3] {
        let (mut random, mut store) = (Rng::with_seed(7), MemoryStore::default());
        let (mut readers, mut runs) = (RowReaders::default(), BTreeMap::new());
        let mut values = [[None::<u8>; MEMBERS.len()]; 3];
        let [mut missed, mut found, mut altered] = [0; 3];
        for _ in 0..400 {
            let before = Arc::new(store.clone());
            for seed in 0..40 {
                runs.entry(ClientId(seed)).or_insert_with(|| {
                    let rows = RecordingRows::new(before.clone());
                    let (seen, reads) = (run_by_member(seed, &rows), rows.take_reads());
                    readers.add(ClientId(seed), &reads);
                    (seen, reads)
                });
            }
            let key = random.u8(..3);
            let row = &mut values[usize::from(key)];
            row[random.usize(..MEMBERS.len())] = Some(random.u8(..)).filter(|it| it % 3 > 0);
            let members = MEMBERS.iter().zip(*row);
            let members =
                members.filter_map(|(name, it)| Some((name.to_string(), it?.to_string())));
            let value = match random.u8(..20) {
                0 => None,
                1 => Some("null".into()),
                _ => Some(json_parts::object(members).into()),
            };
            store.apply([(Bytes::from(vec![key]), value)]);
            let touched = readers.of(&[key], [&*before, &store]);
            runs.retain(|client, (seen, reads)| {
                let is_altered = run_by_member(client.0, &store) != *seen;
                let is_found = touched.contains(client);
                missed += usize::from(is_altered && !is_found);
                if is_found {
                    (found, altered) = (found + 1, altered + usize::from(is_altered));
                    readers.remove(*client, reads);
                }
                !is_found
            });
        }
        [missed, found, altered]
    }

    #[test]
    fn a_run_that_used_some_members_of_a_row_is_found_whenever_those_change_and_seldom_otherwise() {
        let [missed, found, altered] = follow_history_by_member();
        assert_eq!(missed, 0);
        assert!(altered > 1000 && found < altered * 5 / 4, "{found} found, {altered} altered");
    }

    #[cfg(debug_assertions)]
    #[test]
    fn the_history_shows_a_run_that_missed_a_new_member() {
        Bug::UnwatchedNewMember.plant();
        assert!(follow_history_by_member()[0] > 0);
    }
}
