//! Turns a release's files into an app that can run.
//!
//! A node keeps the files in its folder, so a restart needs no peer. A release is loaded once, however
//! many ask for it.

use std::collections::BTreeSet;
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use futures_util::future::{BoxFuture, FutureExt, Shared};
use parking_lot::Mutex;
use roost_sdk::App;
use serde::{Deserialize, Serialize};

use self::engine::Engines;
use crate::config::{Bundle, FileHash, NodeFolder};

/// In the node's folder.
const FOLDER: &str = "releases";
/// Besides those in use: the ones that are about to be deployed, or have just been replaced.
const RECENT_KEPT: usize = 4;
type Loading = Shared<BoxFuture<'static, Result<Arc<App>, LoadFailure>>>;

#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum LoadFailure {
    /// The node is cut off, or its disk has failed. That says nothing of the release.
    #[error("cannot get the files: {0}")]
    NoFiles(String),
    #[error("{0}")]
    Unusable(String),
}

pub struct Loader {
    folder: PathBuf,
    /// Keeps a draft from being removed as unused.
    writing: Mutex<()>,
    /// Oldest first.
    recent: Mutex<Vec<(Bundle, Loading)>>,
    engines: Engines,
}

impl Loader {
    pub fn of(folder: &NodeFolder) -> Self {
        Self {
            folder: folder.path_of(FOLDER),
            writing: Mutex::default(),
            recent: Mutex::default(),
            engines: Engines::of(folder),
        }
    }

    /// Calls `start` unless the release is loaded or on its way. After a failure the next call tries again.
    pub async fn join_or(
        &self,
        bundle: &Bundle,
        start: impl FnOnce() -> BoxFuture<'static, Result<Arc<App>, LoadFailure>>,
    ) -> Result<Arc<App>, LoadFailure> {
        let loading = self.find_or_add(bundle, start);
        let loaded = loading.clone().await;
        loaded.inspect_err(|_| self.recent.lock().retain(|(_, it)| !it.ptr_eq(&loading)))
    }

    /// From the node's own files, on this thread.
    pub fn load_local(&self, bundle: &Bundle) -> Result<Arc<App>> {
        if let Some(hash) = self.lacking(bundle).first() {
            bail!("this node lacks the file {}", hash.as_str());
        }
        let locate = |name: &str| self.folder.join(bundle.0.get(name).map_or("", FileHash::as_str));
        let app = Arc::new(self.engines.load(bundle, &locate)?);
        drop(self.find_or_add(bundle, || std::future::ready(Ok(Arc::clone(&app))).boxed()));
        Ok(app)
    }

    pub fn loaded(&self, bundle: &Bundle) -> Option<Arc<App>> {
        let loading = self.recent.lock().iter().find(|(known, _)| known == bundle)?.1.clone();
        loading.now_or_never()?.ok()
    }

    fn find_or_add(
        &self,
        bundle: &Bundle,
        start: impl FnOnce() -> BoxFuture<'static, Result<Arc<App>, LoadFailure>>,
    ) -> Loading {
        let mut recent = self.recent.lock();
        if let Some((_, loading)) = recent.iter().find(|(known, _)| known == bundle) {
            return loading.clone();
        }
        let loading = start().shared();
        recent.push((bundle.clone(), loading.clone()));
        loading
    }

    /// The file is not synced, which would hold up the log's syncs. One that is torn is fetched again.
    pub fn keep(&self, hash: &FileHash, contents: &[u8]) -> Result<()> {
        std::fs::create_dir_all(&self.folder)?;
        let path = self.folder.join(hash.as_str());
        let write = || -> Result<()> {
            // Another tenant's release may be reading the same file.
            let mut draft = tempfile::NamedTempFile::new_in(&self.folder)?;
            draft.write_all(contents)?;
            Ok(draft.persist(&path).map(drop)?)
        };
        let _turn = self.writing.lock();
        write().with_context(|| format!("cannot write {}", path.display()))
    }

    /// It waits for the disk, as [`Self::lacking`] does.
    pub fn read(&self, hash: &FileHash) -> Option<Vec<u8>> {
        std::fs::read(self.folder.join(hash.as_str())).ok().filter(|it| FileHash::of(it) == *hash)
    }

    /// The files that must be fetched. Those of an engine that is loaded are not read, and need only be there.
    pub fn lacking(&self, bundle: &Bundle) -> Vec<FileHash> {
        let has_engine = self.engines.has_that_of(bundle);
        let has = |name: &str, hash: &FileHash| match has_engine && Bundle::is_of_engine(name) {
            true => self.folder.join(hash.as_str()).is_file(),
            false => self.read(hash).is_some(),
        };
        bundle.0.iter().filter(|(name, hash)| !has(name, hash)).map(|it| it.1.clone()).collect()
    }

