//! The rules that hold for a change as it is proposed, and not as it is applied.
//!
//! A node must apply all that an earlier release has recorded, so a rule that is newer than its kind of
//! change belongs here. The ledger takes a change only right after those that it was checked against.

use anyhow::{Result, ensure};

use super::{AppChange, ClusterConfig, ConfigChange};

impl ClusterConfig {
    /// The configuration as a new change would leave it. Fails if the cluster must not record it.
    pub fn with_proposal(&self, change: &ConfigChange) -> Result<Self> {
        let mut next = self.clone();
        next.apply(change.clone())?;
        match change {
            ConfigChange::RecordDeploy(build) => self.shapes.check_rise(build)?,
            ConfigChange::App { tenant, change } => self.check_app_change(tenant, change)?,
            _ => {}
        }
        Ok(next)
    }

    fn check_app_change(&self, tenant: &str, change: &AppChange) -> Result<()> {
        let has_spans = match change {
            AppChange::Deploy(deploy) => !deploy.ends.is_empty(),
            other => matches!(other, AppChange::ImportSpans(_)),
        };
        ensure!(
            !has_spans || self.map.wire_7_in_force(),
            "a first or a shorter `expireAfter` must wait for `roost finish-upgrade`"
        );
        if let (Some(app), AppChange::Deploy(deploy)) = (self.apps.get(tenant), change) {
            deploy.description.iter().try_for_each(|it| app.shapes.check_rise(it))?;
        }
        Ok(())
    }
}
