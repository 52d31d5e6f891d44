//! A store against a plain map, through merges, crashes and disks that are put back or emptied.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::ops::RangeBounds;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use fastrand::Rng;
use roost_core::storage::StoreView;
use roost_sdk::runtime::Direction;
use tempfile::{TempDir, tempdir};

use super::Store;

type Model = BTreeMap<Bytes, Bytes>;
type Changes = BTreeMap<Bytes, Option<Bytes>>;

const NUMBERS: u16 = 2000;
/// Each real checkpoint ends with a row like this.
const SUMMARY: Bytes = Bytes::from_static(b"\xff\xff\xff\xffcheckpoint");

struct Trial {
    random: Rng,
    folder: TempDir,
    store: Option<Store>,
    model: Model,
    /// The gap file after each checkpoint that led to these tables.
    gap_files: Vec<Vec<u8>>,
    backup: (TempDir, Model, Vec<Vec<u8>>),
    old_view: Option<(StoreView, Model)>,
}

impl Trial {
    fn new(seed: u64) -> Self {
        let (random, folder) = (Rng::with_seed(seed), tempdir().unwrap());
        let (store, backup) = (Some(Store::open_intact(folder.path())), tempdir().unwrap());
        let (model, gap_files, backup) = (Model::new(), vec![], (backup, Model::new(), vec![]));
        Self { random, folder, store, model, gap_files, backup, old_view: None }
    }

    fn store(&mut self) -> &mut Store {
        self.store.as_mut().unwrap()
    }

    fn gap_file_path(&self) -> PathBuf {
        self.folder.path().join("gaps")
    }

    /// Any key, but mostly one at the end of a gap or just beside it.
    fn awkward_key(&mut self) -> Bytes {
        let gaps = self.store().gap_file.gaps();
        let ends = gaps.0.iter().flat_map(|gap| [Some(&gap.after), gap.before.as_ref()]).flatten();
        let ends: Vec<_> = ends.filter(|end| (2..SUMMARY.len()).contains(&end.len())).collect();
        let Some(end) = self.random.choice(ends).filter(|_| self.random.u8(..4) > 0) else {
            return key(self.random.u16(..NUMBERS));
        };
        match self.random.u8(..4) {
            0 => [&end[..2], &[0]].concat().into(),
            1 => key(u16::from_be_bytes([end[0], end[1]]).saturating_sub(1)),
            _ => end.clone(),
        }
    }

    fn draw_changes(&mut self) -> Changes {
        let mut changes = Changes::from([(SUMMARY, Some(Bytes::new()))]);
        for _ in 0..self.random.u8(..4) {
            // Large values spread a run over several blocks, and a level over several tables.
            let size = if self.random.u8(..8) == 0 { 8000 } else { 8 };
            let row = Some(Bytes::from(vec![self.random.u8(..); size]));
            let (from, count) = (self.awkward_key(), self.random.usize(..900));
            let first = self.random.u16(..NUMBERS);
            let stretch = (first..NUMBERS).take(count).map(key);
            match self.random.u8(..6) {
                0 => changes.extend(stretch.map(|key| (key, row.clone()))),
                1 => changes.extend(stretch.step_by(65).map(|key| (key, row.clone()))),
                2 => changes.extend(stretch.map(|key| (key, None))),
                3 => {
                    let rows = self.model.range(from..SUMMARY).take(count);
                    changes.extend(rows.map(|(key, _)| (key.clone(), None)));
                }
                4 => changes.extend([(from, row)]),
                _ => changes.extend([(from, None)]),
            }
        }
        changes
    }

    fn checkpoint(&mut self) {
        let changes = self.draw_changes();
        self.store().write(changes.clone().into_iter()).unwrap();
        for (key, value) in changes {
            match value {
                Some(value) => self.model.insert(key, value),
                None => self.model.remove(&key),
            };
        }
        self.gap_files.push(fs::read(self.gap_file_path()).unwrap());
    }

    fn restart(&mut self, meanwhile: impl FnOnce(&mut Self)) {
        (self.store, self.old_view) = (None, None);
        meanwhile(self);
        self.store = Some(Store::open_intact(self.folder.path()));
    }

    fn put_back_an_old_or_damaged_gap_file(&mut self) {
        let mut file = self.random.choice(&self.gap_files).cloned().unwrap_or_default();
        if self.random.u8(..4) == 0 && !file.is_empty() {
            let offset = self.random.usize(..file.len());
            file[offset] ^= 1;
        }
        fs::write(self.gap_file_path(), file).unwrap();
    }

    fn back_up(&mut self) {
        self.backup = (copy_of(self.folder.path()), self.model.clone(), self.gap_files.clone());
    }

    /// The newest gap file stays. Before the first backup, the tables are emptied.
    fn roll_the_tables_back(&mut self) {
        let restored = copy_of(self.backup.0.path());
        fs::copy(self.gap_file_path(), restored.path().join("gaps")).unwrap();
        (self.folder, self.model) = (restored, self.backup.1.clone());
        self.gap_files = self.backup.2.clone();
    }

    fn step(&mut self) {
        match self.random.u8(..20) {
            0..3 => drop(self.store().merge().unwrap()),
            3 => while self.store().merge().unwrap() {},
            4 | 5 => self.restart(Self::put_back_an_old_or_damaged_gap_file),
            6 => self.restart(Self::back_up),
            7 if self.random.bool() => self.restart(Self::roll_the_tables_back),
            8 => self.old_view = Some((self.store().view(), self.model.clone())),
            _ => self.checkpoint(),
        }
    }

    fn bound(&mut self) -> Bound<Bytes> {
        let key = self.awkward_key();
        self.random.choice([Included(key.clone()), Excluded(key), Unbounded]).unwrap()
    }

    fn scans_agree(&mut self) -> bool {
        let bounds = (self.bound(), self.bound());
        let (start, end) = &bounds;
        let range = (start.as_ref().map(|key| &key[..]), end.as_ref().map(|key| &key[..]));
        let limit = self.random.choice([1, 3, usize::MAX]).unwrap();
        let view = self.store().view();
        let old = self.old_view.iter().map(|(view, model)| (view, model));
        old.chain([(&view, &self.model)]).all(|(view, model)| {
            let rows = model.iter().filter(|(key, _)| bounds.contains(*key));
            let rows = rows.map(|(key, value)| (key.clone(), value.clone()));
            rows.clone().take(limit).eq(view.scan(range, Direction::Ascending, limit))
                && rows.rev().take(limit).eq(view.scan(range, Direction::Descending, limit))
        })
    }
}

fn key(number: u16) -> Bytes {
    Bytes::copy_from_slice(&number.to_be_bytes())
}

fn copy_of(folder: &Path) -> TempDir {
    fn copy(from: &Path, to: &Path) {
        fs::create_dir_all(to).unwrap();
        for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
            match entry.path().is_dir() {
                true => copy(&entry.path(), &to.join(entry.file_name())),
                false => drop(fs::copy(entry.path(), to.join(entry.file_name())).unwrap()),
            }
        }
    }
    let to = tempdir().unwrap();
    copy(folder, to.path());
    to
}

#[test]
fn scans_that_begin_or_end_beside_a_gap_miss_no_row_whatever_befell_the_disk() {
    let mut steps_with_gaps = 0;
    for seed in 0..4 {
        let mut trial = Trial::new(seed);
        for step in 0..100 {
            trial.step();
            assert!((0..10).all(|_| trial.scans_agree()), "seed {seed}, step {step}");
            steps_with_gaps += usize::from(!trial.store().gap_file.gaps().0.is_empty());
        }
    }
    assert!(steps_with_gaps > 200);
}
