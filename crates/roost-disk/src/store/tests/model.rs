//! A store against a plain map, with a crash in the middle of any kind of step.

use std::ops::{Bound, RangeBounds};

use fastrand::Rng;
use roost_core::storage::{MemoryStore, StoreView};

use super::*;
use crate::Tidied;
use crate::folder::is_damage;

const NUMBERS: u32 = 2000;

struct Trial {
    random: Rng,
    folder: TempDir,
    store: Store,
    model: MemoryStore,
    old_view: Option<(StoreView, MemoryStore)>,
    /// What was going on at each crash. `None` is a checkpoint.
    crashes: Vec<Option<Tidied>>,
}

impl Trial {
    fn new(seed: u64) -> Self {
        let (random, folder) = (Rng::with_seed(seed), tempdir().unwrap());
        let (store, model) = (Store::open_intact(folder.path()), MemoryStore::default());
        Self { random, folder, store, model, old_view: None, crashes: Vec::new() }
    }

    /// Any key, but mostly one at the end of an extent or just beside it.
    fn awkward_key(&mut self) -> Bytes {
        let extents = self.store.runs.iter().flat_map(|run| run.extents());
        let ends = extents.flat_map(|extent| [&extent.first, &extent.last]);
        let ends: Vec<_> = ends.filter(|end| **end != SUMMARY).collect();
        let Some(end) = self.random.choice(ends).filter(|_| self.random.u8(..4) > 0) else {
            return key(self.random.u32(..NUMBERS));
        };
        match self.random.u8(..4) {
            0 => [&end[..4], &[0]].concat().into(),
            1 => key(u32::from_be_bytes(*end.first_chunk().unwrap()).saturating_sub(1)),
            _ => end.clone(),
        }
    }

    fn draw_changes(&mut self) -> BTreeMap<Bytes, Option<Bytes>> {
        let mut changes = BTreeMap::from([(SUMMARY, Some(self.random.u64(..).to_string().into()))]);
        for _ in 0..self.random.u8(..4) {
            // Large values spread a run over several tables.
            let size = if self.random.u8(..3) == 0 { 400 } else { 8 };
            let row = Some(Bytes::from(vec![self.random.u8(..); size]));
            let (from, count) = (self.awkward_key(), self.random.usize(..900));
            let stretch = (self.random.u32(..NUMBERS)..NUMBERS).take(count).map(key);
            match self.random.u8(..8) {
                0 | 1 => changes.extend(stretch.map(|key| (key, row.clone()))),
                2 => changes.extend(stretch.step_by(65).map(|key| (key, row.clone()))),
                3 => changes.extend(stretch.map(|key| (key, None))),
                4 => changes.extend(stretch.step_by(2).map(|key| (key, None))),
                5 => {
                    let rows = self.model.0.range(from..SUMMARY).take(count);
                    changes.extend(rows.map(|(key, _)| (key.clone(), None)));
                }
                6 => changes.extend([(from, row)]),
                _ => changes.extend([(from, None)]),
            }
        }
        changes
    }

    fn checkpoint(&mut self) {
        let ends = 2 * self.random.usize(..6).saturating_sub(3);
        let mut ends: Vec<_> = (0..ends).map(|_| self.awkward_key()).collect();
        ends.sort();
        let cleared = ends.chunks(2).map(|it| Span::of((Included(&it[0]), Excluded(&it[1]))));
        let changes = self.draw_changes();
        self.store.helpers = changes.len() % 3;
        self.store.write(cleared.clone(), changes.clone()).unwrap();
        cleared.for_each(|span| self.model.clear(&span));
        self.model.apply(changes);
    }

    /// Takes a step, and goes back to what a loss of power in the middle of it could have left.
    fn crash(&mut self) {
        let (before, model) = (files(self.folder.path()), self.model.clone());
        let tidied = self.store.tidy(Effort::Sweep).unwrap();
        if tidied.is_none() {
            self.checkpoint();
        }
        self.crashes.push(tidied);
        let after = files(self.folder.path());
        let manifest = Path::new("manifest");
        let is_committed = self.random.bool();
        let mut left = if is_committed { after.clone() } else { before.clone() };
        let mut tear = |path: &Path, bytes: &[u8]| {
            left.insert(path.to_owned(), bytes[..self.random.usize(..=bytes.len())].to_vec());
        };
        before
            .iter()
            .filter(|(path, _)| !after.contains_key(*path))
            .for_each(|(it, bytes)| tear(it, bytes));
        if !is_committed {
            after
                .iter()
                .filter(|(path, _)| !before.contains_key(*path))
                .for_each(|(it, bytes)| tear(it, bytes));
            tear(&manifest.with_extension("new"), &after[manifest]);
            self.model = model;
        }
        self.old_view = None;
        self.folder = folder_of(&left);
        self.store = Store::open_intact(self.folder.path());
    }

