//! A running cluster, as a command reaches it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures_util::{StreamExt, stream};
use roost_client::{Builder, Client, Error, Method, Target};
use roost_core::ids::{NodeId, SiteId};
use roost_node::admin::{NodeReport, Proposal};
use roost_node::config::{Amendment, Charter, DEFAULT_TENANT};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::dev::DEFAULT_DIR;
use crate::operator::{Operator, Role};

/// How long one node may take to speak for itself before it counts as down.
const PATIENCE: Duration = Duration::from_secs(3);
const CALLS_AT_ONCE: usize = 128;
/// Long enough for the slowest command, a large export. It never leaves the process's memory.
const OWN_TOKEN_LIFE: Duration = Duration::from_hours(24);

pub struct Remote {
    target: Target,
    /// As the first node to answer had it.
    pub charter: Charter,
}

/// Fills in what the operator did not have to say: the default folder, and the keys in a folder.
fn complete(mut target: Target) -> Result<Target> {
    if target.url.is_none() && Path::new(DEFAULT_DIR).exists() {
        target.dir.get_or_insert(DEFAULT_DIR.into());
    }
    if let Some(operator) = target.dir.as_deref().map(Operator::of).filter(Operator::exists) {
        target.authority.get_or_insert(operator.trusted_file());
        if target.token.is_none() {
            let signer = operator.token_signer()?;
            target.token =
                Some(signer.mint(Role::Admin, DEFAULT_TENANT, "operator", OWN_TOKEN_LIFE)?);
        }
    }
    Ok(target)
}

/// A client for calls that need no more than a tenant's token.
pub async fn any_gateway(target: Target) -> Result<Client> {
    Ok(complete(target)?.discover().await?.client().build()?)
}

impl Remote {
    pub fn new(target: Target, charter: Charter) -> Self {
        Self { target, charter }
    }

