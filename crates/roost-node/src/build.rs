//! Which build of the app this node runs, and whether it may.
//!
//! A node runs no turn, effect or edge handler of the tenant's until the configuration's record of
//! shapes has its build. A build that is recorded needs no approval, so restarts and rollbacks wait
//! for nothing. A new one is proposed through the ledger, which lets only one of two that clash get
//! in. A build that does not fit ends the process: before it opens its disk, unless the node's
//! configuration was out of date.

use std::fs::File;
use std::hash::Hasher;
use std::io::{BufRead, BufReader};
use std::sync::{Arc, OnceLock};

use anyhow::Result;
use parking_lot::Mutex;
use roost_sdk::App;
use roost_sdk::shape::{Manifest, Misfit, ShapeRecord, UnknownMembers};
use xxhash_rust::xxh3::Xxh3;

use crate::config::{ClusterConfig, NodeFolder, files};

/// In a node's folder: the digest of the manifest that it last served with.
const LAST_MANIFEST_FILE: &str = "last-build";

/// The crates that define the app's classes, and a hash of this executable, which tells two builds
/// of one version apart: `shop 1.4.0 (5d1c09aa)`.
pub fn describe_build(app: &App) -> String {
    let packages = Vec::from_iter(app.packages()).join(" + ");
    let hash = hash_executable().map_or("unreadable".into(), |hash| format!("{:08x}", hash as u32));
    format!("{} ({hash})", if packages.is_empty() { "no classes" } else { &packages })
}

/// Of the file that is running, even if another has been installed in its place.
fn hash_executable() -> std::io::Result<u64> {
    let mut file = BufReader::with_capacity(256 << 10, File::open("/proc/self/exe")?);
    let mut hasher = Xxh3::new();
    while let chunk @ [_, ..] = file.fill_buf()? {
        let length = chunk.len();
        hasher.write(chunk);
        file.consume(length);
    }
    Ok(hasher.finish())
}

pub struct Build {
    pub name: String,
    /// Without Roost's own classes.
    pub manifest: Manifest,
    /// The node served with this manifest before it was restarted.
    is_resuming: bool,
    /// Unset until the cluster has decided.
    verdict: OnceLock<Result<(), Misfit>>,
    /// As of a configuration with that many changes.
    unknown: Mutex<Option<(usize, Arc<UnknownMembers>)>>,
}

impl Build {
    /// Fails if the folder's own configuration is enough to refuse the build.
    pub fn open(folder: &NodeFolder, app: &App) -> Result<Self> {
        let manifest = app.manifest();
        let last = files::read_text(&folder.path_of(LAST_MANIFEST_FILE));
        let is_resuming = last.is_ok_and(|digest| digest == manifest.digest());
        let name = describe_build(app);
        let build = Self {
            name,
            manifest,
            is_resuming,
            verdict: OnceLock::new(),
            unknown: Mutex::new(None),
        };
        build.review(folder);
        build.refusal().map_or(Ok(build), |misfit| Err(misfit.into()))
    }

    /// Gives the verdict, if the configuration holds one. Returns whether there is a verdict.
    pub fn review(&self, folder: &NodeFolder) -> bool {
        if self.verdict.get().is_none()
            && let Some(verdict) = self.verdict_of(&folder.config().shapes)
        {
            if verdict.is_ok() && !self.is_resuming {
                // Without the file the next start is only judged more strictly.
                let noted =
                    files::write(&folder.path_of(LAST_MANIFEST_FILE), self.manifest.digest());
                let _ = noted.inspect_err(|why| tracing::warn!(%why, "cannot note the build"));
            }
            self.verdict.get_or_init(|| verdict);
        }
        self.verdict.get().is_some()
    }

    fn verdict_of(&self, record: &ShapeRecord) -> Option<Result<(), Misfit>> {
        let is_recorded = record.has(&self.manifest);
        // A node that a rolling deploy has not reached must be able to restart. It is behind, as it
        // was before, but it has not gone back.
        if is_recorded && self.is_resuming {
            return Some(Ok(()));
        }
        Some(record.clone().admit(&self.manifest)).filter(|fits| is_recorded || fits.is_err())
    }

    /// The stored members that only other builds know.
    pub fn unknown_members(&self, config: &ClusterConfig) -> Arc<UnknownMembers> {
        let (mut cached, changes) = (self.unknown.lock(), config.change_count());
        cached.take_if(|(as_of, _)| *as_of != changes);
        let find = || (changes, Arc::new(config.shapes.unknown_to(&self.manifest)));
        Arc::clone(&cached.get_or_insert_with(find).1)
    }

    pub fn is_admitted(&self) -> bool {
        matches!(self.verdict.get(), Some(Ok(())))
    }

    pub fn refusal(&self) -> Option<Misfit> {
        self.verdict.get()?.clone().err()
    }
}
