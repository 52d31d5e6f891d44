//! The backup that a feed reads, and how far it must read to have caught up.

use std::time::Duration;

use anyhow::{Context, Result};
use roost_backup::{Address, Cursor, Moment, Reader};
use roost_client::Target;

use crate::backup::continuous::{
    Keys, When, cluster_time, mention_repeats, own_time, wait_for, wait_if_recent,
};
use crate::remote::Remote;

/// For a shard that ships nothing. A failover takes a third of this.
pub const PATIENCE: Duration = Duration::from_secs(30);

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
        let (now, backup) = (cluster_time(&remote).await?, remote.config.backup());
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

    /// Never in an earlier run, whose times may be later. The feed fails at the end of that.
    pub fn is_reached_by(&self, cursor: &Cursor) -> bool {
        self.run == Some(cursor.at.run) && cursor.time() >= self.now
    }
}
