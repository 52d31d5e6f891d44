//! `/healthz`: 200 while the node's build is admitted, the node is confirmed and caught up in all its
//! shards, they can commit, and it has loaded the tenants' apps.
//!
//! `/readyz`: 200 while a load balancer should send the node clients.

use roost_core::shard::Unhealthy;

use super::call;
use crate::front::Front;
use crate::reply::Problem;

pub fn check(node: &Front) -> Result<(), Problem> {
    if !node.exec.build.is_admitted() {
        return Err(call::build_pending());
    }
    node.with_node(|core| core.shards().check_health(core.context())).map_err(as_problem)?;
    check_apps(node)
}

pub fn check_ready(node: &Front) -> Result<(), Problem> {
    if *node.clients.stopping.borrow() || node.control.is_drained() {
        return Err(Problem::new(503, "draining", "this node is drained or stopping"));
    }
    if !node.exec.build.is_admitted() {
        return Err(call::build_pending());
    }
    if !node.net.is_informed() {
        return Err(Problem::new(503, "not_confirmed", "this node cannot judge tokens yet"));
    }
    if node.clients.elsewhere.is_named() {
        return Err(Problem::new(503, "limping", "this node is slow, and a neighbour is well"));
    }
    node.with_node(|core| core.shards().check_contact(core.context())).map_err(as_problem)?;
    check_apps(node)
}

fn check_apps(node: &Front) -> Result<(), Problem> {
    let pending = || Problem::new(503, "build_pending", "this node has yet to load an app");
    node.exec.has_had_its_apps().then_some(()).ok_or_else(pending)?;
    let unread =
        || Problem::new(503, "build_pending", "this node has yet to read an app's secrets");
    node.exec.tenant.secrets.has_had_all(&node.folder().glance()).then_some(()).ok_or_else(unread)
}

fn as_problem(why: Unhealthy) -> Problem {
    let code =
        if matches!(why, Unhealthy::ShardStopped) { "shard_stopped" } else { "not_confirmed" };
    Problem::new(503, code, why)
}

/// Probes and scrapes are not calls. If they were counted, a load balancer that watches a node catch
/// up would raise the alert for requests that fail.
pub fn is_probe(path: &str) -> bool {
    matches!(path, "/healthz" | "/readyz" | "/metrics")
}
