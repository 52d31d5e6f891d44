use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use fastrand::Rng;
use roost_sdk::runtime::{Direction, KeyRange, Rows};

use super::*;
use crate::cluster::{ClusterMap, Topology};
use crate::codec;
use crate::ids::{Incarnation, NodeId};

const SHARD: ShardId = ShardId(7);
const EVERYTHING: KeyRange<'static> = (Bound::Unbounded, Bound::Unbounded);

/// Storage on a disk that does a task only when told to.
struct Rig {
    cx: Context,
    storage: Storage,
    disk: MemoryDisk,
}

impl Rig {
    fn new() -> Self {
        Self::open(MemoryDisk::founded("founded".into())).unwrap().0
    }

    fn open(disk: MemoryDisk) -> Result<(Self, Replay), Damage> {
        let map = Arc::new(ClusterMap::found(&Topology { sites: vec![], rtt_ms: vec![] }, 1));
        let classes = Arc::new(roost_sdk::App::new());
        let mut cx = Context::new(NodeId(0), Incarnation(1), Default::default(), map, classes);
        let (storage, replay) = Storage::open(&mut cx, disk.open())?;
        Ok((Self { cx, storage, disk }, replay))
    }

    fn take_task(&mut self, position: usize) -> DiskTask {
        match self.cx.outputs.remove(position) {
            Output::Disk(task) => task,
            _ => panic!("storage speaks only to the disk"),
        }
    }

    fn finish_task(&mut self, position: usize) {
        let task = self.take_task(position);
        if let Some(event) = self.disk.finish(task) {
            self.storage.on_disk(&mut self.cx, event);
        }
    }

    fn settle(&mut self) {
        self.storage.flush(&mut self.cx);
        while !self.cx.outputs.is_empty() {
            self.finish_task(0);
        }
    }

    fn sync(&mut self, record: &str) {
        self.storage.log(&record);
        self.settle();
    }

    fn checkpoint(&mut self) {
        self.storage.checkpoint(&mut self.cx, "preamble".into());
        self.settle();
    }
}

fn replayed(disk: Disk) -> Result<Vec<String>, Damage> {
    let (_, replay) = Storage::open(&mut Rig::new().cx, disk)?;
    Ok(replay.records.iter().map(|record| codec::decode(record).unwrap()).collect())
}

/// Puts rows straight into the committed state, as a copy does.
fn install(storage: &mut Storage, patch: Patch) {
    storage.apply(SHARD, LogIndex::default(), &WriteSet::of([(&space("s"), &patch)]));
}

#[test]
fn one_sync_covers_every_record_logged_while_the_last_was_in_flight() {
    let mut rig = Rig::new();
    let first = rig.storage.log(&"a");
    rig.storage.flush(&mut rig.cx);
    rig.storage.log(&"b");
    let third = rig.storage.log(&"c");
    rig.storage.flush(&mut rig.cx);
    assert_eq!(rig.cx.outputs.len(), 1);
    assert!(rig.storage.synced() < first);

    rig.finish_task(0);
    assert_eq!(rig.storage.synced(), first);
    rig.storage.flush(&mut rig.cx);
    rig.finish_task(0);
    assert_eq!(rig.storage.synced(), third);
}

#[test]
fn a_flipped_bit_is_damage_unless_it_could_be_a_torn_tail() {
    let mut rig = Rig::new();
    rig.sync("first");
    rig.sync("second");
    let last_frame = rig.disk.open().segments[0].len();
    rig.sync("third");
    for bit in 0..8 * rig.disk.open().segments[0].len() {
        let mut disk = rig.disk.open();
        let mut segment = disk.segments[0].to_vec();
        segment[bit / 8] ^= 1 << (bit % 8);
        disk.segments[0] = segment.into();
        match replayed(disk) {
            Ok(records) => assert!(bit / 8 >= last_frame && records == ["first", "second"]),
            Err(_) => assert!(bit / 8 < last_frame),
        }
    }
}

#[test]
fn a_log_without_its_store_is_damage() {
    let mut rig = Rig::new();
    for _ in 0..3 {
        rig.checkpoint();
        rig.sync("record");
    }
    assert!(replayed(Disk { store: Arc::new(MemoryStore::default()), ..rig.disk.open() }).is_err());
}

