//! The clients: they send requests to any node, and all that they see goes into the history.

use std::collections::BTreeMap;
use std::time::Duration;

use roost_check::{Call, Class, History, Micros, Mode, Outcome, Reply};
use roost_core::collections::Map;
use roost_core::ids::{NodeId, ObjectKey, SiteId, Version};
use roost_core::io::{ClientId, Input, Watch};
use roost_core::request::{
    self, Answer, IdempotencyKey, Operation, Placement, Problem, Request, Response,
};
use roost_sdk::runtime::{self, Caller, Failure};

use crate::Sim;
use crate::dice::{ms, secs};

/// A gateway's 5 s, on a clock that runs as slowly as any may.
const ANSWER_LIMIT: Duration = ms(5_250);

/// An object of a built-in class.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Object {
    pub class: Class,
    pub key: ObjectKey,
}

impl Object {
    pub fn new(class: Class, id: &str) -> Self {
        Self { class, key: object_key(class.name(), id) }
    }
}

pub fn object_key(class: &str, id: &str) -> ObjectKey {
    ObjectKey::new("default", class, id).expect("a valid id")
}

/// A call whose outcome the checker will judge.
#[derive(Clone, Debug)]
pub struct Ask {
    pub object: Object,
    pub call: Call,
    pub mode: Mode,
    pub session: Option<u32>,
    /// The key's name and sequence number.
    pub key: Option<(u32, u32)>,
}

impl Ask {
    pub fn new(object: &Object, call: Call) -> Self {
        Self { object: object.clone(), call, mode: Mode::Linearizable, session: None, key: None }
    }

    pub fn keyed(self, name: u32) -> Self {
        Self { key: Some((name, 0)), ..self }
    }

    pub fn snapshot(self) -> Self {
        Self { mode: Mode::Snapshot, ..self }
    }

    fn runtime_call(&self) -> Option<runtime::Call> {
        let method = self.call.method()?.to_owned();
        Some(runtime::Call { method, args: self.call.args().into() })
    }

    fn operation(
        &self,
        sent: Duration,
        ended: Duration,
        outcome: Outcome,
    ) -> roost_check::Operation {
        roost_check::Operation {
            call: self.call.clone(),
            mode: self.mode,
            session: self.session,
            key: self.key.map(|(name, sequence)| u64::from(name) << 32 | u64::from(sequence)),
            sent: sent.as_micros() as Micros,
            ended: ended.as_micros() as Micros,
            outcome,
        }
    }

    fn outcome_of(&self, answer: &Answer) -> Outcome {
        let reply = match &answer.result {
            Ok(json) => self.call.parse_result(json).expect("a result of the method's type"),
            Err(Failure::Refused { code, .. }) => Reply::Refused(code.clone()),
            Err(failure) => panic!("{self:?} failed: {failure:?}"),
        };
        Outcome::Answered { reply, version: answer.version.0 }
    }
}

/// A request from no particular caller, without a key.
pub fn plain_request(object: &ObjectKey, operation: Operation) -> Request {
    let caller = Caller::Server(String::new());
    Request { object: object.clone(), operation, caller, key: None, birth_site: None }
}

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
    watches: BTreeMap<ClientId, Watching>,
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

struct Watching {
    gateway: NodeId,
    ask: Ask,
    latest: Option<(Version, Outcome)>,
}

impl Clients {
    /// The id that the next request will get.
    pub fn peek_id(&self) -> ClientId {
        ClientId(self.last_id + 1)
    }

    fn next_id(&mut self) -> ClientId {
        self.last_id += 1;
        ClientId(self.last_id)
    }