    pub async fn connect(target: Target) -> Result<Self> {
        const TRIED_AT_ONCE: usize = 4;

        let target = complete(target)?;
        let urls = match (&target.dir, &target.url) {
            (None, Some(url)) => vec![url.clone()],
            _ => target.discover().await?.nodes.into_iter().map(|node| node.url).collect(),
        };
        let ask = |url| call(target.client([url]), Method::GET, "/v1/admin/charter", &());
        let mut answers = stream::iter(urls).map(ask).buffer_unordered(TRIED_AT_ONCE);
        let mut failure = anyhow!("none is listed");
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(charter) => return Ok(Self::new(target.clone(), charter)),
                Err(refusal @ (Error::Problem(_) | Error::Invalid(_))) => {
                    return Err(refusal.into());
                }
                Err(error) => failure = error.into(),
            }
        }
        Err(failure.context("no node of the cluster answers"))
    }

    /// Connects with the charter as the cluster has agreed it, which needs the ledger to serve.
    pub async fn connect_agreed(target: Target) -> Result<Self> {
        let mut remote = Self::connect(target).await?;
        remote.charter =
            remote.client()?.request(Method::GET, "/v1/admin/charter/agreed", &()).await?;
        Ok(remote)
    }

    /// Amends the charter, and has every running node take that up. Returns the nodes that did not
    /// answer, which hear it from their peers once they are back.
    pub async fn amend(&mut self, amendment: Amendment) -> Result<Vec<NodeId>> {
        let proposal = Proposal { after: self.charter.edition().amendments, amendment };
        let () = self.client()?.request(Method::PUT, "/v1/admin/amendments", &proposal).await?;
        self.charter.amend(proposal.amendment)?;
        Ok(self.tell_all("/v1/admin/refresh", &()).await)
    }

    /// Makes the same `PUT` of every node, and returns those that did not take it.
    pub async fn tell_all(&self, path: &str, body: &impl Serialize) -> Vec<NodeId> {
        let answers = self.call_each::<()>(self.charter.nodes(), Method::PUT, path, body).await;
        answers.into_iter().filter(|(_, answer)| answer.is_err()).map(|(node, _)| node).collect()
    }

    /// The operator's keys, which only a folder has.
    pub fn operator(&self) -> Result<Operator> {
        let operator = self.dir().map(Operator::of).filter(Operator::exists);
        operator
            .context("this needs the operator's keys: name the folder of `roost init` with --dir")
    }

    /// The folder that the cluster was named by.
    pub fn dir(&self) -> Option<&Path> {
        self.target.dir.as_deref()
    }

    /// A client that retries, and may use any node.
    pub fn client(&self) -> Result<Client> {
        let urls = self.charter.nodes().map(|node| &self.charter.addresses_of(node).url);
        let named = self.target.url.iter().filter(|_| self.dir().is_none());
        Ok(self.target.client(named.chain(urls)).build()?)
    }

    pub fn client_of(&self, node: NodeId) -> Builder {
        self.target.client([&self.charter.addresses_of(node).url])
    }

    /// Makes one call of one node, once.
    pub async fn call<R: DeserializeOwned>(
        &self,
        node: NodeId,
        method: Method,
        path: &str,
        body: &impl Serialize,
    ) -> Result<R, Error> {
        call(self.client_of(node), method, path, body).await
    }

    /// Makes the same call of each node, once.
    pub async fn call_each<R: DeserializeOwned>(
        &self,
        nodes: impl IntoIterator<Item = NodeId>,
        method: Method,
        path: &str,
        body: &impl Serialize,
    ) -> Vec<(NodeId, Result<R, Error>)> {
        let method = &method;
        let call = |node| async move { (node, self.call(node, method.clone(), path, body).await) };
        let mut answers: Vec<_> =
            stream::iter(nodes).map(call).buffer_unordered(CALLS_AT_ONCE).collect().await;
        answers.sort_by_key(|&(node, _)| node);
        answers
    }

    pub async fn reports_of(
        &self,
        nodes: impl IntoIterator<Item = NodeId>,
    ) -> Vec<(NodeId, Result<NodeReport, Error>)> {
        self.call_each(nodes, Method::GET, "/v1/admin/node", &()).await
    }

    pub fn name(&self, node: NodeId) -> &str {
        &self.charter.map.node(node).name
    }

    pub fn names<'a>(&self, nodes: impl IntoIterator<Item = &'a NodeId>) -> String {
        nodes.into_iter().map(|&node| self.name(node)).collect::<Vec<_>>().join(" ")
    }

    pub fn node_named(&self, name: &str) -> Result<NodeId> {
        let node = self.charter.map.node_named(name);
        node.with_context(|| format!("no node is named {name:?}; `roost status` lists them"))
    }

    pub fn site_named(&self, name: &str) -> Result<SiteId> {
        let site = self.charter.map.site_named(name);
        site.with_context(|| format!("no site is named {name:?}; `roost status` lists them"))
    }
}

/// Clients for a long job, each made once and kept with its connection.
pub struct Gateways<'a> {
    remote: &'a Remote,
    clients: RefCell<BTreeMap<NodeId, Client>>,
}

impl<'a> Gateways<'a> {
    pub fn new(remote: &'a Remote) -> Self {
        Self { remote, clients: RefCell::default() }
    }

    /// A client of the node, which turns to the node's neighbours if it must.
    pub fn near(&self, node: NodeId) -> Result<Client> {
        let Remote { target, charter } = self.remote;
        let nodes = charter.map.candidates(node).filter(|&node| charter.admits(node)).take(5);
        let urls = nodes.map(|node| &charter.addresses_of(node).url);
        Ok(match self.clients.borrow_mut().entry(node) {
            Entry::Occupied(client) => client.get().clone(),
            Entry::Vacant(place) => place.insert(target.client(urls).build()?).clone(),
        })
    }
}

async fn call<R: DeserializeOwned>(
    client: Builder,
    method: Method,
    path: &str,
    body: &impl Serialize,
) -> Result<R, Error> {
    client.patience(PATIENCE).without_retries().build()?.request(method, path, body).await
}
