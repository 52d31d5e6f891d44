//! What outlasts a tenant's removal: its quota, since its timers go on, and the refusal of its tokens.

use super::{ClusterConfig, ConfigChange, Quota};

impl ClusterConfig {
    /// A tenant that has been removed keeps its last.
    pub fn quota_of(&self, tenant: &str) -> Quota {
        let last = || {
            self.changes_after(0).iter().rev().find_map(|change| match change {
                ConfigChange::SetTenant { name, quota, .. } if name == tenant => Some(quota),
                _ => None,
            })
        };
        self.tenants.get(tenant).or_else(last).cloned().unwrap_or_default()
    }

    /// For commands on a tenant's objects, which outlast its removal.
    pub fn require_tenant_ever(&self, name: &str) -> anyhow::Result<()> {
        match self.has_made(&ConfigChange::RemoveTenant(name.into())) {
            true => Ok(()),
            false => self.require_tenant(name),
        }
    }

    /// Whether to add the tenant now would make the tokens from before its removal good again.
    pub fn would_revive_tokens(&self, name: &str) -> bool {
        let last = self.changes_after(0).iter().rev().find_map(|change| match change {
            ConfigChange::RemoveTenant(tenant) if tenant == name => Some(true),
            ConfigChange::VoidTokens { tenant, .. } if tenant == name => Some(false),
            _ => None,
        });
        last == Some(true) && !self.tenants.contains_key(name)
    }
}