#[test]
fn segments_are_reused_and_their_old_records_never_replay() {
    let mut rig = Rig::new();
    for round in 0..10 {
        (round..10).for_each(|_| rig.sync("old"));
        rig.checkpoint();
    }
    rig.sync("new");
    assert_eq!(rig.disk.open().segments.len(), 1);
    assert_eq!(replayed(rig.disk.open()).unwrap(), ["new"]);
}

/// Each record is its own position, and each preamble the count of records that it sums up.
#[test]
fn no_crash_loses_a_synced_record_or_invents_one() {
    for seed in 0..300 {
        let mut random = Rng::with_seed(seed);
        let (mut rig, _) = Rig::open(MemoryDisk::default()).unwrap();
        let mut logged = 0;
        for _ in 0..300 {
            match random.u8(..12) {
                0..4 => logged = rig.storage.log(&(logged + 1, "x".repeat(random.usize(..90)))).0,
                4..7 => rig.storage.flush(&mut rig.cx),
                7..10 if !rig.cx.outputs.is_empty() => {
                    rig.finish_task(random.usize(..rig.cx.outputs.len()));
                }
                10 if !rig.storage.is_checkpointing() => {
                    rig.storage.checkpoint(&mut rig.cx, codec::encode(&logged));
                }
                11 => {
                    while !rig.cx.outputs.is_empty() {
                        let task = rig.take_task(0);
                        rig.disk.tear(task, &mut random);
                    }
                    let (synced, replay) = (rig.storage.synced().0, Rig::open(rig.disk));
                    let (restarted, replay) = replay.unwrap();
                    let mut last =
                        replay.preamble.map_or(0, |count| codec::decode(&count).unwrap());
                    for record in replay.records {
                        last += 1;
                        assert_eq!(codec::decode::<u64>(&record), Ok(last), "seed {seed}");
                    }
                    assert!((synced..=logged).contains(&last), "seed {seed}");
                    (rig, logged) = (restarted, last);
                }
                _ => {}
            }
        }
    }
}

#[test]
fn arbitrary_bytes_never_panic_the_decoders() {
    let mut random = Rng::with_seed(3);
    let mut rig = Rig::new();
    let patch = random_patch(&mut random).put("key", "value");
    let valid = codec::encode(&WriteSet::of([(&space("s"), &patch)]));
    let mut accepted = 0;
    for _ in 0..5000 {
        let mut bytes = valid.to_vec();
        bytes[random.usize(..valid.len())] = random.u8(..);
        if let Ok(writes) = codec::decode::<WriteSet>(&bytes) {
            rig.storage.apply(SHARD, LogIndex(1), &writes);
            accepted += 1;
        }
        let segments = vec![Bytes::from(bytes.repeat(3))];
        assert!(replayed(Disk { segments, ..MemoryDisk::default().open() }).unwrap().is_empty());
    }
    assert!((1..5000).contains(&accepted));
}

#[test]
fn a_write_set_whose_rows_are_out_of_order_is_refused() {
    let patch = Patch::default().put("a", "").put("b", "");
    let valid = codec::encode(&WriteSet::of([(&space("s"), &patch)]));
    let with_first_key = |key| {
        let bytes = valid.iter().map(|&byte| if byte == b'a' { key } else { byte });
        codec::decode::<WriteSet>(&bytes.collect::<Vec<_>>())
    };
    assert!(with_first_key(b'A').is_ok());
    assert!(with_first_key(b'b').is_err() && with_first_key(b'c').is_err());
}

#[test]
fn a_small_object_takes_little_more_memory_than_its_rows() {
    let mut rig = Rig::new();
    install(&mut rig.storage, Patch::default().put("d", vec![1; 100]).put("h", vec![2; 50]));
    assert!((150..350).contains(&rig.storage.schedule.memory_bytes));
}

#[test]
fn a_space_that_grows_row_by_row_keeps_them_all_at_a_cost_in_proportion() {
    let mut rig = Rig::new();
    let keys: Vec<_> = (0..1000).map(|n| Bytes::from(format!("{n:04}"))).collect();
    for key in &keys {
        install(&mut rig.storage, Patch::default().put(key.clone(), "a value"));
    }
    let view = rig.storage.committed(SHARD, &space("s"));
    let rows = view.scan(EVERYTHING, Direction::Ascending, usize::MAX);
    assert!(rows.iter().map(|(key, _)| key).eq(&keys));
    assert!(rig.storage.schedule.memory_bytes < 200 * keys.len());
}

