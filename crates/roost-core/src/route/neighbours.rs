//! This node's copies of the lists of objects in nearby shards of which it has no replica.
//!
//! With them a first request for a near object goes straight to its owner, and one for any other
//! straight to its registrar. A list is fetched when the node starts, grows by its shard's
//! bulletins, and is fetched anew now and then, which mends all that was lost or has left.

use std::collections::BTreeMap;
use std::time::Duration;

use super::gateway::PATIENCE;
use super::locations::TABLE_ENTRIES;
use crate::cluster::MEMBERS;
use crate::collections::Set;
use crate::context::Context;
use crate::ids::{ObjectKey, ShardId};
use crate::io::{Address, Letter};
use crate::owner::ResidentsLetter;
use crate::shard::Shards;
use crate::time::{Instant, earliest};

/// On average.
const REFRESH_EVERY: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Neighbours {
    /// For each shard in the neighbourhood, as of `map_version`.
    lists: BTreeMap<ShardId, List>,
    map_version: Option<u64>,
    /// No list's `ask_at` is earlier.
    ask_at: Option<Instant>,
}

/// Of half of each object's hash. A collision is one more wrong hint.
#[derive(Default)]
struct List {
    objects: Set<u32>,
    fetch: Option<Fetch>,
    ask_at: Instant,
}

#[derive(Default)]
struct Fetch {
    /// These replace the list's once the last page has come.
    objects: Set<u32>,
    after: Option<u64>,
    /// How often the next page has been asked for.
    tries: u32,
}

impl List {
    fn add(&mut self, hashes: &[u64]) {
        let fetched = self.fetch.as_mut().map(|fetch| &mut fetch.objects);
        for objects in fetched.into_iter().chain([&mut self.objects]) {
            let room = TABLE_ENTRIES.saturating_sub(objects.len());
            objects.extend(hashes.iter().take(room).map(|&hash| hash as u32));
        }
    }

    /// Asks the shard's likely members in turn, ever more slowly.
    fn ask(&mut self, cx: &mut Context, shard: ShardId) {
        let Fetch { after, tries, .. } = self.fetch.get_or_insert_default();
        let members = cx.map.candidates(cx.map.shard(shard).anchor).take(MEMBERS);
        let member = members.take(*tries as usize % MEMBERS + 1).last().expect("it has an anchor");
        let letter = ResidentsLetter::Ask { shard, after: *after, asker: cx.me };
        cx.post(Address::Node(member), Letter::Residents(letter));
        let patience = PATIENCE.saturating_mul(2_u32.saturating_pow(*tries));
        self.ask_at = cx.now.instant + patience.min(REFRESH_EVERY);
        *tries += 1;
    }
}

impl Neighbours {
    /// The nearby shard that last had the object.
    pub fn find(&self, object: &ObjectKey) -> Option<ShardId> {
        let hash = object.stable_hash() as u32;
        self.lists.iter().find(|(_, list)| list.objects.contains(&hash)).map(|(&shard, _)| shard)
    }

    pub fn on_arrivals(&mut self, shard: ShardId, hashes: &[u64]) {
        for (_, list) in self.lists.iter_mut().filter(|(_, list)| !list.objects.is_empty()) {
            hashes.iter().for_each(|&hash| _ = list.objects.remove(&(hash as u32)));
        }
        if let Some(list) = self.lists.get_mut(&shard) {
            list.add(hashes);
        }
    }

    pub fn on_page(
        &mut self,
        cx: &mut Context,
        shard: ShardId,
        after: Option<u64>,
        hashes: &[u64],
        more_after: Option<u64>,
    ) {
        let is_awaited = |list: &&mut List| list.fetch.as_ref().is_some_and(|it| it.after == after);
        let Some(list) = self.lists.get_mut(&shard).filter(is_awaited) else { return };
        list.add(hashes);
        let Fetch { objects, .. } = list.fetch.take().expect("it awaits a page");
        if more_after.is_some() && objects.len() < TABLE_ENTRIES {
            list.fetch = Some(Fetch { objects, after: more_after, tries: 0 });
            list.ask(cx, shard);
        } else {
            (list.objects, list.ask_at) = (objects, next_refresh(cx));
        }
        self.ask_at = earliest(self.ask_at, list.ask_at);
    }

    pub fn tick(&mut self, cx: &mut Context, shards: &Shards) {
        let now = cx.now.instant;
        if self.map_version.replace(cx.map.version) != Some(cx.map.version) {
            let near = cx.map.neighbourhood(cx.site()).flat_map(|site| &cx.map.site(site).shards);
            let mut old = std::mem::take(&mut self.lists);
            self.lists = near.map(|&it| (it, old.remove(&it).unwrap_or_default())).collect();
        } else if self.ask_at.is_none_or(|at| now < at) {
            return;
        }
        for (&shard, list) in self.lists.iter_mut().filter(|(_, list)| list.ask_at <= now) {
            match shards.applied(shard) {
                Some(_) => *list = List { ask_at: next_refresh(cx), ..List::default() },
                None => list.ask(cx, shard),
            }
        }
        self.ask_at = self.lists.values().map(|list| list.ask_at).min();
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.ask_at
    }
}

/// At random, so that lists which were fetched together do not stay together.
fn next_refresh(cx: &mut Context) -> Instant {
    cx.now.instant + REFRESH_EVERY.mul_f32(0.5 + cx.random.f32())
}
