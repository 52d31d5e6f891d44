//! The names of all objects, gathered from every shard's directory into a temporary file.
//!
//! An object that exists throughout is named exactly once, however it moves meanwhile. Parts of the
//! directory move too, after a change of membership; a listing that overlaps that starts again.
//!
//! While some shards are missing, so is their part of the directory. The others then name the objects
//! that they hold, and one that moves meanwhile may be missed, or named twice.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Seek, Write};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use roost_client::{Client, Method};
use roost_core::ids::{NodeId, ShardId};
use roost_core::owner::backup::{Filter, SlotTraffic};
use roost_node::control::catalog::{ListQuery, Listing, MAX_LISTED, Name};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use crate::output::cannot_use_temp_dir;
use crate::remote::Remote;
use crate::status::{Outage, Survey};

const SHARDS_AT_ONCE: usize = 32;
/// Longer than any failover.
const PATIENCE: Duration = Duration::from_secs(20);

/// Objects that were deleted lately are among them.
pub struct Catalog {
    spool: File,
}

/// Objects that one node is the registrar or the owner of, and so knows the way to.
#[derive(Serialize, Deserialize)]
pub struct Batch {
    pub node: NodeId,
    pub names: Vec<Name>,
}

struct Gathering<'a> {
    filter: &'a Filter,
    failing: bool,
    is_partial: bool,
    leaders: BTreeMap<ShardId, (NodeId, Client)>,
    spool: RefCell<BufWriter<File>>,
}

impl Catalog {
    pub async fn gather(remote: &Remote, filter: &Filter) -> Result<Self> {
        Self::gather_without(remote, &Outage::default(), filter).await
    }

    pub async fn gather_without(remote: &Remote, outage: &Outage, filter: &Filter) -> Result<Self> {
        check_filter(remote, filter).await?;
        Self::gather_patiently(remote, outage, filter, false).await
    }

    /// Only the objects that have failed work, whose class may be one that no node knows. One that
    /// moves meanwhile may be missed, or named twice.
    pub async fn gather_failing(remote: &Remote, outage: &Outage, filter: &Filter) -> Result<Self> {
        Self::gather_patiently(remote, outage, filter, true).await
    }

    async fn gather_patiently(
        remote: &Remote,
        outage: &Outage,
        filter: &Filter,
        failing: bool,
    ) -> Result<Self> {
        let mut failing_since = None;
        loop {
            match Gathering::attempt(remote, outage, filter, failing).await {
                Ok(catalog) => return Ok(catalog),
                Err(error)
                    if failing_since.get_or_insert_with(Instant::now).elapsed() > PATIENCE =>
                {
                    return Err(error.context("cannot list the objects"));
                }
                Err(_) => tokio::time::sleep(Duration::from_millis(250)).await,
            }
        }
    }

    pub fn batches(self) -> impl Iterator<Item = Result<Batch>> {
        BufReader::new(self.spool).lines().map(|line| Ok(serde_json::from_str(&line?)?))
    }
}

impl<'a> Gathering<'a> {
    async fn attempt(
        remote: &Remote,
        outage: &Outage,
        filter: &'a Filter,
        failing: bool,
    ) -> Result<Catalog> {
        let spool = tempfile::tempfile().with_context(cannot_use_temp_dir)?;
        let (spool, leaders) = (BufWriter::new(spool).into(), leaders(remote, outage).await?);
        let gathering = Self { filter, failing, is_partial: !outage.is_empty(), leaders, spool };
        let this = &gathering;

        let shards = || stream::iter(this.leaders.keys().copied());
        let before = shards().map(|shard| this.page(shard, None, 0)).buffered(SHARDS_AT_ONCE);
        let before: Vec<_> = before.map_ok(|page| page.traffic).try_collect().await?;
        let total = |count: fn(&SlotTraffic) -> u64| before.iter().map(count).sum::<u64>();
        ensure!(this.is_partial || total(|it| it.sent) == total(|it| it.received), MOVING);

        let reads =
            shards().zip(stream::iter(before)).map(|(shard, traffic)| this.read(shard, traffic));
        reads.buffer_unordered(SHARDS_AT_ONCE).try_collect::<()>().await?;
        let mut spool = gathering.spool.into_inner().into_inner()?;
        spool.rewind()?;
        Ok(Catalog { spool })
    }

    async fn read(&self, shard: ShardId, traffic: SlotTraffic) -> Result<()> {
        let mut after = None;
        loop {
            let mut page = self.page(shard, after, MAX_LISTED).await?;
            ensure!(self.is_partial || page.traffic == traffic, MOVING);
            page.objects.retain(|name| self.filter.admits(&name.tenant, &name.class));
            if !page.objects.is_empty() {
                let batch = Batch { node: self.leaders[&shard].0, names: page.objects };
                writeln!(self.spool.borrow_mut(), "{}", serde_json::to_string(&batch)?)?;
            }
            after = page.next;
            if after.is_none() {
                return Ok(());
            }
        }
    }

    async fn page(&self, shard: ShardId, after: Option<Name>, limit: usize) -> Result<Listing> {
        let query =
            ListQuery { shard, after, limit, failing: self.failing, residents: self.is_partial };
        let (_, client) = &self.leaders[&shard];
        Ok(client.request(Method::POST, "/v1/admin/list", &query).await?)
    }
}

const MOVING: &str = "the directory is being rebalanced; try again once that has settled";

async fn leaders(remote: &Remote, outage: &Outage) -> Result<BTreeMap<ShardId, (NodeId, Client)>> {
    let (mut clients, mut leaders) = (BTreeMap::new(), BTreeMap::new());
    for node in remote.config.nodes() {
        clients.insert(node, remote.client_of(node).without_retries().build()?);
    }
    let shards = Survey::take(remote).await.shards.into_iter();
    for (shard, view) in shards.filter(|(shard, _)| !outage.shards.contains(shard)) {
        match view.leader.and_then(|node| clients.get_key_value(&node)) {
            Some((&node, client)) => leaders.insert(shard, (node, client.clone())),
            None => bail!("shard {shard} has no leader; `roost status` says why"),
        };
    }
    Ok(leaders)
}

/// A misspelt name must not pass for an empty class, least of all in a backup.
pub async fn check_filter(remote: &Remote, filter: &Filter) -> Result<()> {
    let is_deployed = |class| remote.config.apps.values().any(|it| it.owns(class));
    if let Some(class) = filter.class.as_deref().filter(|class| !is_deployed(class)) {
        // The gateway knows the classes, so it need not reach this id's registrar.
        match remote.client_without_retries()?.object(class, "any").inspect::<IgnoredAny>().await {
            Err(error) if error.problem().is_some_and(|it| it.retryable) => {}
            answer => drop(answer?),
        }
    }
    filter.tenant.iter().try_for_each(|tenant| remote.config.require_tenant_ever(tenant))
}
