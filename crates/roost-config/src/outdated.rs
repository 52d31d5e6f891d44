//! Which changes undo or pass over another, if they were built before it and are recorded after it.

use roost_core::cluster::MapChange;

use super::{BackupChange, ConfigChange};

/// A part of the configuration that commands read, and then change by what they have read.
#[derive(PartialEq)]
enum Subject<'a> {
    Tenant(&'a str),
    /// A tenant's keys and key sets.
    SignIn(&'a str),
    Restore(&'a str),
    Backup,
}

impl ConfigChange {
    /// Whether this has to be built anew, now that `newer` has been recorded.
    pub fn is_outdated_by(&self, newer: &Self) -> bool {
        let holds_anyway = matches!(self, Self::RemoveTenant(_) | Self::Backup(BackupChange::Stop));
        !holds_anyway
            && self != newer
            && self.subject().is_some_and(|it| Some(it) == newer.subject())
    }

    fn subject(&self) -> Option<Subject<'_>> {
        match self {
            Self::SetTenant { name: tenant, .. }
            | Self::RemoveTenant(tenant)
            | Self::VoidTokens { tenant, .. } => Some(Subject::Tenant(tenant)),
            Self::AddTokenKey(key) => key.tenant.as_deref().map(Subject::SignIn),
            Self::AddKeySet(set) => Some(Subject::SignIn(&set.tenant)),
            Self::Map(MapChange::Restore { tenant, .. }) => Some(Subject::Restore(tenant)),
            Self::Backup(_) => Some(Subject::Backup),
            // Built from the sites, the nodes and the authorities, which every command compares.
            Self::Map(_) | Self::AddNode { .. } | Self::SetAuthorities(_) => None,
            // These say only what the operator has said, or are checked or merged as they are recorded.
            Self::RemoveTokenKey(_)
            | Self::LimitTokenKey { .. }
            | Self::RemoveKeySet { .. }
            | Self::VoidCertificates { .. }
            | Self::Set(_)
            | Self::RecordBuild(_)
            | Self::RecordImport(_)
            | Self::RecordDeploy(_)
            | Self::RecordRunning(_)
            | Self::Retire(_)
            | Self::BeginImport(_)
            | Self::EndImport { .. }
            | Self::App { .. } => None,
        }
    }
}
