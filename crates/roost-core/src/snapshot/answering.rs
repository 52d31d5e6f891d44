//! Where a snapshot read is answered: here, at the region's holder, at a follower, or at the owner.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use roost_raft::Shards;
use roost_types::cluster::Slot;
use roost_types::ids::{NodeId, ObjectKey, ShardId};
use roost_types::request::{Location, Request, Timing};
use roost_types::wire::Address;
use roost_types::wire::snapshot::{RegionalAnswer, RegionalRead, SnapshotMessage};
use roost_types::{Code, Context};

use super::Snapshots;
use super::freshness::Moment;
use super::keeper::KeeperMail;
use super::lent::{LentRead, ReadEnd};
use super::members::Members;
use super::published::AnsweredRead;
use super::reads::{LONGEST_WAIT, Read, Reader};
use super::servable::{ServableState, can_run};
use crate::io::{ClientId, Watch};
use crate::outbox::Outbox;
use crate::route::Router;

/// A holder may have no copy, so it is asked only if it is this much nearer than the owner.
const HOLDER_ADVANTAGE: Duration = Duration::from_millis(4);

impl Snapshots {
    /// Lends each read that is ready to a reader, holds it or forwards it.
    pub(super) fn route_reads(
        &mut self,
        cx: &mut Context,
        out: &mut Outbox,
        shards: &Shards,
        router: &mut Router,
    ) {
        while let Some(read) = self.reads.ready.pop_front() {
            let object = &read.question.object;
            let call = &read.question.call;
            let may_run = |it: &ServableState| {
                can_run(&Code::of(&*cx.classes, object), &cx.known_deploy, call, it.schema)
            };
            let (state, holder) = self.find(cx, shards, router, &read);
            let location = state.as_ref().map(|state| state.origin.location);
            let unanswered = match state.filter(may_run) {
                Some(state) if state.version >= read.min_version => {
                    self.lent.push(LentRead::new(read, Some((state, cx.now.wall))));
                    None
                }
                Some(state) if own_shard(shards, location).is_some() => {
                    self.members.hold(cx.now.instant, state.origin.location.shard, read)
                }
                Some(ServableState { origin, .. }) => {
                    let live = self.views.copy(Moment::of(cx), object).filter(|it| it.is_live);
                    match origin.owner.zip(live) {
                        Some((owner, live)) => {
                            let missed = self.reads.hold(cx, read, owner, live.push_interval);
                            missed.inspect(|read| {
                                let mail = KeeperMail::Missed(read.question.object.clone());
                                self.keeper.post(cx.now.instant, mail);
                            })
                        }
                        None => Some(read),
                    }
                }
                None => match holder.filter(|_| needs_no_claims(cx, &read)) {
                    Some(holder) => {
                        self.reads.ask_holder(cx, out, holder, read);
                        None
                    }
                    None => Some(read),
                },
            };
            if let Some(read) = unanswered {
                self.send_to_shard(cx, out, (shards, router), read, location);
            }
        }
    }

    /// The state that this node may serve, or else the holder to ask. Counts the read as demand, and
    /// publishes what client threads need to answer the next one.
    fn find(
        &mut self,
        cx: &Context,
        shards: &Shards,
        router: &mut Router,
        read: &Read,
    ) -> (Option<ServableState>, Option<NodeId>) {
        let object = &read.question.object;
        let copy = self.views.copy(Moment::of(cx), object).map(|copy| copy.state);
        let location = match &copy {
            Some(state) => Some(state.origin.location),
            None => router.locate(cx, shards, object),
        };
        if let Some(shard) = own_shard(shards, location) {
            self.count_member_read(cx, shards, shard, object);
            Members::prove_if_led(cx, shards, shard);
            let mut state = self.views.in_shard(Moment::of(cx), shard, object);
            self.views.set_hint(object, state.as_ref().map(|_| shard));
            state
                .iter_mut()
                .for_each(|it| it.origin.owner = router.leading_site(cx, shards, shard));
            return (state.or(copy), None);
        }
        self.views.set_hint(object, None);
        let holder = match read.reader {
            Reader::Gateway(..) => Some(cx.me),
            Reader::Client(_) if copy.is_some() => None,
            Reader::Client(_) => self.nearer_holder(cx, router, object, location),
        };
        if read.wait_until.is_none() {
            let (object, is_regional) = (object.clone(), holder == Some(cx.me));
            self.keeper.post(cx.now.instant, KeeperMail::Read { object, location, is_regional });
        }
        (copy, holder.filter(|&holder| holder != cx.me))
    }

