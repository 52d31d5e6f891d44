//! A running cluster, as a command reaches it.

mod contact;
mod gateways;
mod known_blocks;
pub mod shipping;
mod targeted;

use std::path::Path;

use anyhow::{Context, Result, ensure};
use futures_util::future::select_ok;
use futures_util::{StreamExt, stream};
use roost_client::{Builder, Client, Error, Method, Target};
use roost_config::{ClusterConfig, ConfigChange, ConfigVersion, Mode};
use roost_core::codec::{OLDEST_WIRE_VERSION, WIRE_VERSION};
use roost_core::ids::{NodeId, SiteId};
use roost_node::admin::{Proposal, addressed_to};
use roost_node::control::NodeReport;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;

pub use self::contact::{DEFAULT_DIR, any_gateway, call, complete, minter_of_server_tokens};
pub use self::gateways::Gateways;
pub use self::known_blocks::KnownBlocks;
pub use self::targeted::Targeted;
use crate::operator::Operator;

pub const CALLS_AT_ONCE: usize = 128;
const AGREED_CHARTER: &str = "/v1/admin/charter/agreed";

/// An older cluster may have nodes that would misread what this release sends.
pub fn require_recent(config: &ClusterConfig) -> Result<()> {
    ensure!(
        config.map.wire_version >= OLDEST_WIRE_VERSION,
        "this cluster has not finished its upgrade to Roost 0.5.0. Use that release until you have run \
         its `roost finish-upgrade`"
    );
    Ok(())
}

/// A change was not recorded, since what it was built from has changed.
#[derive(Debug, thiserror::Error)]
#[error("something else has just changed the same thing, so this was not recorded; run it again")]
pub struct Outdated;

pub struct Remote {
    /// Its URL is that of a node that has answered.
    target: Target,
    /// As the first node to answer had it.
    pub config: ClusterConfig,
}

impl Remote {
    pub fn new(target: Target, config: ClusterConfig) -> Self {
        Self { target, config }
    }

    pub async fn connect(target: Target) -> Result<Self> {
        Self::connect_for_app(target).await?.require_admin()
    }

    /// Each node would refuse a deployer, and a command would then take them all to be down.
    fn require_admin(self) -> Result<Self> {
        ensure!(!self.config.is_deployers_view(), "this command needs an admin token");
        Ok(self)
    }

    /// For the commands that a deployer may run too.
    pub async fn connect_for_app(target: Target) -> Result<Self> {
        let (target, config) = contact::first_answer(target, "/v1/admin/charter").await?;
        require_recent(&config).context("nothing was changed")?;
        Ok(Self::new(target, config))
    }

    /// Connects with the configuration as the cluster has agreed it, which needs the ledger to
    /// serve.
    pub async fn connect_agreed(target: Target) -> Result<Self> {
        Self::connect_agreed_for_app(target).await?.require_admin()
    }

    pub async fn connect_agreed_for_app(target: Target) -> Result<Self> {
        let mut remote = Self::connect_for_app(target).await?;
        if let Some((url, config)) = remote.way_to_wide_ledger().await {
            (remote.target.url, remote.config) = (Some(url), config);
        } else {
            remote.config = remote.agreed_config().await?;
        }
        Ok(remote)
    }

    /// The URL of a node that reaches the ledger, and what it read there. The first to answer may be
    /// in a metro that is cut off, and then most members of any wide shard are not.
    async fn way_to_wide_ledger(&self) -> Option<(String, ClusterConfig)> {
        let map = &self.config.map;
        let members = map.usual_members(*map.wide_shards().first()?);
        let ask = async |url: &String| {
            let config = call(self.target.client([url]), Method::GET, AGREED_CHARTER, &()).await;
            config.map(|config| (url.clone(), config))
        };
        if let Ok(found) = ask(self.target.url.as_ref()?).await {
            return Some(found);
        }
        let urls = members.iter().map(|&node| &self.config.addresses_of(node).url);
        select_ok(urls.map(|url| Box::pin(ask(url)))).await.ok().map(|(found, _)| found)
    }

    pub async fn agreed_config(&self) -> Result<ClusterConfig> {
        let config = self.client()?.request(Method::GET, AGREED_CHARTER, &()).await;
        config.context("cannot read the cluster's ledger; `roost status` may say why")
    }

    /// Takes in what the reporting nodes know beyond this configuration. Returns whether that was
    /// anything.
    pub async fn catch_up(&mut self, reports: &[(NodeId, Result<NodeReport, Error>)]) -> bool {
        let before = self.config.config_version();
        let mut merged = Vec::new();
        for (node, report) in reports {
            let Ok(NodeReport { config_version, .. }) = report else { continue };
            if config_version.may_have_news_for(self.config.config_version())
                && !merged.contains(config_version)
                && let Ok(theirs) = self.call(*node, Method::GET, "/v1/admin/charter", &()).await
                && self.config.merge(&theirs).is_ok()
            {
                merged.push(*config_version);
            }
        }
        self.config.config_version() != before
    }

