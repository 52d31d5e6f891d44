//! How far each tenant's restore has come. Commands and nodes go by this one state.
//!
//! The map has only what owners and gateways need: whether clients are served and effects run. The rest
//! follows from the list of changes, so that 0.5.0 can record all of it too.

use roost_core::cluster::{MapChange, Restored};
use roost_core::owner::backup::FileId;

use super::{ClusterConfig, ConfigChange, ImportOutcome, ImportedFile};

#[derive(Clone, Debug, PartialEq)]
pub enum Restore {
    /// It is shut, and no import into it has begun.
    Empty,
    /// It is shut, and lacks some of these files. What becomes of their other tenants changes nothing here.
    Filling(Vec<ImportedFile>),
    /// It is shut, and has all of each file.
    Whole,
    Reconciling,
    Rehearsal,
}

impl ClusterConfig {
    /// `None` for a tenant that is in service.
    pub fn restore_of(&self, tenant: &str) -> Option<Restore> {
        Some(match self.map.restored(tenant)? {
            Restored::Reconciling { .. } => Restore::Reconciling,
            Restored::Rehearsal => Restore::Rehearsal,
            Restored::Shut { .. } => {
                let files = self.imports_since_shutting(tenant);
                let lacking = files.iter().filter(|it| !self.has_imported_all_of(it.id));
                match Vec::from_iter(lacking.map(|&it| it.clone())) {
                    _ if files.is_empty() => Restore::Empty,
                    lacking if lacking.is_empty() => Restore::Whole,
                    lacking => Restore::Filling(lacking),
                }
            }
        })
    }

    /// What the tenant's state means, and what an operator should do.
    pub fn advice_on_restore(&self, tenant: &str) -> Option<String> {
        let lack = match self.restore_of(tenant)? {
            Restore::Empty => "nothing has been imported into it".to_owned(),
            Restore::Filling(files) => format!("it lacks some of the export of {}", files[0].began),
            _ => return Some(self.map.restored(tenant)?.advice(tenant)),
        };
        Some(format!(
            "The tenant `{tenant}` is shut for a restore, and {lack}. If `roost import` has failed or \
             was stopped, run it again."
        ))
    }

    /// Whether the tenant is shut, and lacks some of this file.
    pub fn is_filling(&self, tenant: &str, file: FileId) -> bool {
        matches!(self.restore_of(tenant), Some(Restore::Filling(all)) if all.iter().any(|it| it.id == file))
    }

    /// Whether the tenant is shut, and an import may have brought it objects of this class since.
    pub fn may_have_restored(&self, tenant: &str, class: &str) -> bool {
        self.imports_since_shutting(tenant).iter().any(|it| it.covers(tenant, class))
    }

    /// Whether the tenant has been resumed since an import of this file into it began.
    pub fn was_resumed_after(&self, tenant: &str, file: FileId) -> bool {
        let begins = |change: &ConfigChange| matches!(change, ConfigChange::BeginImport(it) if it.id == file && it.tenants.contains(tenant));
        let changes = self.changes_after(0);
        let since = changes.iter().rposition(begins).map_or(&[][..], |it| &changes[it..]);
        since
            .iter()
            .any(|it| matches!(stage_in(it, tenant), Some(Some(Restored::Reconciling { .. }))))
    }

    /// The shut tenants that lacked some of their file at any time since there were that many changes.
    pub fn unfinished_since(&self, changes: usize) -> Vec<&String> {
        let has_ended = |file: FileId| {
            let end = ConfigChange::EndImport { file, outcome: ImportOutcome::AllIn };
            self.changes_after(changes).contains(&end)
        };
        let is_unfinished = |tenant: &&String| {
            matches!(self.restore_of(tenant), Some(Restore::Empty | Restore::Filling(_)))
                || self.changes_after(0).iter().any(|change| {
                    matches!(change, ConfigChange::BeginImport(it) if it.tenants.contains(*tenant) && has_ended(it.id))
                }) && self.has_ever_shut(tenant)
        };
        self.tenants.keys().filter(is_unfinished).collect()
    }

    pub fn has_ever_shut(&self, tenant: &str) -> bool {
        self.changes_after(0).iter().any(|it| stage_in(it, tenant).is_some())
    }

    /// Whether any import has come to its end here, or any tenant has been shut for one.
    pub fn has_had_restore(&self) -> bool {
        self.changes_after(0).iter().any(|change| {
            matches!(
                change,
                ConfigChange::EndImport { outcome: ImportOutcome::AllIn, .. }
                    | ConfigChange::Map(MapChange::Restore { .. })
            )
        })
    }

    /// Empty unless it is shut. An unfinished file counts until another takes its place.
    fn imports_since_shutting(&self, tenant: &str) -> Vec<&ImportedFile> {
        let (mut files, mut is_shut) = (Vec::<&ImportedFile>::new(), false);
        for change in self.changes_after(0) {
            if let Some(stage) = stage_in(change, tenant) {
                is_shut = matches!(stage, Some(Restored::Shut { .. }));
                files.retain(|_| is_shut);
            }
            match change {
                ConfigChange::BeginImport(file) if is_shut && file.tenants.contains(tenant) => {
                    files.retain(|it| !it.overlaps(file) || self.has_imported_all_of(it.id));
                    files.push(file);
                }
                ConfigChange::EndImport { file, outcome: ImportOutcome::NothingIn } => {
                    files.retain(|it| it.id != *file);
                }
                _ => {}
            }
        }
        files
    }
}

/// The stage that the change gives to the tenant, if it gives one.
fn stage_in(change: &ConfigChange, tenant: &str) -> Option<Option<Restored>> {
    match change {
        ConfigChange::Map(MapChange::Restore { tenant: its, stage }) if its == tenant => {
            Some(*stage)
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use roost_core::time::Timestamp;

    use super::*;
    use crate::cluster::tests::founding;

    fn set_stage(config: &mut ClusterConfig, tenant: &str, stage: Option<Restored>) {
        config
            .apply(ConfigChange::Map(MapChange::Restore { tenant: tenant.into(), stage }))
            .unwrap();
    }

    fn end(config: &mut ClusterConfig, file: &ImportedFile, outcome: ImportOutcome) {
        config.apply(ConfigChange::EndImport { file: file.id, outcome }).unwrap();
    }

    #[test]
    fn a_tenant_is_whole_only_once_all_that_was_begun_since_its_shutting_is_in() {
        let (mut config, since) = (founding(), Timestamp(1));
        let tenants = ["north", "south"].map(String::from).into();
        let file = ImportedFile { id: FileId(1), began: String::new(), tenants, only_class: None };
        for tenant in &file.tenants {
            set_stage(&mut config, tenant, Some(Restored::Shut { since }));
            assert_eq!(config.restore_of(tenant), Some(Restore::Empty));
        }
        config.apply(ConfigChange::BeginImport(file.clone())).unwrap();
        end(&mut config, &file, ImportOutcome::Abandoned);
        set_stage(&mut config, "north", Some(Restored::Reconciling { since }));
        assert_eq!(config.restore_of("south"), Some(Restore::Filling(vec![file.clone()])));
        assert_eq!(
            ["north", "south"].map(|it| config.was_resumed_after(it, file.id)),
            [true, false]
        );

        end(&mut config, &file, ImportOutcome::AllIn);
        assert_eq!(config.restore_of("south"), Some(Restore::Whole));
        for stage in [Some(Restored::Reconciling { since }), None, Some(Restored::Shut { since })] {
            set_stage(&mut config, "south", stage);
        }
        assert_eq!(config.restore_of("south"), Some(Restore::Empty));
    }
}
