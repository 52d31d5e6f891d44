//! A route keeps what its request asked for: its key, its choice of stale reads and its stamp.
//!
//! Clients send the checker's calls through generated routes, and repeat them, while clocks differ,
//! objects move and a node crashes. The checker judges what they were told, and every cut of the backup
//! must have each client's writes in order.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::task::Poll;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, poll_fn};
use roost_backup::Moment;
use roost_check::{History, Limits, Mode, Outcome};
use roost_core::ids::{NodeId, ObjectKey, Version};
use roost_core::io::ClientId;
use roost_core::request::{Answer, IdempotencyKey, Operation, Request};
use roost_core::time::Timestamp;
use roost_sdk::edge::{self, Edge, ObjectCall, Objects, Problem, Response, Route};
use roost_sdk::http::{self, StatusCode};
use roost_sdk::runtime::{self, Address};
use roost_sdk::shape::Gaps;
use roost_sdk::{App, Caller};
use roost_sim::{
    Ask, Class, ContinuousBackup, Dice, Object, Seed, Sim, Tally, calls, ms, plain_request,
    run_seeds, secs,
};
use serde_json::Value;

const SEEDS: u64 = 8;
const CLASSES: [Class; 4] = [Class::Register, Class::Log, Class::Chat, Class::Cart];
const SITES: [&str; 4] = ["nyc1", "nyc2", "lon1", "lon2"];
const TRAFFIC_MS: u32 = 2_500;

/// What a gateway gets wrong, in the tests of this test.
#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    ExcusesUnkeyedWrites,
    TakesCopiesUnasked,
}

/// What a handler says of its write.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Style {
    RequestKey,
    OwnKey,
    EachTime,
    Nothing,
}

#[derive(Clone)]
struct Generated {
    object: Object,
    style: Style,
}

fn generate(dice: &mut Dice) -> Vec<Generated> {
    let object = |nth: usize| {
        Object::new(CLASSES[nth % CLASSES.len()], &format!("o{nth}@{}", dice.pick(&SITES)))
    };
    let objects = Vec::from_iter((0..6).map(object));
    let route = |_| {
        let object = dice.pick(&objects);
        // The checker allows a call to apply twice only if it writes no value of its own.
        let last = if object.class == Class::Cart { Style::EachTime } else { Style::RequestKey };
        Generated {
            style: dice.pick(&[Style::RequestKey, Style::OwnKey, Style::Nothing, last]),
            object,
        }
    };
    (0..16).map(route).collect()
}

async fn handle(edge: Edge, routes: Arc<Vec<Generated>>) -> Result<Response, Problem> {
    let Generated { object, style } = &routes[edge.parameter("nth").parse::<usize>().unwrap()];
    let to = Address { class: object.class.name().into(), id: object.key.id().into() };
    let (method, args) = (edge.parameter("method").into(), edge.request().body().clone());
    let call = edge.call_untyped::<Value>(to, runtime::Call { method, args }).snapshot();
    let call = match (style, edge.request().headers().get("idempotency-key")) {
        (Style::RequestKey, _) => call.request_key(),
        (Style::OwnKey, Some(key)) => call.key(format!("own/{}", key.to_str().unwrap())),
        (Style::EachTime, _) => call.each_time(),
        _ => call,
    };
    Ok(edge::json(&call.await?))
}

/// A gateway's side of one request, whose handler makes one call.
struct Gateway {
    writes: bool,
    asked: Mutex<Option<ObjectCall>>,
    ended: Arc<Mutex<Option<Result<Bytes, Problem>>>>,
}

impl Objects for Gateway {
    fn call(&self, call: ObjectCall) -> BoxFuture<'static, Result<Bytes, Problem>> {
        *self.asked.lock().unwrap() = Some(call);
        let ended = Arc::clone(&self.ended);
        poll_fn(move |_| ended.lock().unwrap().take().map_or(Poll::Pending, Poll::Ready)).boxed()
    }

    fn writes(&self, _: &ObjectCall) -> bool {
        self.writes
    }

    fn mint_id(&self) -> String {
        unreachable!("no handler mints an id")
    }

    fn gaps(&self) -> Arc<Gaps> {
        Arc::default()
    }
}

