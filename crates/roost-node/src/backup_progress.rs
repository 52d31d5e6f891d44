//! How far the continuous backup has come with each shard that the node leads.
//!
//! A report goes by the shards that are led and the time, so it shows a backup that hangs as well.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use roost_backup::Moment;
use roost_core::ids::ShardId;
use roost_core::time::Timestamp;
use serde::{Deserialize, Serialize};

use crate::{Handle, clock};

static SHARDS: Mutex<BTreeMap<ShardId, Progress>> = Mutex::new(BTreeMap::new());
static GAPS: AtomicU64 = AtomicU64::new(0);

struct Progress {
    /// The last time that can be restored. Until that is known, when the node was first seen to lead.
    through: Moment,
    log_trouble: Option<String>,
    upkeep_trouble: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Report {
    pub now: Timestamp,
    /// Empty unless a backup runs.
    pub shards: Vec<ShardReport>,
    /// Those that the node has found since it started.
    pub gaps: u64,
}

#[derive(Serialize, Deserialize)]
pub struct ShardReport {
    pub shard: ShardId,
    pub behind_ms: u64,
    pub trouble: Option<String>,
}

impl Report {
    pub(crate) fn of(node: &Handle) -> Self {
        let (now, is_running) = (clock::wall(), node.folder().config().backup().plan.is_some());
        let describe = |shard| {
            with(shard, |it| ShardReport {
                shard,
                behind_ms: now.0.abs_diff(it.through.timestamp().0),
                trouble: it.log_trouble.clone().or(it.upkeep_trouble.clone()),
            })
        };
        let shards = led_shards(node).into_iter().filter(|_| is_running).map(describe).collect();
        Self { now, shards, gaps: GAPS.load(Ordering::Relaxed) }
    }
}

/// Those that may hold data. It forgets the progress of all others.
pub fn led_shards(node: &Handle) -> Vec<ShardId> {
    let mut led = node.with_node(|core| {
        Vec::from_iter(core.shards().readable().filter(|&shard| core.shards().leads(shard)))
    });
    let config = node.folder().config();
    led.retain(|&shard| config.map.has_shard(shard) && config.is_in_use(shard));
    SHARDS.lock().retain(|shard, _| led.contains(shard));
    led
}

fn with<T>(shard: ShardId, change: impl FnOnce(&mut Progress) -> T) -> T {
    let new = Progress { through: clock::wall().into(), log_trouble: None, upkeep_trouble: None };
    change(SHARDS.lock().entry(shard).or_insert(new))
}

pub fn forget_all() {
    SHARDS.lock().clear();
}

pub fn note_restorable(shard: ShardId, through: Moment) {
    with(shard, |it| it.through = through);
}

pub fn note_gap(shard: ShardId) {
    tracing::warn!(%shard, "the backup has a gap, which a new base will end");
    GAPS.fetch_add(1, Ordering::Relaxed);
}

pub fn note_log(shard: ShardId, trouble: Option<String>) {
    note_trouble(shard, trouble, |it| &mut it.log_trouble);
}

pub fn note_upkeep(shard: ShardId, trouble: Option<String>) {
    note_trouble(shard, trouble, |it| &mut it.upkeep_trouble);
}

fn note_trouble(shard: ShardId, why: Option<String>, of: fn(&mut Progress) -> &mut Option<String>) {
    let earlier = with(shard, |it| std::mem::replace(of(it), why.clone()));
    if let (None, Some(why)) = (earlier, why) {
        tracing::warn!(%shard, why, "the backup is held up");
    }
}
