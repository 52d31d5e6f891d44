//! Gives up the claims to class names that a command has left behind, as when it was killed.
//!
//! That is safe at any moment, since each later step of the command holds only if no other change of the app
//! has come before it.

use std::time::Duration;

use roost_config::{AppChange, ClusterConfig, ConfigChange};
use tokio::time::sleep;

use super::upkeep::propose_after;
use crate::control::Control;

/// After its last step. A command that needs longer asks again.
pub const CLAIM_LASTS: Duration = Duration::from_secs(20);

pub(super) async fn end_abandoned(node: Control) {
    let (mut configs, mut seen) = (node.folder().configs(), 0);
    loop {
        let config = configs.borrow_and_update().clone();
        for (tenant, app) in &config.apps {
            if app.closed_by_claims().next().is_some() && has_step_after(&config, tenant, seen) {
                tokio::spawn(end_unless_renewed(
                    node.clone(),
                    tenant.clone(),
                    config.change_count(),
                ));
            }
        }
        seen = config.change_count();
        if configs.changed().await.is_err() {
            return;
        }
    }
}

/// Whether a step of one of the tenant's claims follows that many changes.
fn has_step_after(config: &ClusterConfig, tenant: &str, changes: usize) -> bool {
    config.changes_after(changes).iter().any(|it| {
        matches!(it, ConfigChange::App { tenant: of, change: AppChange::Claim { .. } } if of == tenant)
    })
}

async fn end_unless_renewed(node: Control, tenant: String, changes: usize) {
    loop {
        // Spread out, since every node does this and one is enough.
        sleep(CLAIM_LASTS.mul_f32(1.0 + fastrand::f32() / 2.0)).await;
        let config = node.folder().config();
        let Some(app) = config.apps.get(&tenant) else { return };
        let classes = Vec::from_iter(app.closed_by_claims().cloned());
        if classes.is_empty() || has_step_after(&config, &tenant, changes) {
            return;
        }
        let change = AppChange::Claim { after: app.deploy, classes, claim: None };
        propose_after(&node, &config, ConfigChange::App { tenant: tenant.clone(), change }).await;
    }
}
