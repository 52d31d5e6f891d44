//! A call of an object, whichever way it came: by HTTP, by WebSocket or from an edge handler.

use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use roost_core::ids::{ObjectKey, SiteId, Version};
use roost_core::request::{self, IdempotencyKey, Operation, Outcome, Rank, Request};
use roost_core::time::Instant;
use roost_sdk::limits::IDEMPOTENCY_KEY_BYTES;
use roost_sdk::runtime::{Access, Call, Caller, Claims, Classes, Failure, Priority};

use super::intake::PORTION_BYTES;
use super::repeats;
use crate::clock;
use crate::exec::blocks::{MethodCall, Work};
use crate::front::Front;
use crate::front::client::admission::{Admitted, Knock, Refusal, RetryAfter, Who};
use crate::front::client::call_log::CallName;
pub use crate::front::client::call_log::Ended;
use crate::front::client::token::Grant;
use crate::front::client::{Clients, Place};
use crate::hub::client_threads::this_thread;
use crate::hub::counters::Kind;
use crate::reply::Problem;

/// An object whose class exists.
pub fn object_key(node: &Front, tenant: &str, class: &str, id: &str) -> Result<ObjectKey, Problem> {
    let config = node.folder().glance();
    let is_compiled = node.exec.app().class(class).is_some();
    let exists = match config.is_compiled_in(tenant, class) {
        true => is_compiled,
        false => {
            let release = node.exec.releases.of_object(tenant, class, id);
            release.is_some_and(|it| it.class(class).is_some())
        }
    };
    if !exists {
        let app = config.apps.get(tenant);
        if app.is_some_and(|it| it.closed_by_claims().any(|it| it == class)) {
            let detail =
                format!("a deploy is asking for the name `{class}`, and may yet be refused");
            return Err(Problem::new(503, "unavailable", detail));
        }
        if is_compiled && app.is_some_and(|it| it.names.is_closed && !it.owns(class)) {
            let detail = format!(
                "the class `{class}` is compiled in, and such classes are closed to this tenant: \
                 `roost tenant set {tenant} --compiled-in yes` opens them"
            );
            return Err(Problem::new(403, "forbidden", detail));
        }
        let missing = Problem::new(404, "no_such_class", format!("there is no class {class:.64?}"));
        return Err(unless_another_build_has(node, (tenant, class), None, missing));
    }
    ObjectKey::new(tenant, class, id).map_err(|why| Problem::new(400, "bad_id", why))
}

/// Whether the method is read-only, if clients can call it at all.
pub fn is_read_only(node: &Front, object: &ObjectKey, method: &str) -> Result<bool, Problem> {
    let (app, class) = (node.exec.app_of(object), object.class());
    let found = app.class(class).and_then(|class| class.method(method));
    let found = found.filter(|method| method.access != Access::Internal);
    found.map(|method| method.read_only).ok_or_else(|| {
        let detail = format!("{class} has no method {method:.64?}");
        let missing = Problem::new(404, "no_such_method", detail);
        unless_another_build_has(node, (object.tenant(), class), Some(method), missing)
    })
}

/// Clients do not retry a 404, so a class or method that another build has gets a retryable error.
fn unless_another_build_has(
    node: &Front,
    (tenant, class): (&str, &str),
    method: Option<&str>,
    missing: Problem,
) -> Problem {
    if !node.exec.build.is_admitted() {
        return build_pending();
    }
    let config = node.folder().config();
    let recorded = config.shapes.class(class).filter(|_| config.is_compiled_in(tenant, class));
    let is_recorded =
        recorded.is_some_and(|it| method.is_none_or(|of| it.methods.contains_key(of)));
    if is_recorded || node.exec.lacks_deploy(tenant) { old_build(&missing.detail) } else { missing }
}

/// `lack` says what is wrong with the request, as far as this node's build knows.
pub fn old_build(lack: &str) -> Problem {
    let detail = format!("in this node's build {lack}, but another build has it");
    Problem::new(503, "old_build", detail)
}

pub fn build_pending() -> Problem {
    Problem::new(503, "build_pending", "the cluster has not yet admitted this node's build")
}

/// Refuses at the gateway what the owner would refuse. Copies and watches rely on it, since they
/// give one answer to many callers.
pub fn authorize(
    node: &Front,
    object: &ObjectKey,
    call: &Call,
    asker: (&Caller, &Claims),
) -> Result<(), Problem> {
    if !matches!(asker.0, Caller::User(_)) {
        return Ok(());
    }
    let (app, class) = (node.exec.app_of(object), object.class());
    let is_newer = || {
        node.exec.lacks_deploy(object.tenant()) || app.gaps().may_be_for_newer_build(class, call)
    };
    app.authorize(class, object.id(), call, asker).map_err(|failure| match failure {
        Failure::BadArguments(_) if is_newer() => old_build("the method lacks such an argument"),
        Failure::Forbidden(_)
            if node.exec.lacks_deploy(object.tenant())
                && node.exec.app().class(class).is_none() =>
        {
            old_build("the user lacks the right")
        }
        failure => failure.into(),
    })
}

