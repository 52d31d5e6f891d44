//! Keeps a place of `roost each` from outlasting the objects that it was about.

use std::collections::BTreeSet;

use anyhow::Result;
use roost_config::ImportedFile;

use super::occupancy::Occupancy;
use super::own_state::OwnState;
use crate::each_place::Place;

/// Takes back to its start each run over an empty class that the file may fill.
pub async fn forget(
    own: &OwnState,
    bookmark_ids: &BTreeSet<String>,
    file: &ImportedFile,
    occupancy: &Occupancy,
) -> Result<()> {
    for (tenant, name) in bookmark_ids.iter().filter_map(|it| it.split_once('.')) {
        if let Some((class, _)) = name.split_once('.')
            && file.covers(tenant, class)
            && !occupancy.in_use().any(|it| it.tenant == tenant && it.class == class)
        {
            own.set_bookmark(tenant, name, &serde_json::to_string(&Place::first()?)?).await?;
        }
    }
    Ok(())
}

/// A run that has ended needs no id, and its last one may have been erased.
pub fn for_export(text: String) -> String {
    let ended = serde_json::from_str(&text).ok().filter(Place::is_finished);
    ended.and_then(|it| serde_json::to_string(&Place { after: None, ..it }).ok()).unwrap_or(text)
}