#[test]
fn an_entry_carries_a_row_once_however_often_it_was_written() {
    let mut rig = Rig::new();
    for count in 0..1000 {
        let patch = Patch::default().put("count", count.to_string());
        rig.storage.stage(SHARD, LogIndex(1), &space("s"), patch);
    }
    let last = Patch::default().put("count", "999");
    assert_eq!(rig.storage.seal(SHARD), Some(WriteSet::of([(&space("s"), &last)])));
    assert_eq!(rig.storage.seal(SHARD), None);
}

#[test]
fn writers_are_held_back_only_while_checkpoints_lag() {
    let mut rig = Rig::new();
    let megabyte = Patch::default().put("row", vec![1; 1 << 20]);
    assert_eq!(rig.storage.checkpoint_due_at(), None);
    install(&mut rig.storage, megabyte.clone());
    assert!(rig.storage.wants_checkpoint(Instant(0)) && !rig.storage.is_behind());
    rig.storage.checkpoint(&mut rig.cx, Bytes::new());
    install(&mut rig.storage, megabyte);
    assert!(rig.storage.is_behind() && !rig.storage.wants_checkpoint(Instant(0)));
    rig.settle();
    assert!(!rig.storage.is_behind());
}

#[test]
fn a_merge_that_ends_during_a_checkpoint_hides_none_of_its_rows() {
    let mut rig = Rig::new();
    install(&mut rig.storage, Patch::default().put("row", "new"));
    rig.storage.checkpoint(&mut rig.cx, Bytes::new());
    rig.storage.on_disk(&mut rig.cx, DiskEvent::Merged(rig.disk.open().store));
    assert!(rig.storage.is_checkpointing());
    assert_eq!(rig.storage.committed(SHARD, &space("s")).get(b"row"), Some("new".into()));
}

struct CountingStore(StoreView, AtomicUsize);

impl Stored for CountingStore {
    fn stride(&self, range: KeyRange<'_>, limit: usize) -> Option<(usize, Bytes)> {
        self.0.stride(range, limit)
    }
}

impl Rows for CountingStore {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        self.0.get(key)
    }

    fn scan(&self, range: KeyRange<'_>, direction: Direction, limit: usize) -> Vec<(Bytes, Bytes)> {
        let rows = self.0.scan(range, direction, limit);
        self.1.fetch_add(rows.len(), Ordering::Relaxed);
        rows
    }
}

#[test]
fn draining_a_stored_queue_does_not_step_over_its_removed_rows_again() {
    for direction in [Direction::Ascending, Direction::Descending] {
        let mut rig = Rig::new();
        let queue = (0..2000u32).fold(Patch::default(), |all, n| all.put(format!("{n:04}"), ""));
        install(&mut rig.storage, queue);
        rig.checkpoint();
        let store = Arc::new(CountingStore(rig.disk.open().store, AtomicUsize::new(0)));
        let disk = Disk { store: store.clone(), ..rig.disk.open() };
        let (mut storage, _) = Storage::open(&mut rig.cx, disk).unwrap();
        for _ in 0..2000 {
            let head = storage.latest(SHARD, &space("s")).scan(EVERYTHING, direction, 1).pop();
            install(&mut storage, Patch::default().remove(head.unwrap().0));
        }
        assert!(store.1.load(Ordering::Relaxed) < 10 * 2000);
    }
}

fn space(name: &'static str) -> Space {
    Space(name.into())
}

/// Few, so that keys and prefixes collide.
fn random_key(random: &mut Rng) -> Bytes {
    let parts: [&[u8]; 3] = [&[0], &[1; 19], &[255]];
    (0..random.usize(..4)).flat_map(|_| parts[random.usize(..3)]).copied().collect()
}

fn random_patch(random: &mut Rng) -> Patch {
    (0..random.usize(1..6)).fold(Patch::default(), |patch, _| match random.u8(..20) {
        0 => patch.clear(random_key(random)),
        1..8 => patch.remove(random_key(random)),
        _ => patch.put(random_key(random), random.u32(..).to_string().repeat(random.usize(..6))),
    })
}

type Model = BTreeMap<Space, MemoryStore>;

