//! Each tenant's secrets. They are one of Roost's own objects, so no export or listing has their values.
//!
//! A node keeps them in memory, and reads them again when the configuration says that they have changed.
//! It runs no handler with ones that it knows to be old. If their object is out of reach, as in a metro that
//! is cut off, it takes them from a neighbour.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::FusedFuture;
use futures_util::stream::{self, FuturesUnordered};
use futures_util::{FutureExt, StreamExt};
use roost_config::SYSTEM_TENANT;
use roost_core::codec;
use roost_core::ids::ObjectKey;
use roost_core::request::Operation;
use roost_sdk::runtime::Call;
use roost_sdk::{Class, Key, Refusal, Secrets, State, Table, class};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::control::ids::Question;
use crate::control::{Control, Once};
use crate::exec::tenant::KnownSecrets;
use crate::reply::Problem;

const MAX_SECRETS: usize = 128;
const MAX_NAME_BYTES: usize = 64;
pub const MAX_VALUE_BYTES: usize = 16 << 10;
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// Longer than a read of their object takes, if it is within reach.
const ASK_NEIGHBOURS_AFTER: Duration = Duration::from_millis(500);
const NEIGHBOURS_ANSWER_WITHIN: Duration = Duration::from_secs(2);
const TENANTS_AT_ONCE: usize = 16;

/// Its field and its methods' arguments are stored and sent by name, so they keep their names.
#[derive(State)]
pub(crate) struct Vault {
    values: Table<String, String>,
}

#[derive(Debug, thiserror::Error, Refusal)]
pub(crate) enum VaultRefusal {
    #[error("a tenant has at most {MAX_SECRETS} secrets")]
    TooMany,
}

/// One tenant's secrets.
#[class(name = "roost_secrets")]
impl Vault {
    #[roost(internal)]
    pub fn set(&mut self, name: String, value: Option<String>) -> Result<(), VaultRefusal> {
        match value {
            Some(value) => self.values.insert(&name, &value),
            None => self.values.remove(&name),
        }
        if self.values.iter().count() > MAX_SECRETS { Err(VaultRefusal::TooMany) } else { Ok(()) }
    }

    #[roost(internal)]
    pub fn all(&self) -> BTreeMap<String, String> {
        self.values.iter().collect()
    }
}

/// Nodes see it once the command has recorded that the secrets have changed.
#[derive(Serialize, Deserialize)]
pub struct SecretOrder {
    pub name: String,
    /// `None` removes it.
    pub value: Option<String>,
}

pub(crate) async fn set(
    node: &Control,
    tenant: &str,
    order: SecretOrder,
    once: Option<Once>,
) -> Result<(), Problem> {
    let SecretOrder { name, value } = order;
    let is_plain = name.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'_');
    if !is_plain || !(1..=MAX_NAME_BYTES).contains(&name.len()) {
        let detail = format!("a secret's name has 1 to {MAX_NAME_BYTES} letters, digits or `_`");
        return Err(Problem::new(422, "bad_name", detail));
    }
    if value.as_ref().is_some_and(|it| it.len() > MAX_VALUE_BYTES) {
        let detail = format!("a secret has at most {MAX_VALUE_BYTES} bytes");
        return Err(Problem::new(413, "too_large", detail));
    }
    let args = json!({"name": name, "value": value}).to_string().into();
    let write =
        super::own_request(key(tenant)?, Operation::Write(Call { method: "set".into(), args }));
    super::result_of(node, Once::mark(once, write)).await
}

/// No call gives the values.
pub(crate) async fn names(node: &Control, tenant: &str) -> Result<Vec<String>, Problem> {
    Ok(read(node, tenant).await?.into_keys().collect())
}

/// The class of the objects, each of whose ids is a tenant.
pub const CLASS: &str = Vault::NAME;

/// From the data of such an object.
pub fn names_in_rows(rows: &[(Bytes, Bytes)]) -> impl Iterator<Item = String> {
    rows.iter().filter_map(|(row, _)| String::decode(&mut row.strip_prefix(b"values\0")?))
}

/// It waits for the cluster only just after a start or a change.
pub(crate) async fn of_tenant(node: &Control, tenant: &str) -> Result<Secrets, Problem> {
    let changes = KnownSecrets::changes_in(&node.folder().glance(), tenant);
    let Some(changes) = changes else { return Ok(Secrets::default()) };
    let known = &node.exec.tenant.secrets;
    if let Some(secrets) = known.get(tenant, changes) {
        return Ok(secrets);
    }
    let mut of_neighbour = std::pin::pin!(ask_neighbours(node, tenant, changes).fuse());
    let values = tokio::select! {
        Some(values) = &mut of_neighbour => values,
        read = read(node, tenant) => match read {
            Err(problem) if !of_neighbour.is_terminated() => of_neighbour.await.ok_or(problem)?,
            read => read?,
        },
    };
    Ok(known.keep(tenant, changes, &values))
}

/// What a neighbour has in memory, if that is as of so many changes or more.
async fn ask_neighbours(
    node: &Control,
    tenant: &str,
    changes: u64,
) -> Option<BTreeMap<String, String>> {
    let (map, net) = (node.map(), &node.net);
    map.wire_9_in_force().then_some(())?;
    tokio::time::sleep(ASK_NEIGHBOURS_AFTER).await;
    let question = codec::encode(&Question::Secrets { tenant: tenant.into(), changes });
    let near = map.neighbourhood(map.node(node.me()).site).flat_map(|it| &map.site(it).nodes);
    let peers = near.filter(|&&peer| peer != node.me());
    let mut asked = FuturesUnordered::new();
    asked.extend(peers.map(|&peer| net.errands.ask(net, peer, question.clone())));
    let answer = tokio::time::timeout(NEIGHBOURS_ANSWER_WITHIN, asked.next()).await.ok()??;
    codec::decode(&answer).ok()
}

/// A node that lacks them does not answer.
pub(super) fn answer_neighbour(node: &Control, tenant: &str, changes: u64) -> Option<Bytes> {
    Some(codec::encode(node.exec.tenant.secrets.get(tenant, changes)?.values()))
}

/// Reads them before a handler needs them, since their object may be out of reach by then.
pub(crate) async fn keep_ready(node: Control) {
    let mut configs = node.folder().configs();
    loop {
        let tenants = Vec::from_iter(configs.borrow_and_update().apps.keys().cloned());
        let reads = stream::iter(tenants).map(|tenant| {
            let node = node.clone();
            async move { of_tenant(&node, &tenant).await.is_ok() }
        });
        let ended: Vec<_> = reads.buffer_unordered(TENANTS_AT_ONCE).collect().await;
        if ended.contains(&false) {
            tokio::time::sleep(RETRY_AFTER).await;
        } else if configs.changed().await.is_err() {
            return;
        }
    }
}

pub(crate) async fn read(
    node: &Control,
    tenant: &str,
) -> Result<BTreeMap<String, String>, Problem> {
    super::call_own_object(node, key(tenant)?, Operation::Read, "all", json!({})).await
}

pub(crate) fn key(tenant: &str) -> Result<ObjectKey, Problem> {
    let object = ObjectKey::new(SYSTEM_TENANT, Vault::NAME, tenant);
    object.map_err(|why| Problem::new(422, "bad_name", why))
}
