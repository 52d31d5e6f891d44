//! A folder or an S3 bucket, as a set of named files that appear whole or not at all.
//!
//! A file or a listing is given whole, shown to be absent, or an error. No error passes for absence.

mod address;
mod answers;
mod bucket;
mod folder;
mod limits;
mod signing;
mod traffic;

use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use futures_util::future::try_join_all;

pub use self::address::{Access, Address};
use self::bucket::Bucket;
use self::folder::Folder;
use self::traffic::Traffic;
use crate::moment::Moment;
use crate::names::IDENTITY;

/// A file ends with the entry or page that reaches this, before compression.
pub const FILE_BYTES: usize = 4 << 20;

/// Several can be taken as one. That has the files of all, and each write goes to all.
#[derive(Clone)]
pub struct Store(Vec<Place>);

#[derive(Clone)]
struct Place {
    files: Files,
    /// `None` in the simulator, which has no runtime.
    traffic: Option<Arc<Traffic>>,
}

#[derive(Clone)]
enum Files {
    Folder(Folder),
    Bucket(Bucket),
}

/// The store has been emptied or removed, or is a folder that is not mounted.
#[derive(Debug, thiserror::Error)]
#[error("it holds no backup: {IDENTITY} is missing")]
pub struct NoBackup;

/// What lies directly in a folder.
#[derive(Default)]
pub(crate) struct Listing {
    pub files: Vec<Listed>,
    pub folders: Vec<String>,
}

pub(crate) struct Listed {
    pub name: String,
    pub bytes: u64,
    /// By the store's clock.
    pub written: Moment,
}

#[derive(Clone, Copy)]
enum IfPresent {
    Replace,
    Keep,
}

impl Place {
    async fn get(&self, name: &str, bytes: u64) -> Result<Option<Vec<u8>>> {
        let (files, name) = (self.files.clone(), name.to_owned());
        self.download(bytes, async move {
            match files {
                Files::Folder(folder) => folder.get(name).await,
                Files::Bucket(bucket) => bucket.get(&name).await,
            }
        })
        .await
    }

    async fn list(&self, name: &str) -> Result<Listing> {
        let (files, name) = (self.files.clone(), name.to_owned());
        self.download(0, async move {
            match files {
                Files::Folder(folder) => folder.list(name).await,
                Files::Bucket(bucket) => bucket.list(&name).await,
            }
        })
        .await
    }

    async fn download<T: Send + 'static>(
        &self,
        bytes: u64,
        read: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        match &self.traffic {
            Some(traffic) => traffic.clone().download(bytes, read).await,
            None => read.await,
        }
    }

    /// Says whether the file was written.
    async fn put(&self, name: &str, contents: Bytes, if_present: IfPresent) -> Result<bool> {
        let bytes = contents.len();
        let write = async {
            match &self.files {
                Files::Folder(folder) => folder.put(name.into(), contents, if_present).await,
                Files::Bucket(bucket) => bucket.put(name, contents, if_present).await,
            }
        };
        match &self.traffic {
            Some(traffic) => traffic.upload(bytes, write).await,
            None => write.await,
        }
    }
}

impl Store {
    /// It touches nothing yet, so it cannot hang.
    pub fn open(address: &Address, access: &Access) -> Result<Self> {
        let files = match address {
            Address::Folder(path) => Files::Folder(Folder::at(path)),
            Address::Bucket { name, prefix } => Files::Bucket(Bucket::open(name, prefix, access)?),
        };
        Ok(Self(vec![Place { files, traffic: Some(Arc::default()) }]))
    }

    /// For the simulator. Its futures are ready at once, and need no runtime.
    pub fn in_memory() -> Self {
        Self(vec![Place { files: Files::Bucket(Bucket::in_memory()), traffic: None }])
    }

    /// From now on, a folder without that file is away. It is neither empty nor writable.
    pub(crate) fn expect(&mut self, file: &str) {
        for place in &mut self.0 {
            if let Files::Folder(folder) = &mut place.files {
                folder.expected_file = Some(file.into());
            }
        }
    }

    pub(crate) fn include(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    /// The several that it may have been made of.
    pub(crate) fn each(&self) -> impl Iterator<Item = Self> {
        self.0.iter().map(|place| Self(vec![place.clone()]))
    }

    pub async fn get(&self, name: &str) -> Result<Option<Vec<u8>>> {
        self.get_sized(name, 0).await
    }

    /// Only a few large files are fetched at once. `bytes` need not be exact.
    pub(crate) async fn get_sized(&self, name: &str, bytes: u64) -> Result<Option<Vec<u8>>> {
        for place in &self.0 {
            if let Some(file) = place.get(name, bytes).await? {
                return Ok(Some(file));
            }
        }
        Ok(None)
    }

    pub async fn put(&self, name: &str, contents: Vec<u8>) -> Result<()> {
        self.put_as(name, contents.into(), IfPresent::Replace).await.map(drop)
    }

    /// False if there is such a file already.
    pub(crate) async fn create(&self, name: &str, contents: Vec<u8>) -> Result<bool> {
        self.put_as(name, contents.into(), IfPresent::Keep).await
    }

    async fn put_as(&self, name: &str, contents: Bytes, if_present: IfPresent) -> Result<bool> {
        for place in &self.0 {
            if !place.put(name, contents.clone(), if_present).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub async fn delete(&self, names: Vec<String>) -> Result<()> {
        for place in &self.0 {
            match &place.files {
                Files::Folder(folder) => folder.delete(names.clone()).await?,
                Files::Bucket(bucket) => bucket.delete(&names).await?,
            }
        }
        Ok(())
    }

    pub(crate) async fn list(&self, folder: &str) -> Result<Listing> {
        let mut all = Listing::default();
        for found in try_join_all(self.0.iter().map(|place| place.list(folder))).await? {
            all.files.extend(found.files);
            all.folders.extend(found.folders);
        }
        all.files.sort_by(|a, b| a.name.cmp(&b.name));
        all.files.dedup_by(|a, b| a.name == b.name);
        all.folders.sort();
        all.folders.dedup();
        Ok(all)
    }

    /// The full name of every file at any depth, in order.
    pub async fn all_under(&self, folder: &str) -> Result<Vec<String>> {
        let (mut names, mut unlisted) = (Vec::new(), vec![folder.to_owned()]);
        while let Some(folder) = unlisted.pop() {
            let Listing { files, folders } = self.list(&folder).await?;
            names.extend(files.iter().map(|file| format!("{folder}/{}", file.name)));
            unlisted.extend(folders.iter().map(|name| format!("{folder}/{name}")));
        }
        names.sort();
        Ok(names)
    }
}
