//! Which objects there are, a page of one shard's directory at a time.

use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use roost_config::SYSTEM_TENANT;
use roost_core::ids::{ObjectKey, ShardId, Version};
use roost_core::owner::backup::{SlotTraffic, registered, resident};
use roost_core::owner::{Inspection, objects_with_failed_work};
use roost_core::request::Operation;
use roost_core::storage::ShardView;
use serde::{Deserialize, Serialize};

use crate::clock;
use crate::control::Control;
use crate::reply::Problem;

/// The node does nothing else while it reads a page.
pub const MAX_LISTED: usize = 500;
const INSPECTIONS_AT_ONCE: usize = 32;
/// Longer than a commit takes anywhere.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(2);
const COMMIT_POLL: Duration = Duration::from_millis(1);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Name {
    pub tenant: String,
    pub class: String,
    pub id: String,
}

impl From<&ObjectKey> for Name {
    fn from(key: &ObjectKey) -> Self {
        Self { tenant: key.tenant().into(), class: key.class().into(), id: key.id().into() }
    }
}

impl Name {
    pub(crate) fn key(&self) -> Result<ObjectKey, Problem> {
        ObjectKey::new(&self.tenant, &self.class, &self.id)
            .map_err(|why| Problem::new(422, "bad_id", why))
    }
}

impl std::fmt::Display for Name {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}/{}/{}", self.tenant, self.class, self.id)
    }
}

#[derive(Serialize, Deserialize)]
pub struct ListQuery {
    pub shard: ShardId,
    pub after: Option<Name>,
    pub limit: usize,
    /// Asks for the objects in the shard that have failed work, and not for its directory.
    #[serde(default)]
    pub failing: bool,
    /// Asks for all the objects in the shard.
    #[serde(default)]
    pub residents: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Listing {
    /// Objects that were deleted lately may be among them.
    pub objects: Vec<Name>,
    /// Where the next page starts, unless this is the last.
    pub next: Option<Name>,
    pub traffic: SlotTraffic,
}

#[derive(Serialize, Deserialize)]
pub struct Summary {
    #[serde(flatten)]
    pub name: Name,
    pub site: String,
    pub version: Version,
    pub bytes: usize,
    /// False if it is larger than `bytes`.
    pub size_is_exact: bool,
}

/// The shard's committed rows, once they have every write that has been answered by now.
pub(crate) async fn current_view(node: &Control, shard: ShardId) -> Option<ShardView> {
    let asked = clock::now().instant;
    let barrier = node.with_runners(|core, _| core.begin_read(shard)).await?;
    while clock::now().instant < asked + COMMIT_TIMEOUT {
        let view = node.with_runners(|core, _| {
            let has_passed = core.shards().has_passed(shard, barrier)?;
            Some(has_passed.then(|| core.shards().storage().shard_view(shard)))
        });
        let view = view.await?;
        if view.is_some() {
            return view;
        }
        tokio::time::sleep(COMMIT_POLL).await;
    }
    None
}

/// No object whose birth was acknowledged is missing.
pub(crate) async fn list(node: &Control, query: ListQuery) -> Result<Listing, Problem> {
    let ListQuery { shard, after, limit, failing, residents } = query;
    let view = current_view(node, shard).await;
    let view =
        view.ok_or_else(|| Problem::new(503, "not_leader", "another node leads the shard"))?;
    let (after, limit) = (after.as_ref().map(Name::key).transpose()?, limit.min(MAX_LISTED));
    let names = match (failing, residents) {
        (true, _) => objects_with_failed_work,
        (false, true) => resident,
        (false, false) => registered,
    };
    // The rows may be on disk, and the node's own thread has requests to serve.
    let read = move || (names(&view, after.as_ref(), limit), SlotTraffic::of(&view));
    let read = tokio::task::spawn_blocking(read).await;
    let (keys, traffic) = read.map_err(|why| Problem::new(500, "bad_listing", why))?;
    Ok(Listing {
        objects: keys.iter().filter(|key| key.tenant() != SYSTEM_TENANT).map(Name::from).collect(),
        next: keys.last().filter(|_| keys.len() == limit).map(Name::from),
        traffic,
    })
}

/// Of those objects that exist, in their order.
pub(crate) async fn summarize(node: &Control, names: Vec<Name>) -> Result<Vec<Summary>, Problem> {
    let summaries = stream::iter(names).map(|name| async move {
        let Inspection { exists, site, version, bytes, size_is_exact, .. } =
            inspect(node, name.key()?).await?;
        Ok(exists.then_some(Summary { name, site, version, bytes, size_is_exact }))
    });
    let summaries: Result<Vec<_>, Problem> =
        summaries.buffered(INSPECTIONS_AT_ONCE).try_collect().await;
    Ok(summaries?.into_iter().flatten().collect())
}

pub(crate) async fn inspect(node: &Control, object: ObjectKey) -> Result<Inspection, Problem> {
    let (json, _) =
        Problem::check(node.request(super::own_request(object, Operation::Inspect)).await)?;
    serde_json::from_slice(&json).map_err(|why| Problem::new(500, "bad_inspection", why))
}
