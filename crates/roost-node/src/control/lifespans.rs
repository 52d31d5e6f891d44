//! Tells the core once every node runs a build with this one's `expire_after` for each class.
//!
//! Each node keeps its own spans in the ledger, and reads the others'. It reads on once they are the
//! same, since a deploy that is tried and taken back ends in a new agreement.

use std::time::Duration;

use roost_core::cluster::{ClusterMap, NodeState};
use roost_core::ids::NodeId;
use roost_core::io::{Agreement, Input, Lifespans};
use roost_core::time::Timestamp;
use roost_sdk::Class;
use tokio::time::sleep;

use super::ledger::{self, SpanCensus};
use super::release_files::StoredFile;
use super::secrets::Vault;
use crate::control::Control;
use crate::reply::Problem;

const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
const PAUSE_ONCE_AGREED: Duration = Duration::from_secs(20);

/// For a build that has been admitted.
pub async fn announce_agreements(node: Control) {
    // A node of 0.2.0 lacks these classes, and must still agree with one that has the same app.
    let newer = [StoredFile::NAME, Vault::NAME];
    let spans = Lifespans::of(node.exec.app().classes().filter(|it| !newer.contains(&it.name)));
    let text = serde_json::to_string(&spans).expect("its keys are strings");
    let (mut pause, mut announced) = (FIRST_PAUSE, None);
    loop {
        if let Ok(Some(at)) = agreed_since(&node, &text).await {
            if announced.replace(at) != Some(at) {
                node.input(Input::Deployed(Agreement { spans: spans.clone(), at }));
            }
            sleep(PAUSE_ONCE_AGREED).await;
        }
        sleep(pause.mul_f32(0.5 + fastrand::f32())).await;
        pause = LONGEST_PAUSE.min(2 * pause);
    }
}

/// `None` unless every node that may own an object has these spans.
async fn agreed_since(node: &Control, spans: &str) -> Result<Option<Timestamp>, Problem> {
    let map = node.map();
    let is_gone = |id| map.node_ids().any(|it| it == id) && map.node(id).state == NodeState::Gone;
    let mut census = ledger::span_census(node, spans).await?;
    // A node that was removed has changed too, or what it wrote would keep its span.
    let gone = census.lacking.iter().map(|&id| NodeId(id)).filter(|&id| is_gone(id));
    let me = Some(node.me()).filter(|me| !census.having.contains(&me.0));
    let changed = Vec::from_iter(me.into_iter().chain(gone.filter(|_| all_have(&map, &census))));
    for &id in &changed {
        ledger::set_lifespans(node, id, spans).await?;
    }
    if !changed.is_empty() {
        census = ledger::span_census(node, spans).await?;
    }
    Ok(all_have(&map, &census).then_some(census.since))
}

fn all_have(map: &ClusterMap, census: &SpanCensus) -> bool {
    let may_own = |&id: &_| map.node(id).state != NodeState::Gone && map.may_hold_data(id);
    map.node_ids().filter(may_own).all(|id| census.having.contains(&id.0))
}
