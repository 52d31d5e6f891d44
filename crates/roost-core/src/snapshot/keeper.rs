//! Keeps a node's copies current, and feeds other nodes' from the shards that it leads.
//!
//! That work follows the whole cluster's writes and comes in bursts, so it can have a thread of its own.
//! The node lends the keeper out in a [`KeeperJob`], with all that has come for it, and gets it back in a
//! [`KeeperReport`]. Readers meanwhile go by what it has [published](super::published).
//!
//! A job has no clock. It runs as of the moment at which the node made it, however late that is. So a
//! late thread makes proofs that end sooner, and never one that lasts too long.

use std::sync::Arc;

use roost_types::cluster::Regions;
use roost_types::ids::{NodeId, ObjectKey, ShardId, SiteId};
use roost_types::request::Location;
use roost_types::time::{Instant, Now};
use roost_types::wire::packed_batch::PackedNews;
use roost_types::wire::snapshot::{News, ObjectNews, StreamBatch, StreamMessage, Subscribe};
use roost_types::{Context, NodeView};

use super::leads::ShardLeads;
use super::published::PublishedViews;
use super::publisher::Publisher;
use super::subscriptions::{NodeParts, Subscriptions};
use crate::outbox::Outbox;

pub struct Keeper {
    cx: Context,
    regions: Regions,
    subscriptions: Subscriptions,
    publisher: Publisher,
}

pub enum KeeperMail {
    Stream(StreamMessage),
    Subscribe(Box<Subscribe>),
    News(ObjectKey, News),
    PackedNews(PackedNews),
    /// A shared object has come to the shard, or is about to.
    Shared(ShardId, ObjectKey),
    /// Another site uses the object than last did.
    UsedInTurn(ShardId, ObjectKey),
    /// A gateway in this far site has been answered.
    Answered(ShardId, ObjectKey, SiteId),
    /// Demand for a copy. It is regional if it came to this node as the object's holder.
    Read {
        object: ObjectKey,
        location: Option<Location>,
        is_regional: bool,
    },
    /// A read was ahead of the copy, and went elsewhere.
    Missed(ObjectKey),
    Follow(ObjectKey, Option<Location>),
    Rest(ObjectKey),
    Unfollow(ObjectKey),
    NewLeader(ShardId),
}

/// The driver [runs](Self::run) it on any thread. The node makes no other until it has the report.
pub struct KeeperJob {
    pub(super) keeper: Box<Keeper>,
    pub(super) now: Now,
    pub(super) view: NodeView,
    pub(super) shards: ShardLeads,
    /// Of the nodes that may hold or distribute for this region.
    pub(super) unresponsive: Vec<NodeId>,
    pub(super) mail: Vec<KeeperMail>,
}

pub struct KeeperReport {
    pub(super) keeper: Box<Keeper>,
    pub(super) outputs: KeeperOutputs,
    pub(super) wake_at: Option<Instant>,
    /// While it feeds any stream: from when a change of a tracked row calls for a job.
    pub(super) push_at: Option<Instant>,
}

#[derive(Default)]
pub struct KeeperOutputs {
    pub out: Outbox,
    /// Each with its distributor, or with the holder that it is for.
    pub streamed: Vec<(NodeId, StreamMessage)>,
    /// Reads may be waiting for these copies.
    pub updated: Vec<ObjectKey>,
    /// The node should ask who leads these.
    pub doubted: Vec<ShardId>,
}

/// What a node holds for snapshot reads, beyond the shards that it is a member of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SnapshotStats {
    pub whole_copies: usize,
    /// The memory of all copies, with those that are still filling.
    pub bytes: usize,
    /// The nodes that it feeds as a leader.
    pub subscribers: usize,
    /// How many objects rest in the streams that feed it, and in those that it feeds.
    pub resting: (usize, usize),
}

impl KeeperJob {
    pub fn run(self) -> KeeperReport {
        let Self { mut keeper, now, view, shards, unresponsive, mail } = self;
        keeper.cx.follow(view);
        keeper.cx.now = now;
        keeper.regions.follow(&keeper.cx.map);
        let mut outputs = KeeperOutputs::default();
        keeper.publisher.catch_up(&keeper.cx, &shards, &mut outputs.streamed);
        mail.into_iter().for_each(|mail| keeper.handle(&shards, &mut outputs, mail));
        keeper.flush(&shards, &unresponsive, &mut outputs);
        let timers = [keeper.publisher.wake_at(), keeper.subscriptions.wake_at()];
        let (wake_at, push_at) = (timers.into_iter().flatten().min(), keeper.publisher.push_at());
        KeeperReport { keeper, outputs, wake_at, push_at }
    }
}

