//! The backup that a feed reads, and how far it must read to have caught up.

use std::time::Duration;

use anyhow::{Context, Result};
use roost_backup::{Address, Moment, Reader, Stamp};
use roost_client::Target;

use crate::backup::continuous::{Keys, When, mention_repeats, own_time, wait_for, wait_if_recent};
use crate::remote::Remote;
use crate::remote::shipping::time_of_all_writes;

/// For a shard that ships nothing. A failover takes a third of this.
pub const PATIENCE: Duration = Duration::from_secs(30);

/// A shard's next shipment may have been on its way when the feed began, but the one after it was not.
const ROUNDS_OF_SHIPMENTS: u32 = 2;

pub struct Source {
    pub reader: Reader,
    pub present: Present,
}

pub struct Present {
    now: Moment,
    /// The backup's run, if a cluster was asked.
    run: Option<u32>,
}

impl Source {
    pub async fn open(target: &Target, store: Option<&Address>, keys: &Keys) -> Result<Self> {
        if let Some(store) = store {
            let (reader, _) = keys.whole_reader(store, target.dir.as_deref()).await?;
            return Ok(Self { reader, present: Present { now: own_time()?, run: None } });
        }
        let remote = Remote::connect(target.clone()).await?;
        let (now, backup) = (time_of_all_writes(&remote).await?, remote.config.backup());
        let plan = backup.plan.context(
            "the feed reads the continuous backup, and none is running. See `roost backup start`",
        )?;
        let (reader, _) = keys.whole_reader(&plan.store, remote.dir()).await?;
        Ok(Self { reader, present: Present { now, run: Some(backup.number) } })
    }
}

impl Present {
    /// The time that a new cursor begins at, with the reader that takes it as it is meant.
    pub async fn start(&self, reader: Reader, from: Option<When>) -> Result<(Reader, Moment)> {
        if let Some(when) = from.or(self.run.is_none().then_some(When::LATEST)) {
            let (reader, at) = when.resolve(reader, self.now).await?;
            mention_repeats(&reader, at, at).await?;
            wait_if_recent(&reader, at, self.now).await?;
            return Ok((reader, at));
        }
        let at = wait_for(&reader, self.now, PATIENCE).await?;
        Ok((reader, at.context("the backup is behind. `roost backup status` may say why")?))
    }

    pub fn goal(&self) -> Goal {
        match self.run {
            Some(run) => Goal { stamp: Some(Stamp { run, micros: self.now.0 }), rounds: 0 },
            None => Goal { stamp: None, rounds: ROUNDS_OF_SHIPMENTS },
        }
    }
}

/// Where a feed has every write from before it began.
pub struct Goal {
    stamp: Option<Stamp>,
    /// With no cluster to ask, the feed must pass the store's end so many more times.
    rounds: u32,
}

impl Goal {
    pub async fn is_reached(&mut self, reader: &Reader, at: Stamp) -> Result<bool> {
        // Never in an earlier run, whose times may be later. The feed fails at the end of that.
        if self.stamp.is_some_and(|goal| at.run != goal.run || at < goal) {
            return Ok(false);
        }
        if self.rounds == 0 {
            return Ok(true);
        }
        let end = reader.end().await?;
        self.stamp = Some(Stamp { micros: end.micros + 1, ..end });
        self.rounds -= 1;
        Ok(false)
    }
}
