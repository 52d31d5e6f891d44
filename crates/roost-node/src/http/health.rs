//! `/healthz`: 200 while the node's build is admitted, the node is confirmed and caught up in all its
//! shards, and they can commit.
//!
//! `/readyz`: 200 while a load balancer should send the node clients.

use roost_core::shard::Unhealthy;

use super::call;
use crate::Handle;
use crate::client::Problem;

pub fn check(node: &Handle) -> Result<(), Problem> {
    if !node.shared().build.is_admitted() {
        return Err(call::build_pending());
    }
    let core = node.shared().core.lock();
    core.shards().check_health(core.context()).map_err(as_problem)
}

pub fn check_ready(node: &Handle) -> Result<(), Problem> {
    let shared = node.shared();
    if *shared.clients.stopping.borrow() || !shared.drains.lock().is_empty() {
        return Err(Problem::new(503, "draining", "this node is drained or stopping"));
    }
    if !shared.build.is_admitted() {
        return Err(call::build_pending());
    }
    if !node.is_informed() {
        return Err(Problem::new(503, "not_confirmed", "this node cannot judge tokens yet"));
    }
    let core = shared.core.lock();
    core.shards().check_contact(core.context()).map_err(as_problem)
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
