//! Decides whether a node may read a data folder. It changes nothing in it.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use roost_config::ClusterConfig;
use roost_core::codec::DISK_FORMAT;
use roost_core::ids::NodeId;

use super::folder::{DiskError, Folder, format_for};
use super::label::{Label, Owner};

/// The node that wants a folder.
#[derive(Clone, Debug)]
pub struct Claim {
    pub owner: Owner,
    /// The disk format that the node may write.
    pub format: u16,
}

impl Claim {
    pub fn of(config: &ClusterConfig, node: NodeId) -> Self {
        let name = config.map.node(node).name.clone();
        let owner = Owner { cluster: config.id.clone(), node, name };
        Self { owner, format: format_for(&config.map) }
    }
}

/// Returns the label that the log has or is to get. An error [that is damage](super::folder::is_damage)
/// means that the data is to be set aside.
pub(super) fn admit(folder: &Folder, claim: &Claim) -> Result<Label, DiskError> {
    let labels = [folder.log(), folder.store()].map(|part| Label::read(&part));
    // Even damaged data is left alone if it is known to be another's.
    for Label { format, owner, .. } in labels.iter().flatten().flatten() {
        let path = folder.path().to_owned();
        if *format > DISK_FORMAT {
            return Err(DiskError::UnknownFormat { path, found: (*format).into() });
        }
        if *owner != claim.owner {
            let (found, wanted) = (owner.to_string(), claim.owner.to_string());
            return Err(DiskError::Foreign { path, found, wanted });
        }
    }
    let is_trusted = folder.is_vouched_for().map_err(|cause| folder.error(cause))?;
    let check = || {
        let [log, store] = labels;
        let (log, store) = (log?, store?);
        let has_data = has_files(&folder.log())? || has_files(&folder.store())?;
        let data = log.as_ref().or(store.as_ref()).map(|label| label.data);
        // A mark that names other data was left by the empty disk that this data has replaced.
        if let Some(mark) = folder.condemnation()?
            && (mark.data.is_none() || mark.data == data || !has_data)
        {
            return damage(&mark.reason);
        }
        folder.check_format()?;
        match (log, store) {
            (Some(log), Some(store)) if log.data == store.data => Ok(Some(log)),
            (Some(_), Some(_)) => damage("the log and the store do not belong together"),
            (None, Some(_)) => damage("the log is missing"),
            // The log is labelled first, so a crash may have come between the two.
            (Some(log), None) if is_trusted || is_unused(&log, folder)? => Ok(Some(log)),
            (Some(_), None) => damage("the store is missing"),
            (None, None) => Ok((is_trusted || !has_data).then(|| Label::new(claim.owner.clone()))),
        }
    };
    check().map_err(|cause| folder.error(cause))?.ok_or_else(|| DiskError::Unlabelled {
        path: folder.path().to_owned(),
        name: claim.owner.name.clone(),
    })
}

fn is_unused(log: &Label, folder: &Folder) -> io::Result<bool> {
    Ok(log.segments == 0 && !has_files(&folder.store())?)
}

fn damage<T>(reason: &str) -> io::Result<T> {
    Err(io::Error::new(ErrorKind::InvalidData, reason))
}

/// Leaves out drafts, which a crash may leave in a folder that is otherwise new.
fn has_files(folder: &Path) -> io::Result<bool> {
    let entries = match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
        entries => entries?,
    };
    for entry in entries {
        let path = entry?.path();
        let is_draft = path.extension().is_some_and(|it| it == "new");
        let is_used = if path.is_dir() { has_files(&path)? } else { !is_draft };
        if is_used {
            return Ok(true);
        }
    }
    Ok(false)
}