/// How a client shows what it has been told.
#[derive(Clone, Copy, PartialEq)]
enum Habit {
    KeepsItsGateway,
    Stamps,
    /// Its stamps are ahead by this many milliseconds. It must spoil no other's order.
    Overstamps(u64),
}

struct Client {
    habit: Habit,
    gateway: NodeId,
    told: Timestamp,
    /// The highest version of each object that it has been shown.
    seen: BTreeMap<ObjectKey, Version>,
    wish: Option<Wish>,
    sent: Option<Sent>,
}

/// One request, of which there may be several copies.
struct Wish {
    route: usize,
    ask: Ask,
    copies_left: u32,
    seen_before: BTreeMap<ObjectKey, Version>,
}

struct Sent {
    id: ClientId,
    at: u64,
    gateway: Arc<Gateway>,
    response: BoxFuture<'static, Response>,
}

/// A write, and what its client had been shown before it sent that.
struct Ordered {
    write: (ObjectKey, Version),
    after: BTreeMap<ObjectKey, Version>,
}

struct Story {
    sim: Sim,
    dice: Dice,
    flaw: Option<Flaw>,
    app: App,
    routes: Arc<Vec<Generated>>,
    last_value: u32,
    history: History,
    orders: Vec<Ordered>,
    tally: Tally,
}

impl Story {
    fn wish(&mut self, client: &Client) -> Wish {
        let Self { dice, routes, last_value, .. } = self;
        let route = dice.usize(..routes.len());
        let object = &routes[route].object;
        *last_value += 1;
        let (ask, copies_left) = match dice.u8(..10) {
            0..1 => (Ask::new(object, calls::read(object.class, dice)).snapshot(), 1),
            1..4 => (Ask::new(object, calls::read(object.class, dice)), 1),
            kind => {
                let ask = Ask::new(object, calls::write(object.class, (*last_value).into(), dice));
                if kind < 6 { (ask, 1) } else { (ask.keyed(*last_value), dice.u32(1..4)) }
            }
        };
        Wish { route, ask, copies_left, seen_before: client.seen.clone() }
    }

    fn send(&mut self, client: &mut Client) {
        let wish = client.wish.take().unwrap_or_else(|| self.wish(client));
        let Wish { route, ask, .. } = &wish;
        if client.habit != Habit::KeepsItsGateway {
            client.gateway = self.dice.pick(&Vec::from_iter(self.sim.nodes()));
        }
        let mut request = http::Request::post(format!("/{route}/{}", ask.call.method().unwrap()));
        let hides_key = self.flaw == Some(Flaw::ExcusesUnkeyedWrites)
            && self.routes[*route].style == Style::Nothing;
        if let Some((key, _)) = ask.key.filter(|_| !hides_key) {
            request = request.header("idempotency-key", key);
        }
        if ask.mode == Mode::Snapshot || self.flaw == Some(Flaw::TakesCopiesUnasked) {
            request = request.header("roost-read", "snapshot");
        }
        let (writes, (asked, ended)) = (!ask.call.is_read_only(), Default::default());
        let gateway = Arc::new(Gateway { writes, asked, ended });
        let (request, caller) = (request.body(ask.call.args().into()), Caller::Server("s".into()));
        let mut response = self.app.serve(request.unwrap(), Some(caller), gateway.clone());
        if let Some(refusal) = (&mut response).now_or_never() {
            assert_eq!(
                (refusal.status().as_u16(), self.routes[*route].style),
                (500, Style::Nothing)
            );
            assert!(ask.key.is_some() && gateway.asked.lock().unwrap().is_none());
            return self.tally.note("unkeyed writes refused");
        }
        let call = gateway.asked.lock().unwrap().take().expect("the handler waits for its call");
        let client_stamp = match client.habit {
            Habit::KeepsItsGateway => None,
            Habit::Stamps => Some(client.told),
            Habit::Overstamps(ahead) => Some(self.sim.true_time() + ms(ahead)),
        };
        let request = Request { client_stamp, ..request_for(&ask.object.key, call, writes) };
        let (id, at) = (self.sim.begin_request(client.gateway, request), self.micros());
        (client.wish, client.sent) = (Some(wish), Some(Sent { id, at, gateway, response }));
    }

