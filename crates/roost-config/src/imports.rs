//! The imports that have begun and are unfinished, as the list of changes tells.
//!
//! An import replaces what an unfinished one left only at the ids that its own file names. So it must
//! not begin beside one that it overlaps, or the cluster would hold parts of two cuts.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use roost_core::cluster::{MapChange, Restored};
use roost_core::owner::backup::FileId;
use serde::{Deserialize, Serialize};

use super::{AppChange, ClusterConfig, ConfigChange};

/// An export, and the ids that its import may fill.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ImportedFile {
    pub id: FileId,
    /// The time of its cut, by which an operator can find it.
    pub began: String,
    /// Those with objects in it, and any other that is shut for it.
    pub tenants: BTreeSet<String>,
    pub only_class: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ImportOutcome {
    AllIn,
    /// Some objects are in and others were left out, so the import is still unfinished. Only
    /// release 0.2.0 recorded this, and its cluster may have been live.
    PartlyIn,
    NothingIn,
    /// The operator lets another export join whatever it has left.
    Abandoned,
}

impl ImportedFile {
    /// Whether such objects must be absent when its import begins.
    pub fn covers(&self, tenant: &str, class: &str) -> bool {
        self.tenants.contains(tenant) && self.only_class.as_ref().is_none_or(|only| only == class)
    }

    pub(super) fn overlaps(&self, other: &Self) -> bool {
        let classes = self.only_class.as_ref().zip(other.only_class.as_ref());
        !self.tenants.is_disjoint(&other.tenants) && classes.is_none_or(|(a, b)| a == b)
    }
}

impl ClusterConfig {
    /// The other files that overlap this one, and whose import is running, was stopped, or brought
    /// only some of their objects.
    pub fn unfinished_imports_beside(&self, file: &ImportedFile) -> Vec<ImportedFile> {
        self.unfinished_imports()
            .filter(|it| it.id != file.id && it.overlaps(file))
            .cloned()
            .collect()
    }

    pub fn unfinished_imports_into(&self, tenant: &str) -> Vec<ImportedFile> {
        self.unfinished_imports().filter(|it| it.tenants.contains(tenant)).cloned().collect()
    }

    /// Without those that have been removed.
    pub fn restored_tenants(&self) -> impl Iterator<Item = (&str, Restored)> {
        self.map.restored_tenants().filter(|(name, _)| self.tenants.contains_key(*name))
    }

    /// A tenant is shut from before all that a whole file brings until after its last object.
    pub(super) fn check_restore(&self, change: &ConfigChange) -> Result<()> {
        match change {
            ConfigChange::BeginImport(file) if file.only_class.is_none() => {
                let is_shut =
                    |it: &String| matches!(self.map.restored(it), Some(Restored::Shut { .. }));
                ensure!(
                    file.tenants.iter().all(is_shut),
                    "the file's tenants are not shut: run this release's `roost import` again"
                );
            }
            ConfigChange::App { change: AppChange::Deploy(deploy), .. } => ensure!(
                !deploy.precedes_import,
                "the app would serve before its objects are in: use this release's `roost import`"
            ),
            ConfigChange::Map(MapChange::Restore { tenant, stage }) => {
                ensure!(
                    matches!(stage, Some(Restored::Shut { .. }))
                        || self.unfinished_imports_into(tenant).is_empty(),
                    "an import into `{tenant}` has not ended"
                );
            }
            _ => {}
        }
        Ok(())
    }

    fn unfinished_imports(&self) -> impl Iterator<Item = &ImportedFile> {
        let mut unfinished = BTreeMap::new();
        for change in self.changes_after(0) {
            match change {
                ConfigChange::BeginImport(begun) => unfinished.insert(begun.id.0, begun),
                ConfigChange::EndImport { outcome: ImportOutcome::PartlyIn, .. } => None,
                ConfigChange::EndImport { file, .. } => unfinished.remove(&file.0),
                _ => None,
            };
        }
        // A second run of a file may begin just as the first ends.
        unfinished.retain(|_, it| !self.has_imported_all_of(it.id));
        unfinished.into_values()
    }

    /// Whether the file found the cluster fresh, and its import has yet to end.
    pub fn is_importing(&self, id: FileId) -> bool {
        let is_open = self.changes_after(0).iter().rev().find_map(|change| match change {
            ConfigChange::BeginImport(begun) if begun.id == id => Some(true),
            ConfigChange::EndImport { file, .. } if *file == id => Some(false),
            // Release 0.2.0 began imports in live clusters too.
            ConfigChange::Map(MapChange::RaiseWireVersion(..=6)) => Some(false),
            _ => None,
        });
        is_open == Some(true)
    }

    /// Whether another file that overlaps this one has begun, after that many changes.
    pub fn has_begun_import_beside(&self, file: &ImportedFile, after: usize) -> bool {
        self.changes_after(after).iter().any(|change| {
            matches!(change, ConfigChange::BeginImport(it) if it.id != file.id && it.overlaps(file))
        })
    }

    pub fn has_begun_import(&self, file: &ImportedFile) -> bool {
        self.has_made(&ConfigChange::BeginImport(file.clone()))
    }

    /// If so, another run of the file brings nothing in.
    pub fn has_imported_all_of(&self, file: FileId) -> bool {
        self.has_made(&ConfigChange::EndImport { file, outcome: ImportOutcome::AllIn })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_of_other_tenants_or_other_classes_do_not_overlap() {
        let file = |tenants: &[&str], class: Option<&str>| ImportedFile {
            id: FileId(0),
            began: String::new(),
            tenants: tenants.iter().map(|&it| it.into()).collect(),
            only_class: class.map(Into::into),
        };
        let halls = file(&["north", "south"], Some("hall"));
        assert!(halls.overlaps(&file(&["south"], None)) && halls.overlaps(&halls));
        assert!(!halls.overlaps(&file(&["west"], None)));
        assert!(!halls.overlaps(&file(&["south"], Some("cart"))));
    }
}