/// Makes the checks that depend on the app's code, and says whether the call goes as a read.
pub fn admit(
    node: &Front,
    object: &ObjectKey,
    call: &Call,
    asker: (&Caller, &Claims),
    is_keyed: bool,
) -> Result<bool, Problem> {
    let read_only = is_read_only(node, object, &call.method);
    match read_only.and_then(|it| authorize(node, object, call, asker).map(|()| it)) {
        Err(problem) if is_keyed && repeats::may_recall_past(&problem, asker.0) => Ok(true),
        checked => checked,
    }
}

pub fn require_unblocked(node: &Front, work: &impl Work) -> Result<(), Problem> {
    node.exec.blocks.find(work).map_or(Ok(()), |_| Err(request::Problem::Blocked.into()))
}

/// Refuses a blocked call at its gateway. One with a key is left to the owner, which may have its
/// first answer.
fn refuse_if_blocked(node: &Front, request: &Request) -> Result<(), Problem> {
    let Some(call) = request.operation.call().filter(|_| request.key.is_none()) else {
        return Ok(());
    };
    require_unblocked(node, &MethodCall(&request.object, call, &request.caller))
}

pub fn idempotency_key(
    text: Option<String>,
    sequence: Option<u64>,
) -> Result<Option<IdempotencyKey>, Problem> {
    match text.map(|text| IdempotencyKey { text, sequence: sequence.unwrap_or(0) }) {
        Some(key)
            if !key.trimmed_name().is_empty() && key.name().len() <= IDEMPOTENCY_KEY_BYTES =>
        {
            Ok(Some(key))
        }
        Some(_) => {
            let detail = format!("a key has 1 to {IDEMPOTENCY_KEY_BYTES} bytes");
            Err(Problem::new(400, "bad_key", detail))
        }
        None if sequence.is_some() => Err(Problem::new(400, "bad_key", "a sequence needs a key")),
        None => Ok(None),
    }
}

/// `snapshot` is the least version, if a copy may answer. A write ignores it.
pub fn operation(call: Call, read_only: bool, snapshot: Option<Version>) -> Operation {
    match (read_only, snapshot) {
        (false, _) => Operation::Write(call),
        (true, None) => Operation::Read(call),
        (true, Some(min_version)) => Operation::SnapshotRead { call, min_version },
    }
}

/// Whether the value of `Roost-Read` asks for a snapshot.
pub fn wants_snapshot(read: Option<&str>) -> Result<bool, Problem> {
    match read {
        None => Ok(false),
        Some(read) if read.eq_ignore_ascii_case("linearizable") => Ok(false),
        Some(read) if read.eq_ignore_ascii_case("snapshot") => Ok(true),
        Some(_) => Err(Problem::new(400, "bad_read", "a read is `snapshot` or `linearizable`")),
    }
}

/// A fresh id whose object is born in this site.
pub fn mint_id(node: &Front) -> String {
    let map = node.map();
    format!("{:032x}@{}", roost_process::random::random(), map.site_of(node.me()).name)
}

/// Asks the door whether a call of so many bytes is let in, before those are read.
pub fn ask(
    node: &Front,
    from: &Place,
    grant: &Grant,
    (object, method): (&ObjectKey, &str),
    bytes: usize,
) -> Result<Rank, Problem> {
    let (who, priority) = (grant.identity.who(), priority_of(node, object, method, grant.asker()));
    // A large call is late through its own upload.
    let in_intake = if bytes > PORTION_BYTES { Duration::ZERO } else { from.standing_wait() };
    let call = Some((object, method));
    knock(node, &Knock { who, call, priority, connection: from.number(), in_intake })
}

/// As [`ask`], for a request to a route.
pub fn ask_for_route(
    node: &Front,
    from: &Place,
    who: Who<'_>,
    priority: Priority,
) -> Result<Rank, Problem> {
    let (connection, in_intake) = (from.number(), from.standing_wait());
    knock(node, &Knock { who, call: None, priority, connection, in_intake })
}

/// A caller with no right to a method has none to its high priority.
pub fn priority_of(
    node: &Front,
    object: &ObjectKey,
    method: &str,
    asker: (&Caller, &Claims),
) -> Priority {
    let (app, class) = (node.exec.app_of(object), object.class());
    let declared = app.class(class).and_then(|class| class.method(method)).map(|it| it.priority);
    let has_right = || app.authorize_unread(class, object.id(), method, asker).is_ok();
    declared.filter(|&it| it != Priority::High || has_right()).unwrap_or_default()
}

fn knock(node: &Front, knock: &Knock<'_>) -> Result<Rank, Problem> {
    let beside_it = |sample| node.client_threads.spawn_on(this_thread().unwrap_or(0), sample);
    node.clients.admission.ask(clock::instant(), knock, beside_it).map_err(|refusal| {
        let (class, method) =
            knock.call.map_or(("", ""), |(object, method)| (object.class(), method));
        refuse(node, &CallName::plain(class, method), refusal)
    })
}