    fn on_end(&mut self, client: &mut Client, sent: Sent, answer: Option<Answer>) {
        let mut wish = client.wish.take().expect("it has sent one");
        let lost = || Problem::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", "");
        let result = answer.clone().ok_or_else(lost).and_then(|it| Ok(it.result?));
        *sent.gateway.ended.lock().unwrap() = Some(result);
        let response = sent.response.now_or_never().expect("the handler has its answer");
        let is_success = response.status().is_success();
        let Wish { ask, route, .. } = &wish;
        let outcome = answer.as_ref().map_or(Outcome::Unknown, |it| ask.outcome_of(it));
        let key = ask.key.filter(|_| self.routes[*route].style != Style::EachTime);
        let operation = roost_check::Operation {
            call: ask.call.clone(),
            mode: ask.mode,
            session: None,
            key: key.map(|(name, _)| name.into()),
            sent: sent.at,
            ended: self.micros(),
            outcome,
        };
        self.history.record(ask.object.class, ask.object.key.id(), operation);

        match (self.sim.core(client.gateway), answer) {
            (Some(gateway), Some(Answer { version, .. })) => {
                let cx = gateway.context();
                client.told = client.told.max(cx.stamp.told_at(cx.now.wall));
                let seen = client.seen.entry(ask.object.key.clone()).or_default();
                *seen = version.max(*seen);
                // A `remove` may find nothing to change, and so share another write's version.
                let has_written =
                    is_success && sent.gateway.writes && ask.call.method() != Some("remove");
                if has_written && !matches!(client.habit, Habit::Overstamps(_)) {
                    let write = (ask.object.key.clone(), version);
                    self.orders.push(Ordered { write, after: wish.seen_before.clone() });
                }
            }
            _ => self.tally.note("requests lost"),
        }
        wish.copies_left -= 1;
        self.tally.add("requests repeated", (wish.copies_left > 0).into());
        client.wish = (wish.copies_left > 0).then_some(wish);
    }

    fn step(&mut self, client: &mut Client, may_send: bool) {
        match client.sent.take() {
            Some(sent) => match self.sim.poll(sent.id) {
                Some(ended) => self.on_end(client, sent, ended.and_then(|it| it.answer.ok())),
                None => client.sent = Some(sent),
            },
            None if may_send => self.send(client),
            None => {}
        }
    }

    fn micros(&self) -> u64 {
        self.sim.now().as_micros() as u64
    }
}

fn request_for(object: &ObjectKey, asked: ObjectCall, writes: bool) -> Request {
    let ObjectCall { call, idempotency_key, snapshot, .. } = asked;
    let key = idempotency_key.filter(|_| writes).map(|text| IdempotencyKey { text, sequence: 0 });
    let operation = match (writes, snapshot) {
        (true, _) => Operation::Write(call),
        (false, true) => Operation::SnapshotRead { call, min_version: Version(0) },
        (false, false) => Operation::Read(call),
    };
    Request { key, ..plain_request(object, operation) }
}

type Cut = BTreeMap<ObjectKey, Version>;

/// Versions only rise, so halving each span whose ends differ finds every cut within it.
fn each_cut_between(
    cut_at: &impl Fn(u64) -> Cut,
    (from, first): (u64, &Cut),
    (to, last): (u64, &Cut),
    judge: &mut impl FnMut(&Cut),
) {
    if first != last && to - from == 1 {
        judge(last);
    } else if first != last {
        let middle = from.midpoint(to);
        let cut = cut_at(middle);
        each_cut_between(cut_at, (from, first), (middle, &cut), judge);
        each_cut_between(cut_at, (middle, &cut), (to, last), judge);
    }
}

fn judge_cuts(story: &mut Story, backup: &ContinuousBackup) {
    let Story { sim, orders, tally, .. } = story;
    let cut_at = |at| {
        let objects = backup.export(sim, Moment(at)).unwrap().objects;
        Cut::from_iter(objects.into_iter().map(|(object, pages)| (object, pages[0].version)))
    };
    let mut judge = |cut: &Cut| {
        let has = |object, version| cut.get(object).copied().unwrap_or_default() >= version;
        for Ordered { write, after } in orders.iter().filter(|it| has(&it.write.0, it.write.1)) {
            let lacked = after.iter().find(|&(object, &version)| !has(object, version));
            assert!(lacked.is_none(), "a cut has {write:?} without {lacked:?}");
        }
        tally.note("cuts judged");
    };
    for window in backup.windows() {
        let (from, to) = (window.from.0, window.to.0);
        each_cut_between(&cut_at, (from, &cut_at(from)), (to, &cut_at(to)), &mut judge);
    }
}

