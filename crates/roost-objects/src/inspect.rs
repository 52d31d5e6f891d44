//! What an operator can see of objects.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use roost_storage::SpaceView;
use roost_types::ids::{NodeId, ObjectKey, ShardId, SiteId, Version};
use roost_types::time::{Instant, Timestamp};
use roost_types::wire::objects::EntryStamp;
use serde::{Deserialize, Serialize};

use super::dedup::{export_key, version_of_exported_key};
use super::leader::{LeaderState, Owner};
use super::messages::MoveReason;
use super::migration::{PastMove, former_holders};
use super::object::Object;
use super::rows::{
    DATA_PREFIX, EFFECT, FAILED_EFFECTS_ROW, Header, PAST_MOVES_ROW, RowsExt, TASK, TaskId, decode,
};
use super::tasks::{EffectRecord, Task};

/// Counting a larger object's rows would hold up the node.
const MAX_BYTES_COUNTED: usize = 1 << 20;

const MAX_LISTED: usize = 100;

#[derive(Clone, Debug)]
pub struct HotObject {
    pub object: ObjectKey,
    pub shard: ShardId,
    pub turns_per_second: u32,
}

pub fn hottest<'a>(
    leaders: impl Iterator<Item = (ShardId, &'a LeaderState)>,
    now: Instant,
    limit: usize,
) -> Vec<HotObject> {
    let live = leaders
        .flat_map(|(shard, state)| state.objects().iter().map(move |object| (shard, object)));
    let rated =
        live.map(|(shard, object)| (Reverse(object.rate.per_second(now)), shard, &object.key));
    let mut busy: Vec<_> = rated.filter(|(rate, ..)| rate.0 > 0).collect();
    if busy.len() > limit {
        busy.select_nth_unstable(limit);
        busy.truncate(limit);
    }
    busy.sort_unstable();
    let describe = |(rate, shard, key): (Reverse<u32>, _, &ObjectKey)| HotObject {
        object: key.clone(),
        shard,
        turns_per_second: rate.0,
    };
    busy.into_iter().map(describe).collect()
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Inspection {
    /// False for an id that was never written, or was deleted.
    pub exists: bool,
    /// An import has begun to fill it and not ended.
    #[serde(default)]
    pub importing: Option<bool>,
    /// It has messages, replies or effects to see through, even if it is empty. An owner on
    /// release 0.2.0 does not say.
    #[serde(default)]
    pub has_work: Option<bool>,
    /// It is empty, but still keeps answers from before it was deleted.
    #[serde(default)]
    pub has_old_answers: bool,
    pub version: Version,
    pub schema: Option<u32>,
    pub shard: ShardId,
    /// The node that serves it now.
    pub owner: String,
    /// The site of its shard's anchor, which serves it when it can.
    pub site: String,
    /// The sites whose copies are whole and current.
    pub copies: Vec<String>,
    /// The sites of the other members, which are silent, behind or still being filled.
    #[serde(default)]
    pub lagging: Vec<String>,
    pub pinned: bool,
    pub confined_to: Vec<String>,
    pub rows: usize,
    pub bytes: usize,
    /// False if the object is larger than `rows` and `bytes` say.
    pub size_is_exact: bool,
    pub turns_per_second: u32,
    /// The requests that it remembers, by site. Older ones count for less.
    pub demand: BTreeMap<String, u32>,
    /// The earliest timers, and callbacks that wait or fail.
    pub timers: Vec<TimerReport>,
    pub effects: Vec<EffectReport>,
    pub unsent_messages: u32,
    pub moving_to: Option<String>,
    pub move_progress: Option<MoveProgress>,
    /// Why its latest move was given up, if it was.
    pub move_given_up: Option<String>,
    /// For so long, copies from before it was confined or last moved may still be outside its sites.
    #[serde(default)]
    pub exposed_for_ms: u64,
    /// The nodes outside its sites that may have held its rows.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub former_holders: BTreeSet<NodeId>,
    /// The last few, oldest first.
    pub moves: Vec<MoveReport>,
    /// A continuous backup has by this stamp all that was committed before the inspection.
    #[serde(default)]
    pub backup_stamp: EntryStamp,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct TimerReport {
    pub name: Option<String>,
    pub method: String,
    pub due: Timestamp,
    pub failures: u32,
    pub last_failure: Option<String>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct EffectReport {
    pub name: String,
    pub key: String,
    pub runs: u32,
    /// It has used up its attempts, or was discarded.
    pub failed: bool,
    pub last_error: Option<String>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct MoveProgress {
    /// The rows and changes that the target has committed.
    pub copied_bytes: u64,
    /// Writes are being declined, so that the copy can catch up with them.
    pub slows_writes: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct MoveReport {
    pub at: Timestamp,
    pub from: String,
    pub to: String,
    pub reason: String,
}

fn has_calls_or_effects(space: &SpaceView) -> bool {
    let mut tasks = space.under(TASK, None, MAX_LISTED).into_iter();
    tasks.any(|(_, task)| decode::<Task>(&task).is_message_or_callback())
        || !space.under(EFFECT, None, 1).is_empty()
}

/// An order to place an id is kept under a key too, but raises no version.
fn has_earlier_answers(space: &SpaceView, header: &Header) -> bool {
    let rows =
        header.keys.ids().flat_map(|id| space.page(&id.row(b""), None, MAX_BYTES_COUNTED).rows);
    rows.map(|row| export_key(&header.keys, row))
        .any(|(_, record)| version_of_exported_key(&record) < header.version)
}

fn timer_reports(space: &SpaceView) -> Vec<TimerReport> {
    let tasks = space.under(TASK, None, MAX_LISTED).into_iter();
    tasks.filter_map(|(row, task)| timer_report(TaskId::of_row(&row), decode(&task))).collect()
}

fn timer_report(id: TaskId, task: Task) -> Option<TimerReport> {
    let Task::Own { timer, call, failures, last_failure } = task else { return None };
    let last_failure = last_failure.map(|failure| format!("{failure:?}"));
    Some(TimerReport { name: timer, method: call.method, due: id.due, failures, last_failure })
}

/// The pending ones, then those that failed for good.
fn effect_reports(space: &SpaceView) -> Vec<EffectReport> {
    let pending = space.under(EFFECT, None, MAX_LISTED).into_iter();
    let pending = pending.map(|(_, record)| effect_report(decode(&record), false));
    let failed: Vec<EffectRecord> = space.read(FAILED_EFFECTS_ROW).unwrap_or_default();
    pending.chain(failed.into_iter().map(|record| effect_report(record, true))).collect()
}

fn effect_report(record: EffectRecord, failed: bool) -> EffectReport {
    let failed = failed || record.is_exhausted();
    let EffectRecord { effect, key, runs, last_error, .. } = record;
    EffectReport { name: effect.name, key, runs, failed, last_error }
}

impl Owner<'_> {
    /// The object's [`Inspection`], as JSON.
    pub fn inspect(&self, object: &Object) -> Bytes {
        serde_json::to_vec(&self.inspection(object)).expect("it is plain data").into()
    }

    fn inspection(&self, object: &Object) -> Inspection {
        let (header, space) = (&object.header, self.txn.space(&object.space));
        let data = space.page(DATA_PREFIX, None, MAX_BYTES_COUNTED);
        let names = |sites: &[SiteId]| sites.iter().map(|&site| self.site_name(site)).collect();
        let size = |(row, value): &(Bytes, Bytes)| row.len() - DATA_PREFIX.len() + value.len();
        let transfer = self.state.migrations.transfer(&object.key);
        let exposed_for =
            self.state.migrations.exposures.time_left(self.txn.cx.now.instant, &object.key, header);
        let past_moves: Vec<PastMove> = space.read(PAST_MOVES_ROW).unwrap_or_default();
        let mut demand = BTreeMap::new();
        for (site, count) in object.demand.history().sources().filter(|&(_, count)| count >= 0.5) {
            demand.insert(self.site_name(site), count.round() as u32);
        }
        let (current, lagging) = self.txn.log().current_and_lagging(self.txn.cx.now.instant);
        let sites_of =
            |nodes: Vec<_>| nodes.into_iter().map(|it| self.node_site_name(it)).collect();
        Inspection {
            exists: header.schema.is_some(),
            importing: Some(header.importing),
            has_work: Some(header.awaited > 0 || has_calls_or_effects(&space)),
            has_old_answers: header.schema.is_none() && has_earlier_answers(&space, header),
            version: header.version,
            schema: header.schema,
            shard: self.txn.shard,
            owner: self.txn.cx.map.node(self.txn.cx.me).name.clone(),
            site: self.site_name(self.txn.site()),
            copies: sites_of(current),
            lagging: sites_of(lagging),
            pinned: header.pinned,
            confined_to: names(&header.confined_to),
            rows: data.rows.len(),
            bytes: data.rows.iter().map(size).sum(),
            size_is_exact: data.more_after.is_none(),
            turns_per_second: object.rate.per_second(self.txn.cx.now.instant),
            demand,
            timers: timer_reports(&space),
            effects: effect_reports(&space),
            unsent_messages: header.unsent,
            moving_to: transfer.map(|it| self.shard_site_name(it.destination.shard)),
            move_progress: transfer.map(|it| MoveProgress {
                copied_bytes: it.copied_bytes,
                slows_writes: it.is_slowing(),
            }),
            move_given_up: self
                .node
                .budget
                .lock()
                .abort_reason(&object.key)
                .map(|why| why.to_string()),
            exposed_for_ms: exposed_for.as_millis() as u64,
            former_holders: former_holders(&self.txn.cx.map, header),
            moves: past_moves.into_iter().map(|past_move| self.move_report(past_move)).collect(),
            backup_stamp: self.txn.outputs.stamp(),
        }
    }

    fn move_report(&self, PastMove { at, from, to, reason }: PastMove) -> MoveReport {
        let reason = match reason {
            MoveReason::Birth => "birth".to_owned(),
            MoveReason::Order => "requested".to_owned(),
            MoveReason::Rebalance => "rebalance: back to its lane".to_owned(),
            MoveReason::Overload => "load: away from other hot objects".to_owned(),
            MoveReason::Demand(evidence) => {
                let kind = match evidence.follows {
                    true => "demand",
                    false if evidence.is_scattered() => "scattered demand",
                    false => "centre of demand",
                };
                let (saving, span) = (evidence.saving, at.since(evidence.since));
                format!("{kind}: {saving:.1?} less for each request, over {span:.1?}")
            }
        };
        MoveReport { at, from: self.past_site_name(from), to: self.past_site_name(to), reason }
    }

    /// A move is stored by its shards, and a removed site's shards pass to another.
    fn past_site_name(&self, shard: ShardId) -> String {
        let (map, name) = (&self.txn.cx.map, self.shard_site_name(shard));
        let first = map.has_shard(shard).then(|| map.node(map.shard(shard).founders[0]).site);
        match first.filter(|&first| first != map.shard_site(shard)) {
            Some(first) => format!("{name} (once {})", self.site_name(first)),
            None => name,
        }
    }

    fn site_name(&self, site: SiteId) -> String {
        let known = self.txn.cx.map.sites.get(usize::from(site.0));
        known.map_or_else(|| format!("site {site}"), |site| site.name.clone())
    }

    fn node_site_name(&self, node: NodeId) -> String {
        let known = self.txn.cx.map.find_node(node);
        known.map_or_else(|| format!("node {node}"), |node| self.site_name(node.site))
    }

    fn shard_site_name(&self, shard: ShardId) -> String {
        if self.txn.cx.map.has_shard(shard) {
            self.site_name(self.txn.cx.map.shard_site(shard))
        } else {
            format!("shard {shard}")
        }
    }
}
