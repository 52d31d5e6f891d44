//! The shards that do not serve, for commands that go on without them.

use std::collections::BTreeSet;
use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use roost_client::Target;
use roost_core::cluster::{ClusterMap, MEMBERS};
use roost_core::ids::ShardId;
use serde::{Deserialize, Serialize};

use super::Survey;
use crate::remote::Remote;

/// Longer than a failover, so that a shard which is only changing its leader is not left out.
const PATIENCE: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(250);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Outage {
    pub shards: BTreeSet<ShardId>,
    /// Where their objects were.
    pub sites: BTreeSet<String>,
}

impl Outage {
    /// Connects with the agreed configuration. While the ledger may be among the stopped shards, it
    /// makes do with all that the nodes which answer know.
    pub async fn connect(target: Target) -> Result<(Remote, Self)> {
        let mut remote = Remote::connect(target).await?;
        let outage = Self::find(&mut remote).await?;
        if outage.is_empty() {
            remote.config = remote.agreed_config().await?;
        }
        Ok((remote, outage))
    }

    pub async fn find(remote: &mut Remote) -> Result<Self> {
        let began = Instant::now();
        loop {
            let survey = Survey::take_afresh(remote).await;
            let answering = BTreeSet::from_iter(survey.answers().map(|(node, _)| node));
            let stopped = Vec::from_iter(survey.shards.iter().filter(|(_, view)| !view.serving));
            let may_serve_soon = stopped.iter().any(|(_, view)| {
                !view.has_gone_back()
                    && view.members.iter().filter(|it| answering.contains(it)).count() > MEMBERS / 2
            });
            if !may_serve_soon || began.elapsed() >= PATIENCE {
                let some_serve = stopped.len() < survey.shards.len();
                ensure!(some_serve, "no shard serves; `roost status` says why");
                let shards = stopped.into_iter().map(|(&shard, _)| shard).collect();
                return Ok(Self::of(shards, &remote.config.map));
            }
            tokio::time::sleep(PAUSE).await;
        }
    }

    pub fn of(shards: BTreeSet<ShardId>, map: &ClusterMap) -> Self {
        let with_objects = shards.iter().filter(|&&it| map.has_shard(it) && !map.is_wide(it));
        let sites = with_objects.map(|&it| map.site(map.shard_site(it)).name.clone());
        Self { sites: sites.collect(), shards }
    }

    pub fn is_empty(&self) -> bool {
        self.shards.is_empty()
    }

    /// Fails a command that has done what it could, so that no script takes a part for the whole.
    pub fn require_none(&self) -> Result<()> {
        ensure!(
            self.is_empty(),
            "that leaves out the objects of {self}, which do not answer; `roost status` says why"
        );
        Ok(())
    }
}

impl fmt::Display for Outage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let shards = Vec::from_iter(self.shards.iter().map(ShardId::to_string)).join(" ");
        let sites = Vec::from_iter(self.sites.iter().map(String::as_str)).join(" ");
        write!(f, "shards {shards} (in {sites})")
    }
}
