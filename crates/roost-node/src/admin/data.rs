//! An object's present rows, for `roost get` and the console.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use roost_core::copier::Page;
use roost_core::ids::{ShardId, Version};
use roost_core::owner::{Presence, TenantRows};
use roost_core::storage::SpaceView;
use serde::{Deserialize, Serialize};

use super::catalog::{Name, current_view};
use super::cuts::Packed;
use super::fields::Fields;
use crate::Handle;
use crate::client::{Problem, Response, json};

const PAGE_BYTES: usize = 4 << 20;
const MAX_BYTES_SHOWN: usize = 256 << 10;
/// A view keeps the node from freeing old rows.
const VIEW_KEPT_FOR: Duration = Duration::from_secs(30);

/// All of an object's pages come from one view, which waits here under a random name.
static VIEWS: Mutex<BTreeMap<u64, SpaceView>> = Mutex::new(BTreeMap::new());

/// Where a page ended, and in which view.
#[derive(Serialize, Deserialize)]
pub struct Bookmark {
    view: u64,
    row: Bytes,
}

#[derive(Serialize, Deserialize)]
pub struct ObjectData {
    pub version: Version,
    /// `None` if it is empty.
    pub schema: Option<u32>,
    /// The tenant's own, in order.
    pub rows: Vec<(Bytes, Bytes)>,
}

/// For the leader of the shard that has the object, as is [`show`].
pub(super) async fn read(
    node: &Handle,
    (shard, name, Packed(from)): (ShardId, Name, Packed<Option<Bookmark>>),
) -> Result<Response, Problem> {
    let lapsed = || Problem::new(503, "unavailable", "the read must begin again");
    let (space, row) = match from {
        Some(Bookmark { view, row }) => (VIEWS.lock().remove(&view).ok_or_else(lapsed)?, row),
        None => (present_space(node, shard, &name).await?, Bytes::new()),
    };
    let view = fastrand::u64(..);
    let answer = with_data(space.clone(), row, PAGE_BYTES, move |data, next| {
        Ok((next.is_some(), json(&Packed((data, next.map(|row| Bookmark { view, row }))))))
    });
    let (has_more, response) = answer.await?;
    if has_more {
        VIEWS.lock().insert(view, space);
        tokio::spawn(async move {
            tokio::time::sleep(VIEW_KEPT_FOR).await;
            VIEWS.lock().remove(&view);
        });
    }
    Ok(response)
}

/// The start of what `roost get` prints. It is text, since a browser would round long numbers.
pub(super) async fn show(
    node: &Handle,
    (shard, name): (ShardId, Name),
) -> Result<Response, Problem> {
    let (config, space) = (node.folder().config(), present_space(node, shard, &name).await?);
    let answer = move |ObjectData { version, schema, rows }, next: Option<Bytes>| {
        let (shapes, _) = config.shapes_of(&name.tenant, &name.class);
        let class = shapes.class(&name.class).filter(|class| Some(class.schema) == schema);
        let text = Fields::of(&rows, class).and_then(|it| Ok(serde_json::to_string_pretty(&it)?));
        let text = text.map_err(|why| Problem::new(500, "bad_data", why))?;
        Ok(json(&serde_json::json!({"version": version, "text": text, "is_whole": next.is_none()})))
    };
    with_data(space, Bytes::new(), MAX_BYTES_SHOWN, answer).await
}

fn elsewhere() -> Problem {
    Problem::new(503, "not_leader", "the object is moving, or is being imported")
}

async fn present_space(node: &Handle, shard: ShardId, name: &Name) -> Result<SpaceView, Problem> {
    let object = super::backup::tenants_object(name)?;
    Ok(current_view(node, shard).await.ok_or_else(elsewhere)?.space(&(&object).into()))
}

/// `answer` gets about `max_bytes` of rows, and the key of the next.
async fn with_data<T: Send + 'static>(
    space: SpaceView,
    from: Bytes,
    max_bytes: usize,
    answer: impl FnOnce(ObjectData, Option<Bytes>) -> Result<T, Problem> + Send + 'static,
) -> Result<T, Problem> {
    let read = move || {
        let header = match Presence::of(&space) {
            Presence::Here(header) if !header.importing => header,
            _ => return Err(elsewhere()),
        };
        let mut data =
            ObjectData { version: header.version, schema: header.schema, rows: Vec::new() };
        let (rows, mut next, mut bytes) = (TenantRows(space), Some(from), 0);
        while let Some(start) = next.take_if(|_| bytes <= max_bytes) {
            let page = Page::read(&rows, &start, max_bytes / 16);
            (next, bytes) = (page.next, bytes + page.bytes);
            data.rows.extend(page.rows);
        }
        answer(data, next)
    };
    tokio::task::spawn_blocking(read).await.map_err(|why| Problem::new(500, "bad_data", why))?
}
