mod backlogs;
mod checkpoints;
mod fresh_rows;
mod layers;
mod log;
mod pages;
mod queues;
mod restarts;
mod shard_pages;
mod write_sets;

use std::ops::Bound;

use bytes::Bytes;
use fastrand::Rng;
use roost_api::runtime::{Direction, KeyRange, Rows};
use roost_types::ids::{LogIndex, ShardId};
use roost_types::time::Instant;

use super::{Damage, DiskTask, MemoryDisk, Patch, Replay, Space, Storage, WriteSet};

const SHARD: ShardId = ShardId(7);
const SPACE: Space = Space(Bytes::from_static(b"s"));
const EVERYTHING: KeyRange<'static> = (Bound::Unbounded, Bound::Unbounded);

/// Storage on a disk that does a task only when told to.
struct Rig {
    now: Instant,
    random: Rng,
    storage: Storage,
    disk: MemoryDisk,
    tasks: Vec<DiskTask>,
}

impl Rig {
    fn new() -> Self {
        Self::open(MemoryDisk::founded("founded".into())).unwrap().0
    }

    fn open(disk: MemoryDisk) -> Result<(Self, Replay), Damage> {
        let mut random = Rng::with_seed(1);
        let (storage, replay) = Storage::open(&mut random, disk.open())?;
        Ok((Self { now: Instant::default(), random, storage, disk, tasks: Vec::new() }, replay))
    }

    /// Those that the disk has yet to do.
    fn tasks(&mut self) -> &mut Vec<DiskTask> {
        self.tasks.extend(self.storage.drain_tasks());
        &mut self.tasks
    }

    fn memory_bytes(&self) -> usize {
        self.storage.0.table.load().shards.values().for_each(|rows| drop(rows.committed()));
        self.storage.0.log.change(|log| {
            self.storage.count_memory(log);
            log.schedule.memory_bytes
        })
    }

    fn take_task(&mut self, position: usize) -> DiskTask {
        self.tasks().remove(position)
    }

    fn finish_task(&mut self, position: usize) {
        let task = self.take_task(position);
        if let Some(event) = self.disk.finish(task) {
            self.storage.on_disk(self.now, event);
        }
    }

    fn settle(&mut self) {
        self.storage.flush(self.now);
        while !self.tasks().is_empty() {
            self.finish_task(0);
        }
    }

    fn sync(&mut self, record: &str) {
        self.storage.log(&record);
        self.settle();
    }

    /// Puts rows straight into the committed state, as a copy does.
    fn install(&mut self, patch: Patch) {
        self.storage.apply(SHARD, LogIndex::default(), &WriteSet::of([(&SPACE, &patch)]));
    }

    fn checkpoint(&mut self) {
        self.storage.checkpoint(self.now, &mut self.random, || "preamble".into());
        self.settle();
    }
}

fn all_rows(rows: &impl Rows) -> Vec<(Bytes, Bytes)> {
    rows.scan(EVERYTHING, Direction::Ascending, usize::MAX)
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
