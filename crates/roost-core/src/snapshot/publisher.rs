//! A leader's streams, and when each is sent a batch.
//!
//! Changes wait for the stream's beat, unless somebody is waiting for them:
//!
//! - An object that is asked for by name is pushed as often as its reads or watches pay for.
//! - A version that a far gateway has been shown gets a [prompt push](super::prompts).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use roost_storage::copier::RoundRobin;
use roost_types::Context;
use roost_types::bugs::Bug;
use roost_types::cluster::Regions;
use roost_types::ids::{NodeId, ObjectKey, ShardId, Term};
use roost_types::time::{Instant, earliest};
use roost_types::wire::Address;
use roost_types::wire::snapshot::{ClassHash, News, Renewal, Seal, SnapshotMessage, StreamMessage};

use super::demand::PUSH_EVERY;
use super::leads::ShardLeads;
use super::outflow::Outflow;
use super::pace::UpkeepPace;
use super::source::{PublishedObject, PublishedObjects};
use crate::outbox::Outbox;

/// A stream outlasts one lost renewal.
const STREAM: Duration = Duration::from_secs(7);

/// The wait between pushes grows by this for each region that gets one, which bounds the packets
/// that a widely watched object costs its owner. The limit leaves a watch its promised 250 ms.
const PUSH_WAIT_PER_REGION: Duration = Duration::from_millis(6);
const LONGEST_PUSH_WAIT: Duration = Duration::from_millis(180);

const SWEEP_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Publisher {
    shards: BTreeMap<ShardId, PublishedShard>,
    /// No later than any stream's beat.
    beat_at: Option<Instant>,
    beat_pace: UpkeepPace,
    /// Those that wait for their pace. One at most for each stream.
    renewals: VecDeque<WaitingRenewal>,
    renewal_pace: UpkeepPace,
    /// Set while an object that is asked for by name has changes to push.
    push_due: bool,
    next_push_at: Instant,
    /// From the last push until then.
    push_wait: Duration,
    sweep_at: Instant,
    pages: RoundRobin<(ShardId, NodeId)>,
}

/// One shard that this node leads.
struct PublishedShard {
    term: Option<Term>,
    sources: PublishedObjects,
    outflows: BTreeMap<NodeId, Outflow>,
    /// Since the last push.
    changed: BTreeSet<ObjectKey>,
}

struct WaitingRenewal {
    came_at: Instant,
    renewal: Renewal,
    is_amendment: bool,
}

impl Publisher {
    /// A renewal says all that the holder wants, so it replaces one that still waits. Only an inventory
    /// replaces an inventory. The stream recovers from either as from a lost one. An amendment adds
    /// to what waits.
    pub fn on_renewal(
        &mut self,
        cx: &Context,
        shards: &ShardLeads,
        parts: (&Regions, &mut Vec<(NodeId, StreamMessage)>),
        mut renewal: Renewal,
        is_amendment: bool,
    ) {
        let is_same = |it: &Renewal| (it.shard, it.holder) == (renewal.shard, renewal.holder);
        let came_at = cx.now.instant;
        match self.renewals.iter_mut().find(|waiting| is_same(&waiting.renewal)) {
            Some(waiting) if is_amendment && waiting.renewal.stamp.start == renewal.stamp.start => {
                let waiting = &mut waiting.renewal;
                if renewal.stamp.at >= waiting.stamp.at {
                    waiting.items.append(&mut renewal.items);
                    let (items, is_inventory) =
                        (std::mem::take(&mut waiting.items), waiting.is_inventory);
                    *waiting = Renewal { items, is_inventory, ..renewal };
                }
            }
            Some(waiting) if waiting.renewal.is_inventory && !renewal.is_inventory => {}
            Some(waiting) => (waiting.renewal, waiting.is_amendment) = (renewal, is_amendment),
            None => self.renewals.push_back(WaitingRenewal { came_at, renewal, is_amendment }),
        }
        self.take_renewals(cx, shards, parts);
    }

    pub fn take_renewals(
        &mut self,
        cx: &Context,
        shards: &ShardLeads,
        (regions, streamed): (&Regions, &mut Vec<(NodeId, StreamMessage)>),
    ) {
        while self.renewal_pace.allows(cx.now.instant)
            && let Some(WaitingRenewal { came_at, renewal, is_amendment }) =
                self.renewals.pop_front()
        {
            let shard = renewal.shard;
            if shards.leads(shard) {
                self.take_cost(shard);
                self.renew(cx, shards, (regions, streamed), renewal, is_amendment);
                let cost = self.take_cost(shard);
                self.renewal_pace.charge(cx.now.instant, came_at, cost);
            }
        }
    }