    fn step(&mut self) {
        match self.random.u8(..20) {
            0..4 => drop(self.store.tidy(Effort::Usual).unwrap()),
            4 | 5 => drop(self.store.tidy(Effort::Sweep).unwrap()),
            6 => settle(&mut self.store, Effort::Sweep),
            7..11 => self.crash(),
            11 => self.old_view = Some((self.store.view(), self.model.clone())),
            _ => self.checkpoint(),
        }
    }

    fn bound(&mut self) -> Bound<Bytes> {
        let key = self.awkward_key();
        self.random.choice([Included(key.clone()), Excluded(key), Unbounded]).unwrap()
    }

    fn reads_agree(&mut self) -> bool {
        let (bounds, key) = ((self.bound(), self.bound()), self.awkward_key());
        let (start, end) = &bounds;
        let range = (start.as_ref().map(|key| &key[..]), end.as_ref().map(|key| &key[..]));
        let limit = self.random.choice([1, 3, usize::MAX]).unwrap();
        let view = self.store.view();
        let old = self.old_view.iter().map(|(view, model)| (view, model));
        old.chain([(&view, &self.model)]).all(|(view, MemoryStore(model))| {
            let rows = model.iter().filter(|(key, _)| bounds.contains(*key));
            let rows = rows.map(|(key, value)| (key.clone(), value.clone()));
            rows.clone().take(limit).eq(view.scan(range, Direction::Ascending, limit))
                && rows.rev().take(limit).eq(view.scan(range, Direction::Descending, limit))
                && view.get(&key).as_ref() == model.get(&key)
        })
    }
}

/// Both have tables of the same numbers, and the other's manifest has cut a range out of them.
#[test]
fn the_manifest_of_another_store_hides_no_row() {
    let [own, other] = [None, Some(span(100..1000))].map(|cleared| {
        let folder = tempdir().unwrap();
        let mut store = Store::open_intact(folder.path());
        checkpoint(&mut store, (0..NUMBERS).map(put));
        store.write(cleared, [put(NUMBERS)]).unwrap();
        folder
    });
    fs::copy(other.path().join("manifest"), own.path().join("manifest")).unwrap();
    let before = files(own.path());
    assert!(Store::open(own.path(), drop).is_err_and(|error| is_damage(&error)));
    assert!(files(own.path()) == before, "what is set aside is whole");
}

#[test]
fn a_manifest_that_is_newer_than_the_tables_hides_no_row() {
    let folder = tempdir().unwrap();
    let mut store = Store::open_intact(folder.path());
    checkpoint(&mut store, (0..NUMBERS).map(put));
    let mut mixed = files(folder.path());
    checkpoint(&mut store, (100..NUMBERS).map(remove));
    mixed.insert("manifest".into(), fs::read(folder.path().join("manifest")).unwrap());
    assert!(Store::open(folder_of(&mixed).path(), drop).is_err_and(|error| is_damage(&error)));
}

#[test]
fn no_row_is_lost_or_comes_back_whatever_step_a_crash_interrupts() {
    let mut crashes = Vec::new();
    for seed in 0..6 {
        let mut trial = Trial::new(seed);
        for step in 0..200 {
            trial.step();
            assert!((0..6).all(|_| trial.reads_agree()), "seed {seed}, step {step}");
        }
        crashes.append(&mut trial.crashes);
        trial.old_view = None;
        settle(&mut trial.store, Effort::Sweep);
        assert!(rows(&trial.store).into_iter().eq(trial.model.0), "seed {seed}");
        let tables = fs::read_dir(trial.folder.path().join("tables")).unwrap().count();
        assert_eq!(tables, runs::tables(&trial.store.runs).len(), "seed {seed} left a file behind");
    }
    for kind in [None, Some(Tidied::Freed), Some(Tidied::Rewrote)] {
        assert!(crashes.iter().filter(|&&crash| crash == kind).count() > 10, "{kind:?}");
    }
}
