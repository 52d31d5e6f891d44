mod checkpoints;
mod layers;
mod log;
mod queues;
mod write_sets;

use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use fastrand::Rng;
use roost_sdk::runtime::KeyRange;

use super::{Damage, DiskTask, MemoryDisk, Patch, Replay, Space, Storage, WriteSet};
use crate::cluster::{ClusterMap, Topology};
use crate::context::Context;
use crate::ids::{Incarnation, LogIndex, NodeId, ShardId};
use crate::io::Output;

const SHARD: ShardId = ShardId(7);
const SPACE: Space = Space(Bytes::from_static(b"s"));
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

    /// Puts rows straight into the committed state, as a copy does.
    fn install(&mut self, patch: Patch) {
        self.storage.apply(SHARD, LogIndex::default(), &WriteSet::of([(&SPACE, &patch)]));
    }

    fn checkpoint(&mut self) {
        self.storage.checkpoint(&mut self.cx, "preamble".into());
        self.settle();
    }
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