impl Keeper {
    pub fn new(node: &mut Context, views: Arc<PublishedViews>) -> Self {
        let (regions, publisher) = Default::default();
        Self { cx: node.fork(), regions, subscriptions: Subscriptions::new(views), publisher }
    }

    fn handle(&mut self, shards: &ShardLeads, outputs: &mut KeeperOutputs, mail: KeeperMail) {
        let Self { cx, regions, subscriptions, publisher } = self;
        let (now, KeeperOutputs { out, streamed, updated, .. }) = (cx.now.instant, &mut *outputs);
        match mail {
            KeeperMail::Stream(StreamMessage::Renewal(renewal)) => {
                publisher.on_renewal(cx, shards, (regions, streamed), renewal, false);
            }
            KeeperMail::Stream(StreamMessage::Amendment(renewal)) => {
                publisher.on_renewal(cx, shards, (regions, streamed), renewal, true);
            }
            KeeperMail::Stream(batch) => {
                batch.unpack().into_iter().for_each(|batch| self.on_batch(outputs, batch));
            }
            KeeperMail::Subscribe(request) => subscriptions.on_subscribe(cx, out, *request),
            KeeperMail::News(object, news) => {
                subscriptions.on_news(cx, out, &object, news);
                updated.push(object);
            }
            KeeperMail::PackedNews(packed) => {
                if let Some(ObjectNews { object, news, .. }) = packed.unpack() {
                    self.handle(shards, outputs, KeeperMail::News(object, news));
                }
            }
            KeeperMail::Shared(shard, object) => {
                publisher.on_shared(cx, shards, regions, (shard, &object))
            }
            KeeperMail::UsedInTurn(shard, object) => {
                publisher.on_use(cx, shards, regions, (shard, &object))
            }
            KeeperMail::Answered(shard, object, site) => {
                if let Some(holder) = regions.holder(&cx.map, site, &object) {
                    publisher.push_now(cx, shards, streamed, (shard, object), holder);
                }
            }
            KeeperMail::Read { object, location, is_regional } => {
                subscriptions.on_read(now, &object, location);
                if is_regional || subscriptions.get(&object).is_some_and(|it| it.is_shared) {
                    subscriptions.on_regional_read(cx, regions, &object);
                }
            }
            KeeperMail::Missed(object) => {
                subscriptions.get(&object).into_iter().for_each(|it| it.demand.on_missed_read());
            }
            KeeperMail::Follow(object, location) => {
                let subscription = subscriptions.open(now, &object, location);
                (subscription.is_watched, subscription.may_rest) = (true, false);
                subscription.tell_watches(cx, out);
            }
            KeeperMail::Rest(object) => {
                subscriptions.get(&object).into_iter().for_each(|it| it.may_rest = true);
            }
            KeeperMail::Unfollow(object) => {
                subscriptions.wake(now, &object);
                subscriptions.get(&object).into_iter().for_each(|it| it.is_watched = false);
            }
            KeeperMail::NewLeader(shard) => subscriptions.on_new_leader(cx, shard),
        }
    }

    fn on_batch(&mut self, outputs: &mut KeeperOutputs, batch: StreamBatch) {
        outputs.updated.extend(batch.entries.iter().map(|entry| entry.object.clone()));
        self.subscriptions.on_batch(&self.cx, &mut outputs.out, batch);
    }

    /// Does whatever is due.
    fn flush(&mut self, shards: &ShardLeads, unresponsive: &[NodeId], outputs: &mut KeeperOutputs) {
        let Self { cx, regions, subscriptions, publisher } = self;
        let KeeperOutputs { out, streamed, doubted, .. } = outputs;
        publisher.take_renewals(cx, shards, (regions, streamed));
        publisher.flush(cx, out, shards, streamed);
        subscriptions.withdraw_outdated(cx, out);
        subscriptions.flush(
            cx,
            out,
            &mut NodeParts { shards, unresponsive, regions, streamed, doubted },
        );
    }

    pub fn validate(&self) {
        self.subscriptions.validate();
        self.publisher.validate();
    }

    pub fn stats(&self) -> SnapshotStats {
        let (whole_copies, bytes) = self.subscriptions.stats();
        let resting = (self.subscriptions.resting(), self.publisher.resting());
        SnapshotStats { whole_copies, bytes, subscribers: self.publisher.holders(), resting }
    }
}
