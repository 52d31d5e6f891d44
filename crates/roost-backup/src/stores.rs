//! A backup that is spread over several stores, so that confined objects stay within their sites.
//!
//! Each store is an archive of some shards, with the charters that those name. A shard's leader needs
//! no other to ship. A reader takes them all as one, and finds the rest from any of them.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::archive::{Archive, BadFile, Flaw};
use crate::names::STORES;
use crate::store::Address;

#[derive(Clone, Serialize, Deserialize)]
pub struct StoreLink {
    pub address: Address,
    /// The name of the site that it lies in.
    pub site: Option<String>,
    /// False once nothing is sent there. It still has earlier times, unless it has been removed.
    pub is_current: bool,
}

impl Archive {
    /// The first is of this store itself, which may have moved since.
    pub async fn links(&self) -> Result<Vec<StoreLink>> {
        match self.read(STORES.into()).await {
            Err(error)
                if error.downcast_ref().is_some_and(|it: &BadFile| it.flaw == Flaw::Missing) =>
            {
                Ok(vec![])
            }
            links => links,
        }
    }

    /// From now on, this one reads and writes that store too.
    pub async fn include(&mut self, other: Self) -> Result<()> {
        let theirs = &other.cluster;
        ensure!(*theirs == self.cluster, "it holds the backup of another cluster, {theirs:?}");
        self.store.include(other.store);
        Ok(())
    }

    /// Tells each of a backup's stores of the others and of their erasures.
    pub async fn link(stores: &[(StoreLink, Self)]) -> Result<()> {
        let mut links = Vec::from_iter(stores.iter().map(|(link, _)| link.clone()));
        for (_, archive) in stores {
            let earlier = match archive.links().await {
                Err(error) if error.is::<BadFile>() => Vec::new(),
                earlier => earlier?,
            };
            for link in earlier {
                if links.iter().all(|known| known.address != link.address) {
                    links.push(StoreLink { is_current: false, ..link });
                }
            }
        }
        if links.len() == 1 {
            return Ok(());
        }
        for (own, archive) in stores {
            links.sort_by_key(|link| link.address != own.address);
            archive.write(STORES.into(), &links).await?;
            for (_, other) in stores {
                archive.add_erasures(other.list_erasures().await?).await?;
            }
        }
        Ok(())
    }
}