fn tell(seed: Seed, flaw: Option<Flaw>) -> Tally {
    let (mut sim, mut dice, mut backup) =
        (Sim::new(seed), Dice::new(seed), ContinuousBackup::default());
    let nodes = Vec::from_iter(sim.nodes());
    nodes.iter().for_each(|&node| sim.step_clock(node, dice.pick(&[-100, -30, 0, 30, 100])));
    sim.run_for(secs(3));
    backup.catch_up(&mut sim);

    let routes = Arc::new(generate(&mut dice));
    let known = Arc::clone(&routes);
    let app = App::new()
        .with_route(Route::post("/{nth}/{method}"), move |edge| handle(edge, Arc::clone(&known)));
    let liars = [dice.u64(200..700), 5_000].map(Habit::Overstamps);
    let habits = [[Habit::KeepsItsGateway; 3], [Habit::Stamps; 3]].concat().into_iter();
    let habits = habits.chain(liars.into_iter().filter(|_| seed.0 % 2 == 1));
    let mut clients = Vec::from_iter(habits.map(|habit| {
        let (gateway, told, seen) = (dice.pick(&nodes), Timestamp(0), BTreeMap::new());
        Client { habit, gateway, told, seen, wish: None, sent: None }
    }));
    let (victim, crashes_at) = (dice.pick(&nodes), dice.u32(..TRAFFIC_MS));
    let (history, orders, tally) = Default::default();
    let mut story = Story { sim, dice, flaw, app, routes, last_value: 10, history, orders, tally };

    for now_ms in 0.. {
        let may_send = now_ms < TRAFFIC_MS;
        clients.iter_mut().for_each(|client| story.step(client, may_send));
        let Story { sim, dice, routes, .. } = &mut story;
        if now_ms == crashes_at {
            sim.kill(victim);
        } else if now_ms == crashes_at + 400 {
            sim.restart(victim);
        } else if now_ms > crashes_at + 400
            && !may_send
            && clients.iter().all(|it| it.sent.is_none())
        {
            break;
        }
        if dice.chance(0.002) {
            let (object, site) = (dice.pick(routes).object, sim.site(dice.pick(&SITES)));
            sim.begin_move(dice.pick(&nodes), &object.key, site);
        }
        if now_ms % 200 == 0 {
            backup.step(sim, 1.0);
        }
        sim.run_for(ms(1));
    }
    let report = roost_check::check(&story.history, Limits::default());
    assert!(report.violations.is_empty(), "the history is wrong: {}", report.violations[0]);
    story.sim.wait_until_healthy();
    backup.catch_up(&mut story.sim);
    judge_cuts(&mut story, &backup);
    story.tally
}

#[test]
fn requests_through_routes_apply_once_never_go_back_and_are_backed_up_in_order() {
    let summary = run_seeds(0..SEEDS, 4, 1, |seed| tell(seed, None));
    assert_eq!(summary.failures, []);
    for event in ["unkeyed writes refused", "requests repeated", "requests lost", "cuts judged"] {
        assert!(summary.tally.get(event) > 0, "no story has any {event}");
    }
}

fn assert_caught(complaint: &str, story: impl Fn(Seed) -> Tally + Sync) {
    let failures = run_seeds(0..SEEDS, 2, 1, story).failures;
    assert!(failures.iter().any(|(_, why)| why.contains(complaint)), "{failures:?}");
}

#[test]
fn a_gateway_that_lets_an_unkeyed_write_pass_is_caught() {
    assert_caught("the history is wrong", |seed| tell(seed, Some(Flaw::ExcusesUnkeyedWrites)));
}

#[test]
fn a_gateway_that_reads_copies_unasked_is_caught() {
    assert_caught("the history is wrong", |seed| tell(seed, Some(Flaw::TakesCopiesUnasked)));
}

#[cfg(debug_assertions)]
#[test]
fn a_node_that_drops_a_clients_or_a_peers_stamp_is_caught() {
    use roost_core::bugs::Bug;
    for bug in [Bug::UnheededClientStamp, Bug::UnstampedPeers] {
        assert_caught("a cut has", |seed| {
            bug.plant();
            tell(seed, None)
        });
    }
}
