//! Fetches each shard's list when the node starts, and anew now and then.
//!
//! That is the one answer to a restart, lost news and a change of holders. Each fetch is a *round*,
//! and a hint that the last round did not confirm has expired. Near lists are fetched at once, and
//! far ones at a fixed pace, so a region that has lost everything floods nobody.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use roost_raft::Shards;
use roost_types::Context;
use roost_types::cluster::{MEMBERS, Regions};
use roost_types::ids::{NodeId, ShardId};
use roost_types::time::{Instant, backoff, pop_due};
use roost_types::wire::residents::DirectoryMessage;
use roost_types::wire::{Address, Message};

use super::table::Hint;
use crate::outbox::Outbox;

/// On average.
const REFRESH_EVERY: Duration = Duration::from_secs(600);
/// For a page. It doubles with each try.
const PAGE_TIMEOUT: Duration = Duration::from_millis(500);

/// A node's shards have consecutive ids, so these many questions often share a packet.
const FAR_PAGES_AT_ONCE: usize = 4;
const FAR_PAGES_EVERY: Duration = Duration::from_millis(50);

/// How much of a shard's list this node keeps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum ListScope {
    #[default]
    Nothing,
    /// The objects that it holds for its region.
    Held,
    Whole,
}

#[derive(Default)]
pub struct Fetches {
    /// For each shard of the map, as of `map_version`.
    lists: Vec<List>,
    map_version: Option<u64>,
    /// The holders of this node's region, who share the objects out between them.
    holders: Vec<NodeId>,
    /// Each list is either here, at its `ask_at`, or in `waiting`.
    timers: BTreeSet<(Instant, ShardId)>,
    /// Far lists whose next page is due.
    waiting: VecDeque<ShardId>,
    next_far_at: Instant,
}

#[derive(Default)]
struct List {
    scope: ListScope,
    /// The last that was completed. It wraps.
    round: u8,
    fetch: Option<Fetch>,
    ask_at: Option<Instant>,
}

#[derive(Default)]
struct Fetch {
    after: Option<u64>,
    /// How often the next page has been asked for.
    tries: u32,
}

impl Fetches {
    /// The round that news of the shard belongs to, and whether the shard is near.
    pub fn round_of(&self, shard: ShardId) -> Option<(u8, bool)> {
        let list = self.lists.get(shard.0 as usize)?;
        Some((list.round.wrapping_add(list.fetch.is_some().into()), list.scope == ListScope::Whole))
    }

    pub fn is_current(&self, hint: Hint) -> bool {
        hint.round.wrapping_sub(self.lists[hint.shard().0 as usize].round) <= 1
    }

    pub fn awaits(&self, shard: ShardId, after: Option<u64>) -> bool {
        let list = self.lists.get(shard.0 as usize).filter(|list| list.ask_at.is_some());
        list.and_then(|list| list.fetch.as_ref()).is_some_and(|fetch| fetch.after == after)
    }

    /// For a page that it [awaits](Self::awaits).
    pub fn on_page(&mut self, cx: &mut Context, shard: ShardId, more_after: Option<u64>) {
        if more_after.is_none() {
            return self.end_round(cx, shard);
        }
        self.lists[shard.0 as usize].fetch = Some(Fetch { after: more_after, tries: 0 });
        self.schedule(shard, cx.now.instant);
    }

    pub fn tick(&mut self, cx: &mut Context, out: &mut Outbox, shards: &Shards, regions: &Regions) {
        let now = cx.now.instant;
        if self.map_version.replace(cx.map.version) != Some(cx.map.version) {
            self.follow_map(cx, regions);
        }
        while let Some(shard) = pop_due(&mut self.timers, now) {
            let list = &mut self.lists[shard.0 as usize];
            list.ask_at = None;
            match list.scope {
                // A member has the objects themselves.
                _ if shards.applied(shard).is_some() => self.end_round(cx, shard),
                ListScope::Nothing => self.end_round(cx, shard),
                ListScope::Held => self.waiting.push_back(shard),
                ListScope::Whole => self.ask(cx, out, shard),
            }
        }
        if self.next_far_at <= now && !self.waiting.is_empty() {
            self.next_far_at = now + FAR_PAGES_EVERY;
            for _ in 0..if cx.must_spare_network() { 0 } else { FAR_PAGES_AT_ONCE } {
                let Some(shard) = self.waiting.pop_front() else { break };
                self.ask(cx, out, shard);
            }
        }
    }