    /// Changes the configuration, and has every running node take that up. The others hear it from
    /// their peers once they are back. After [`Outdated`], `config` is the one to build it anew from.
    pub async fn propose(&mut self, change: ConfigChange) -> Result<()> {
        let mut proposal = Proposal { after: 0, change };
        let client = self.client()?;
        loop {
            proposal.after = self.config.change_count();
            match client.request(Method::PUT, "/v1/admin/amendments", &proposal).await {
                Ok(()) => break,
                Err(error) if error.refusal() == Some("overtaken") => {
                    let latest = self.agreed_config().await?;
                    let basis = |it: &ClusterConfig| {
                        (it.map.sites.len(), it.addresses.len(), it.authorities.clone())
                    };
                    ensure!(basis(&latest) == basis(&self.config), error);
                    self.config = latest;
                    let newer = self.config.changes_after(proposal.after);
                    ensure!(!newer.iter().any(|it| proposal.change.is_outdated_by(it)), Outdated);
                }
                Err(error) => return Err(error.into()),
            }
        }
        self.config.apply(proposal.change)?;
        self.spread_news().await?;
        Ok(())
    }

    /// Tells every node all that this configuration has, sooner than its peers would and without a
    /// call of the ledger from each. Returns the nodes that did not hear it.
    pub async fn spread_news(&self) -> Result<Vec<NodeId>> {
        self.tell_news(self.config.nodes()).await
    }

    /// As [`Self::spread_news`], to some nodes.
    pub async fn tell_news(&self, nodes: impl IntoIterator<Item = NodeId>) -> Result<Vec<NodeId>> {
        let Some(news) = self.config.news_since(ConfigVersion::default()) else {
            return Ok(Vec::new());
        };
        let news: &RawValue = serde_json::from_slice(&news)?;
        let answers = self.call_each::<()>(nodes, Method::PUT, "/v1/admin/news", &news).await;
        Ok(answers
            .into_iter()
            .filter(|(_, answer)| answer.is_err())
            .map(|(node, _)| node)
            .collect())
    }

    /// As [`Self::spread_news`], but fails unless every node has heard.
    pub async fn tell_every_node(&self) -> Result<()> {
        let absent = self.spread_news().await?;
        ensure!(absent.is_empty(), "start or remove these nodes first: {}", self.names(&absent));
        Ok(())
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

    /// The folder of a `roost dev` cluster, which holds its nodes' folders too.
    pub fn dev_dir(&self) -> Option<&Path> {
        self.dir().filter(|_| self.config.mode == Mode::Dev)
    }

    /// A client that retries, and may use any node.
    pub fn client(&self) -> Result<Client> {
        let urls = self.config.nodes().map(|node| &self.config.addresses_of(node).url);
        Ok(self.target.client(self.target.url.iter().chain(urls)).build()?)
    }

    /// As [`Self::client`], of the nodes that run this release.
    pub async fn client_of_upgraded(&self) -> Result<Client> {
        if self.config.map.wire_9_in_force() {
            return self.client();
        }
        let mut reports = self.reports_of(self.config.nodes()).await;
        reports
            .retain(|(_, report)| report.as_ref().is_ok_and(|it| it.wire.newest >= WIRE_VERSION));
        ensure!(
            !reports.is_empty(),
            "no node that answers runs this release. Upgrade one, or use the command of theirs"
        );
        let urls = reports.iter().map(|&(node, _)| &self.config.addresses_of(node).url);
        Ok(self.target.client(urls).build()?)
    }

    /// A client of a node that has answered.
    pub fn client_without_retries(&self) -> Result<Client> {
        Ok(self.target.client(&self.target.url).without_retries().build()?)
    }

    pub fn client_of(&self, node: NodeId) -> Builder {
        self.target.client([&self.config.addresses_of(node).url])
    }

    /// Makes one call of one node, once.
    pub async fn call<R: DeserializeOwned>(
        &self,
        node: NodeId,
        method: Method,
        path: &str,
        body: &impl Serialize,
    ) -> Result<R, Error> {
        contact::call(self.client_of(node), method, &addressed_to(node, path), body).await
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
        &self.config.map.node(node).name
    }

    pub fn names<'a>(&self, nodes: impl IntoIterator<Item = &'a NodeId>) -> String {
        nodes.into_iter().map(|&node| self.name(node)).collect::<Vec<_>>().join(" ")
    }

    pub fn node_named(&self, name: &str) -> Result<NodeId> {
        let node = self.config.map.node_named(name);
        node.with_context(|| format!("no node is named {name:?}; `roost status` lists them"))
    }

    pub fn site_named(&self, name: &str) -> Result<SiteId> {
        let site = self.config.map.site_named(name);
        site.with_context(|| format!("no site is named {name:?}; `roost status` lists them"))
    }
}
