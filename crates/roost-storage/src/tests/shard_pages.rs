//! Pages of a shard that goes on changing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use fastrand::Rng;
use roost_api::runtime::{Direction, KeyRange, Rows};
use roost_types::ids::LogIndex;
use roost_types::wire::raft::RowKey;

use super::{EVERYTHING, Rig, SHARD, random_patch};
use crate::copier::ShardPages;
use crate::{Disk, Patch, Space, Storage, StoreView, WriteSet};

const SPACES: usize = 6;

fn space(number: usize) -> Space {
    Space(format!("s{number}").into())
}

fn rows_of(storage: &Storage) -> BTreeMap<(Bytes, Bytes), Bytes> {
    let rows = |space: Space| {
        let rows = storage.committed(SHARD, &space).scan(EVERYTHING, Direction::Ascending, 1000);
        rows.into_iter().map(move |(key, value)| ((space.0.clone(), key), value))
    };
    (0..SPACES).map(space).flat_map(rows).collect()
}

fn write_at_random(rig: &mut Rig, random: &mut Rng) -> WriteSet {
    let writes = WriteSet::of([(&space(random.usize(..SPACES)), &random_patch(random))]);
    rig.storage.apply(SHARD, LogIndex::default(), &writes);
    if random.u8(..20) == 0 {
        rig.checkpoint();
    }
    writes
}

#[test]
fn a_receiver_of_every_entry_and_page_never_has_an_old_row_and_ends_with_them_all() {
    for seed in 0..300 {
        let (mut sender, receiver, mut random) = (Rig::new(), Rig::new(), Rng::with_seed(seed));
        (0..60).for_each(|_| drop(write_at_random(&mut sender, &mut random)));
        let mut pages = ShardPages::new(sender.storage.shard_view(SHARD));
        let mut next = Some(RowKey::default());
        while let Some(from) = next {
            for _ in 0..random.usize(..4) {
                let writes = write_at_random(&mut sender, &mut random);
                receiver.storage.install(SHARD, LogIndex::default(), &writes);
                pages.note(&writes);
            }
            if random.u8(..10) == 0 {
                pages.renew(sender.storage.shard_view(SHARD));
            }
            let page = pages.read(from, random.usize(..600));
            receiver.storage.install(SHARD, LogIndex::default(), &page.rows);
            let (all, copied) = (rows_of(&sender.storage), rows_of(&receiver.storage));
            assert!(copied.iter().all(|(key, value)| all.get(key) == Some(value)), "seed {seed}");
            next = page.next;
        }
        assert_eq!(rows_of(&receiver.storage), rows_of(&sender.storage), "seed {seed}");
    }
}

struct CountingStore(StoreView, AtomicUsize);

impl Rows for CountingStore {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        self.0.get(key)
    }

    fn scan(&self, range: KeyRange<'_>, direction: Direction, limit: usize) -> Vec<(Bytes, Bytes)> {
        self.1.fetch_add(1, Relaxed);
        self.0.scan(range, direction, limit)
    }
}

#[test]
fn many_small_spaces_are_read_with_few_seeks() {
    let (mut rig, rows) = (Rig::new(), Patch::default().put("a", "1").put("b", "2").put("c", "3"));
    for number in 0..5000 {
        rig.storage.apply(SHARD, LogIndex::default(), &WriteSet::of([(&space(number), &rows)]));
    }
    rig.checkpoint();
    let store = Arc::new(CountingStore(rig.disk.open().store, AtomicUsize::new(0)));
    let disk = Disk { store: store.clone(), ..rig.disk.open() };
    let pages = ShardPages::new(Storage::open(&mut rig.random, disk).unwrap().0.shard_view(SHARD));

    let (mut next, mut copied) = (Some(RowKey::default()), 0);
    while let Some(page) = next.map(|from| pages.read(from, 32 << 10)) {
        copied += page.rows.spaces().map(|(_, edits)| edits.count()).sum::<usize>();
        next = page.next;
    }
    assert_eq!(copied, 15_000);
    assert!(store.1.load(Relaxed) < 30, "{:?} seeks", store.1);
}
