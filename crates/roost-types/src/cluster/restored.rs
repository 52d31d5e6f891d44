//! The tenants that an import has restored, and that are not yet back in service.
//!
//! The old cluster went on after its export, and may still be running. So a restored tenant runs no
//! effect until an operator says that it has stopped, and serves no client until its app has reconciled.

use serde::{Deserialize, Serialize};

use super::{ClusterMap, MembershipError};
use crate::bugs::Bug;
use crate::time::Timestamp;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "stage", rename_all = "snake_case")]
pub enum Restored {
    /// No client is served and no effect runs. What the old cluster did after `since` is lost.
    Shut { since: Timestamp },
    /// Effects run, and no client is served.
    Reconciling { since: Timestamp },
    /// Clients are served, and no effect ever runs.
    Rehearsal,
}

impl Restored {
    /// `None` for a rehearsal, which never reconciles.
    pub fn since(self) -> Option<Timestamp> {
        match self {
            Self::Shut { since } | Self::Reconciling { since } => Some(since),
            Self::Rehearsal => None,
        }
    }

    /// What it means, and what an operator should do.
    pub fn advice(self, tenant: &str) -> String {
        let resume = format!("`roost resume --tenant {tenant}`");
        match self {
            Self::Shut { .. } => format!(
                "The tenant `{tenant}` is restored, and serves no client and runs no effect. Once its \
                 import has ended and the old cluster has stopped for good, run {resume}."
            ),
            Self::Reconciling { .. } => format!(
                "The tenant `{tenant}` is restored, and serves no client until its app has \
                 reconciled. If {resume} has failed or was stopped, run it again."
            ),
            Self::Rehearsal => format!(
                "The tenant `{tenant}` is a rehearsal: it serves clients, and never runs an effect. \
                 For a real restore, import the file into a fresh cluster."
            ),
        }
    }
}

impl ClusterMap {
    /// `None` for a tenant that is in service.
    pub fn restored(&self, tenant: &str) -> Option<Restored> {
        self.restored.get(tenant).copied()
    }

    pub fn restored_tenants(&self) -> impl Iterator<Item = (&str, Restored)> {
        self.restored.iter().map(|(tenant, &stage)| (tenant.as_str(), stage))
    }

    /// For a copy that one tenant is shown.
    pub fn hide_restores_of_all_but(&mut self, tenant: &str) {
        self.restored.retain(|name, _| name == tenant);
    }

    /// Whether the tenant's objects may still be coming in.
    pub fn is_shut(&self, tenant: &str) -> bool {
        matches!(self.restored(tenant), Some(Restored::Shut { .. }))
    }

    pub fn refuses_clients(&self, tenant: &str) -> bool {
        matches!(self.restored(tenant), Some(Restored::Shut { .. } | Restored::Reconciling { .. }))
            && !Bug::OpenBeforeReconciled.is_planted()
    }

    pub fn holds_effects(&self, tenant: &str) -> bool {
        matches!(self.restored(tenant), Some(Restored::Shut { .. } | Restored::Rehearsal))
            && !Bug::EffectsBeforeResume.is_planted()
    }

    pub(super) fn set_restored(
        &mut self,
        tenant: &str,
        next: Option<Restored>,
    ) -> Result<(), MembershipError> {
        use Restored::{Reconciling, Rehearsal, Shut};

        let follows = matches!(
            (self.restored(tenant), next),
            (_, Some(Shut { .. }))
                | (Some(Shut { .. }), Some(Reconciling { .. } | Rehearsal))
                | (Some(Reconciling { .. }), None)
        );
        if !follows {
            return Err(MembershipError::RestoreOvertaken(tenant.into()));
        }
        match next {
            Some(stage) => self.restored.insert(tenant.into(), stage),
            None => self.restored.remove(tenant),
        };
        Ok(())
    }
}
