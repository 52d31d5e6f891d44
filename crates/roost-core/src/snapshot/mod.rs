//! Copies that answer reads away from the owner, and feed [watches](crate::watch).
//!
//! A snapshot read gets a committed version that was the newest less than two seconds before, and
//! none older than it asked for. It is answered on the node that got it if that node has a copy of
//! the object or is a member of its shard, and otherwise by the node that holds the object for the
//! region. If neither can prove itself fresh the router takes it to the owner, so nothing here has
//! to work for a read to succeed.
//!
//! Most reads never reach the core: the thread that got one answers it, by a [`LocalReader`], from the
//! [`PublishedViews`].
//!
//! A leader's `publisher` sends each holder one stream of changes for each shard. Its ends are an
//! `outflow` and an `inflow`, and a region's streams share packets in `bundles`. A holder's `feed`
//! passes single objects on to the nodes that watch them or read them often.

mod answering;
mod answers;
mod bundles;
mod copy;
mod cursor;
mod demand;
mod feed;
mod freshness;
mod inflow;
mod local;
mod members;
mod outflow;
mod outline;
mod pace;
mod published;
mod publisher;
mod reads;
mod ready;
mod relief;
mod sharing;
mod source;
mod subscription;
mod subscriptions;
mod turns;

use std::sync::Arc;
use std::time::Duration;

use roost_raft::{RunnerId, Shards};
use roost_storage::RowsProof;
use roost_types::cluster::Regions;
use roost_types::ids::{ObjectKey, ShardId};
use roost_types::request::{Delivery, Operation, Problem, Request};
use roost_types::time::Instant;
use roost_types::wire::Address;
use roost_types::wire::snapshot::{Bundle, SnapshotMessage, StreamBatch, StreamMessage};
use roost_types::{Context, PreparedTurn};

use self::answering::decline;
use self::bundles::Bundles;
pub(crate) use self::freshness::FRESH_FOR;
pub use self::freshness::Moment;
use self::freshness::proof_ends;
pub use self::local::{Handled, LocalMiss, LocalReader, RETRY_AFTER};
use self::members::Members;
pub use self::published::PublishedViews;
use self::publisher::Publisher;
use self::reads::{Read, Reader, Reads};
use self::relief::OwnerRelief;
use self::sharing::LastSeen;
use self::subscriptions::{NodeParts, Subscriptions};
pub(crate) use self::turns::SnapshotTicket;
use self::turns::Turns;
use crate::io::{ClientId, Watch};
use crate::outbox::Outbox;
use crate::route::Router;

/// A request that went to the owner this lately may be what put a session ahead of a copy.
const JUST_ASKED: Duration = Duration::from_millis(600);

pub struct Snapshots {
    views: Arc<PublishedViews>,
    reads: Reads,
    turns: Turns,
    members: Members,
    relief: OwnerRelief,
    regions: Regions,
    subscriptions: Subscriptions,
    publisher: Publisher,
    bundles: Bundles,
    /// When this gateway last took a request that only the object's owner may answer.
    asked_owner_at: LastSeen<Instant, { 1 << 12 }>,
    /// Snapshot reads of the shards that this node leads, which the publisher has yet to count.
    own_reads: Vec<(ShardId, ObjectKey)>,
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

impl Snapshots {
    pub fn new(cx: &Context, shards: &Shards) -> Self {
        let views = Arc::new(PublishedViews::new(cx, shards.storage()));
        Self {
            subscriptions: Subscriptions::new(views.clone()),
            views,
            reads: Reads::default(),
            turns: Turns::default(),
            members: Members::default(),
            relief: OwnerRelief::default(),
            regions: Regions::default(),
            publisher: Publisher::default(),
            bundles: Bundles::default(),
            asked_owner_at: LastSeen::default(),
            own_reads: Vec::new(),
        }
    }

    pub fn views(&self) -> &Arc<PublishedViews> {
        &self.views
    }

    /// Shows client threads the node's time. It must follow any sign of a pause before they are given
    /// anything that the core has done since.
    pub fn publish_time(&self, cx: &Context) {
        *self.views.clock.lock() = cx.clock.reading();
    }

