//! Copies that answer reads away from the owner, and feed [watches](crate::watch).
//!
//! A snapshot read gets a committed version that was the newest less than two seconds before, and
//! none older than it asked for. It is answered on the node that got it if that node has a copy of
//! the object or is a member of its shard, and otherwise by the node that holds the object for the
//! region. If neither can prove itself fresh the router takes it to the owner, so nothing here has
//! to work for a read to succeed.
//!
//! The core runs no handler. A [`LocalReader`] does, on the [`PublishedViews`], and most reads never
//! leave the thread that got them.
//!
//! A leader's `publisher` sends each holder one stream of changes for each shard. Its ends are an
//! `outflow` and an `inflow`, and a region's streams share packets in `bundles`. A holder's `feed`
//! passes single objects on to the nodes that watch them or read them often. All of that but the
//! bundles is the `keeper`'s, which can have a thread of its own.

mod answering;
mod answers;
mod bundles;
mod copy;
mod cursor;
mod demand;
mod feed;
mod freshness;
mod inflow;
mod keeper;
mod keeper_port;
mod leads;
mod lent;
mod local;
mod members;
mod outflow;
mod outline;
mod pace;
mod prompts;
mod published;
mod publisher;
mod reads;
mod ready;
mod relief;
mod servable;
mod sharing;
mod source;
mod subscription;
mod subscriptions;
mod way;

use std::sync::Arc;
use std::time::Duration;

use roost_raft::{RunnerId, Shards};
use roost_storage::RowsProof;
use roost_types::Context;
use roost_types::cluster::Regions;
use roost_types::ids::{ObjectKey, ShardId, SiteId};
use roost_types::request::{Delivery, Operation, Request};
use roost_types::time::Instant;
use roost_types::wire::Address;
use roost_types::wire::snapshot::SnapshotMessage;

use self::bundles::Bundles;
pub(crate) use self::freshness::FRESH_FOR;
use self::freshness::proof_ends;
use self::keeper::{Keeper, KeeperMail, KeeperOutputs};
pub use self::keeper::{KeeperJob, KeeperReport, SnapshotStats};
use self::keeper_port::KeeperPort;
pub use self::lent::LentRead;
pub use self::local::{LocalReader, ReaderOutput};
use self::members::Members;
use self::prompts::Prompts;
pub use self::published::PublishedViews;
use self::reads::{Read, Reader, Reads};
use self::relief::OwnerRelief;
use self::sharing::LastSeen;
use crate::io::{ClientId, Watch};
use crate::outbox::Outbox;
use crate::route::Router;

/// A request that went to the owner this lately may be what put a session ahead of a copy.
const JUST_ASKED: Duration = Duration::from_millis(600);

pub struct Snapshots {
    views: Arc<PublishedViews>,
    reads: Reads,
    /// Until the driver takes them to a reader.
    pub(crate) lent: Vec<LentRead>,
    members: Members,
    relief: OwnerRelief,
    regions: Regions,
    keeper: KeeperPort,
    /// The driver runs the keeper's jobs. Otherwise each runs within a flush.
    pub(crate) lends_keeper: bool,
    pub(crate) keeper_job: Option<KeeperJob>,
    prompts: Prompts,
    bundles: Bundles,
    /// When this gateway last took a request that only the object's owner may answer.
    asked_owner_at: LastSeen<Instant, { 1 << 12 }>,
    /// The site that last used each object of the shards that this node leads.
    last_user: LastSeen<SiteId, { 1 << 16 }>,
}

