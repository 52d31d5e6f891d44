//! This node's part of its region's copy of the directory. All of it is hints.
//!
//! Each shard [lists](roost_types::wire::residents::DirectoryMessage) the objects that it has and
//! does not register. A node keeps the whole lists of the shards near it, so a first request for a
//! near object makes no extra hop. Of all other lists it keeps the objects that it holds for its
//! region, so a first request for a far object can go by way of its holder, and not of a registrar
//! overseas.
//!
//! The `table` is filled by `fetches`, and kept current by neighbours' bulletins and the `feed`.

mod feed;
mod fetches;
mod table;

use std::time::Duration;

use roost_objects::residents_page;
use roost_raft::Shards;
use roost_types::Context;
use roost_types::cluster::Regions;
use roost_types::ids::{MoveNumber, NodeId, ObjectKey, ShardId};
use roost_types::time::Instant;
use roost_types::wire::residents::{DirectoryMessage, LocationChange};
use roost_types::wire::{Address, Message};

use self::feed::HintFeed;
use self::fetches::Fetches;
use self::table::{BUCKETS, Hint, Table};
use crate::outbox::Outbox;

/// Every hint is looked at in this time, and its memory freed if it has expired.
const PRUNE_ALL_EVERY: Duration = Duration::from_secs(600);

/// A registrar that is no further than this beyond the holder is as good a way, and is never wrong.
const HOLDER_ADVANTAGE: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Directory {
    regions: Regions,
    table: Table,
    fetches: Fetches,
    feed: HintFeed,
    next_pruned: usize,
    /// Not worth waking for, since heartbeats come more often.
    prune_at: Instant,
}

impl Directory {
    /// The shard that last had the object.
    pub fn find(&self, object: &ObjectKey) -> Option<ShardId> {
        let hint = self.table.get(object.stable_hash());
        hint.filter(|&hint| self.fetches.is_current(hint)).map(Hint::shard)
    }

    /// Drops the object's hint unless it names this shard.
    pub fn keep_only(&mut self, object: &ObjectKey, shard: Option<ShardId>) {
        if let Some(wrong) = self.find(object).filter(|&hint| Some(hint) != shard) {
            self.table.remove(object.stable_hash(), wrong);
        }
    }

    /// The object's holder in this region, if that is a better way to it than its registrar.
    pub fn holder_before(
        &mut self,
        cx: &Context,
        object: &ObjectKey,
        registrar: ShardId,
    ) -> Option<NodeId> {
        let to_registrar = cx.map.rtt(cx.site(), cx.map.shard_site(registrar));
        let spare = to_registrar.checked_sub(HOLDER_ADVANTAGE)?;
        self.regions.follow(&cx.map);
        let holder = self.regions.holder(&cx.map, cx.site(), object)?;
        (holder != cx.me && cx.map.rtt(cx.site(), cx.map.node(holder).site) < spare)
            .then_some(holder)
    }

    /// The object's holder in each region, nearest first.
    pub fn holders(&mut self, cx: &Context, object: &ObjectKey) -> Vec<NodeId> {
        self.regions.follow(&cx.map);
        let mut holders: Vec<_> = self.regions.holders(&cx.map, object).collect();
        holders.sort_by_key(|&holder| cx.map.rtt(cx.site(), cx.map.node(holder).site));
        holders
    }

    /// Calls `on_moved` with the hash of each object that is no longer where it was.
    pub fn on_message(
        &mut self,
        cx: &mut Context,
        out: &mut Outbox,
        shards: &Shards,
        message: DirectoryMessage,
        mut on_moved: impl FnMut(u64),
    ) {
        self.regions.follow(&cx.map);
        match message {
            DirectoryMessage::Ask { shard, after, asker, only_held } => {
                let Some(site) = cx.map.find_node(asker).map(|node| node.site) else { return };
                let is_wanted = |&hash: &u64| {
                    !only_held || self.regions.holder_of_hash(&cx.map, site, hash) == Some(asker)
                };
                if let Some(page) = residents_page(shards, shard, after, is_wanted) {
                    out.post(Address::Node(asker), Message::Residents(page));
                }
            }
            DirectoryMessage::Page { shard, after, objects, more_after } => {
                if self.fetches.awaits(shard, after) {
                    objects.into_iter().for_each(|hash| _ = self.insert(hash, shard, None));
                    self.fetches.on_page(cx, shard, more_after);
                }
            }
            DirectoryMessage::Publish { change, region } => self.feed.publish(cx, change, region),
            DirectoryMessage::ToRegion(changes) => {
                feed::distribute(cx, out, &self.regions, changes)
            }
            DirectoryMessage::ToHolder(changes) | DirectoryMessage::Bulletin(changes) => {
                for LocationChange { object, shard, arrived_by } in changes {
                    match arrived_by {
                        Some(_) if !self.insert(object, shard, arrived_by) => continue,
                        Some(_) => {}
                        None => self.table.remove(object, shard),
                    }
                    on_moved(object);
                }
            }
        }
    }

    pub fn tick(
        &mut self,
        cx: &mut Context,
        out: &mut Outbox,
        shards: &Shards,
        is_responsive: impl FnMut(&Context, NodeId) -> bool,
    ) {
        self.regions.follow(&cx.map);
        self.fetches.tick(cx, out, shards, &self.regions);
        self.feed.tick(cx, out, &self.regions, is_responsive);
        if self.prune_at <= cx.now.instant {
            self.prune_at = cx.now.instant + PRUNE_ALL_EVERY / BUCKETS as u32;
            self.table.prune(self.next_pruned, |hint| self.fetches.is_current(hint));
            self.next_pruned = (self.next_pruned + 1) % BUCKETS;
        }
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.fetches.wake_at().into_iter().chain(self.feed.wake_at()).min()
    }

    pub fn hints(&self) -> usize {
        self.table.hints()
    }

    pub fn validate(&self) {
        self.fetches.validate();
    }

    /// Returns false if it has news of a later move.
    fn insert(&mut self, hash: u64, shard: ShardId, move_number: Option<MoveNumber>) -> bool {
        let Some((round, is_near)) = self.fetches.round_of(shard) else { return true };
        Hint::new(shard, move_number, round).is_none_or(|it| self.table.insert(hash, it, is_near))
    }
}