    /// Counts the reads that client threads have answered since the last call.
    pub fn count_local_reads(&mut self, cx: &mut Context, shards: &Shards) {
        let answered = std::mem::take(&mut *self.views.answered.lock());
        cx.counters.shed += self.views.shed.swap(0, Relaxed);
        self.regions.follow(&cx.map);
        for AnsweredRead { object, location, is_for_peer, was_ahead } in answered {
            cx.counters.snapshot_reads_local += u64::from(!is_for_peer);
            cx.counters.snapshot_reads_on_client_threads += u64::from(!is_for_peer);
            match own_shard(shards, Some(location)) {
                Some(shard) => {
                    self.count_member_read(cx, shards, shard, &object);
                    if was_ahead {
                        self.members.on_read_ahead(shard);
                    }
                }
                None => {
                    let (location, is_regional) = (Some(location), is_for_peer);
                    let read = KeeperMail::Read { object, location, is_regional };
                    self.keeper.post(cx.now.instant, read);
                }
            }
        }
    }

    /// A read that the node's own shards can answer is no demand for a copy.
    fn count_member_read(
        &mut self,
        cx: &Context,
        shards: &Shards,
        shard: ShardId,
        object: &ObjectKey,
    ) {
        self.members.on_read(cx.now.instant, shards, shard, object);
        if shards.leads(shard) {
            self.on_use(cx, shard, object, cx.site());
        }
    }

    /// The object's holder, unless the owner is known to be about as near.
    fn nearer_holder(
        &self,
        cx: &Context,
        router: &mut Router,
        object: &ObjectKey,
        location: Option<Location>,
    ) -> Option<NodeId> {
        let holder = self.regions.holder(&cx.map, cx.site(), object)?;
        let to_holder = cx.map.rtt(cx.site(), cx.map.node(holder).site);
        // An id that names a site is most likely there.
        let named = Some(Slot::of(object)).filter(|slot| !slot.is_plain());
        let shard = location.map(|at| at.shard).or(named.map(|slot| cx.map.registrar(slot)));
        let to_owner = shard.map(|shard| cx.map.rtt(cx.site(), cx.map.shard_site(shard)));
        let is_nearer = to_owner.is_none_or(|to_owner| to_holder + HOLDER_ADVANTAGE < to_owner);
        // No other node of the region has the copy, so a slow holder beats a trip overseas.
        let saving =
            to_owner.map_or(LONGEST_WAIT, |it| it.saturating_sub(to_holder).min(LONGEST_WAIT));
        (is_nearer && (holder == cx.me || router.is_worth_asking(cx, holder, saving)))
            .then_some(holder)
    }

    pub(super) fn on_regional_read(&mut self, cx: &Context, read: RegionalRead) {
        let RegionalRead { gateway, id, object, call, caller, min_version, follows_owner } = read;
        let (reader, question) = (Reader::Gateway(gateway, id), Watch { object, call, caller });
        let read = Read::new(cx.now.instant, reader, question, min_version, follows_owner);
        self.lent.push(LentRead::new(read, None));
    }

