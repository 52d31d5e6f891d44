//! Who is calling, and whether they have used up their share.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use http::Method;
use parking_lot::Mutex;
use roost_config::{DEFAULT_TENANT, Mode};
use roost_core::time::Instant;
use roost_sdk::runtime::Caller;

use super::head::Head;
use super::{health, objects, visitors};
use crate::clock;
use crate::control::catch_up::catch_up;
use crate::front::Front;
use crate::front::client::label::Label;
use crate::front::client::rate::Rates;
use crate::front::client::token::{BAD_TOKEN, Grant, Identity, UNKNOWN_KEY};
use crate::reply::{Name, Problem};

/// A node that starts meets its peers within some milliseconds, if they are up.
const INFORMED_WITHIN: Duration = Duration::from_secs(1);
const INFORMED_POLL: Duration = Duration::from_millis(5);

/// These describe the node and the cluster, which an operator must see even on a node that is alone.
const DESCRIPTIONS: [&str; 3] = ["/v1/cluster", "/v1/admin/node", "/v1/admin/charter"];

/// Holds a request whose answer depends on keys or settings, until the node can know that it has the
/// cluster's latest.
pub async fn until_informed(node: &Front, request: &Head) -> Result<(), Problem> {
    let only_asks = request.method == Method::GET && DESCRIPTIONS.contains(&request.path());
    let depends = token_in(request).is_some()
        || request.path().starts_with(objects::CALLS)
        || [Name::Origin, Name::ForwardedFor].into_iter().any(|it| request.headers.has(it));
    // A probe needs no token, so one that it brings anyway must not hold it up.
    if only_asks || health::is_probe(request.path()) || !depends {
        return Ok(());
    }
    until_heard(node).await
}

/// As [`until_informed`], for any request and in an open cluster too.
pub async fn until_heard(node: &Front) -> Result<(), Problem> {
    let informed = async {
        while !node.net.has_heard_from_peers() {
            tokio::time::sleep(INFORMED_POLL).await;
        }
    };
    let detail = "this node has just started, and has yet to hear from its peers";
    let informed = tokio::time::timeout(INFORMED_WITHIN, informed).await;
    informed.map_err(|_| Problem::new(503, "unavailable", detail))
}

/// `None` if the request needs a token and has none.
pub fn identify(node: &Front, request: &Head) -> Result<Option<Grant>, Problem> {
    let (gate, config) = (&node.clients.gate, node.folder().glance());
    let open = || node.is_open().then(|| gate.open.here().clone());
    let token = token_in(request).filter(|_| config.mode != Mode::TestBed);
    let Some(token) = token else { return Ok(open()) };
    if token.starts_with(visitors::TOKEN_PREFIX) {
        return Ok(None);
    }
    let (keys, now) = ((&**config, &node.control.key_sets), clock::wall());
    let grant = gate.tokens.here().lock().verified(keys, token, now)?;
    // Every command sends one. Under `roost dev` it has the same rights as none, and is the same caller.
    if node.is_open() && grant.identity.is_admin && grant.identity.tenant == DEFAULT_TENANT {
        return Ok(open());
    }
    grant.check(&config, now).map(|()| Some(grant))
}

/// Whether a token that was refused was never meant for this cluster, as a webhook's own secret is not.
/// Of a JWT, a node can say so only once it [has looked](look_for_key): a key may just have been added.
pub fn has_foreign_token(node: &Front, request: &Head, has_looked: bool) -> bool {
    let label = token_in(request).and_then(Label::of);
    label.is_none_or(|it| has_looked && !it.is_for(&node.folder().glance()))
}

/// Whether news of keys could overturn the refusal of a request's token.
pub fn may_lack_key(request: &Head, refusal: &Problem) -> bool {
    [UNKNOWN_KEY, BAD_TOKEN].contains(&&*refusal.code)
        && token_in(request).and_then(Label::of).is_some()
}

/// Waits for that news: of the configuration, and of its key sets. A key may have come under an id that
/// this node knows, or once knew, so no id spares it the wait.
pub async fn look_for_key(node: &Front, request: &Head, refusal: &Problem) -> Result<(), Problem> {
    let Some(label) = token_in(request).and_then(Label::of) else { return Ok(()) };
    let changes = node.folder().glance().change_count();
    let is_for_a_set = refusal.code == UNKNOWN_KEY;
    if !is_for_a_set && !catch_up(&node.control).await {
        let detail = "no key that this node knows admits the token, and it cannot tell whether one has been added";
        return Err(Problem::new(503, UNKNOWN_KEY, detail));
    }
    let config = node.folder().config();
    if is_for_a_set || config.change_count() != changes {
        let sets = label.signers(&config).unwrap_or_default().sets;
        join_all(sets.into_iter().map(|set| node.control.key_sets.look_again(set))).await;
    }
    Ok(())
}

pub fn token_in(request: &Head) -> Option<&str> {
    let in_header = request.ascii(Name::Authorization).and_then(|value| {
        let (scheme, token) = value.split_once(' ')?;
        scheme.eq_ignore_ascii_case("bearer").then_some(token.trim())
    });
    // For `EventSource` and `WebSocket`, to which browsers let no header be added.
    let in_query = || request.query()?.split('&').find_map(|it| it.strip_prefix("access_token="));
    in_header.or_else(in_query)
}

pub fn require_server(identity: &Identity) -> Result<(), Problem> {
    match identity.caller {
        Caller::Server(_) => Ok(()),
        _ => Err(Problem::new(403, "forbidden", "this request needs a server's token")),
    }
}

