//! The rules that hold for a change as it is proposed, and not as it is applied.
//!
//! A node must apply all that an earlier release has recorded, so a rule that is newer than its kind of
//! change belongs here. The ledger takes a change only right after those that it was checked against.

use anyhow::{Result, bail, ensure};
use roost_core::cluster::MapChange;

use super::class_names::belongs_to_nodes;
use super::{AppChange, ClusterConfig, ConfigChange, TenantApp, TokenSource};

impl ClusterConfig {
    /// The configuration as a new change would leave it. Fails if the cluster must not record it.
    pub fn with_proposal(&self, change: &ConfigChange) -> Result<Self> {
        self.check_restore(change)?;
        if let ConfigChange::AddTokenKey(key) = change {
            TokenSource::of_key(key).iter().try_for_each(|it| self.check_new_source(it))?;
        }
        let mut next = self.clone();
        next.apply(change.clone())?;
        match change {
            ConfigChange::RecordDeploy(build) => self.shapes.check_proposed(build)?,
            ConfigChange::App { tenant, change } => {
                self.check_app_change(tenant, change, &next.apps[tenant])?
            }
            ConfigChange::Map(MapChange::RaiseWireVersion(_)) => {
                let keys = self.token_keys.iter().filter(|key| self.awaits_review(key));
                let ids = Vec::from_iter(keys.map(|key| &key.id));
                ensure!(
                    ids.is_empty(),
                    "say first whether each of the keys {ids:?} signs for servers, with \
                     `roost key set ID --servers yes` or `no`"
                )
            }
            // It would still be applied as the skipped releases applied it.
            ConfigChange::SetTenant { name, .. }
                if self.map.has_skipped_0_5() && !self.tenants.contains_key(name) =>
            {
                bail!("a new tenant must wait for `roost finish-upgrade`")
            }
            ConfigChange::Set(setting) => setting.check()?,
            ConfigChange::AddKeySet(set) => self.check_new_key_set(set)?,
            ConfigChange::SetTenant { name, .. } => ensure!(
                !self.would_revive_tokens(name),
                "`{name}` was removed, and its old tokens would work again: use this release's `roost tenant set`"
            ),
            _ => {}
        }
        Ok(next)
    }

    fn check_app_change(&self, tenant: &str, change: &AppChange, next: &TenantApp) -> Result<()> {
        let app = self.apps.get(tenant);
        for class in next.shapes.all_class_names() {
            let is_free = self.shapes.stored_class(class).is_none();
            ensure!(is_free || app.is_some_and(|it| it.may_take(class)), belongs_to_nodes(class));
        }
        if let (Some(app), AppChange::Deploy(deploy)) = (app, change)
            && let Some(build) = &deploy.description
        {
            for (name, class) in build.manifest.classes.iter().filter(|_| deploy.percent < 100) {
                ensure!(
                    app.shapes.stored_class(name).is_none_or(|it| it.schema >= class.schema),
                    "it raises the schema of `{name}`, and objects that have migrated cannot go \
                     back: deploy it without --share"
                );
            }
            app.shapes.check_proposed(build)?;
        }
        Ok(())
    }
}