impl Snapshots {
    pub fn new(cx: &mut Context, shards: &Shards) -> Self {
        let views = Arc::new(PublishedViews::new(cx, shards.storage()));
        Self {
            keeper: KeeperPort::new(Keeper::new(cx, views.clone())),
            lends_keeper: false,
            keeper_job: None,
            views,
            reads: Reads::default(),
            lent: Vec::new(),
            members: Members::default(),
            relief: OwnerRelief::default(),
            regions: Regions::default(),
            prompts: Prompts::default(),
            bundles: Bundles::default(),
            asked_owner_at: LastSeen::default(),
            last_user: LastSeen::default(),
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
        (client, asked): (ClientId, Instant),
        request: Request,
    ) -> Option<Request> {
        let now = cx.now.instant;
        let Request {
            object,
            operation: Operation::SnapshotRead { call, min_version },
            caller,
            claims,
            ..
        } = request
        else {
            self.asked_owner_at.replace(&request.object, now);
            return Some(request);
        };
        let follows_owner =
            self.asked_owner_at.get(&object).is_some_and(|at| now - at < JUST_ASKED);
        let (reader, question) = (Reader::Client(client), Watch { object, call, caller });
        let read = Read::new(now, reader, question, min_version, follows_owner);
        self.reads.ready.push_back(Read { claims, asked, ..read });
        None
    }

    /// Sees a request on its way in to a shard that this node leads.
    pub fn on_delivery(
        &mut self,
        cx: &Context,
        shard: ShardId,
        delivery: &Delivery,
        mail: (RunnerId, usize),
    ) {
        let Some(gateway) = cx.map.find_node(delivery.reply_to.gateway) else { return };
        self.on_use(cx, shard, &delivery.request.object, gateway.site);
        if self.keeper.is_feeding() {
            self.prompts.on_request(cx, (shard, &delivery.request.object), gateway.site, mail);
        }
    }

    /// Notes that a site uses the object. If another did last, the object is shared.
    fn on_use(&mut self, cx: &Context, shard: ShardId, object: &ObjectKey, site: SiteId) {
        if self.last_user.replace(object, site).is_some_and(|last| last != site)
            && self.keeper.is_feeding()
        {
            self.keeper.post(cx.now.instant, KeeperMail::UsedInTurn(shard, object.clone()));
        }
    }

    /// A runner has reported. `has_read` says which mail, as numbered for `on_delivery`, it has seen.
    pub fn on_report(&mut self, has_read: impl Fn(RunnerId, usize) -> bool) {
        self.prompts.on_report(has_read);
    }

    pub fn follow(
        &mut self,
        cx: &Context,
        shards: &Shards,
        router: &mut Router,
        object: ObjectKey,
    ) {
        let location = router.locate(cx, shards, &object);
        self.keeper.post(cx.now.instant, KeeperMail::Follow(object, location));
    }

    pub fn let_rest(&mut self, cx: &Context, object: ObjectKey) {
        self.keeper.post(cx.now.instant, KeeperMail::Rest(object));
    }

    pub fn unfollow(&mut self, cx: &Context, object: ObjectKey) {
        self.keeper.post(cx.now.instant, KeeperMail::Unfollow(object));
    }

    pub fn on_message(
        &mut self,
        cx: &mut Context,
        out: &mut Outbox,
        shards: &Shards,
        router: &mut Router,
        to: Address,
        message: SnapshotMessage,
    ) {
        let now = cx.now.instant;
        match (to, message) {
            (_, SnapshotMessage::Bundle(bundle)) => {
                for message in bundle.messages {
                    match message.destination() == to {
                        true => self.keeper.post(now, KeeperMail::Stream(message)),
                        false => self.bundles.distribute(cx, message),
                    }
                }
            }
            (_, SnapshotMessage::Subscribe(request)) => {
                self.keeper.post(now, KeeperMail::Subscribe(request))
            }
            (_, SnapshotMessage::News { .. }) => {} // No release since 0.4.0 sends it so.
            (_, SnapshotMessage::PackedNews(news)) => {
                self.keeper.post(now, KeeperMail::PackedNews(news))
            }
            (_, SnapshotMessage::Read(read)) => self.on_regional_read(cx, *read),
            (_, SnapshotMessage::Answer { id, answer }) => {
                self.on_holders_answer(cx, out, (shards, router), id, answer);
            }
            (Address::Shard(shard), SnapshotMessage::AskCommitted { from, stamp, read }) => {
                Members::on_question(cx, out, shards, shard, from, stamp);
                let Some(site) = cx.map.find_node(from).map(|node| node.site) else { return };
                read.iter().for_each(|object| self.on_use(cx, shard, object, site));
            }
            (Address::Shard(shard), SnapshotMessage::Shared(object)) => {
                self.keeper.post(now, KeeperMail::Shared(shard, object))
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

    pub fn on_keeper_report(
        &mut self,
        cx: &Context,
        out: &mut Outbox,
        (shards, router): (&Shards, &mut Router),
        report: KeeperReport,
    ) {
        let KeeperOutputs { out: theirs, streamed, updated, doubted } =
            self.keeper.on_report(shards, report);
        out.append(theirs);
        streamed.into_iter().for_each(|(via, message)| self.bundles.send(cx, via, message));
        updated.iter().for_each(|object| self.reads.release(object));
        doubted.into_iter().for_each(|shard| router.inquire(cx, shards, shard));
    }

    fn start_keeper_job(
        &mut self,
        cx: &Context,
        out: &mut Outbox,
        (shards, router): (&Shards, &mut Router),
    ) {
        let sites = self.regions.holding_sites(&cx.map, cx.site()).iter();
        let holders = sites.flat_map(|&site| &cx.map.site(site).nodes).copied();
        let unresponsive = holders.filter(|&node| node != cx.me && !router.is_responsive(cx, node));
        let job = self.keeper.make_job(cx, shards, unresponsive.collect());
        match self.lends_keeper {
            true => self.keeper_job = Some(job),
            false => self.on_keeper_report(cx, out, (shards, router), job.run()),
        }
    }

    /// Does whatever is due.
    pub fn flush(
        &mut self,
        cx: &mut Context,
        out: &mut Outbox,
        shards: &Shards,
        router: &mut Router,
    ) {
        let now = cx.now.instant;
        self.regions.follow(&cx.map);
        self.reads.release_overdue(now);
        while let Some(read) = self.reads.take_unanswered(now) {
            self.send_to_shard(cx, out, (shards, router), read, None);
        }
        self.count_local_reads(cx, shards);
        // Before, so that a shard's first read asks for its proof now, and after, for those that it held.
        self.route_reads(cx, out, shards, router);
        self.members.flush(cx, out, shards, &self.views, &mut self.reads.ready);
        self.route_reads(cx, out, shards, router);
        self.prompts.flush(now, shards, &mut self.keeper);
        for shard in router.take_newly_led() {
            self.keeper.post(now, KeeperMail::NewLeader(shard));
        }
        if self.keeper.wake_at(cx, shards).is_some_and(|at| at <= now) {
            self.start_keeper_job(cx, out, (shards, router));
        }
        self.bundles.flush(cx, out);
    }

    pub fn wake_at(&self, cx: &Context, shards: &Shards) -> Option<Instant> {
        let timers = [
            self.reads.wake_at(),
            self.members.wake_at(),
            self.prompts.wake_at(),
            self.bundles.wake_at(),
            self.keeper.wake_at(cx, shards),
        ];
        timers.into_iter().flatten().min()
    }

    /// # Panics
    ///
    /// If its parts disagree.
    pub fn validate(&self) {
        self.reads.validate();
        self.keeper.validate();
        self.bundles.validate();
    }

    /// Up to a second old while the keeper is out on a job.
    pub fn stats(&self) -> SnapshotStats {
        self.keeper.stats()
    }
}