    fn take_cost(&mut self, shard: ShardId) -> Duration {
        self.shards.get_mut(&shard).map_or(Duration::ZERO, |it| it.sources.take_cost())
    }

    fn renew(
        &mut self,
        cx: &Context,
        shards: &ShardLeads,
        (regions, streamed): (&Regions, &mut Vec<(NodeId, StreamMessage)>),
        renewal: Renewal,
        is_amendment: bool,
    ) {
        let Renewal { shard, holder, distributor, stamp, .. } = renewal;
        if !cx.map.has_node(holder) || !cx.map.has_node(distributor) {
            return;
        }
        let PublishedShard { sources, outflows, .. } =
            self.shards.entry(shard).or_insert_with(|| PublishedShard {
                term: shards.term(shard),
                sources: PublishedObjects::new(shard),
                outflows: BTreeMap::new(),
                changed: BTreeSet::new(),
            });
        let outflow = outflows.entry(holder).or_insert_with(|| Outflow::new(cx, &renewal));
        if outflow.echo.stamp.start != stamp.start {
            *outflow = Outflow::new(cx, &renewal);
        } else if stamp.at < outflow.echo.stamp.at {
            return;
        }
        let renewed = outflow.renew(cx, shards, sources, renewal, is_amendment);
        if renewed.needs_review {
            let site = cx.map.node(holder).site;
            outflow.review(cx.now.instant, sources, |object| {
                holder != cx.me && regions.holder(&cx.map, site, object) == Some(holder)
            });
        }
        if renewed.needs_answer || outflow.beat_at <= cx.now.instant {
            outflow.begin_beat(cx);
        }
        if renewed.needs_answer {
            let batch = outflow.sealed_batch(cx, shards, sources, true);
            streamed.push(outflow.address(cx, batch));
        }
        if outflow.wants_pages() {
            self.pages.enlist(&(shard, holder));
        }
        self.beat_at = earliest(self.beat_at, outflow.beat_at);
        renewed.newly_shared.iter().for_each(|object| enrol(cx, regions, outflows, object));
    }

    /// The object has been used from two sites in turn, so it is shared.
    pub fn on_use(
        &mut self,
        cx: &Context,
        shards: &ShardLeads,
        regions: &Regions,
        (shard, object): (ShardId, &ObjectKey),
    ) {
        let Some(PublishedShard { sources, outflows, .. }) = self.shards.get_mut(&shard) else {
            return;
        };
        let now = cx.now.instant;
        if let Some(shared) = sources.get(object).filter(|source| now < source.shared_until) {
            shared.share(now);
            return;
        }
        let class = ClassHash::of(object);
        if !outflows.values().any(|outflow| outflow.classes.contains(&class)) {
            return;
        }
        let source = sources.current(cx, shards, object);
        if source.head.is_ok() {
            source.share(now);
            enrol(cx, regions, outflows, object);
        }
    }

    /// A shared object has come to the shard, or is about to.
    pub fn on_shared(
        &mut self,
        cx: &Context,
        shards: &ShardLeads,
        regions: &Regions,
        (shard, object): (ShardId, &ObjectKey),
    ) {
        if let Some(PublishedShard { sources, outflows, .. }) = self.shards.get_mut(&shard) {
            sources.current(cx, shards, object).share(cx.now.instant);
            enrol(cx, regions, outflows, object);
        }
    }

    /// Pushes the object to one holder, if that has yet to hear of its version.
    pub fn push_now(
        &mut self,
        cx: &Context,
        shards: &ShardLeads,
        streamed: &mut Vec<(NodeId, StreamMessage)>,
        (shard, object): (ShardId, ObjectKey),
        holder: NodeId,
    ) {
        if let Some(PublishedShard { sources, outflows, .. }) = self.shards.get_mut(&shard)
            && let Some(outflow) = outflows.get_mut(&holder)
            && let Some(batch) = outflow.push(cx, shards, sources, &[object])
        {
            streamed.push(outflow.address(cx, batch));
        }
    }

    /// Must begin each job, whose proofs cover every commit before it.
    pub fn catch_up(
        &mut self,
        cx: &Context,
        shards: &ShardLeads,
        streamed: &mut Vec<(NodeId, StreamMessage)>,
    ) {
        self.note_changes(cx, shards);
        self.sweep(cx, shards, streamed);
    }