fn patch_model(model: &mut Model, space: &Space, patch: &Patch) {
    let rows = &mut model.entry(space.clone()).or_default().0;
    rows.retain(|key, _| !patch.cleared.iter().any(|prefix| key.starts_with(prefix)));
    for (key, value) in patch.rows.clone() {
        match value {
            Some(value) => rows.insert(key, value),
            None => rows.remove(&key),
        };
    }
    model.retain(|_, rows| !rows.0.is_empty());
}

fn assert_same_rows(view: &SpaceView, model: Option<&MemoryStore>, random: &mut Rng) {
    let model = model.cloned().unwrap_or_default();
    let keys = [random_key(random), random_key(random)];
    let [start, end] = keys.each_ref().map(|key| {
        [Bound::Included(&key[..]), Bound::Excluded(key), Bound::Unbounded][random.usize(..3)]
    });
    let direction = [Direction::Ascending, Direction::Descending][random.usize(..2)];
    let limit = [0, 1, 3, usize::MAX][random.usize(..4)];
    let range = (start, end);
    assert_eq!(view.scan(range, direction, limit), model.scan(range, direction, limit));
    assert_eq!(view.get(&keys[0]), model.get(&keys[0]));
}

fn assert_same_spaces(view: &ShardView, model: &Model) {
    let next = |space: &Space| view.next_space(Bound::Excluded(space));
    assert!(
        std::iter::successors(view.next_space(Bound::Unbounded), next).eq(model.keys().cloned())
    );
}

#[test]
fn the_layers_read_like_one_plain_map() {
    for seed in 0..200 {
        let mut random = Rng::with_seed(seed);
        let mut rig = Rig::new();
        let (mut latest, mut committed) = (Model::new(), Model::new());
        let mut held = (rig.storage.shard_view(SHARD), Model::new());
        let (mut open, mut sealed) = (LogIndex(1), VecDeque::new());
        for _ in 0..500 {
            let name = space(["a", "a", "ab", "b"][random.usize(..4)]);
            match random.u8(..100) {
                0..40 => {
                    let patch = random_patch(&mut random);
                    patch_model(&mut latest, &name, &patch);
                    rig.storage.stage(SHARD, open, &name, patch);
                }
                40..60 if let Some(writes) = rig.storage.seal(SHARD) => {
                    sealed.push_back((open, codec::encode(&writes), latest.clone()));
                    open = open.next();
                }
                60..84 if let Some((index, writes, model)) = sealed.pop_front() => {
                    rig.storage.apply(SHARD, index, &codec::decode(&writes).unwrap());
                    committed = model;
                }
                84..90 if !rig.storage.is_checkpointing() => {
                    rig.storage.checkpoint(&mut rig.cx, Bytes::new());
                }
                90..96 => rig.settle(),
                96..98 => held = (rig.storage.shard_view(SHARD), committed.clone()),
                98 => {
                    rig.storage.discard_staged(SHARD);
                    (latest, sealed) = (committed.clone(), VecDeque::new());
                }
                99 => {
                    rig.storage.clear_shard(SHARD);
                    (latest, committed, sealed) = Default::default();
                }
                _ => {}
            }
            let storage = &rig.storage;
            assert_same_rows(&storage.latest(SHARD, &name), latest.get(&name), &mut random);
            assert_same_rows(&storage.committed(SHARD, &name), committed.get(&name), &mut random);
            assert_same_rows(&held.0.space(&name), held.1.get(&name), &mut random);
        }
        assert_same_spaces(&rig.storage.shard_view(SHARD), &committed);
        assert_same_spaces(&held.0, &held.1);
        rig.settle();
        rig.checkpoint();
        assert_same_spaces(&Rig::open(rig.disk).unwrap().0.storage.shard_view(SHARD), &committed);
    }
}

#[test]
fn a_record_that_can_wait_shares_the_next_sync_or_gets_its_own_in_time() {
    let (mut rig, wanted) = (Rig::new(), Instant(2_000_000));
    rig.storage.log_by(&"patient", wanted);
    rig.settle();
    assert_eq!(rig.storage.synced(), RecordSeq(0));
    rig.sync("pressing");
    assert_eq!((rig.storage.synced(), rig.storage.sync_due_at()), (RecordSeq(2), None));

    rig.storage.log_by(&"alone", wanted);
    rig.cx.now.instant = rig.storage.sync_due_at().filter(|&due| due <= wanted).unwrap();
    rig.settle();
    assert_eq!(rig.storage.synced(), RecordSeq(3));
}