pub fn require_admin(identity: &Identity) -> Result<(), Problem> {
    let refusal = || Problem::new(403, "forbidden", "this request needs an admin token");
    identity.is_admin.then_some(()).ok_or_else(refusal)
}

/// A restored tenant serves no client until `roost resume` has succeeded.
pub fn require_open(node: &Front, tenant: &str) -> Result<(), Problem> {
    if node.lags_behind_import() {
        return Err(Problem::new(
            503,
            "unavailable",
            "this node has yet to save news of an import",
        ));
    }
    let map = &node.folder().glance().map;
    let shut = map.restored(tenant).filter(|_| map.refuses_clients(tenant));
    shut.map_or(Ok(()), |stage| Err(Problem::new(503, "restored", stage.advice(tenant))))
}

/// Counts one request against the caller's rate and the tenant's quota.
pub fn charge(node: &Front, identity: &Arc<Identity>) -> Result<(), Problem> {
    if is_unlimited(node, identity) {
        return Ok(());
    }
    let (gate, now) = (&node.clients.gate, clock::instant());
    let rate = rate_of(node, identity);
    if !gate.callers_like(identity).lock().admit(identity, rate, now) {
        let detail = format!("{} may make {rate} requests a second", in_words(identity));
        return Err(Problem::new(429, "rate_limited", detail));
    }
    let quotas = if identity.address.is_some() { &gate.tenants_visitors } else { &gate.tenants };
    charge_quota(node, quotas, &identity.tenant, now)
}

/// Counts a request with no token to one of the tenant's routes. Its address has no limit of its own,
/// since webhooks come from a few, at any rate.
pub fn charge_routes_visitor(node: &Front, tenant: &str) -> Result<(), Problem> {
    charge_quota(node, &node.clients.gate.routes_visitors, tenant, clock::instant())
}

fn charge_quota(
    node: &Front,
    quotas: &Mutex<Rates<String>>,
    tenant: &str,
    now: Instant,
) -> Result<(), Problem> {
    let config = node.folder().glance();
    let Some((tenant, quota)) = config.tenants.get_key_value(tenant) else { return Ok(()) };
    match quota.requests_per_second {
        Some(quota) if !quotas.lock().admit(tenant, quota, now) => {
            let detail = format!("the tenant may make {quota} requests a second at each node");
            Err(Problem::new(429, "over_quota", detail))
        }
        _ => Ok(()),
    }
}

/// Undoes one [`charge`].
pub fn refund(node: &Front, identity: &Arc<Identity>) {
    let gate = &node.clients.gate;
    gate.callers_like(identity).lock().refund(identity, rate_of(node, identity));
    if let Some(quota) = quota_of(node, identity) {
        gate.tenants.lock().refund(&identity.tenant, quota);
    }
}

/// On an open node, all who bring no token are one server.
fn is_unlimited(node: &Front, identity: &Identity) -> bool {
    node.is_open() && matches!(identity.caller, Caller::Server(_))
}

fn in_words(identity: &Identity) -> &'static str {
    if identity.address.is_some() { "an address with no token" } else { "a caller" }
}

fn rate_of(node: &Front, identity: &Identity) -> u32 {
    let limits = &node.folder().settings.limits;
    let of_visitor = identity.address.and(limits.visitor_requests_per_second);
    match identity.caller {
        Caller::User(_) => of_visitor.unwrap_or(limits.user_requests_per_second),
        _ => limits.server_requests_per_second,
    }
}

fn quota_of(node: &Front, identity: &Identity) -> Option<u32> {
    node.folder().glance().tenants.get(&identity.tenant)?.requests_per_second
}

/// Anyone may ask to join, and only the cluster's ledger can tell a good join token.
pub fn charge_join(node: &Front) -> Result<(), Problem> {
    const JOINS_PER_SECOND: u32 = 20;
    let admitted = node.clients.gate.joins.lock().admit(&(), JOINS_PER_SECOND, clock::instant());
    let detail = || format!("a node takes {JOINS_PER_SECOND} requests to join a second");
    admitted.then_some(()).ok_or_else(|| Problem::new(429, "rate_limited", detail()))
}

/// One of a caller's watches, until it is dropped.
pub struct WatchPermit(pub Front, pub Arc<Identity>);

impl WatchPermit {
    pub fn take(node: &Front, identity: &Arc<Identity>) -> Result<Self, Problem> {
        let limits = &node.folder().settings.limits;
        let of_visitor = identity.address.and(limits.visitor_watches);
        let limit = match identity.caller {
            _ if is_unlimited(node, identity) => usize::MAX,
            Caller::User(_) => of_visitor.unwrap_or(limits.user_watches),
            _ => limits.server_watches,
        };
        let mut watches = node.clients.gate.watches.lock();
        if watches.get(identity).copied().unwrap_or(0) >= limit {
            let detail = format!("{} may have {limit} watches", in_words(identity));
            return Err(Problem::new(429, "too_many_watches", detail));
        }
        *watches.entry(Arc::clone(identity)).or_default() += 1;
        Ok(Self(node.clone(), Arc::clone(identity)))
    }
}

impl Drop for WatchPermit {
    fn drop(&mut self) {
        let mut watches = self.0.clients.gate.watches.lock();
        let held = watches.get_mut(&self.1).expect("counted when taken");
        *held -= 1;
        if *held == 0 {
            watches.remove(&self.1);
        }
    }
}
