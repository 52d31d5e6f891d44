//! Keeps a bucket's rule that expires old files from taking what the newer ones need.
//!
//! Bases and logs are replaced in time, but a few files are written once and needed for good. Leaders write
//! those again as often as they take a base, so a rule that spares the bases spares them too.

use std::time::Duration;

use anyhow::{Context, Result};

use crate::archive::{Archive, Charter};
use crate::erasures::ErasureFiles;
use crate::moment::Moment;
use crate::names::{IDENTITY, STORES};
use crate::store::NoBackup;
use crate::upkeep::LONGEST_BETWEEN_BASES;

impl Archive {
    /// For one store, and its present charter. An earlier charter is as old as the last files that name it.
    pub async fn renew_if_due(
        &self,
        now: Moment,
        keep: Duration,
        charter: impl FnOnce() -> Charter,
    ) -> Result<()> {
        let mut files = self.store.list("").await?.files.into_iter();
        let written = files.find(|it| it.name == IDENTITY).context(NoBackup)?.written;
        // The store's clock may be ahead.
        if now.since(written).max(written.since(now)) < LONGEST_BETWEEN_BASES.min(keep / 2) {
            return Ok(());
        }
        self.write_charter(&charter()).await?;
        self.add_erasures(ErasureFiles(Vec::new())).await?;
        // The identity comes last, since its age tells whether all this has been done.
        if let Some(links) = self.store.get(STORES).await? {
            self.store.put(STORES, links).await?;
        }
        self.write_identity().await
    }
}
