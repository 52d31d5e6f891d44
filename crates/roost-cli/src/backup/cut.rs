//! Has every shard cut its log at one moment, and keep the cut while it is read.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use roost_client::Target;
use roost_config::ClusterConfig;
use roost_core::owner::backup::{CUT_LIFETIME, Epoch, LONGEST_BARRIER, Order};
use roost_core::time::Timestamp;

use super::running_releases::RunningReleases;
use super::shards::{PATIENCE, PAUSE, Shards};
use crate::doubts::{Doubt, Doubts};
use crate::operator::random_bytes;
use crate::remote::Remote;
use crate::status::Outage;

/// How long writes may wait at the first try. They go on as soon as their shard has cut.
const FIRST_BARRIER: Duration = Duration::from_secs(1);
/// Silent nodes can make one try take most of the patience.
const FEWEST_TRIES: u32 = 4;
/// A shard that has not heard by then lets the cut go by itself.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(3);

const DEPLOYED_MEANWHILE: &str = "an app was deployed around each cut that was tried, so the file's release may be from after its data";

pub struct Cut {
    pub shards: Shards,
    pub epoch: Epoch,
    pub time: Timestamp,
    /// Just before the cut, by this machine's clock.
    pub asked_at: Timestamp,
    /// How many changes the configuration had then.
    pub changes_before: usize,
}

impl Cut {
    /// The cut has every write that was acknowledged before this call. If it `may_be_partial`, it is
    /// of the shards that serve. Its configuration has the releases that ran at the cut, for the one
    /// `tenant` or for all.
    pub async fn take(
        target: &Target,
        may_be_partial: bool,
        tenant: Option<&str>,
        doubts: &Doubts,
    ) -> Result<Self> {
        let (began, mut tries) = (Instant::now(), 0);
        loop {
            let (remote, missing) = match may_be_partial {
                true => Outage::connect(target.clone()).await?,
                false => (Remote::connect_agreed(target.clone()).await?, Outage::default()),
            };
            let shards = Shards::find_without(remote, missing).await?;
            let (statuses, time) = shards.report().await?;
            let highest = statuses.iter().map(|status| status.epoch).max().unwrap_or_default();
            // Two exports that begin at once must not share a cut, or one would release the other's.
            let epoch = Epoch(highest.0 + 1 + u64::from(u32::from_le_bytes(random_bytes()?)));
            let (asked_at, changes_before) =
                (crate::accept_time::own_clock(), shards.remote.config.change_count());
            let mut cut = Self { shards, epoch, time, asked_at, changes_before };
            let releases = releases_in(&cut.shards.remote.config, tenant);
            let mut made = cut.make(target, tries).await;
            tries += 1;
            let may_try = tries < FEWEST_TRIES || began.elapsed() < PATIENCE;
            if matches!(made, Ok(true))
                && releases_in(&cut.shards.remote.config, tenant) != releases
            {
                made = match may_try {
                    true => Ok(false),
                    false => {
                        doubts.raise(Doubt::LaterRelease, DEPLOYED_MEANWHILE);
                        doubts.settle().map(|()| true)
                    }
                };
            }
            if matches!(made, Ok(true)) {
                return Ok(cut);
            }
            cut.release().await;
            made?;
            ensure!(may_try, "the cluster is too slow or unsettled to be cut");
            // Lets the writes that waited through, and parts exports that overtook each other.
            tokio::time::sleep(PAUSE.mul_f64(1.0 + fastrand::f64())).await;
        }
    }

    /// False if the cut may not be one state, may lack a shard, or may have objects of a class whose name
    /// an app has taken since. Each try is given more time.
    async fn make(&mut self, target: &Target, earlier_tries: u32) -> Result<bool> {
        let (known, factor) = (self.shards.ids(), 1 << earlier_tries.min(5));
        if !self.make_behind_barriers(LONGEST_BARRIER.min(FIRST_BARRIER * factor)).await? {
            return Ok(false);
        }
        // Whatever shard had joined by the cut has joined by now.
        let missing = &self.shards.missing;
        let config = match missing.is_empty() {
            true => Remote::connect_agreed(target.clone()).await?.config,
            false => Outage::connect(target.clone()).await?.0.config,
        };
        let (before, joined) = (&self.shards.remote.config, config.shards_in_use());
        let is_sound = config.map.sites.len() == before.map.sites.len()
            && config.change_count() >= before.change_count()
            && config.taken_class_names().eq(before.taken_class_names())
            && self.shards.ids() == known
            && joined.iter().all(|shard| known.contains(shard) || missing.shards.contains(shard));
        if is_sound {
            // A deploy may have come just before the cut, and only its release can read what it wrote.
            self.shards.remote.config = config;
        }
        Ok(is_sound)
    }

    async fn make_behind_barriers(&mut self, span: Duration) -> Result<bool> {
        let (began, raise) = (Instant::now(), Order::RaiseBarrier(self.epoch, span));
        let Ok(raised) = tokio::time::timeout(span, self.shards.order(raise)).await else {
            return Ok(false);
        };
        let raised = raised?;
        self.time = self.time + began.elapsed();
        let made = self.shards.order(Order::KeepCut(self.epoch)).await?;
        Ok(made.iter().all(|(shard, made)| {
            raised.get(shard).is_some_and(|raised| made.has_cut_behind(raised, self.epoch))
        }))
    }

    /// Never returns.
    pub async fn keep(&self) {
        loop {
            tokio::time::sleep(CUT_LIFETIME / 10).await;
            // A shard with no leader releases nothing.
            _ = self.shards.order(Order::KeepCut(self.epoch)).await;
        }
    }

    pub async fn release(&self) {
        let release = self.shards.order(Order::ReleaseCut(self.epoch));
        _ = tokio::time::timeout(RELEASE_TIMEOUT, release).await;
    }
}

fn releases_in(config: &ClusterConfig, only: Option<&str>) -> Vec<(String, RunningReleases)> {
    let apps = config.apps.iter().filter(|(tenant, _)| only.is_none_or(|it| it == *tenant));
    let deployed = apps.filter(|(_, app)| app.live.is_some());
    deployed.map(|(tenant, app)| (tenant.clone(), RunningReleases::of(app))).collect()
}
