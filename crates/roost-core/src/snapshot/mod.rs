//! Copies that answer reads away from the owner, and the watches that they feed.
//!
//! A snapshot read gets a committed version that was the newest less than two seconds before, and
//! none older than it asked for. It is answered on the node that got it if that node has a copy of
//! the object or is a member of its shard, and otherwise by the node that holds the object for the
//! region. If neither can prove itself fresh the router takes it to the owner, so nothing here has
//! to work for a read to succeed.
//!
//! A leader's `publisher` sends each holder one stream of changes for each shard. Its ends are an
//! `outflow` and an `inflow`, and a region's streams share packets in `bundles`. A holder's `feed`
//! passes single objects on to the nodes that watch them or read them often.

mod answering;
mod bundles;
mod copy;
mod currency;
mod cursor;
mod demand;
mod feed;
mod freshness;
mod inflow;
mod members;
mod outflow;
mod outline;
mod pace;
mod polls;
mod publisher;
mod reads;
mod ready;
mod sharing;
mod source;
mod subscription;
mod subscriptions;
mod turns;
mod watches;

use std::time::Duration;

use roost_raft::Shards;
use roost_types::cluster::Regions;
use roost_types::ids::{ObjectKey, ShardId, Version};
use roost_types::request::{Delivery, Operation, Problem, Request};
use roost_types::time::Instant;
use roost_types::wire::Address;
use roost_types::wire::snapshot::{Bundle, SnapshotMessage, StreamMessage};
use roost_types::{Context, PreparedTurn};

use self::answering::{decline, leave_to_owner};
use self::bundles::Bundles;
use self::freshness::proof_ends;
use self::members::Members;
use self::publisher::Publisher;
use self::reads::{Read, Reader, Reads};
use self::sharing::LastSeen;
use self::subscriptions::{NodeParts, Subscriptions};
pub(crate) use self::turns::SnapshotTicket;
use self::turns::Turns;
use self::watches::Watches;
use crate::io::{ClientId, Watch};
use crate::outbox::Outbox;
use crate::route::Router;

/// A request that went to the owner this lately may be what put a session ahead of a copy.
const JUST_ASKED: Duration = Duration::from_millis(600);

#[derive(Default)]
pub struct Snapshots {
    reads: Reads,
    watches: Watches,
    /// Flips at each turn, so that reads and watches cannot starve each other.
    watches_go_first: bool,
    turns: Turns,
    members: Members,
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
}

impl Snapshots {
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
        let (wait_until, arrived) = (None, now);
        self.reads.ready.push(Read {
            reader,
            question,
            min_version,
            follows_owner,
            wait_until,
            arrived,
        });
        None
    }

    /// Sees a request on its way in to a shard that this node leads.
    pub fn on_delivery(
        &mut self,
        cx: &Context,
        shards: &mut Shards,
        shard: ShardId,
        delivery: &Delivery,
    ) {
        let Some(gateway) = cx.map.find_node(delivery.reply_to.gateway) else { return };
        let object = (shard, &delivery.request.object);
        self.regions.follow(&cx.map);
        self.publisher.on_use(cx, shards, &self.regions, object, gateway.site);
        self.publisher.on_request(cx, &self.regions, object, gateway.site);
    }

    pub fn on_watch(
        &mut self,
        cx: &Context,
        out: &mut Outbox,
        shards: &Shards,
        router: &mut Router,
        client: ClientId,
        watch: Watch,
    ) {
        let location = router.locate(cx, shards, &watch.object);
        let subscription = self.subscriptions.open(cx.now.instant, &watch.object, location);
        subscription.watchers.insert(client);
        self.watches.add(cx, out, subscription, client, watch);
    }

    pub fn on_unwatch(&mut self, client: ClientId) {
        let watch = self.watches.remove(client);
        if let Some(subscription) = watch.and_then(|watch| self.subscriptions.get(&watch.object)) {
            subscription.watchers.remove(&client);
        }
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
                self.subscriptions.on_news(cx, out, &mut self.watches, &object, news);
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
                self.members.on_answer(cx, shard, index, proof_ends(cx, proof));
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
                    self.publisher.on_renewal(cx, shards, parts, renewal);
                }
                StreamMessage::Batch(batch) => {
                    batch.entries.iter().for_each(|entry| self.reads.release(&entry.object));
                    self.subscriptions.on_batch(cx, out, &mut self.watches, batch);
                }
            }
        }
    }

    pub fn next_turn(
        &mut self,
        cx: &mut Context,
        out: &mut Outbox,
        shards: &Shards,
        router: &mut Router,
    ) -> Option<PreparedTurn<SnapshotTicket>> {
        self.regions.follow(&cx.map);
        self.watches_go_first = !self.watches_go_first;
        if self.watches_go_first {
            self.next_watch_turn(cx).or_else(|| self.next_read_turn(cx, out, shards, router))
        } else {
            self.next_read_turn(cx, out, shards, router).or_else(|| self.next_watch_turn(cx))
        }
    }

    fn next_watch_turn(&mut self, cx: &Context) -> Option<PreparedTurn<SnapshotTicket>> {
        self.watches.next_turn(cx, &mut self.subscriptions, &mut self.turns)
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
            decline(out, reader, Problem::Unavailable);
        }
        for read in self.reads.ready.take_late(now) {
            cx.counters.shed += 1;
            decline(out, read.reader, Problem::Overloaded);
        }
        self.reads.release_overdue(now);
        while let Some(read) = self.reads.take_unanswered(now) {
            leave_to_owner(cx, out, shards, router, read, None);
        }
        self.members.flush(cx, out);
        for (shard, object) in self.own_reads.drain(..) {
            self.publisher.on_use(cx, shards, &self.regions, (shard, &object), cx.site());
        }
        self.publisher.take_renewals(cx, shards, (&self.regions, &mut self.bundles));
        self.publisher.flush(cx, out, shards, &mut self.bundles);
        let mut parts =
            NodeParts { shards, router, regions: &self.regions, bundles: &mut self.bundles };
        self.subscriptions.flush(cx, out, &mut parts, &mut self.watches);
        self.bundles.flush(cx, out);
        self.watches.start_polls(cx, out, &mut self.subscriptions, (shards, router));
    }

    /// Called after all else in a batch, since anything before may commit or respond.
    pub fn end_batch(&mut self, cx: &Context, out: &mut Outbox, shards: &mut Shards) {
        self.publisher.note_changes(shards);
        for (poll, response) in out.take_polled() {
            self.watches.on_polled(cx, out, &mut self.subscriptions, poll, response);
        }
    }

    pub fn wake_at(&self) -> Option<Instant> {
        if self.watches.has_work() {
            return Some(Instant::default());
        }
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
        self.watches.validate();
        self.subscriptions.validate();
        self.publisher.validate();
        self.bundles.validate();
    }

    pub fn stats(&self) -> SnapshotStats {
        let (whole_copies, bytes) = self.subscriptions.stats();
        SnapshotStats { whole_copies, bytes, subscribers: self.publisher.holders() }
    }
}

impl Watch {
    fn into_read(self, min_version: Version) -> Request {
        let Self { object, call, caller } = self;
        let operation = Operation::SnapshotRead { call, min_version };
        Request::new(object, operation, caller)
    }
}