    fn note_changes(&mut self, cx: &Context, shards: &ShardLeads) {
        for PublishedShard { sources, outflows, .. } in self.shards.values_mut() {
            while let Some((object, source)) = sources.pop_overdue(cx.now.wall) {
                wake(outflows, &object, source);
            }
        }
        for (shard, space) in shards.storage().tracker().take_touched() {
            if let Some(published) = self.shards.get_mut(&shard)
                && let Ok(object) = ObjectKey::try_from(space.0)
                && let Some(source) = published.sources.on_touched(&object)
            {
                self.push_due |= !source.wanted_by.is_empty();
                wake(&mut published.outflows, &object, source);
                published.changed.insert(object);
            }
        }
    }

    pub fn flush(
        &mut self,
        cx: &mut Context,
        out: &mut Outbox,
        shards: &ShardLeads,
        streamed: &mut Vec<(NodeId, StreamMessage)>,
    ) {
        if self.shards.is_empty() {
            return;
        }
        let now = cx.now.instant;
        if self.next_push_at <= now {
            self.push(cx, out, shards, streamed);
        }
        if self.beat_at.is_some_and(|at| at <= now) {
            self.beat(cx, shards, streamed);
        }
        while let Some(key @ (shard, holder)) = self.pages.begin_turn(now, &mut cx.scheduler) {
            let cost = self.shards.get_mut(&shard).and_then(|published| {
                let outflow = published.outflows.get_mut(&holder)?;
                let (batch, cost) = outflow.pages(cx, shards, &mut published.sources)?;
                streamed.push(outflow.address(cx, batch));
                Some(cost)
            });
            self.pages.end_turn(&mut cx.scheduler, key, cost);
        }
    }

    /// Ends the streams that have lapsed, and those of shards that this node no longer leads.
    fn sweep(
        &mut self,
        cx: &Context,
        shards: &ShardLeads,
        streamed: &mut Vec<(NodeId, StreamMessage)>,
    ) {
        let now = cx.now.instant;
        let is_due = self.sweep_at <= now;
        if is_due {
            self.sweep_at = now + SWEEP_EVERY;
        }
        self.shards.retain(|&shard, PublishedShard { term, sources, outflows, .. }| {
            if shards.term(shard) != *term {
                for outflow in std::mem::take(outflows).values_mut().filter(|it| !it.is_empty()) {
                    let batch = outflow.batch(sources, Vec::new(), Seal::SendInventory, true);
                    streamed.push(outflow.address(cx, batch));
                }
            } else if is_due {
                outflows.retain(|_, outflow| now - outflow.echo.heard_at < STREAM);
            }
            if is_due || outflows.is_empty() {
                let now = (!outflows.is_empty()).then_some(now);
                sources.sweep(now, shards, |object, source| wake(outflows, object, source));
            }
            !outflows.is_empty()
        });
        if self.shards.is_empty() {
            *self = Self { renewals: std::mem::take(&mut self.renewals), ..Self::default() };
        }
    }

    fn beat(
        &mut self,
        cx: &Context,
        shards: &ShardLeads,
        streamed: &mut Vec<(NodeId, StreamMessage)>,
    ) {
        let now = cx.now.instant;
        self.beat_at = None;
        for (&shard, PublishedShard { sources, outflows, .. }) in &mut self.shards {
            for (&holder, outflow) in outflows {
                if outflow.beat_at <= now && self.beat_pace.allows(now) {
                    let due = outflow.beat_at;
                    sources.take_cost();
                    outflow.begin_beat(cx);
                    if !outflow.is_empty() {
                        let batch = outflow.sealed_batch(cx, shards, sources, false);
                        streamed.push(outflow.address(cx, batch));
                    }
                    self.beat_pace.charge(now, due, sources.take_cost());
                    if outflow.wants_pages() {
                        self.pages.enlist(&(shard, holder));
                    }
                }
                self.beat_at = earliest(self.beat_at, outflow.beat_at);
            }
        }
    }

