//! Who is calling, and whether they have used up their share.

use std::sync::Arc;
use std::time::Duration;

use http::Method;
use roost_sdk::runtime::Caller;

use super::head::Head;
use super::health;
use crate::clock;
use crate::front::Front;
use crate::front::client::token::{Grant, Identity};
use crate::reply::{Name, Problem};

/// A node that starts meets its peers within some milliseconds, if they are up.
const INFORMED_WITHIN: Duration = Duration::from_secs(1);
const INFORMED_POLL: Duration = Duration::from_millis(5);

/// These describe the node and the cluster, which an operator must see even on a node that is alone.
const DESCRIPTIONS: [&str; 3] = ["/v1/cluster", "/v1/admin/node", "/v1/admin/charter"];

/// Holds a request with a token until the node can know whether its key has been removed.
pub async fn until_informed(node: &Front, request: &Head) -> Result<(), Problem> {
    let only_asks = request.method == Method::GET && DESCRIPTIONS.contains(&request.path());
    // A probe needs no token, so one that it brings anyway must not hold it up.
    if only_asks || health::is_probe(request.path()) || token_in(request).is_none() {
        return Ok(());
    }
    let informed = async {
        while !node.net.is_informed() {
            tokio::time::sleep(INFORMED_POLL).await;
        }
    };
    let detail = "this node has just started, and has yet to hear from its peers";
    let informed = tokio::time::timeout(INFORMED_WITHIN, informed).await;
    informed.map_err(|_| Problem::new(503, "unavailable", detail))
}

/// `None` if the request needs a token and has none.
pub fn identify(node: &Front, request: &Head) -> Result<Option<Grant>, Problem> {
    let gate = &node.clients.gate;
    if node.is_open() {
        return Ok(Some(gate.open.here().clone()));
    }
    let Some(token) = token_in(request) else { return Ok(None) };
    gate.tokens.here().lock().grant(&node.folder().glance(), token, clock::wall()).map(Some)
}

fn token_in(request: &Head) -> Option<&str> {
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
    if node.is_open() {
        return Ok(());
    }
    let (gate, now) = (&node.clients.gate, clock::instant());
    let rate = rate_of(node, identity);
    if !gate.callers_like(identity).lock().admit(identity, rate, now) {
        let detail = format!("a caller may make {rate} requests a second");
        return Err(Problem::new(429, "rate_limited", detail));
    }
    match quota_of(node, identity) {
        Some(quota) if !gate.tenants.lock().admit(&identity.tenant, quota, now) => {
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

fn rate_of(node: &Front, identity: &Identity) -> u32 {
    let limits = &node.folder().settings.limits;
    match identity.caller {
        Caller::User(_) => limits.user_requests_per_second,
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
        let limit = match identity.caller {
            // On an open node, all who bring no token are one caller.
            Caller::Server(_) if node.is_open() => usize::MAX,
            Caller::User(_) => limits.user_watches,
            _ => limits.server_watches,
        };
        let mut watches = node.clients.gate.watches.lock();
        if watches.get(identity).copied().unwrap_or(0) >= limit {
            let detail = format!("a caller may have {limit} watches");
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
