//! The cluster's own record of erased ids, which outlasts any store. It is in the ledger, and has the
//! erasures since `roost finish-upgrade`.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use roost_backup::{Erasure, Reader};
use roost_client::Method;
use roost_config::FileHash;
use roost_core::ids::{ObjectKey, Version};
use roost_core::owner::backup::Exported;
use roost_node::control::ErasureNote;

use super::source::Keys;
use crate::doubts::{Doubt, Doubts};
use crate::remote::Remote;

/// For a source that an export can do without.
const PATIENCE: Duration = Duration::from_secs(5);

pub async fn note(
    remote: &Remote,
    object: &ObjectKey,
    file: String,
    version: Version,
) -> Result<()> {
    let note = ErasureNote { file, digest: digest(&remote.config.id, object), version: version.0 };
    Ok(remote.client()?.request(Method::PUT, "/v1/admin/backup/erasure", &note).await?)
}

pub async fn notes(remote: &Remote) -> Result<Vec<ErasureNote>> {
    let (client, mut notes) = (remote.client()?, Vec::new());
    let mut has_more = true;
    while has_more {
        let (path, after) = ("/v1/admin/backup/erasures-after", notes.len());
        let page = client.request::<Vec<ErasureNote>>(Method::PUT, path, &after).await;
        notes.extend(page.context("cannot read which ids have been erased")?);
        has_more = notes.len() > after;
    }
    Ok(notes)
}

fn digest(cluster: &str, object: &ObjectKey) -> String {
    FileHash::of(&[cluster.as_bytes(), object.as_bytes()].concat()).as_str().to_owned()
}

async fn briefly<T>(read: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::time::timeout(PATIENCE, read).await.ok().context("it does not answer")?
}

/// For an export of the live cluster.
#[derive(Default)]
pub struct ErasedIds {
    cluster: String,
    /// By digest.
    noted: BTreeMap<String, Version>,
    last_store: Option<Reader>,
}

impl ErasedIds {
    /// The ledger and the store each have them all, and an export matters most while one is away.
    pub async fn read(
        remote: &Remote,
        keys: &Keys,
        lacks_shards: bool,
        doubts: &Doubts,
    ) -> Result<Self> {
        let config = &remote.config;
        let Some(plan) = config.plans_from_last().next() else { return Ok(Self::default()) };
        let notes = match lacks_shards {
            true => briefly(notes(remote)).await.ok(),
            false => Some(notes(remote).await?),
        };
        let last_store = briefly(keys.reader(&plan.store, remote.dir())).await;
        if let (Err(why), None) = (&last_store, &notes) {
            let reason = format!(
                "the file may have erased ids' stored answers, since the erasures in {} cannot be \
                 read: {why:#}",
                plan.store
            );
            doubts.raise(Doubt::UnreadErasures, reason);
        }
        let mut noted = BTreeMap::<_, Version>::new();
        for ErasureNote { digest, version, .. } in notes.into_iter().flatten() {
            let highest = noted.entry(digest).or_default();
            *highest = Version(version).max(*highest);
        }
        Ok(Self { cluster: config.id.clone(), noted, last_store: last_store.ok() })
    }

    /// Takes an erased life's answers from the page. `has_begun` says whether an earlier page of its
    /// object was kept.
    pub fn clean(&self, exported: Exported, has_begun: &mut bool) -> Option<Exported> {
        let Some(version) = self.erased_through(&exported.object) else { return Some(exported) };
        let erasure = Erasure { version, ..Erasure::default() };
        Some(Exported { page: erasure.clean(exported.page, has_begun)?, ..exported })
    }

    pub fn erased_through(&self, object: &ObjectKey) -> Option<Version> {
        let stored = self.last_store.as_ref().and_then(|it| it.erasure(object));
        let digest = (!self.noted.is_empty()).then(|| digest(&self.cluster, object));
        digest.and_then(|it| self.noted.get(&it).copied()).max(stored.map(|it| it.version))
    }
}
