//! An object's present rows, for `roost get`.

use bytes::Bytes;
use roost_core::copier::Page;
use roost_core::ids::{ShardId, Version};
use roost_core::owner::{Presence, TenantRows};
use serde::{Deserialize, Serialize};

use super::catalog::{Name, current_view};
use super::cuts::Packed;
use crate::Handle;
use crate::client::{Problem, Response, json};

/// It all goes in one answer, so that it is of one version.
const MAX_BYTES: usize = 16 << 20;

#[derive(Serialize, Deserialize)]
pub struct ObjectData {
    pub version: Version,
    /// `None` if it is empty.
    pub schema: Option<u32>,
    /// The tenant's own, in order.
    pub rows: Vec<(Bytes, Bytes)>,
}

/// For the leader of the shard that has the object.
pub(super) async fn read(
    node: &Handle,
    (shard, name): (ShardId, Name),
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
        while let Some(start) = next {
            let page = Page::read(&rows, &start, 1 << 20);
            (next, bytes) = (page.next, bytes + page.bytes);
            data.rows.extend(page.rows);
            if bytes > MAX_BYTES {
                let detail =
                    format!("it has over {} MiB; use `--at`, or an export", MAX_BYTES >> 20);
                return Err(Problem::new(413, "too_large", detail));
            }
        }
        Ok(json(&Packed(data)))
    };
    tokio::task::spawn_blocking(read).await.map_err(|why| Problem::new(500, "bad_data", why))?
}
