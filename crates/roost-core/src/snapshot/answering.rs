//! Where a snapshot read is answered: here, at the region's holder, at a follower, or at the owner.

use std::time::Duration;

use roost_raft::Shards;
use roost_types::cluster::Slot;
use roost_types::ids::{NodeId, ObjectKey, ShardId};
use roost_types::request::{
    Answer, Location, Operation, Outcome, Problem, Request, Response, Timing,
};
use roost_types::wire::Address;
use roost_types::wire::snapshot::{Origin, RegionalAnswer, RegionalRead, SnapshotMessage};
use roost_types::{Code, Context, PreparedTurn, TurnResult};

use super::Snapshots;
use super::freshness::Moment;
use super::keeper::KeeperMail;
use super::members::Members;
use super::published::AnsweredRead;
use super::reads::{Read, Reader};
use super::turns::{ServableState, SnapshotTicket, can_run};
use crate::io::{LocalAnswer, Output, PeerAsker, PeerRead, Watch};
use crate::outbox::Outbox;
use crate::route::Router;

/// A holder may have no copy, so it is asked only if it is this much nearer than the owner.
const HOLDER_ADVANTAGE: Duration = Duration::from_millis(4);

impl Snapshots {
    /// The next read that needs a turn. Those before it are answered from the cache, held or
    /// forwarded.
    pub(super) fn next_read_turn(
        &mut self,
        cx: &mut Context,
        out: &mut Outbox,
        shards: &Shards,
        router: &mut Router,
    ) -> Option<PreparedTurn<SnapshotTicket>> {
        while let Some(read) = self.reads.ready.pop(cx.now.instant) {
            let object = &read.question.object;
            let call = &read.question.call;
            let may_run = |it: &ServableState| {
                can_run(&Code::of(&*cx.classes, object), &cx.known_deploy, call, it.schema)
            };
            let (state, holder) = self.find(cx, shards, router, &read);
            let location = state.as_ref().map(|state| state.origin.location);
            let unanswered = match state.filter(may_run) {
                _ if self.turns.is_running(object) => Some(read),
                Some(state) if state.version >= read.min_version => {
                    let Some(answer) = self.turns.remembered(cx, &read.question, state.version)
                    else {
                        let asker = (read.reader, read.arrived);
                        return Some(self.turns.start(cx, asker, read.question, state));
                    };
                    respond(cx, out, read.reader, answer, state.origin, Timing::default());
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
                None => match holder {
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
        None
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
                    let read =
                        KeeperMail::Read { object, location: Some(location), is_regional: false };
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
        (is_nearer && (holder == cx.me || router.is_responsive(cx, holder))).then_some(holder)
    }

    pub(super) fn on_regional_read(&mut self, cx: &Context, out: &mut Outbox, read: RegionalRead) {
        let RegionalRead { gateway, id, object, call, caller, min_version, follows_owner } = read;
        let is_lent = self.lends_reads && self.views.is_in_busy_shard(&object);
        let request = Watch { object, call, caller }.into_read(min_version);
        let read =
            PeerRead { asker: PeerAsker { gateway, id, follows_owner }, request, answer: None };
        match is_lent {
            true => out.pass_on(std::iter::once(Output::PeerRead(read.into()))),
            false => self.on_peer_read(cx, out, read),
        }
    }

    pub fn on_peer_read(&mut self, cx: &Context, out: &mut Outbox, read: PeerRead) {
        let PeerAsker { gateway, id, follows_owner } = read.asker;
        let Request { object, operation, caller, .. } = read.request;
        if let Some(LocalAnswer { answer, origin, .. }) = read.answer {
            tell_gateway(cx, out, gateway, id, RegionalAnswer::Answered(answer, origin));
        } else if let Operation::SnapshotRead { call, min_version } = operation {
            let (reader, question) = (Reader::Gateway(gateway, id), Watch { object, call, caller });
            let read = Read::new(cx.now.instant, reader, question, min_version, follows_owner);
            self.reads.ready.push(read);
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
                out.respond(client, response(cx, answer, origin, Timing::default()));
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
            && let Some(follower) = self.relief.follower_to_ask(cx, (shards, router), shard)
        {
            read.asked_follower = Some((shard, follower));
            return self.reads.ask_holder(cx, out, follower, read);
        }
        cx.counters.snapshot_reads_forwarded += 1;
        let request = read.question.into_read(read.min_version);
        router.on_request_since(cx, out, shards, (client, read.arrived), request);
    }

    pub(crate) fn finish_turn(
        &mut self,
        cx: &mut Context,
        out: &mut Outbox,
        (shards, router): (&Shards, &mut Router),
        ticket: SnapshotTicket,
        result: TurnResult,
    ) {
        let turn = self.turns.finish(ticket);
        let took = cx.now.instant - turn.since;
        let answer = result
            .map(|result| Answer { result: result.map(|it| it.result), version: turn.version });
        match (turn.asker, answer) {
            (Some((reader, _)), Ok(answer)) => {
                self.turns.remember(turn.question, turn.deploy, &answer);
                let timing = Timing { turn: took, ..Timing::default() };
                respond(cx, out, reader, answer, turn.origin, timing);
            }
            // The owner's build may be newer.
            (Some((reader, arrived)), Err(Problem::OldBuild)) => {
                let read = Read::new(arrived, reader, turn.question, turn.version, false);
                self.send_to_shard(cx, out, (shards, router), read, Some(turn.origin.location));
            }
            (Some((reader, _)), Err(problem)) => decline(cx, out, reader, problem),
            (None, _) => {}
        }
    }
}

/// The object's shard, if this node can read that itself.
fn own_shard(shards: &Shards, location: Option<Location>) -> Option<ShardId> {
    location.map(|at| at.shard).filter(|&shard| shards.applied(shard).is_some())
}

fn respond(
    cx: &mut Context,
    out: &mut Outbox,
    reader: Reader,
    answer: Answer,
    origin: Origin,
    timing: Timing,
) {
    match reader {
        Reader::Client(client) => {
            cx.counters.snapshot_reads_local += 1;
            out.respond(client, response(cx, answer, origin, timing));
        }
        Reader::Gateway(gateway, id) => {
            tell_gateway(cx, out, gateway, id, RegionalAnswer::Answered(answer, origin))
        }
    }
}

/// A copy may name an owner in a site that this node's map does not have yet.
fn response(cx: &Context, answer: Answer, origin: Origin, timing: Timing) -> Response {
    let owner = origin.owner.filter(|&site| cx.map.has_site(site));
    Response { answer: Ok(answer), failed_after_changes: false, owner, read_by: None, timing }
}

/// For a read whose handler did not begin, or did not finish.
pub fn decline(cx: &Context, out: &mut Outbox, reader: Reader, problem: Problem) {
    match reader {
        Reader::Client(client) => {
            let response = Response::failed(problem, Outcome::NotApplied);
            out.respond(client, response);
        }
        Reader::Gateway(gateway, id) => {
            tell_gateway(cx, out, gateway, id, RegionalAnswer::AskOwner(None))
        }
    }
}

fn tell_gateway(cx: &Context, out: &mut Outbox, gateway: NodeId, id: u64, answer: RegionalAnswer) {
    out.post_snapshot(cx, Address::Node(gateway), SnapshotMessage::Answer { id, answer });
}
