//! Whether a node's calls get through to other sites, for `roost status` and the console.
//!
//! Shards stay within a metro, so every one of them can be whole while metros are cut apart.

use std::time::Duration;

use futures_util::future::join_all;
use roost_config::SYSTEM_TENANT;
use roost_core::ids::ObjectKey;
use roost_sdk::Class;
use tokio::time::timeout;

use crate::control::Control;
use crate::control::catalog::inspect;
use crate::control::ledger::Ledger;

/// Time for a new link and a detour, and less than a gateway waits.
pub const REACH_TIMEOUT: Duration = Duration::from_millis(3500);

/// Those of the named sites from which no answer comes. It asks as a client would, so a cut that
/// calls can go round does not count.
pub(super) async fn unreached(node: &Control, sites: Vec<String>) -> Vec<String> {
    let map = node.map();
    let asked = map.sites.iter().filter(|site| sites.contains(&site.name));
    let probes = asked.map(async |site| {
        // Its registrar is in that site, and answers that it does not exist.
        let object = ObjectKey::new(SYSTEM_TENANT, Ledger::NAME, &format!("probe@{}", site.name));
        let answer = timeout(REACH_TIMEOUT, inspect(node, object.ok()?)).await;
        let is_reached = answer.is_ok_and(|it| it.err().is_none_or(|why| why.status != 503));
        (!is_reached).then(|| site.name.clone())
    });
    join_all(probes).await.into_iter().flatten().collect()
}
