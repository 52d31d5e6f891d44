//! The clients: they send requests to any node, and all that they see goes into the history.

use std::collections::BTreeMap;
use std::time::Duration;

use roost_check::{Call, History, Mode, Outcome, Reply};
use roost_core::collections::Map;
use roost_core::ids::{NodeId, ObjectKey, SiteId, Version};
use roost_core::io::{ClientId, Input};
use roost_core::request::{self, IdempotencyKey, Operation, Placement, Problem, Request, Response};

use crate::dice::{ms, secs};
use crate::{Ask, Object, Sim, plain_request};

/// A gateway's 5 s, on a clock that runs as slowly as any may.
const ANSWER_LIMIT: Duration = ms(5_250);

#[derive(Default)]
pub struct Clients {
    pub history: History,
    last_id: u64,
    /// The highest sequence number that has been sent under each key.
    sequences: Map<u32, u32>,
    /// The last object to answer a write that had to wait, as for a failover.
    pub revived: Option<Object>,
    /// If set, calls must be answered, unless they enter by one of these nodes.
    may_fail_at: Option<Vec<NodeId>>,
    waiting: BTreeMap<ClientId, Waiting>,
    /// `None` where the connection was lost.
    ended: Map<ClientId, Option<Response>>,
    /// The highest version that each session has seen of each object.
    seen: Map<(u32, ObjectKey), Version>,
}

struct Waiting {
    gateway: NodeId,
    sent: Duration,
    /// Its gateway has been paused, so it may be late.
    excused: bool,
    may_fail: bool,
    ask: Option<Ask>,
}

impl Clients {
    /// The id that the next request will get.
    pub fn peek_id(&self) -> ClientId {
        ClientId(self.last_id + 1)
    }

    pub fn next_id(&mut self) -> ClientId {
        self.last_id += 1;
        ClientId(self.last_id)
    }

    pub fn record(&mut self, ask: &Ask, sent: Duration, ended: Duration, outcome: Outcome) {
        tracing::debug!("{:?} {:?}, sent at {sent:?}: {outcome:?}", ask.object.key, ask.call);
        if let (Some(session), Outcome::Answered { version, .. }) = (ask.session, &outcome) {
            let seen = self.seen.entry((session, ask.object.key.clone())).or_default();
            *seen = Version(*version).max(*seen);
        }
        self.history.record(
            ask.object.class,
            ask.object.key.id(),
            ask.operation(sent, ended, outcome),
        );
    }

    /// The history, with each request that is still in flight as one whose outcome is unknown.
    pub fn history_at(&self, now: Duration) -> History {
        let mut history = self.history.clone();
        for Waiting { sent, ask, .. } in self.waiting.values() {
            let Some(ask) = ask else { continue };
            let operation = ask.operation(*sent, now, Outcome::Unknown);
            history.record(ask.object.class, ask.object.key.id(), operation);
        }
        history
    }
}

impl Sim {
    /// Calls a method and waits. `None` if the object did not answer.
    pub fn call(&mut self, gateway: NodeId, object: &Object, call: Call) -> Option<Reply> {
        self.ask(gateway, Ask::new(object, call))
    }

    pub fn ask(&mut self, gateway: NodeId, ask: Ask) -> Option<Reply> {
        let client = self.begin(gateway, ask.clone());
        match ask.outcome_of(&self.wait_for(client)?.answer.ok()?) {
            Outcome::Answered { reply, .. } => Some(reply),
            _ => None,
        }
    }

    /// Sends a call without waiting.
    pub fn begin(&mut self, gateway: NodeId, ask: Ask) -> ClientId {
        let seen = |session| self.clients.seen.get(&(session, ask.object.key.clone())).copied();
        let operation = match ask.runtime_call() {
            None => Operation::Delete,
            Some(call) if !ask.call.is_read_only() => Operation::Write(call),
            Some(call) if ask.mode == Mode::Linearizable => Operation::Read(call),
            Some(call) => {
                let min_version = ask.session.and_then(seen).unwrap_or_default();
                Operation::SnapshotRead { call, min_version }
            }
        };
        if let Some((name, sequence)) = ask.key {
            let highest = self.clients.sequences.entry(name).or_default();
            *highest = sequence.max(*highest);
        }
        let key = ask.key.map(|(name, sequence)| IdempotencyKey {
            text: name.to_string(),
            sequence: sequence.into(),
        });
        let request = Request {
            key,
            birth_site: ask.birth_site,
            ..plain_request(&ask.object.key, operation)
        };
        self.submit(gateway, request, Some(ask))
    }

    /// Sends any request without waiting, and keeps it out of the history.
    pub fn begin_request(&mut self, gateway: NodeId, request: Request) -> ClientId {
        self.submit(gateway, request, None)
    }

    pub fn request(&mut self, gateway: NodeId, request: Request) -> Option<Response> {
        let client = self.begin_request(gateway, request);
        self.wait_for(client)
    }

    /// Asks for the object to move, without waiting.
    pub fn begin_move(&mut self, gateway: NodeId, object: &ObjectKey, to: SiteId) -> ClientId {
        let placement = Placement { site: Some(to), ..Placement::default() };
        self.begin_request(gateway, plain_request(object, Operation::Place(placement)))
    }