    pub fn on_lent_read(
        &mut self,
        cx: &mut Context,
        out: &mut Outbox,
        (shards, router): (&Shards, &mut Router),
        LentRead { read, end, .. }: LentRead,
    ) {
        match (end, read.reader) {
            (ReadEnd::Missed, _) => self.reads.ready.push_back(read),
            (ReadEnd::ForOwner(at), _) => self.send_to_shard(cx, out, (shards, router), read, at),
            (ReadEnd::Answered(answer, origin, _), Reader::Gateway(gateway, id)) => {
                tell_gateway(cx, out, gateway, id, RegionalAnswer::Answered(answer, origin));
            }
            (ReadEnd::Declined(_), Reader::Gateway(gateway, id)) => {
                tell_gateway(cx, out, gateway, id, RegionalAnswer::AskOwner(None));
            }
            (end, Reader::Client(client)) => {
                cx.counters.snapshot_reads_local += u64::from(matches!(end, ReadEnd::Answered(..)));
                respond(cx, out, client, end);
            }
        }
    }

    pub(super) fn on_holders_answer(
        &mut self,
        cx: &mut Context,
        out: &mut Outbox,
        (shards, router): (&Shards, &mut Router),
        id: u64,
        answer: RegionalAnswer,
    ) {
        let Some(read) = self.reads.take_asked(id) else { return };
        match (answer, read.reader) {
            (RegionalAnswer::Answered(answer, origin), Reader::Client(client)) => {
                cx.counters.snapshot_reads_regional += 1;
                router.learn(cx, &read.question.object, Some(origin.location));
                respond(cx, out, client, ReadEnd::Answered(answer, origin, Timing::default()));
            }
            (RegionalAnswer::Answered(..), Reader::Gateway(..)) => {
                unreachable!("only gateways ask")
            }
            (RegionalAnswer::AskOwner(at), _) => {
                self.send_to_shard(cx, out, (shards, router), read, at)
            }
        }
    }

    /// For a read that no copy can answer. Another gateway's is handed back to it.
    pub(super) fn send_to_shard(
        &mut self,
        cx: &mut Context,
        out: &mut Outbox,
        (shards, router): (&Shards, &mut Router),
        mut read: Read,
        location: Option<Location>,
    ) {
        let (client, object) = match read.reader {
            Reader::Client(client) => (client, &read.question.object),
            Reader::Gateway(gateway, id) => {
                return tell_gateway(cx, out, gateway, id, RegionalAnswer::AskOwner(location));
            }
        };
        if location.is_some() {
            router.learn(cx, object, location);
        }
        if let Some((shard, follower)) = read.asked_follower {
            self.relief.on_failure(shard, follower);
        } else if let Some(Location { shard, .. }) =
            location.or_else(|| router.locate(cx, shards, object))
            && shards.applied(shard).is_none()
            && needs_no_claims(cx, &read)
            && let Some(follower) = self.relief.follower_to_ask(cx, (shards, router), shard)
        {
            read.asked_follower = Some((shard, follower));
            return self.reads.ask_holder(cx, out, follower, read);
        }
        cx.counters.snapshot_reads_forwarded += 1;
        let request = Request { claims: read.claims, ..read.question.into_read(read.min_version) };
        router.on_request_since(cx, out, shards, (client, read.asked), request);
    }
}

/// Claims go only to the owner, so no other node could admit a user who needs them.
fn needs_no_claims(cx: &Context, read: &Read) -> bool {
    let Watch { object, call, caller } = &read.question;
    read.claims.is_none() || Code::of(&*cx.classes, object).admits(call, caller, None)
}

/// The object's shard, if this node can read that itself.
fn own_shard(shards: &Shards, location: Option<Location>) -> Option<ShardId> {
    location.map(|at| at.shard).filter(|&shard| shards.applied(shard).is_some())
}

/// A copy may name an owner in a site that this node's map does not have yet.
fn respond(cx: &Context, out: &mut Outbox, client: ClientId, end: ReadEnd) {
    if let Some(mut response) = end.into_response() {
        response.owner.take_if(|&mut site| !cx.map.has_site(site));
        out.respond(client, response);
    }
}

fn tell_gateway(cx: &Context, out: &mut Outbox, gateway: NodeId, id: u64, answer: RegionalAnswer) {
    out.post_snapshot(cx, Address::Node(gateway), SnapshotMessage::Answer { id, answer });
}