    /// Lets go of all releases but those in use and the last few.
    pub fn forget_others(&self, in_use: &BTreeSet<&Bundle>) {
        let mut recent = self.recent.lock();
        let mut others = recent.iter().filter(|(it, _)| !in_use.contains(it)).count();
        recent.retain(|(bundle, loading)| {
            let has_ended = || loading.clone().now_or_never().is_some();
            let is_dropped = !in_use.contains(bundle) && others > RECENT_KEPT && has_ended();
            others -= usize::from(is_dropped);
            !is_dropped
        });
    }

    /// Removes the files of the releases that it has let go of. It waits for the disk.
    pub fn remove_unused_files(&self) {
        let _turn = self.writing.lock();
        let files = Vec::from_iter(std::fs::read_dir(&self.folder).into_iter().flatten().flatten());
        let hashes = |(bundle, _): &(Bundle, _)| Vec::from_iter(bundle.0.values().cloned());
        let used = Vec::from_iter(self.recent.lock().iter().flat_map(hashes));
        for file in
            files.iter().filter(|it| used.iter().all(|hash| it.file_name() != hash.as_str()))
        {
            let _ = std::fs::remove_file(file.path());
        }
    }
}

#[cfg(feature = "typescript")]
mod engine {
    use roost_sandbox::{Locate, Sandbox};

    use super::*;
    use crate::config::Mode;
    use crate::disk::spare_time::SpareTime;
    use crate::releases::fetch::GuardedFetch;

    /// Another comes back from its machine code, in a fraction of a second.
    const KEPT: usize = 4;

    /// Locked while it is compiled, which holds up only the releases that have this engine.
    type Slot = Arc<Mutex<Option<Sandbox>>>;

    pub struct Engines {
        /// The latest last, each with its modules.
        kept: Mutex<Vec<(Bundle, Slot)>>,
        machine_code: PathBuf,
        fetch: Arc<GuardedFetch>,
    }

    impl Engines {
        pub fn of(folder: &NodeFolder) -> Self {
            // The nodes of `roost dev` share a machine, so one compiles for all.
            let is_dev = folder.config().mode == Mode::Dev;
            let machine_code = folder.path_of(if is_dev { "../engines" } else { "engines" });
            Self { kept: Mutex::default(), machine_code, fetch: GuardedFetch::of(folder).into() }
        }

        pub fn load(&self, bundle: &Bundle, locate: &Locate<'_>) -> Result<App> {
            let slot = self.slot_of(bundle);
            let sandbox = match &mut *slot.lock() {
                Some(sandbox) => sandbox.clone(),
                empty => empty
                    .insert(Sandbox::compile_from(locate, Some(&self.machine_code), |work| {
                        SpareTime::default().run(work)
                    })?)
                    .clone(),
            };
            Ok(SpareTime::default().run(|| sandbox.load_from(locate, self.fetch.clone()))?)
        }

        pub fn has_that_of(&self, bundle: &Bundle) -> bool {
            let (modules, kept) = (modules_of(bundle), self.kept.lock());
            let is_ready = |slot: &Slot| slot.try_lock().is_some_and(|it| it.is_some());
            kept.iter().any(|(known, slot)| *known == modules && is_ready(slot))
        }

        fn slot_of(&self, bundle: &Bundle) -> Slot {
            let (modules, mut kept) = (modules_of(bundle), self.kept.lock());
            let position = kept.iter().position(|(known, _)| *known == modules);
            let slot = position.map(|it| kept.remove(it).1).unwrap_or_default();
            if kept.len() == KEPT {
                kept.remove(0);
            }
            kept.push((modules, Arc::clone(&slot)));
            slot
        }
    }

    fn modules_of(bundle: &Bundle) -> Bundle {
        let mut modules = bundle.clone();
        modules.0.retain(|name, _| Bundle::is_of_engine(name));
        modules
    }
}

#[cfg(not(feature = "typescript"))]
mod engine {
    use super::*;

    pub struct Engines;

    impl Engines {
        pub fn of(_: &NodeFolder) -> Self {
            Self
        }

        pub fn has_that_of(&self, _: &Bundle) -> bool {
            false
        }

        pub fn load(&self, _: &Bundle, _: &dyn Fn(&str) -> PathBuf) -> Result<App> {
            bail!("this node was built without the feature `typescript` of `roost-cli`")
        }
    }
}
