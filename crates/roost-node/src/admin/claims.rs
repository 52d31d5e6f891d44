//! Gives up the claims to class names that a command has left behind, as when it was killed.
//!
//! That is safe at any moment, since each later step of the command holds only if no other change of the app
//! has come before it.

use std::time::Duration;

use roost_sdk::runtime::DeployNumber;
use tokio::time::sleep;

use super::upkeep::propose_after;
use crate::Handle;
use crate::config::{AppChange, ConfigChange};

/// After the app's last change. A command that needs longer asks again.
pub const CLAIM_LASTS: Duration = Duration::from_secs(20);

pub(super) async fn end_abandoned(node: Handle) {
    let (mut configs, mut seen) = (node.folder().configs(), DeployNumber::NONE);
    loop {
        let config = configs.borrow_and_update().clone();
        for (tenant, app) in &config.apps {
            if app.deploy > seen && app.closed_by_claims().next().is_some() {
                tokio::spawn(end_unless_renewed(node.clone(), tenant.clone(), app.deploy));
            }
        }
        seen = config.latest_deploy();
        if configs.changed().await.is_err() {
            return;
        }
    }
}

async fn end_unless_renewed(node: Handle, tenant: String, after: DeployNumber) {
    loop {
        // Spread out, since every node does this and one is enough.
        sleep(CLAIM_LASTS.mul_f32(1.0 + fastrand::f32() / 2.0)).await;
        let config = node.folder().config();
        let Some(app) = config.apps.get(&tenant).filter(|it| it.deploy == after) else { return };
        let classes = app.closed_by_claims().cloned().collect();
        let change = AppChange::Claim { after, classes, claim: None };
        propose_after(&node, &config, ConfigChange::App { tenant: tenant.clone(), change }).await;
    }
}
