//! Has every shard cut its log at one time, and keep the cut while it is read.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use roost_client::Target;
use roost_core::owner::backup::{CUT_LIFETIME, Epoch, Order};
use roost_core::time::Timestamp;

use super::shards::{PATIENCE, Shards};
use crate::operator::random_bytes;
use crate::remote::Remote;

/// How far ahead a cut is first planned. Every shard must have committed the plan by then.
const FIRST_NOTICE: Duration = Duration::from_millis(250);
/// A shard that has not heard by then lets the cut go by itself.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Cut {
    pub shards: Shards,
    pub epoch: Epoch,
    pub time: Timestamp,
}

impl Cut {
    /// The cut has every write that was acknowledged before this call.
    pub async fn take(target: &Target) -> Result<Self> {
        let (began, mut notice) = (Instant::now(), FIRST_NOTICE);
        loop {
            let shards = Shards::find(Remote::connect_agreed(target.clone()).await?).await?;
            let (statuses, now) = shards.report().await?;
            let highest = statuses.iter().map(|status| status.epoch).max().unwrap_or_default();
            // Two exports that begin at once must not share a cut, or one would release the other's.
            let epoch = Epoch(highest.0 + 1 + u64::from(u32::from_le_bytes(random_bytes()?)));
            let cut = Self { shards, epoch, time: now + notice };
            match cut.make(target, notice).await {
                Ok(true) => return Ok(cut),
                made => {
                    cut.release().await;
                    made?;
                }
            }
            ensure!(began.elapsed() < PATIENCE, "the cluster is too slow or unsettled to be cut");
            notice *= 2;
        }
    }

    /// False if a shard heard of the cut too late, or may have been left out.
    async fn make(&self, target: &Target, notice: Duration) -> Result<bool> {
        let (due, known) = (tokio::time::Instant::now() + notice, self.shards.ids());
        self.shards.order(Order::PlanCut(self.epoch, self.time)).await?;
        if due < tokio::time::Instant::now() {
            return Ok(false);
        }
        tokio::time::sleep_until(due).await;
        let obeyed = self.shards.order(Order::KeepCut(self.epoch)).await?;
        // Whatever shard had joined by the cut has joined by now.
        let map = Remote::connect_agreed(target.clone()).await?.config.map;
        let mut joined = map.shard_ids().filter(|&shard| !map.is_joining(map.shard(shard).anchor));
        Ok(obeyed.iter().all(|it| it.status.kept.contains(&self.epoch))
            && map.sites.len() == self.shards.remote.config.map.sites.len()
            && self.shards.ids() == known
            && joined.all(|shard| known.contains(&shard)))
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
