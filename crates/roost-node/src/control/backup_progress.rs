//! How far the continuous backup has come with each shard that the node leads.
//!
//! A report goes by the shards that are led and the time, so it shows a backup that hangs as well.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use roost_backup::{Moment, Stamp};
use roost_core::cluster::ClusterMap;
use roost_core::ids::ShardId;
use roost_core::time::Timestamp;
use serde::{Deserialize, Serialize};

use crate::clock;
use crate::control::Control;

static SHARDS: Mutex<BTreeMap<ShardId, Progress>> = Mutex::new(BTreeMap::new());
static GAPS: AtomicU64 = AtomicU64::new(0);

struct Progress {
    /// The last time that can be restored, once that is known.
    through: Option<Moment>,
    /// When the node was first seen to lead.
    led_from: Moment,
    log_trouble: Option<String>,
    upkeep_trouble: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Report {
    /// The time that stamps are made by.
    pub now: Timestamp,
    /// At least that of every write that the node has answered. Release 0.5.0 does not say.
    #[serde(default)]
    pub stamp: Stamp,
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
    pub(crate) fn of(node: &Control) -> Self {
        let (now, stamp) = (clock::cluster(), node.with_node(|core| core.context().stamp));
        let is_running = node.folder().config().backup().plan.is_some();
        let describe = |shard| {
            with(shard, |it| ShardReport {
                shard,
                behind_ms: now.0.abs_diff(it.through.unwrap_or(it.led_from).timestamp().0),
                trouble: it.log_trouble.clone().or(it.upkeep_trouble.clone()),
            })
        };
        let shards = led_shards(node).into_iter().filter(|_| is_running).map(describe).collect();
        Self { now, stamp, shards, gaps: GAPS.load(Ordering::Relaxed) }
    }
}

/// Those that may hold data, or are about to. It forgets the progress of all others.
pub fn led_shards(node: &Control) -> Vec<ShardId> {
    let (mut led, shares_time) = node.with_node(|core| {
        let led = core.shards().readable().filter(|&shard| core.shards().leads(shard));
        (Vec::from_iter(led), core.context().clock.shares_time_with_all_fellows())
    });
    let config = node.folder().config();
    // A new node's time must not get into stamps while it may be wrong.
    let is_joining = |shard| shares_time && config.map.awaits_enlistment(shard);
    led.retain(|&it| config.map.has_shard(it) && (config.is_in_use(it) || is_joining(it)));
    SHARDS.lock().retain(|shard, _| led.contains(shard));
    led
}

/// Gives new shards time to note that they begin empty, which is as good as a base and needs no store.
/// A shard that is in use without one is a gap.
pub async fn wait_for_first_bases(node: &Control, is_new: impl Fn(&ClusterMap, ShardId) -> bool) {
    const PATIENCE: Duration = Duration::from_secs(10);

    // Others may lead them. A leader says so in its second note.
    let lacks_base = |core: &mut roost_core::Node| {
        let (cx, shards) = (core.context(), core.shards());
        cx.map
            .live_shards()
            .any(|it| is_new(&cx.map, it) && shards.storage().log_kept_after(it).is_none())
    };
    let wait = async {
        while node.folder().config().backup().plan.is_some() && node.with_node(lacks_base) {
            tokio::time::sleep(PATIENCE / 100).await;
        }
    };
    _ = tokio::time::timeout(PATIENCE, wait).await;
}

fn with<T>(shard: ShardId, change: impl FnOnce(&mut Progress) -> T) -> T {
    let new = Progress {
        through: None,
        led_from: clock::cluster().into(),
        log_trouble: None,
        upkeep_trouble: None,
    };
    change(SHARDS.lock().entry(shard).or_insert(new))
}

pub fn forget_all() {
    SHARDS.lock().clear();
}

pub fn note_restorable(shard: ShardId, through: Moment) {
    with(shard, |it| it.through = Some(through));
}

/// A new leader is as far behind as the last one was. `shipped` may read the disk, so no lock is held.
pub fn inherit(shard: ShardId, shipped: impl FnOnce() -> Option<Moment>) {
    if with(shard, |it| it.through.is_none())
        && let Some(through) = shipped()
    {
        note_restorable(shard, through);
    }
}

pub fn note_gap(shard: ShardId) {
    tracing::warn!(%shard, "the backup has a gap, which a new base will end");
    GAPS.fetch_add(1, Ordering::Relaxed);
}

pub fn note_old_damage(shard: ShardId, file: &str) {
    tracing::warn!(%shard, file, "an older file of the backup is damaged or missing");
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
