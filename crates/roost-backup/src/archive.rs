//! A store that belongs to one cluster, and whose files are sealed under one key.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use roost_core::codec;
use roost_core::ids::{ObjectKey, ShardId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::base::BaseIndex;
use crate::key::{Key, random};
use crate::names::{CharterName, IDENTITY, SHARDS};
use crate::store::{NoBackup, Store};

const FORMAT: u32 = 1;
/// A file counts as damaged once this many reads in a row have failed while its store answered.
pub(crate) const READ_TRIES: usize = 3;

#[derive(Clone)]
pub struct Archive {
    pub(crate) store: Store,
    key: Key,
    pub(crate) cluster: Arc<str>,
    /// The charter that shows the store to be there, if it has lost its identity.
    stand_in: Option<Arc<str>>,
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

impl Charter {
    fn file(&self) -> String {
        CharterName { number: self.number, shards: self.shards.len() as u64 }.file()
    }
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
        let mut archive = Self::unchecked(store, key, cluster);
        if archive.identity().await?.is_none() {
            ensure!(
                archive.store.list(SHARDS).await?.folders.is_empty(),
                "it has a backup's files, but no {IDENTITY}. Use an empty store"
            );
            archive.probe().await?;
            archive.store.create(IDENTITY, archive.own_identity()?).await?;
        }
        archive.store.expect(IDENTITY);
        let owner = archive.identity().await?.ok_or(NoBackup)?.cluster;
        ensure!(owner == cluster, "it holds the backup of another cluster, {owner:?}");
        archive.check().await?;
        archive.probe().await?;
        Ok(archive)
    }

    pub async fn is_in(store: &Store) -> Result<bool> {
        Ok(store.get(IDENTITY).await?.is_some())
    }

    pub async fn open(mut store: Store, key: Key) -> Result<Self> {
        store.expect(IDENTITY);
        let mut archive = Self::unchecked(store, key, "");
        archive.cluster = archive.checked_identity().await?.cluster.into();
        Ok(archive)
    }

    /// For a command. If the identity has gone, a charter that the key opens says as much.
    pub async fn open_even_without_identity(store: Store, key: Key) -> Result<Self> {
        match Self::open(store.clone(), key.clone()).await {
            Err(error) if error.is::<NoBackup>() => {}
            opened => return opened,
        }
        let mut archive = Self::unchecked(store, key, "");
        let (file, cluster) = archive.cluster_by_charter().await?.ok_or(NoBackup)?;
        archive.store.expect(&file);
        Ok(Self { cluster: cluster.into(), stand_in: Some(file.into()), ..archive })
    }

    /// Gives a store that the cluster has used its identity back, if the key opens a base there and no
    /// charter is another cluster's. Says whether it did.
    pub async fn restore_identity(store: Store, key: Key, cluster: &str) -> Result<bool> {
        let archive = Self::unchecked(store, key, cluster);
        if archive.cluster_by_charter().await?.is_some_and(|it| it.1 != cluster) {
            return Ok(false);
        }
        for shard in archive.shards().await? {
            if let Some(base) = archive.bases(shard).await?.pop()
                && archive.read_if_sound::<BaseIndex>(base.index(shard)).await?.is_some()
            {
                return archive.store.create(IDENTITY, archive.own_identity()?).await.map(|_| true);
            }
        }
        Ok(false)
    }

    fn unchecked(store: Store, key: Key, cluster: &str) -> Self {
        Self { store, key, cluster: cluster.into(), stand_in: None }
    }

    /// Each of the stores that it has [included](Self::include), by itself.
    pub(crate) fn each(&self) -> Vec<Self> {
        self.store.each().map(|store| Self { store, ..self.clone() }).collect()
    }

    /// Fails if the store has been emptied or swapped, or is a folder that is not mounted.
    pub async fn check(&self) -> Result<()> {
        match &self.stand_in {
            Some(file) => self.read::<Charter>(file.to_string()).await.map(drop),
            None => self.checked_identity().await.map(drop),
        }
    }

    async fn checked_identity(&self) -> Result<Identity> {
        let identity = self.identity().await?.ok_or(NoBackup)?;
        let Identity { roost_backup, cluster, key_fingerprint } = &identity;
        ensure!(
            *roost_backup == FORMAT,
            "it has format {roost_backup}, and this release knows only {FORMAT}"
        );
        ensure!(
            *key_fingerprint == self.key.fingerprint(b""),
            "it was written under another key, by the cluster {cluster:?}"
        );
        Ok(identity)
    }

    async fn identity(&self) -> Result<Option<Identity>> {
        let parse = |file: Vec<u8>| serde_json::from_slice(&file);
        let identity = self.store.get(IDENTITY).await?.map(parse).transpose();
        identity.with_context(|| format!("the file {IDENTITY} is damaged"))
    }

    fn own_identity(&self) -> Result<Vec<u8>> {
        let (cluster, key_fingerprint) = (self.cluster.to_string(), self.key.fingerprint(b""));
        Ok(serde_json::to_vec(&Identity { roost_backup: FORMAT, cluster, key_fingerprint })?)
    }

    /// Only over itself, so that it takes no other store.
    pub(crate) async fn write_identity(&self) -> Result<()> {
        let identity = serde_json::to_vec(&self.checked_identity().await?)?;
        self.store.put(IDENTITY, identity).await
    }

    /// The last charter that the key opens, and the cluster that it is of.
    async fn cluster_by_charter(&self) -> Result<Option<(String, String)>> {
        #[derive(Deserialize)]
        struct Named {
            id: String,
        }

        for name in self.charters().await?.into_iter().rev() {
            if let Some(charter) = self.read_if_sound::<Charter>(name.file()).await? {
                return Ok(Some((name.file(), serde_json::from_slice::<Named>(&charter.json)?.id)));
            }
        }
        Ok(None)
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
        match self.read_if_sound::<Charter>(charter.file()).await? {
            Some(_) => Ok(()),
            None => self.write_charter(charter).await,
        }
    }

    pub(crate) async fn write_charter(&self, charter: &Charter) -> Result<()> {
        self.write(charter.file(), charter).await
    }

    /// The last charter in the store that has this number or a lower one, unless it is damaged.
    pub async fn charter_up_to(&self, number: u64) -> Result<Option<Charter>> {
        match self.charters().await?.into_iter().rfind(|it| it.number <= number) {
            Some(name) => self.read_if_sound(name.file()).await,
            None => Ok(None),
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

    /// `None` if the file is missing or damaged.
    pub(crate) async fn read_if_sound<T>(&self, name: String) -> Result<Option<T>>
    where
        T: DeserializeOwned + Send + 'static,
    {
        match self.read(name).await {
            Err(error) if error.is::<BadFile>() => Ok(None),
            read => read.map(Some),
        }
    }

    /// The file is of about `bytes` as stored. One answer shows no damage, since it may be a proxy's page.
    pub(crate) async fn read_with<T: Send + 'static>(
        &self,
        name: String,
        bytes: u64,
        decode: fn(&[u8]) -> Option<T>,
    ) -> Result<T> {
        let is_damage = |it: &BadFile| it.flaw == Flaw::Damaged;
        for _ in 1..READ_TRIES {
            match self.read_once(name.clone(), bytes, decode).await {
                Err(error) if error.downcast_ref().is_some_and(is_damage) => {}
                read => return read,
            }
        }
        self.read_once(name, bytes, decode).await
    }

    async fn read_once<T: Send + 'static>(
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
