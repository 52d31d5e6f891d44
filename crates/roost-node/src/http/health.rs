//! `/healthz`: 200 while the node's build is admitted, the node is confirmed and caught up in all its
//! shards, and they can commit.

use roost_core::shard::Unhealthy;

use super::call;
use crate::Handle;
use crate::clients::Problem;

pub fn check(node: &Handle) -> Result<(), Problem> {
    if !node.shared().build.is_admitted() {
        return Err(call::build_pending());
    }
    let core = node.shared().core.lock();
    core.shards().check_health(core.context()).map_err(|why| match why {
        Unhealthy::ShardStopped => Problem::new(503, "shard_stopped", why),
        Unhealthy::Failed(_) | Unhealthy::CatchingUp | Unhealthy::Mute => {
            Problem::new(503, "not_confirmed", why)
        }
    })
}

/// Probes and scrapes are not calls. If they were counted, a load balancer that watches a node catch
/// up would raise the alert for requests that fail.
pub fn is_probe(path: &str) -> bool {
    matches!(path, "/healthz" | "/metrics")
}
