//! A store that belongs to one cluster, and whose files are sealed under one key.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use roost_core::codec;
use roost_core::ids::{ObjectKey, ShardId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::key::{Key, random};
use crate::names::{CHARTERS, CharterName, IDENTITY, SHARDS};
use crate::store::{NoBackup, Store};

const FORMAT: u32 = 1;

#[derive(Clone)]
pub struct Archive {
    pub(crate) store: Store,
    key: Key,
}

/// The one file that is not sealed.
#[derive(Serialize, Deserialize)]
struct Identity {
    roost_backup: u32,
    cluster: String,
    key_fingerprint: String,
}

/// The cluster's configuration at some time.
#[derive(Clone, Serialize, Deserialize)]
pub struct Charter {
    /// Rises with each change within a run.
    pub number: u64,
    /// Those that may hold data. A cut needs them all.
    pub shards: BTreeSet<ShardId>,
    pub json: Bytes,
}

/// A store's answer that a file is not as it was written. Any other error may pass.
#[derive(Clone, Debug, thiserror::Error)]
#[error("the file {name} {flaw}")]
pub(crate) struct BadFile {
    pub name: String,
    pub flaw: Flaw,
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub(crate) enum Flaw {
    #[error("is missing")]
    Missing,
    #[error("is damaged")]
    Damaged,
    #[error("cannot be read ({0})")]
    Unreadable(String),
}

impl Archive {
    /// Takes the store for the cluster, unless it is another's or does not behave.
    pub async fn claim(store: Store, key: Key, cluster: &str) -> Result<Self> {
        let mut archive = Self { store, key };
        if archive.identity().await?.is_none() {
            let key_fingerprint = archive.key.fingerprint(b"");
            let ours = Identity { roost_backup: FORMAT, cluster: cluster.into(), key_fingerprint };
            ensure!(
                archive.store.list(SHARDS).await?.folders.is_empty(),
                "it has a backup's files, but no {IDENTITY}. Use an empty store"
            );
            archive.probe().await?;
            archive.store.create(IDENTITY, serde_json::to_vec(&ours)?).await?;
        }
        archive.store.expect_identity();
        let owner = archive.cluster().await?;
        ensure!(owner == cluster, "it holds the backup of another cluster, {owner:?}");
        archive.check().await?;
        archive.probe().await?;
        Ok(archive)
    }

    pub async fn is_in(store: &Store) -> Result<bool> {
        Ok(store.get(IDENTITY).await?.is_some())
    }

    pub async fn open(mut store: Store, key: Key) -> Result<Self> {
        store.expect_identity();
        let archive = Self { store, key };
        archive.check().await?;
        Ok(archive)
    }

    /// Fails if the store has been emptied or swapped, or is a folder that is not mounted.
    pub async fn check(&self) -> Result<()> {
        let Identity { roost_backup, cluster, key_fingerprint } =
            self.identity().await?.ok_or(NoBackup)?;
        ensure!(
            roost_backup == FORMAT,
            "it has format {roost_backup}, and this release knows only {FORMAT}"
        );
        ensure!(
            key_fingerprint == self.key.fingerprint(b""),
            "it was written under another key, by the cluster {cluster:?}"
        );
        Ok(())
    }

    pub(crate) async fn cluster(&self) -> Result<String> {
        Ok(self.identity().await?.with_context(|| format!("it has lost {IDENTITY}"))?.cluster)
    }

    async fn identity(&self) -> Result<Option<Identity>> {
        let parse = |file: Vec<u8>| serde_json::from_slice(&file);
        let identity = self.store.get(IDENTITY).await?.map(parse).transpose();
        identity.with_context(|| format!("the file {IDENTITY} is damaged"))
    }

    /// Tries each thing that a backup relies on.
    async fn probe(&self) -> Result<()> {
        let (store, name) = (&self.store, format!("probes/{}", u64::from_le_bytes(random()?)));
        store.create(&name, b"first".into()).await?;
        let overwrites = store.create(&name, b"second".into()).await?;
        let (read, listed) = (store.get(&name).await?, store.all_under("probes").await?);
        store.delete(vec![name.clone()]).await?;
        ensure!(!overwrites, "it ignores If-None-Match, so two clusters could both claim it");
        ensure!(read.is_some_and(|it| it == b"first"), "it does not give back what was written");
        ensure!(listed.contains(&name), "it does not list a file that has just been written");
        Ok(())
    }

    /// Comes before any file that names the charter. It also replaces one that is damaged.
    pub async fn keep_charter(&self, charter: &Charter) -> Result<()> {
        let name = CharterName { number: charter.number, shards: charter.shards.len() as u64 };
        match self.read::<Charter>(name.file()).await {
            Err(error) if error.is::<BadFile>() => self.write(name.file(), charter).await,
            read => read.map(drop),
        }
    }

    /// The last charter in the store that has this number or a lower one, unless it is damaged.
    pub async fn charter_up_to(&self, number: u64) -> Result<Option<Charter>> {
        let files = self.store.list(CHARTERS).await?.files;
        let names = files.iter().filter_map(|file| CharterName::parse(&file.name));
        let Some(name) = names.filter(|it| it.number <= number).max() else { return Ok(None) };
        match self.read(name.file()).await {
            Err(error) if error.is::<BadFile>() => Ok(None),
            read => read.map(Some),
        }
    }

    pub(crate) fn pseudonym(&self, object: &ObjectKey) -> String {
        self.key.fingerprint(object.as_bytes())
    }

    pub(crate) async fn write(&self, name: String, contents: &impl Serialize) -> Result<()> {
        let mut plain = Vec::new();
        codec::encode_into(contents, &mut plain);
        let file = self.key.seal(&name, &{ plain })?;
        self.store.put(&name, file).await
    }

    pub(crate) async fn read<T>(&self, name: String) -> Result<T>
    where
        T: DeserializeOwned + Send + 'static,
    {
        self.read_with(name, 0, |plain| codec::decode(plain).ok()).await
    }

    /// The file is of about `bytes` as stored.
    pub(crate) async fn read_with<T: Send + 'static>(
        &self,
        name: String,
        bytes: u64,
        decode: fn(&[u8]) -> Option<T>,
    ) -> Result<T> {
        let (file, key) = (self.store.get_sized(&name, bytes).await?, self.key.clone());
        let open = move || {
            let flaw = if file.is_none() { Flaw::Missing } else { Flaw::Damaged };
            let contents = file.and_then(|file| decode(&key.open(&name, file)?));
            contents.ok_or(BadFile { name, flaw })
        };
        Ok(on_any_core(open).await??)
    }
}

/// Uses the caller's thread only where there is no runtime, as in the simulator.
pub(crate) async fn on_any_core<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T> {
    match tokio::runtime::Handle::try_current() {
        Ok(runtime) => Ok(runtime.spawn_blocking(work).await?),
        Err(_) => Ok(work()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::{Access, Address};

    #[tokio::test]
    async fn a_store_serves_one_cluster_under_one_key() {
        let (folder, key) = (tempfile::tempdir().unwrap(), Key::generate().unwrap());
        let store =
            Store::open(&Address::Folder(folder.path().into()), &Access::default()).unwrap();
        let refusal = async |key: &Key, cluster| {
            Archive::claim(store.clone(), key.clone(), cluster).await.err().map(|it| it.to_string())
        };
        assert_eq!(refusal(&key, "ours").await, None);
        assert_eq!(refusal(&key, "ours").await, None);
        assert!(refusal(&key, "theirs").await.unwrap().contains("another cluster"));
        assert!(refusal(&Key::generate().unwrap(), "ours").await.unwrap().contains("another key"));
    }
}