    /// Takes a snapshot read, and hands back any other request.
    pub fn on_request(
        &mut self,
        cx: &Context,
        client: ClientId,
        request: Request,
    ) -> Option<Request> {
        let now = cx.now.instant;
        let Request {
            object,
            operation: Operation::SnapshotRead { call, min_version },
            caller,
            ..
        } = request
        else {
            self.asked_owner_at.replace(&request.object, now);
            return Some(request);
        };
        let follows_owner =
            self.asked_owner_at.get(&object).is_some_and(|at| now - at < JUST_ASKED);
        let (reader, question) = (Reader::Client(client), Watch { object, call, caller });
        self.reads.ready.push(Read::new(now, reader, question, min_version, follows_owner));
        None
    }

    /// Sees a request on its way in to a shard that this node leads.
    pub fn on_delivery(
        &mut self,
        cx: &Context,
        shards: &mut Shards,
        shard: ShardId,
        delivery: &Delivery,
        mail: (RunnerId, usize),
    ) {
        let Some(gateway) = cx.map.find_node(delivery.reply_to.gateway) else { return };
        let object = (shard, &delivery.request.object);
        self.regions.follow(&cx.map);
        self.publisher.on_use(cx, shards, &self.regions, object, gateway.site);
        self.publisher.on_request(cx, &self.regions, object, gateway.site, mail);
    }

    /// A runner has reported. `has_read` says which mail, as numbered for `on_delivery`, it has seen.
    pub fn on_report(&mut self, has_read: impl Fn(RunnerId, usize) -> bool) {
        self.publisher.on_report(has_read);
    }

    pub fn follow(
        &mut self,
        cx: &Context,
        out: &mut Outbox,
        shards: &Shards,
        router: &mut Router,
        object: &ObjectKey,
    ) {
        let location = router.locate(cx, shards, object);
        let subscription = self.subscriptions.open(cx.now.instant, object, location);
        (subscription.is_watched, subscription.may_rest) = (true, false);
        subscription.tell_watches(cx, out);
    }

    pub fn let_rest(&mut self, object: &ObjectKey) {
        self.subscriptions.get(object).into_iter().for_each(|it| it.may_rest = true);
    }

    pub fn unfollow(&mut self, cx: &Context, object: &ObjectKey) {
        self.subscriptions.wake(cx.now.instant, object);
        self.subscriptions.get(object).into_iter().for_each(|it| it.is_watched = false);
    }

    pub fn on_message(
        &mut self,
        cx: &mut Context,
        out: &mut Outbox,
        shards: &mut Shards,
        router: &mut Router,
        to: Address,
        message: SnapshotMessage,
    ) {
        self.regions.follow(&cx.map);
        match (to, message) {
            (_, SnapshotMessage::Bundle(bundle)) => self.on_bundle(cx, out, shards, to, bundle),
            (_, SnapshotMessage::Subscribe(request)) => {
                self.subscriptions.on_subscribe(cx, out, *request)
            }
            (_, SnapshotMessage::News { object, news }) => {
                self.subscriptions.on_news(cx, out, &object, news);
                self.reads.release(&object);
            }
            (_, SnapshotMessage::Read(read)) => self.on_regional_read(cx, *read),
            (_, SnapshotMessage::Answer { id, answer }) => {
                self.on_holders_answer(cx, out, (shards, router), id, answer);
            }
            (Address::Shard(shard), SnapshotMessage::AskCommitted { from, stamp, read }) => {
                Members::on_question(cx, out, shards, shard, from, stamp);
                let Some(site) = cx.map.find_node(from).map(|node| node.site) else { return };
                for object in &read {
                    self.publisher.on_use(cx, shards, &self.regions, (shard, object), site);
                }
            }
            (Address::Shard(shard), SnapshotMessage::Shared(object)) => {
                self.publisher.on_shared(cx, shards, &self.regions, (shard, &object));
            }
            (
                Address::Node(_),
                SnapshotMessage::AskCommitted { .. } | SnapshotMessage::Shared(_),
            ) => {}
            (_, SnapshotMessage::Committed { shard, index, proof }) => {
                let leader =
                    cx.map.has_shard(shard).then(|| router.leading_site(cx, shards, shard));
                let proof =
                    RowsProof { index, until: proof_ends(cx, proof), leader: leader.flatten() };
                self.members.on_answer(cx, shards, shard, proof);
            }
        }
    }

