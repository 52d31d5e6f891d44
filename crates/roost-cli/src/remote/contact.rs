//! Getting a first answer from a cluster, whichever of its nodes are dead, frozen or out of date.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use futures_util::{StreamExt, stream};
use roost_client::{Builder, Client, Error, Method, Node, Target};
use roost_config::DEFAULT_TENANT;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::operator::{Operator, Role};

/// Where `roost dev` keeps its cluster, and where other commands look for one.
pub const DEFAULT_DIR: &str = ".roost";

/// How long one node may take to speak for itself before it counts as down.
const PATIENCE: Duration = Duration::from_secs(3);
const TRIED_AT_ONCE: usize = 8;
/// Long enough for the slowest command, a large export. It never leaves the process's memory.
const OWN_TOKEN_LIFE: Duration = Duration::from_hours(24);

#[derive(Deserialize)]
struct Description {
    nodes: Vec<Node>,
    /// Also true under `roost dev`.
    test_bed: bool,
    reads_tokens: bool,
}

/// A client for calls that need no more than a tenant's token. `tenant` is for the operator, whose
/// keys can act for any.
pub async fn any_gateway(
    mut target: Target,
    tenant: Option<&str>,
    patience: Duration,
) -> Result<Client> {
    if let Some(tenant) = tenant {
        let had_token = target.token.is_some();
        complete_for(&mut target, tenant)?;
        ensure!(
            !had_token && target.token.is_some(),
            "--tenant needs the operator's folder as --dir, and no token: a token names its own tenant"
        );
    }
    let (target, cluster): (_, Description) = first_answer(target, "/v1/cluster").await?;
    ensure!(
        !cluster.test_bed
            || cluster.reads_tokens
            || tenant.is_none_or(|tenant| tenant == DEFAULT_TENANT),
        "this cluster reads no tokens, so its calls reach only the tenant `{DEFAULT_TENANT}`"
    );
    let urls = target.url.iter().chain(cluster.nodes.iter().map(|node| &node.url));
    Ok(target.client(urls).patience(patience).build()?)
}

/// Returns the answer to a `GET`, and the target with its credentials and the answering node's URL.
pub async fn first_answer<R: DeserializeOwned>(
    mut target: Target,
    path: &str,
) -> Result<(Target, R)> {
    complete(&mut target)?;
    let urls = match (&target.dir, &target.url) {
        (None, Some(url)) => vec![url.clone()],
        _ => target.discover().await?.nodes.into_iter().map(|node| node.url).collect(),
    };
    let ask = async |url| (call(target.client([&url]), Method::GET, path, &()).await, url);
    let mut answers = stream::iter(urls).map(ask).buffer_unordered(TRIED_AT_ONCE);
    let (mut silence, mut refusal) = (anyhow!("none is listed"), None);
    while let Some((answer, url)) = answers.next().await {
        match answer {
            Ok(answer) => return Ok((Target { url: Some(url), ..target.clone() }, answer)),
            Err(error @ Error::Unreachable { .. }) => silence = error.into(),
            // It may be a node that is fenced or cut off, and has not heard of the token's key.
            Err(error) => refusal = Some(error.into()),
        }
    }
    Err(refusal.unwrap_or_else(|| silence.context("no node of the cluster answers")))
}

/// Fills in what the operator did not have to say: the default folder, and the keys in a folder.
pub fn complete(target: &mut Target) -> Result<()> {
    complete_for(target, DEFAULT_TENANT)
}

fn complete_for(target: &mut Target, tenant: &str) -> Result<()> {
    if target.url.is_none() && Path::new(DEFAULT_DIR).exists() {
        target.dir.get_or_insert(DEFAULT_DIR.into());
    }
    if let Some(operator) = target.dir.as_deref().map(Operator::of).filter(Operator::exists) {
        target.authority.get_or_insert(operator.trusted_file());
        if target.token.is_none() {
            let signer = operator.token_signer()?;
            target.token = Some(signer.mint(Role::Admin, tenant, "operator", OWN_TOKEN_LIFE)?);
        }
    }
    Ok(())
}

/// `None` unless the target's folder has the operator's keys.
pub fn minter_of_server_tokens(target: &Target) -> Result<Option<roost_bench::MintToken>> {
    let operator = target.dir.as_deref().map(Operator::of).filter(Operator::exists);
    let Some(signer) = operator.map(|it| it.token_signer()).transpose()? else { return Ok(None) };
    let mint =
        move |subject: &str| signer.mint(Role::Server, DEFAULT_TENANT, subject, OWN_TOKEN_LIFE);
    Ok(Some(Box::new(mint)))
}

/// One attempt.
pub async fn call<R: DeserializeOwned>(
    client: Builder,
    method: Method,
    path: &str,
    body: &impl Serialize,
) -> Result<R, Error> {
    let client = client.patience(PATIENCE).without_retries().build()?;
    client.look_up_gateways().await;
    client.request(method, path, body).await
}
