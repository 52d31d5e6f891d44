//! Saves the writes that a recovery without this node has left out, as lines of JSON for an operator.
//!
//! None of them was acknowledged unless too many of the other disks were old, and no node can tell that.

use std::fs::{self, File};
use std::path::Path;

use anyhow::Result;
use bytes::Bytes;
use roost_config::{ClusterConfig, SYSTEM_TENANT, files};
use roost_core::ids::ObjectKey;
use roost_core::owner::DATA_PREFIX;
use roost_core::owner::backup::is_work;
use roost_core::shard::AbandonedWrites;
use roost_core::storage::{Patch, WriteSet};
use roost_sdk::shape::ClassShape;
use serde::Serialize;
use serde_json::value::RawValue;

use crate::fields::Fields;

/// In the data folder. Only an operator deletes it.
pub(super) const ABANDONED_WRITES: &str = "abandoned-writes";

/// A node that had applied such writes sets its data aside.
const CUT_SHORT: &str = r#"{"change":"cut short","note":"Earlier writes had left the log. data/set-aside has the objects as they were after them: see `roost export --set-aside`."}"#;

#[derive(Serialize)]
struct Line<'a> {
    tenant: &'a str,
    class: &'a str,
    id: &'a str,
    change: &'a str,
    field: Option<&'a str>,
    key: Option<String>,
    value: Option<&'a RawValue>,
}

/// Makes no file if the entries are all there, and gave no tenant's object any data or work.
pub(super) fn save(data: &Path, config: &ClusterConfig, writes: &AbandonedWrites) -> Result<()> {
    let AbandonedWrites { shard, last, entries, is_cut_short } = writes;
    let mut text = if *is_cut_short { format!("{CUT_SHORT}\n").into() } else { Vec::new() };
    let compiled_in = config.shapes_in_use();
    for (object, patch) in entries.iter().flat_map(patches_of_tenants) {
        let app = config.apps.get(object.tenant()).filter(|it| it.owns(object.class()));
        let shape = app.map_or(&compiled_in, |it| &it.shapes).class(object.class());
        describe(&object, &patch, shape, &mut text)?;
    }
    if text.is_empty() {
        return Ok(());
    }
    let folder = data.join(ABANDONED_WRITES);
    let file = folder.join(format!("{shard}-{}-{}.jsonl", last.term, last.index.0));
    fs::create_dir_all(&folder)?;
    File::open(data)?.sync_all()?;
    files::write_secret(&file, text)?;
    tracing::warn!(%shard, kept_in = %file.display(), "the shard recovered without this node's last writes");
    Ok(())
}

fn patches_of_tenants(entry: &WriteSet) -> impl Iterator<Item = (ObjectKey, Patch)> {
    entry.spaces().filter_map(|(space, _)| {
        let object = ObjectKey::try_from(entry.share(space)).ok()?;
        let patch = entry.patch_of(&(&object).into())?;
        (object.tenant() != SYSTEM_TENANT).then_some((object, patch))
    })
}

fn describe(
    object: &ObjectKey,
    patch: &Patch,
    shape: Option<&ClassShape>,
    text: &mut Vec<u8>,
) -> Result<()> {
    let (tenant, class, id) = (object.tenant(), object.class(), object.id());
    let mut add = |change: &str, field: Option<&str>, key, value: Option<&RawValue>| {
        let line = Line { tenant, class, id, change, field, key, value };
        // A value may be stored as it was sent. In JSON these are only ever white space.
        text.extend(serde_json::to_vec(&line)?.into_iter().filter(|it| !b"\r\n".contains(it)));
        text.push(b'\n');
        anyhow::Ok(())
    };
    for prefix in patch.cleared.iter().filter_map(|it| it.strip_prefix(DATA_PREFIX)) {
        let field = prefix.split(|&byte| byte == 0).next().filter(|it| !it.is_empty());
        add("cleared", field.map(String::from_utf8_lossy).as_deref(), None, None)?;
    }
    for (row, value) in patch.rows.iter().filter(|(row, _)| row.starts_with(DATA_PREFIX)) {
        let change = if value.is_some() { "written" } else { "removed" };
        let json = value.clone().unwrap_or(Bytes::from_static(b"null"));
        let rows = [(row.slice(DATA_PREFIX.len()..), json)];
        for (field, key, value) in Fields::of(&rows, shape)?.rows() {
            add(change, Some(field), key, Some(value))?;
        }
    }
    if patch.rows.iter().any(|(row, value)| is_work(row) && value.is_some()) {
        add("given work", None, None, None)?;
    }
    Ok(())
}