    fn on_bundle(
        &mut self,
        cx: &Context,
        out: &mut Outbox,
        shards: &mut Shards,
        to: Address,
        bundle: Bundle,
    ) {
        for message in bundle.messages {
            match message {
                _ if message.destination() != to => self.bundles.distribute(cx, message),
                StreamMessage::Renewal(renewal) => {
                    let parts = (&self.regions, &mut self.bundles);
                    self.publisher.on_renewal(cx, shards, parts, renewal, false);
                }
                StreamMessage::Amendment(renewal) => {
                    let parts = (&self.regions, &mut self.bundles);
                    self.publisher.on_renewal(cx, shards, parts, renewal, true);
                }
                StreamMessage::Batch(batch) => self.on_batch(cx, out, batch),
                StreamMessage::Packed(batch) => {
                    batch.unpack().into_iter().for_each(|batch| self.on_batch(cx, out, batch));
                }
            }
        }
    }

    fn on_batch(&mut self, cx: &Context, out: &mut Outbox, batch: StreamBatch) {
        batch.entries.iter().for_each(|entry| self.reads.release(&entry.object));
        self.subscriptions.on_batch(cx, out, batch);
    }

    pub fn next_turn(
        &mut self,
        cx: &mut Context,
        out: &mut Outbox,
        shards: &Shards,
        router: &mut Router,
    ) -> Option<PreparedTurn<SnapshotTicket>> {
        self.regions.follow(&cx.map);
        self.next_read_turn(cx, out, shards, router)
    }

    /// Does whatever is due.
    pub fn flush(
        &mut self,
        cx: &mut Context,
        out: &mut Outbox,
        shards: &mut Shards,
        router: &mut Router,
    ) {
        let now = cx.now.instant;
        self.regions.follow(&cx.map);
        while let Some(reader) = self.turns.give_up(now) {
            decline(cx, out, reader, Problem::Unavailable);
        }
        for read in self.reads.ready.take_late(now) {
            cx.counters.shed += 1;
            decline(cx, out, read.reader, Problem::Overloaded);
        }
        self.reads.release_overdue(now);
        while let Some(read) = self.reads.take_unanswered(now) {
            self.send_to_shard(cx, out, (shards, router), read, None);
        }
        self.count_local_reads(cx, shards);
        self.members.flush(cx, out, shards, &self.views, &mut self.reads.ready);
        for (shard, object) in self.own_reads.drain(..) {
            self.publisher.on_use(cx, shards, &self.regions, (shard, &object), cx.site());
        }
        self.publisher.take_renewals(cx, shards, (&self.regions, &mut self.bundles));
        self.publisher.flush(cx, out, shards, &mut self.bundles);
        self.subscriptions.withdraw_outdated(cx, out);
        let mut parts =
            NodeParts { shards, router, regions: &self.regions, bundles: &mut self.bundles };
        self.subscriptions.flush(cx, out, &mut parts);
        self.bundles.flush(cx, out);
    }

    /// Called after all else in a batch, since anything before may commit.
    pub fn end_batch(&mut self, cx: &Context, shards: &mut Shards) {
        self.publisher.note_changes(cx, shards);
    }

    pub fn wake_at(&self) -> Option<Instant> {
        let timers = [
            self.reads.wake_at(),
            self.turns.wake_at(),
            self.members.wake_at(),
            self.publisher.wake_at(),
            self.bundles.wake_at(),
            self.subscriptions.wake_at(),
        ];
        timers.into_iter().flatten().min()
    }

    /// # Panics
    ///
    /// If its parts disagree.
    pub fn validate(&self) {
        self.reads.validate();
        self.subscriptions.validate();
        self.publisher.validate();
        self.bundles.validate();
    }

    pub fn stats(&self) -> SnapshotStats {
        let (whole_copies, bytes) = self.subscriptions.stats();
        let resting = (self.subscriptions.resting(), self.publisher.resting());
        SnapshotStats { whole_copies, bytes, subscribers: self.publisher.holders(), resting }
    }
}