    pub fn wake_at(&self) -> Option<Instant> {
        let far = (!self.waiting.is_empty()).then_some(self.next_far_at);
        far.into_iter().chain(self.timers.first().map(|&(at, _)| at)).min()
    }

    pub fn validate(&self) {
        assert_eq!(self.timers.len() + self.waiting.len(), self.lists.len());
        for &(at, shard) in &self.timers {
            assert_eq!(self.lists[shard.0 as usize].ask_at, Some(at));
        }
    }

    /// Begins again with each list of which this node now keeps a different part.
    fn follow_map(&mut self, cx: &Context, regions: &Regions) {
        let (map, here) = (&cx.map, cx.site());
        let sites = regions.holding_sites(map, here).iter();
        let mut holders: Vec<_> = sites.flat_map(|&site| map.site(site).nodes.clone()).collect();
        holders.sort();
        let near: BTreeSet<_> = map.neighbourhood(here).collect();
        self.lists.resize_with(map.shards.len(), List::default);
        for shard in self.waiting.split_off(0) {
            self.schedule(shard, cx.now.instant);
        }
        for shard in map.shard_ids() {
            let anchor = map.shard(shard).anchor;
            // Where two sites have as many nodes, an object has the same lane in both.
            let is_other_lane = map.site_of(anchor).nodes.len() == map.site(here).nodes.len()
                && map.counterpart(anchor, here) != Some(cx.me);
            let scope = match () {
                () if !map.is_live(shard) || map.is_wide(shard) => ListScope::Nothing,
                () if near.contains(&map.shard_site(shard)) => ListScope::Whole,
                () if holders.contains(&cx.me) && !is_other_lane => ListScope::Held,
                () => ListScope::Nothing,
            };
            let list = &mut self.lists[shard.0 as usize];
            let has_new_share = scope == ListScope::Held && holders != self.holders;
            if list.ask_at.is_none() || list.scope != scope || has_new_share {
                (list.scope, list.fetch) = (scope, None);
                self.schedule(shard, cx.now.instant);
            }
        }
        self.holders = holders;
    }

    /// Asks the shard's likely members in turn, ever more slowly.
    fn ask(&mut self, cx: &Context, out: &mut Outbox, shard: ShardId) {
        let List { fetch, scope, .. } = &mut self.lists[shard.0 as usize];
        let Fetch { after, tries } = fetch.get_or_insert_default();
        let members = cx.map.candidates(cx.map.shard(shard).anchor).take(MEMBERS);
        let member = members.take(*tries as usize % MEMBERS + 1).last().expect("it has an anchor");
        let only_held = *scope == ListScope::Held;
        let message = DirectoryMessage::Ask { shard, after: *after, asker: cx.me, only_held };
        out.post(Address::Node(member), Message::Residents(message));
        let timeout = backoff(PAGE_TIMEOUT, *tries, REFRESH_EVERY);
        *tries += 1;
        self.schedule(shard, cx.now.instant + timeout);
    }

    /// The next begins at random, so that lists which were fetched together do not stay together. But
    /// those of one node that come through a distributor do, since they then share their packets.
    fn end_round(&mut self, cx: &mut Context, shard: ShardId) {
        let list = &mut self.lists[shard.0 as usize];
        (list.round, list.fetch) = (list.round.wrapping_add(1), None);
        let (anchor, soonest) = (cx.map.shard(shard).anchor, cx.now.instant + REFRESH_EVERY / 2);
        let sibling = (shard.0.checked_sub(1).map(ShardId))
            .filter(|&it| cx.map.shard(it).anchor == anchor && cx.map.keeps_apart(cx.me, anchor));
        let shared =
            sibling.and_then(|it| self.lists[it.0 as usize].ask_at).filter(|&at| at >= soonest);
        let drawn = cx.now.instant + REFRESH_EVERY.mul_f32(0.5 + cx.random.f32());
        self.schedule(shard, shared.unwrap_or(drawn));
    }

    fn schedule(&mut self, shard: ShardId, at: Instant) {
        if let Some(old) = self.lists[shard.0 as usize].ask_at.replace(at) {
            self.timers.remove(&(old, shard));
        }
        self.timers.insert((at, shard));
    }
}
