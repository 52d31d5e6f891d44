//! Turns a release's files into an app that can run.
//!
//! A node keeps the files in its folder, so a restart needs no peer. A release is loaded once, however
//! many ask for it.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, ensure};
use futures_util::future::{BoxFuture, FutureExt, Shared};
use parking_lot::Mutex;
use roost_config::{Bundle, ClusterConfig, FileHash, NodeFolder, files};
use roost_sdk::App;
use roost_sdk::old_sdk::{self, CODE_FILE, OldSdk};
use serde::{Deserialize, Serialize};

use self::engine::Engines;

/// In the node's folder.
const FOLDER: &str = "releases";
/// Besides those in use: the ones that are about to be deployed, or have just been replaced.
const RECENT_KEPT: usize = 4;
type Loading = Shared<BoxFuture<'static, Result<Loaded, LoadFailure>>>;

#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum LoadFailure {
    /// The node is cut off, or its disk has failed. That says nothing of the release.
    #[error("cannot get the files: {0}")]
    NoFiles(String),
    #[error("{0}")]
    Unusable(String),
}

/// A release with an old SDK is loaded too, since whatever replaces it must keep its keys and spans.
#[derive(Clone)]
pub struct Loaded {
    /// To be read, and not run.
    pub declared: Arc<App>,
    has_old_sdk: bool,
}

impl Loaded {
    pub fn runnable(&self) -> Result<Arc<App>, LoadFailure> {
        match self.has_old_sdk {
            true => Err(LoadFailure::Unusable(OldSdk.to_string())),
            false => Ok(Arc::clone(&self.declared)),
        }
    }
}

/// The tenants that run a release with an old SDK, as far as the files in a node's folder show.
pub fn tenants_with_old_sdk(node_folder: &Path, config: &ClusterConfig) -> Vec<String> {
    let is_old = |bundle| has_old_sdk(&node_folder.join(FOLDER), bundle).unwrap_or(false);
    let apps = config.apps.iter().filter(|(_, app)| app.running().any(is_old));
    apps.map(|(tenant, _)| tenant.clone()).collect()
}

fn has_old_sdk(folder: &Path, bundle: &Bundle) -> std::io::Result<bool> {
    let code = std::fs::read(path_of(folder, bundle, CODE_FILE))?;
    Ok(old_sdk::check(&code).is_err())
}

fn path_of(folder: &Path, bundle: &Bundle, name: &str) -> PathBuf {
    folder.join(bundle.0.get(name).map_or("", FileHash::as_str))
}

pub struct Loader {
    folder: PathBuf,
    /// Oldest first.
    recent: Mutex<Vec<(Bundle, Loading)>>,
    engines: Engines,
}

impl Loader {
    pub fn of(folder: &NodeFolder) -> Self {
        Self {
            folder: folder.path_of(FOLDER),
            recent: Mutex::default(),
            engines: Engines::of(folder),
        }
    }

    /// Calls `start` unless the release is loaded or on its way. After a failure the next call tries again.
    pub async fn join_or(
        &self,
        bundle: &Bundle,
        start: impl FnOnce() -> BoxFuture<'static, Result<Loaded, LoadFailure>>,
    ) -> Result<Loaded, LoadFailure> {
        let loading = self.find_or_add(bundle, start);
        let loaded = loading.clone().await;
        loaded.inspect_err(|_| self.recent.lock().retain(|(_, it)| !it.ptr_eq(&loading)))
    }

    /// From the node's own files, on this thread.
    pub fn load_local(&self, bundle: &Bundle) -> Result<Loaded> {
        for hash in bundle.0.values() {
            ensure!(self.has(hash), "this node lacks the file {}", hash.as_str());
        }
        let declared =
            self.engines.load(bundle, &|name| path_of(&self.folder, bundle, name))?.into();
        let loaded = Loaded { declared, has_old_sdk: has_old_sdk(&self.folder, bundle)? };
        drop(self.find_or_add(bundle, || std::future::ready(Ok(loaded.clone())).boxed()));
        Ok(loaded)
    }

    /// `None` unless it is loaded, and may run.
    pub fn loaded(&self, bundle: &Bundle) -> Option<Arc<App>> {
        let loading = self.recent.lock().iter().find(|(known, _)| known == bundle)?.1.clone();
        loading.now_or_never()?.ok()?.runnable().ok()
    }

    fn find_or_add(
        &self,
        bundle: &Bundle,
        start: impl FnOnce() -> BoxFuture<'static, Result<Loaded, LoadFailure>>,
    ) -> Loading {
        let mut recent = self.recent.lock();
        if let Some((_, loading)) = recent.iter().find(|(known, _)| known == bundle) {
            return loading.clone();
        }
        let loading = start().shared();
        recent.push((bundle.clone(), loading.clone()));
        loading
    }

    /// It waits for the disk, as [`Self::has`] does.
    pub fn keep(&self, hash: &FileHash, contents: &[u8]) -> Result<()> {
        std::fs::create_dir_all(&self.folder)?;
        files::write(&self.folder.join(hash.as_str()), contents)
    }

    pub fn has(&self, hash: &FileHash) -> bool {
        std::fs::read(self.folder.join(hash.as_str())).is_ok_and(|it| FileHash::of(&it) == *hash)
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
    use roost_config::Mode;
    use roost_sandbox::{Locate, Sandbox};

    use super::*;
    use crate::exec::releases::fetch::GuardedFetch;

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
                empty => {
                    empty.insert(Sandbox::compile_from(locate, Some(&self.machine_code))?).clone()
                }
            };
            Ok(sandbox.load_from(locate, self.fetch.clone())?)
        }

        fn slot_of(&self, bundle: &Bundle) -> Slot {
            let (mut modules, mut kept) = (bundle.clone(), self.kept.lock());
            modules.0.retain(|name, _| !name.starts_with("app."));
            let position = kept.iter().position(|(known, _)| *known == modules);
            let slot = position.map(|it| kept.remove(it).1).unwrap_or_default();
            if kept.len() == KEPT {
                kept.remove(0);
            }
            kept.push((modules, Arc::clone(&slot)));
            slot
        }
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

        pub fn load(&self, _: &Bundle, _: &dyn Fn(&str) -> PathBuf) -> Result<App> {
            anyhow::bail!("this node was built without the feature `typescript` of `roost-cli`")
        }
    }
}
