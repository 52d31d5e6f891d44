//! Tells the core once every node runs a build with this one's `expire_after` for each class.
//!
//! Each node keeps its own spans in the ledger, and reads the others' until they are the same.

use std::time::Duration;

use roost_core::cluster::NodeState;
use roost_core::io::{Input, Lifespans};
use tokio::time::sleep;

use super::ledger;
use crate::Handle;
use crate::clients::Problem;

const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);

/// For a build that has been admitted.
pub async fn await_agreement(node: Handle) {
    // The last release has no such record.
    let mut configs = node.folder().configs();
    if configs.wait_for(|config| config.map.wire_5_in_force()).await.is_err() {
        return;
    }
    let spans = Lifespans::of(node.app().classes());
    let text = serde_json::to_string(&spans).expect("its keys are strings");
    let mut pause = FIRST_PAUSE;
    while !all_have(&node, &text).await.unwrap_or(false) {
        sleep(pause.mul_f32(0.5 + fastrand::f32())).await;
        pause = LONGEST_PAUSE.min(2 * pause);
    }
    node.input(Input::Deployed(spans));
}

async fn all_have(node: &Handle, spans: &str) -> Result<bool, Problem> {
    let mut having = ledger::nodes_with_lifespans(node, spans).await?;
    if !having.contains(&node.me()) {
        ledger::set_lifespans(node, spans).await?;
        having.push(node.me());
    }
    let map = node.map();
    let may_own = |&id: &_| map.node(id).state != NodeState::Gone && map.may_hold_data(id);
    Ok(map.node_ids().filter(may_own).all(|id| having.contains(&id)))
}
