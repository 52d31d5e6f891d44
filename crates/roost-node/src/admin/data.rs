//! An object's present rows, for `roost get` and the console.

use bytes::Bytes;
use roost_core::copier::Page;
use roost_core::ids::{ShardId, Version};
use roost_core::owner::{Presence, TenantRows};
use roost_disk::fields::Fields;
use serde::{Deserialize, Serialize};

use super::cuts::Packed;
use crate::control::Control;
use crate::control::catalog::{Name, current_view};
use crate::reply::{Problem, Response, json};

/// It all goes in one answer, so that it is of one version.
const MAX_BYTES: usize = 16 << 20;
const MAX_BYTES_SHOWN: usize = 256 << 10;

#[derive(Serialize, Deserialize)]
pub struct ObjectData {
    pub version: Version,
    /// `None` if it is empty.
    pub schema: Option<u32>,
    /// The tenant's own, in order.
    pub rows: Vec<(Bytes, Bytes)>,
}

/// For the leader of the shard that has the object, as is [`show`].
pub(super) async fn read(node: &Control, object: (ShardId, Name)) -> Result<Response, Problem> {
    with_data(node, object, MAX_BYTES, |data, is_whole| {
        let detail = || format!("it has over {} MiB; use `--at`, or an export", MAX_BYTES >> 20);
        is_whole
            .then(|| json(&Packed(data)))
            .ok_or_else(|| Problem::new(413, "too_large", detail()))
    })
    .await
}

/// The start of what `roost get` prints. It is text, since a browser would round long numbers.
pub(super) async fn show(node: &Control, object: (ShardId, Name)) -> Result<Response, Problem> {
    let (config, Name { tenant, class, .. }) = (node.folder().config(), object.1.clone());
    with_data(node, object, MAX_BYTES_SHOWN, move |ObjectData { version, rows, .. }, is_whole| {
        let (shapes, _) = config.shapes_of(&tenant, &class);
        let class = shapes.class(&class);
        let text = Fields::of(&rows, class).and_then(|it| Ok(serde_json::to_string_pretty(&it)?));
        let text = text.map_err(|why| Problem::new(500, "bad_data", why))?;
        Ok(json(&serde_json::json!({"version": version, "text": text, "is_whole": is_whole})))
    })
    .await
}

pub(super) fn has_class(node: &Control, Name { tenant, class, .. }: &Name) -> bool {
    node.folder().config().shapes_of(tenant, class).0.class(class).is_some()
}

/// `answer` gets the rows up to about `max_bytes`, and whether those are all.
async fn with_data(
    node: &Control,
    (shard, name): (ShardId, Name),
    max_bytes: usize,
    answer: impl FnOnce(ObjectData, bool) -> Result<Response, Problem> + Send + 'static,
) -> Result<Response, Problem> {
    let elsewhere =
        || Problem::new(503, "not_leader", "the object is moving, or is being imported");
    let object = super::backup::tenants_object(&name)?;
    let space = current_view(node, shard).await.ok_or_else(elsewhere)?.space(&(&object).into());
    let read = move || {
        let header = match Presence::of(&space) {
            Presence::Here(header) if !header.importing => header,
            _ => return Err(elsewhere()),
        };
        let mut data =
            ObjectData { version: header.version, schema: header.schema, rows: Vec::new() };
        let (rows, mut next, mut bytes) = (TenantRows(space), Some(Bytes::new()), 0);
        while let Some(start) = next.take_if(|_| bytes <= max_bytes) {
            let page = Page::read(&rows, &start, max_bytes / 16);
            (next, bytes) = (page.next, bytes + page.bytes);
            data.rows.extend(page.rows);
        }
        answer(data, next.is_none())
    };
    tokio::task::spawn_blocking(read).await.map_err(|why| Problem::new(500, "bad_data", why))?
}