    fn record(&mut self, ask: &Ask, sent: Duration, ended: Duration, outcome: Outcome) {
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
        let request = Request { key, ..plain_request(&ask.object.key, operation) };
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

    fn submit(&mut self, gateway: NodeId, request: Request, ask: Option<Ask>) -> ClientId {
        let client = self.clients.next_id();
        let Some(excused) = self.process(gateway).map(|process| process.paused) else {
            self.clients.ended.insert(client, None);
            return client;
        };
        self.tally.note("requests");
        self.invariants.follow(&request.object);
        let may_fail = self.clients.may_fail_at.as_ref().is_none_or(|it| it.contains(&gateway));
        let waiting = Waiting { gateway, sent: self.now, excused, may_fail, ask };
        self.clients.waiting.insert(client, waiting);
        self.deliver(gateway, Input::Request(client, request).into());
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

    /// From now on, a call that fails is a broken promise, unless it entered by one of `gateways`.
    pub fn demand_answers_but_from(&mut self, gateways: &[NodeId]) {
        self.clients.may_fail_at = Some(gateways.to_vec());
    }

    pub fn requests_in_flight(&self) -> usize {
        self.clients.waiting.len()
    }

    /// Watches a read-only method until [`unwatch`](Self::unwatch), or until the gateway dies.
    pub fn watch(&mut self, gateway: NodeId, object: &Object, call: Call) -> ClientId {
        let client = self.clients.next_id();
        let ask = Ask { mode: Mode::Watch, ..Ask::new(object, call) };
        let call = ask.runtime_call().expect("a method");
        if self.is_up(gateway) {
            self.clients.watches.insert(client, Watching { gateway, ask, latest: None });
            let caller = Caller::Server(String::new());
            let watch = Watch { object: object.key.clone(), call, caller };
            self.deliver(gateway, Input::Watch(client, watch).into());
        }
        client
    }

    pub fn unwatch(&mut self, client: ClientId) {
        if let Some(watching) = self.clients.watches.remove(&client) {
            self.deliver(watching.gateway, Input::Unwatch(client).into());
        }
    }

    /// What a live watch shows now.
    pub fn watched(&self, client: ClientId) -> Option<Reply> {
        match &self.clients.watches.get(&client)?.latest {
            Some((_, Outcome::Answered { reply, .. })) => Some(reply.clone()),
            _ => None,
        }
    }

    pub(crate) fn live_watches(&self) -> Vec<(ClientId, Ask)> {
        self.clients.watches.iter().map(|(client, it)| (*client, it.ask.clone())).collect()
    }

    pub(crate) fn on_response(&mut self, client: ClientId, response: Response) {
        let waiting = self.clients.waiting.remove(&client).expect("one response to a request");
        let outcome = match (&response.answer, &waiting.ask) {
            (Ok(answer), Some(ask)) => ask.outcome_of(answer),
            (Err((problem @ (Problem::Unavailable | Problem::Overloaded), outcome)), Some(ask))
                if !waiting.may_fail && !self.may_stay_unknown(ask, *outcome) =>
            {
                let Waiting { gateway, sent, .. } = waiting;
                panic!("{problem:?} at node {gateway}, asked at {sent:?}: {ask:?}")
            }
            (Err((Problem::KeySuperseded, request::Outcome::Unknown)), Some(ask)) => {
                let is_old = |(name, sequence)| self.clients.sequences[&name] > sequence;
                assert!(ask.key.is_some_and(is_old), "nothing superseded {ask:?}");
                self.tally.note("requests superseded");
                Outcome::Unknown
            }
            (Err((Problem::KeyReused, _)), Some(ask)) => panic!("{ask:?} did not reuse its key"),
            (Err((_, request::Outcome::NotApplied)), _) => Outcome::NotApplied,
            _ => Outcome::Unknown,
        };
        let waited = response.answer.is_ok() && self.now - waiting.sent > ms(200);
        if let Some(write) = waiting.ask.as_ref().filter(|ask| waited && !ask.call.is_read_only()) {
            self.clients.revived = Some(write.object.clone());
        }
        self.audit.on_response(client, &response);
        self.tally.add("requests answered", response.answer.is_ok().into());
        self.end(client, waiting, outcome, Some(response));
    }

    /// If a copy of a write without a key is lost, and its stamp is too far off for the owner to
    /// tell a second copy from a repeat, the gateway can do no more.
    fn may_stay_unknown(&self, ask: &Ask, outcome: request::Outcome) -> bool {
        outcome == request::Outcome::Unknown && ask.key.is_none() && self.clock_error() > secs(2)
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

    pub(crate) fn on_update(&mut self, client: ClientId, answer: &Answer) {
        let Some(watching) = self.clients.watches.get_mut(&client) else { return };
        let (ask, outcome) = (watching.ask.clone(), watching.ask.outcome_of(answer));
        let before = watching.latest.replace((answer.version, outcome.clone()));
        assert!(before.is_none_or(|(version, _)| version < answer.version), "a watch went back");
        self.tally.note("watch events");
        self.clients.record(&ask, self.now, self.now, outcome);
    }

    pub(crate) fn drop_clients_of(&mut self, gateway: NodeId) {
        self.clients.watches.retain(|_, watching| watching.gateway != gateway);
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