/// Sends a request that the door has let in. `from` is its client's connection.
pub fn send(
    node: &Front,
    from: Option<&Place>,
    request: Request,
) -> Result<impl Future<Output = Ended> + use<>, Problem> {
    send_after(node, from, request, Duration::ZERO)
}

/// As [`send`], for a request that the node has held up. That counts against its 5 s.
pub fn send_after(
    node: &Front,
    from: Option<&Place>,
    mut request: Request,
    held_up: Duration,
) -> Result<impl Future<Output = Ended> + use<>, Problem> {
    let waited = held_up + from.map_or(Duration::ZERO, Place::standing_wait);
    if from.is_some() && request.has_shared_key() {
        // Its token bears the name of trusted calls.
        let asker = request.caller.clone();
        request.scope_key_to(Some(&asker));
    }
    let is_keyed_read = request.key.is_some() && !request.operation.writes();
    Ok(match request.operation.call().filter(|_| is_keyed_read).cloned() {
        Some(call) => {
            let since = clock::instant() - waited;
            repeats::send(node.clone(), from.cloned(), (request, since), call).boxed().left_future()
        }
        None => send_as_it_is(node, from, request, waited)?.right_future(),
    })
}

/// The future keeps little of an untraced request, since a node holds one for each call in flight.
pub(super) fn send_as_it_is(
    node: &Front,
    from: Option<&Place>,
    request: Request,
    waited: Duration,
) -> Result<impl Future<Output = Ended> + use<>, Problem> {
    let kind = match request.operation {
        Operation::Read(_) => Some(Kind::Read),
        Operation::SnapshotRead { .. } => Some(Kind::SnapshotRead),
        Operation::Write(_) | Operation::Delete | Operation::DeleteForImport => Some(Kind::Write),
        _ => None,
    };
    refuse_if_blocked(node, &request)?;
    let started = clock::instant();
    let Clients { calls, admission, .. } = &node.clients;
    let (node, name) = (node.clone(), CallName::of(&request));
    let Some(share) = calls.take() else {
        // The same key may have been sent before.
        let outcome = if request.key.is_some() { Outcome::Unknown } else { Outcome::NotApplied };
        return Err(refuse(&node, &name, Refusal::Busy(RetryAfter::SOON)).with_outcome(outcome));
    };
    let held = (share, from.map(Place::busy));
    let admitted = admission.admitted(&request, from.map(Place::number));
    Ok(node.exec.call(request, started - waited).map(move |response| {
        drop(held);
        let took = clock::instant() - started;
        kind.inspect(|&kind| node.metrics.count_call(kind, took));
        let (owner, timing) = (response.owner, response.timing);
        if let (Some(Kind::Read | Kind::Write), Some(owner)) = (kind, owner) {
            node.metrics.sample_delay(|| took.saturating_sub(round_trip(&node, owner)));
        }
        let result = result_of(&node, started + took, &admitted, response);
        let ended = Ended { result, owner, timing, took };
        // An operator's order, such as a move, is slow by nature and reports for itself.
        kind.inspect(|_| node.clients.log.on_ended(&name, &ended));
        ended
    }))
}

fn result_of(
    node: &Front,
    now: Instant,
    call: &Admitted,
    response: request::Response,
) -> Result<(Bytes, Version), Problem> {
    let admission = &node.clients.admission;
    let Err((request::Problem::Overloaded, outcome)) = response.answer else {
        let result = Problem::check(response);
        admission.on_served(now, call, result.is_ok());
        return result;
    };
    let is_busy = this_thread().is_some() && node.inbox.is_full(now);
    Err(problem_of(node, admission.on_shed(now, call, is_busy)).with_outcome(outcome))
}

fn round_trip(node: &Front, to: SiteId) -> Duration {
    let map = &node.folder().glance().map;
    if map.has_site(to) { map.rtt(map.node(node.me()).site, to) } else { Duration::ZERO }
}

fn refuse(node: &Front, name: &CallName, refusal: Refusal) -> Problem {
    node.metrics.calls_refused.add(1);
    let problem = problem_of(node, refusal);
    node.clients.log.on_refused(name, &problem);
    problem
}

fn problem_of(node: &Front, refusal: Refusal) -> Problem {
    match refusal {
        Refusal::Busy(RetryAfter(seconds)) => {
            let detail = "this node has more calls than it can take";
            let neighbour = node.clients.admission.neighbours.pick(clock::instant(), || {
                // A full driver holds the core for most of the time, and a later refusal asks again.
                let (calm, config) = (node.core.try_lock()?.on_door_full(), node.folder().glance());
                let known = calm.into_iter().filter(|&it| config.map.has_node(it));
                Some(known.map(|it| config.addresses_of(it).url.clone()).collect())
            });
            Problem::new(429, "gateway_busy", detail).with_retry_after(seconds).naming(neighbour)
        }
        Refusal::Swamped(RetryAfter(seconds)) => Problem::overloaded().with_retry_after(seconds),
    }
}