    fn submit(&mut self, gateway: NodeId, mut request: Request, ask: Option<Ask>) -> ClientId {
        let client = self.clients.next_id();
        let Some(process) = self.process(gateway) else {
            self.clients.ended.insert(client, None);
            return client;
        };
        let excused = process.paused;
        if process.paused {
            // As a node's connections do, which note when it last ran.
            request.sent.get_or_insert(request::SendTime::After(process.node.context().now));
        }
        self.tally.note("requests");
        self.invariants.follow(&request.object);
        let may_fail = self.clients.may_fail_at.as_ref().is_none_or(|it| it.contains(&gateway));
        let waiting = Waiting { gateway, sent: self.now, excused, may_fail, ask };
        self.clients.waiting.insert(client, waiting);
        let arrival = Input::Request(client, request).into();
        self.unless_read_locally(gateway, arrival)
            .into_iter()
            .for_each(|it| self.deliver(gateway, it));
        client
    }

    /// Runs until the request ends. `None` if its gateway died or stayed paused.
    pub fn wait_for(&mut self, client: ClientId) -> Option<Response> {
        self.run_until(secs(6), |sim| sim.clients.ended.contains_key(&client));
        self.poll(client).flatten()
    }

    /// Takes the request's end, if it has come.
    pub fn poll(&mut self, client: ClientId) -> Option<Option<Response>> {
        self.clients.ended.remove(&client)
    }

    /// Takes every end that has come.
    pub fn poll_all(&mut self) -> impl Iterator<Item = (ClientId, Option<Response>)> + use<> {
        std::mem::take(&mut self.clients.ended).into_iter()
    }

    /// From now on, a call that fails is a broken promise, unless it entered by one of `gateways`.
    pub fn demand_answers_but_from(&mut self, gateways: &[NodeId]) {
        self.clients.may_fail_at = Some(gateways.to_vec());
    }

    pub fn requests_in_flight(&self) -> usize {
        self.clients.waiting.len()
    }

    pub(crate) fn on_response(&mut self, client: ClientId, response: Response) {
        let waiting = self.clients.waiting.remove(&client).expect("one response to a request");
        let outcome = match (&response.answer, &waiting.ask) {
            (Ok(answer), Some(ask)) => ask.outcome_of(answer),
            (Err((problem, outcome)), ask) => {
                ask.iter().for_each(|ask| self.judge_failure(&waiting, ask, *problem));
                match outcome {
                    request::Outcome::NotApplied => Outcome::NotApplied,
                    request::Outcome::Unknown => Outcome::Unknown,
                }
            }
            (Ok(_), None) => Outcome::Unknown,
        };
        let waited = response.answer.is_ok() && self.now - waiting.sent > ms(200);
        if let Some(write) = waiting.ask.as_ref().filter(|ask| waited && !ask.call.is_read_only()) {
            self.clients.revived = Some(write.object.clone());
        }
        self.audit.on_response(client, &response);
        self.tally.add("requests answered", response.answer.is_ok().into());
        self.end(client, waiting, outcome, Some(response));
    }

    fn judge_failure(&mut self, waiting: &Waiting, ask: &Ask, problem: Problem) {
        let is_excused = match problem {
            Problem::KeyReused | Problem::KeyAmbiguous | Problem::StaleStamp(_) => false,
            Problem::KeySuperseded => {
                self.tally.note("requests superseded");
                ask.key.is_some_and(|(name, sequence)| self.clients.sequences[&name] > sequence)
            }
            Problem::Unavailable
            | Problem::Overloaded
            | Problem::OldBuild
            | Problem::DiskFull
            | Problem::Blocked
            | Problem::Closing
            | Problem::CallbackDropped => waiting.may_fail,
        };
        let Waiting { gateway, sent, .. } = waiting;
        assert!(is_excused, "{problem:?} at node {gateway}, asked at {sent:?}: {ask:?}");
    }

    fn end(
        &mut self,
        client: ClientId,
        waiting: Waiting,
        outcome: Outcome,
        with: Option<Response>,
    ) {
        if let Some(ask) = &waiting.ask {
            self.clients.record(ask, waiting.sent, self.now, outcome);
        }
        self.clients.ended.insert(client, with);
    }

    pub(crate) fn drop_clients_of(&mut self, gateway: NodeId) {
        self.watches.retain(|_, watching| watching.gateway != gateway);
        let waiting = &mut self.clients.waiting;
        let lost: Vec<_> = waiting.extract_if(.., |_, it| it.gateway == gateway).collect();
        lost.into_iter().for_each(|(client, it)| self.end(client, it, Outcome::Unknown, None));
    }

    pub(crate) fn excuse_delays_at(&mut self, gateway: NodeId) {
        self.clients.waiting.values_mut().for_each(|it| it.excused |= it.gateway == gateway);
    }

    pub(crate) fn assert_gateways_answer_in_time(&self) {
        if let Some(oldest) = self.clients.waiting.values().find(|waiting| !waiting.excused) {
            let Waiting { gateway, sent, ask, .. } = oldest;
            assert!(self.now - *sent <= ANSWER_LIMIT, "node {gateway} never answered {ask:?}");
        }
    }
}