    /// A change on a quiet node goes out at once. Those that follow are merged, and share packets.
    fn push(
        &mut self,
        cx: &Context,
        out: &mut Outbox,
        shards: &ShardLeads,
        streamed: &mut Vec<(NodeId, StreamMessage)>,
    ) {
        let (mut distributors, mut has_changes) = (BTreeSet::new(), false);
        self.push_due = false;
        for (&shard, published) in &mut self.shards {
            has_changes |= !published.changed.is_empty();
            for (holder, objects) in published.take_due(cx, out, shards) {
                let outflow = published.outflows.get_mut(&holder).expect("it is due");
                let batch = match outflow.begin_beat_early(cx, self.push_wait) {
                    true => Some(outflow.sealed_batch(cx, shards, &mut published.sources, true)),
                    false => outflow.push(cx, shards, &mut published.sources, &objects),
                };
                if let Some(batch) = batch {
                    distributors.insert(outflow.distributor);
                    streamed.push(outflow.address(cx, batch));
                    if outflow.wants_pages() {
                        self.pages.enlist(&(shard, holder));
                    }
                }
            }
            self.push_due |= !published.changed.is_empty();
        }
        if has_changes {
            let wait = PUSH_WAIT_PER_REGION * distributors.len() as u32;
            self.push_wait = wait.clamp(PUSH_EVERY, LONGEST_PUSH_WAIT);
            self.next_push_at = cx.now.instant + self.push_wait;
        }
    }

    /// From when changes may be pushed, while there are any streams.
    pub fn push_at(&self) -> Option<Instant> {
        (!self.shards.is_empty()).then_some(self.next_push_at)
    }

    /// The holders that this node feeds.
    pub fn holders(&self) -> usize {
        let outflows = self.shards.values().flat_map(|published| &published.outflows);
        let fed = outflows.filter(|(_, outflow)| !outflow.is_empty());
        fed.map(|(holder, _)| holder).collect::<BTreeSet<_>>().len()
    }

    /// Counted once for each stream.
    pub fn resting(&self) -> usize {
        let outflows = self.shards.values().flat_map(|published| published.outflows.values());
        outflows.map(Outflow::resting).sum()
    }

    pub fn validate(&self) {
        for PublishedShard { sources, outflows, .. } in self.shards.values() {
            sources.validate();
            outflows.values().for_each(Outflow::validate);
            let is_timed = |it: &Outflow| self.beat_at.is_some_and(|at| at <= it.beat_at);
            assert!(outflows.values().all(is_timed), "a stream would miss its beat");
        }
    }

    pub fn wake_at(&self) -> Option<Instant> {
        let push = self.push_due.then_some(self.next_push_at);
        let beat = self.beat_at.map(|at| self.beat_pace.wake_at(at));
        let renewal = self.renewals.front().map(|it| self.renewal_pace.wake_at(it.came_at));
        [beat, renewal, push, self.pages.wake_at()].into_iter().flatten().min()
    }
}

impl PublishedShard {
    /// The changed objects that each holder is to be pushed now. Those that it is to be pushed
    /// later stay changed.
    fn take_due(
        &mut self,
        cx: &Context,
        out: &mut Outbox,
        shards: &ShardLeads,
    ) -> BTreeMap<NodeId, Vec<ObjectKey>> {
        let mut due = BTreeMap::<_, Vec<_>>::new();
        for object in std::mem::take(&mut self.changed) {
            let mut add = |holder| due.entry(holder).or_default().push(object.clone());
            let source = self.sources.current(cx, shards, &object);
            if let Err(News::Elsewhere(next)) = source.head {
                if std::mem::take(&mut source.left_shared) {
                    let message = SnapshotMessage::Shared(object.clone());
                    out.post_snapshot(cx, Address::Shard(next.shard), message);
                }
                // These must turn to the new owner while their proofs last.
                let told = self.outflows.iter().filter(|(_, it)| it.must_follow(cx, &object));
                told.for_each(|(&holder, _)| add(holder));
                continue;
            }
            source.wanted_by.retain(|holder| {
                let at = self.outflows.get(holder).and_then(|outflow| outflow.next_push(&object));
                match at {
                    Some(at) if at <= cx.now.instant => add(*holder),
                    Some(_) => _ = self.changed.insert(object.clone()),
                    None => {}
                }
                at.is_some()
            });
        }
        due
    }
}

/// Has each stream in which the object rests visit it again.
fn wake(
    outflows: &mut BTreeMap<NodeId, Outflow>,
    object: &ObjectKey,
    source: &mut PublishedObject,
) {
    for holder in source.resting_in.drain(..).filter(|_| !Bug::UnwokenCopy.is_planted()) {
        outflows.entry(holder).and_modify(|outflow| outflow.wake(object));
    }
}

/// Adds a shared object to its holders' streams. The leader itself needs no copy.
fn enrol(
    cx: &Context,
    regions: &Regions,
    outflows: &mut BTreeMap<NodeId, Outflow>,
    object: &ObjectKey,
) {
    for holder in regions.holders(&cx.map, object).filter(|&holder| holder != cx.me) {
        outflows.entry(holder).and_modify(|outflow| outflow.enrol(object));
    }
}
