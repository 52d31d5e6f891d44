//! Every shard of a cluster, reached through whichever node leads it or keeps its cut.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use futures_util::{StreamExt, TryStreamExt, stream};
use roost_client::{Client, Method};
use roost_core::ids::{NodeId, ShardId, SiteId};
use roost_core::owner::backup::{CutAnswer, CutStatus, Epoch, Order, Query};
use roost_core::time::Timestamp;
use roost_node::admin::confinements;
use roost_node::admin::cuts::{OrderDone, Packed, Reading};
use tokio::sync::Mutex;

use crate::remote::Remote;
use crate::status::{Outage, Survey};

/// Longer than any failover.
pub const PATIENCE: Duration = Duration::from_secs(20);
pub const PAUSE: Duration = Duration::from_millis(250);
const ORDER_PATH: &str = "/v1/admin/backup/order";
const READ_PATH: &str = "/v1/admin/backup/read";
/// Writes wait until the last shard has heard of a cut.
const ORDERS_AT_ONCE: usize = 4096;
/// Longer than a node takes to answer an order, so that a silent one leaves time for the others.
const ORDER_PATIENCE: Duration = Duration::from_secs(4);
/// A read may wait long for a silent member, while another is about to lead.
const FEWEST_ROUNDS: u32 = 3;

pub struct Shards {
    pub remote: Remote,
    /// These are left alone.
    pub missing: Outage,
    clients: BTreeMap<NodeId, Client>,
    /// The members of each shard, the likeliest to answer first. None is ever removed.
    members: RefCell<BTreeMap<ShardId, Vec<NodeId>>>,
    /// One survey serves all the calls that have failed.
    surveying: Mutex<()>,
    surveyed: Cell<Instant>,
}

impl Shards {
    pub async fn find(remote: Remote) -> Result<Self> {
        Self::find_without(remote, Outage::default()).await
    }

    pub async fn find_without(remote: Remote, missing: Outage) -> Result<Self> {
        let client = |node| Ok((node, remote.client_of(node).without_retries().build()?));
        let clients = remote.config.nodes().map(client).collect::<Result<_>>()?;
        let shards = Self {
            remote,
            missing,
            clients,
            members: RefCell::default(),
            surveying: Mutex::default(),
            surveyed: Instant::now().into(),
        };
        shards.survey().await;
        Ok(shards)
    }

    /// All but those that wait for their node to join, and so have never held anything.
    pub fn ids(&self) -> Vec<ShardId> {
        self.members.borrow().keys().copied().collect()
    }

    /// Returns once every shard has committed the order.
    pub async fn order(&self, order: Order) -> Result<BTreeMap<ShardId, CutStatus>> {
        let give = async |shard| Ok((shard, self.give(shard, order.clone()).await?.status));
        stream::iter(self.ids()).map(give).buffer_unordered(ORDERS_AT_ONCE).try_collect().await
    }

    /// Each shard's status, and the time by the median of their leaders' clocks, which neither one
    /// wrong clock nor this machine's can move.
    pub async fn report(&self) -> Result<(Vec<CutStatus>, Timestamp)> {
        let ask = async |shard| {
            let obeyed = self.give(shard, Order::Report).await?;
            anyhow::Ok((obeyed, Instant::now()))
        };
        let asked = stream::iter(self.ids()).map(ask).buffer_unordered(ORDERS_AT_ONCE);
        let reports: Vec<_> = asked.try_collect().await?;
        let mut times: Vec<_> =
            reports.iter().map(|(it, heard)| it.time + heard.elapsed()).collect();
        times.sort_unstable();
        Ok((reports.into_iter().map(|(it, _)| it.status).collect(), times[times.len() / 2]))
    }

    pub async fn read(&self, shard: ShardId, epoch: Epoch, query: Query) -> Result<CutAnswer> {
        let reading = Reading { shard, epoch, query: Packed(query) };
        self.ask_members(shard, async |client| {
            let Packed(answer) = client.request(Method::POST, READ_PATH, &reading).await?;
            Ok(answer)
        })
        .await
    }

    /// Each set of sites that objects of the shard are confined to.
    pub async fn confinements(&self, shard: ShardId) -> Result<BTreeSet<Vec<SiteId>>> {
        let query = confinements::Query { shard, with_names: false, after: None };
        self.ask_members(shard, async |client| {
            let page: confinements::Page =
                client.request(Method::POST, "/v1/admin/confinements", &query).await?;
            Ok(page.confinements.into_iter().map(|it| it.sites).collect())
        })
        .await
    }

    async fn give(&self, shard: ShardId, order: Order) -> Result<OrderDone> {
        self.ask_members(shard, async |client| give_once(client, shard, order.clone()).await).await
    }

    /// Asks each member in turn until one answers.
    async fn ask_members<R>(
        &self,
        shard: ShardId,
        ask: impl AsyncFn(&Client) -> Result<R>,
    ) -> Result<R> {
        let (began, mut failure) = (Instant::now(), anyhow!("no member is known"));
        for _ in (0..).take_while(|&round| round < FEWEST_ROUNDS || began.elapsed() < PATIENCE) {
            let members = self.members.borrow()[&shard].clone();
            for (node, client) in members.iter().filter_map(|it| self.clients.get_key_value(it)) {
                match ask(client).await {
                    Ok(answer) => {
                        self.prefer(shard, *node);
                        return Ok(answer);
                    }
                    Err(error) => failure = error,
                }
            }
            tokio::time::sleep(PAUSE).await;
            let _turn = self.surveying.lock().await;
            if self.surveyed.get().elapsed() >= PAUSE {
                self.survey().await;
            }
        }
        Err(failure.context(format!("shard {shard} does not answer; `roost status` may say why")))
    }

    async fn survey(&self) {
        let survey = Survey::take(&self.remote).await;
        let answering: BTreeSet<_> = survey.answers().map(|(node, _)| node).collect();
        let counts =
            |shard| self.remote.config.is_in_use(shard) && !self.missing.shards.contains(&shard);
        for (shard, view) in survey.shards.into_iter().filter(|it| counts(it.0)) {
            // A member that has been replaced may still keep a cut.
            view.members.into_iter().chain(view.leader).for_each(|node| self.prefer(shard, node));
        }
        for members in self.members.borrow_mut().values_mut() {
            members.sort_by_key(|node| !answering.contains(node));
        }
        self.surveyed.set(Instant::now());
    }

    fn prefer(&self, shard: ShardId, node: NodeId) {
        let mut members = self.members.borrow_mut();
        let members = members.entry(shard).or_default();
        members.retain(|&other| other != node);
        members.insert(0, node);
    }
}

async fn give_once(client: &Client, shard: ShardId, order: Order) -> Result<OrderDone> {
    let body = (shard, order);
    let given = client.request(Method::POST, ORDER_PATH, &body);
    Ok(tokio::time::timeout(ORDER_PATIENCE, given).await.context("a member is silent")??)
}
