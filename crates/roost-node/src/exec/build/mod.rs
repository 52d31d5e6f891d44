//! Which build of the app this node runs, and whether it may.
//!
//! A node runs no turn, effect or edge handler of the tenant's until the configuration's record of
//! shapes has its build. A restart waits for nothing. A node that changes to another build first
//! asks the ledger, which lets only one of two that clash get in, and which may know that a part of
//! the build was retired. A build that does not fit ends the process: before it opens its disk,
//! unless the node's configuration was out of date.

pub mod known_gaps;

use std::fs::File;
use std::hash::Hasher;
use std::io::{BufRead, BufReader};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use anyhow::Result;
use parking_lot::Mutex;
use roost_config::{ClusterConfig, NodeFolder, files};
use roost_process::startup::Barred;
use roost_sdk::App;
use roost_sdk::shape::{Description, Gaps, Misfit};
use xxhash_rust::xxh3::Xxh3;

use crate::exec::build::known_gaps::KnownGaps;

/// In a node's folder: the digest of the manifest that it last served with.
const LAST_MANIFEST_FILE: &str = "last-build";
/// The same of its description. Releases before 0.2.0 wrote only the other file.
const LAST_DESCRIPTION_FILE: &str = "last-build-details";
/// The same of its restrictions, which 0.3.0 did not note.
const LAST_RESTRICTIONS_FILE: &str = "last-build-restrictions";
const LAST_RESULTS_FILE: &str = "last-build-results";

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
    pub description: Description,
    start: Start,
    /// Unset until the cluster has decided.
    verdict: OnceLock<Result<(), Misfit>>,
    gaps: Mutex<KnownGaps>,
    /// Rises once the gaps have taken each piece in.
    news_heard: AtomicUsize,
}

/// What the node served with before it was started.
#[derive(Clone, Copy, PartialEq)]
enum Start {
    First,
    SameBuild,
    OtherBuild,
}

/// A node's gaps stay the same for as long as this does.
#[derive(PartialEq)]
pub struct GapsRevision(usize, usize);

impl Build {
    /// Fails if the folder's own configuration is enough to refuse the build.
    pub fn open(folder: &NodeFolder, app: &App) -> Result<Self> {
        app.check_types().map_err(|misfit| Barred(misfit.into()))?;
        let description = app.description();
        let is_same = |(file, digest): (&str, String)| {
            files::read_text(&folder.path_of(file)).ok().map(|last| last == digest)
        };
        let start = match notes_of(&description).map(is_same) {
            [None, ..] => Start::First,
            [Some(true), details @ ..] if !details.contains(&Some(false)) => Start::SameBuild,
            _ => Start::OtherBuild,
        };
        let (name, verdict, gaps) = (describe_build(app), OnceLock::new(), Mutex::default());
        let build = Self { name, description, start, verdict, gaps, news_heard: 0.into() };
        build.review(folder, false);
        build.refusal().map_or(Ok(build), |misfit| Err(Barred(misfit.into()).into()))
    }

    /// Gives the verdict, if the configuration holds one. Returns whether there is a verdict.
    /// `is_current` says that the ledger has been read since the node started.
    pub fn review(&self, folder: &NodeFolder, is_current: bool) -> bool {
        if self.verdict.get().is_none()
            && let Some(verdict) = self.verdict_of(&folder.config(), is_current)
        {
            if verdict.is_ok() {
                self.note_in(folder);
            }
            self.verdict.get_or_init(|| verdict);
        }
        self.verdict.get().is_some()
    }

    fn verdict_of(&self, config: &ClusterConfig, is_current: bool) -> Option<Result<(), Misfit>> {
        let (record, manifest) = (&config.shapes, &self.description.manifest);
        // A node that a rolling deploy has not reached must be able to restart. It is behind, as it
        // was before, but it has not gone back.
        if self.start == Start::SameBuild && record.has(manifest) {
            return Some(Ok(()));
        }
        let with_it = config.shapes_with(&self.description);
        let is_recorded =
            with_it.as_ref() == Ok(record) && (is_current || self.start != Start::OtherBuild);
        let fits = with_it.and_then(|_| record.check_proposed(&self.description));
        Some(fits).filter(|fits| is_recorded || fits.is_err())
    }

    fn note_in(&self, folder: &NodeFolder) {
        for (file, digest) in notes_of(&self.description) {
            let path = folder.path_of(file);
            if files::read_text(&path).ok().as_ref() != Some(&digest) {
                let noted = files::write(&path, digest);
                let _ = noted.inspect_err(|why| tracing::warn!(%why, "cannot note the build"));
            }
        }
    }

    /// What this build lacks of the others.
    pub fn gaps(&self, config: &ClusterConfig) -> Arc<Gaps> {
        self.gaps.lock().of(&self.description, config)
    }

    /// Has [`Self::gaps`] take a peer's news into account, before it is saved.
    pub fn hear(&self, config: &ClusterConfig, news: &[u8]) {
        self.gaps.lock().hear(config, news);
        self.news_heard.fetch_add(1, Ordering::Release);
    }

    pub fn gaps_revision(&self, config: &ClusterConfig) -> GapsRevision {
        GapsRevision(config.change_count(), self.news_heard.load(Ordering::Acquire))
    }

    /// Whether the node served with another build before it was started.
    pub fn has_changed(&self) -> bool {
        self.start == Start::OtherBuild
    }

    pub fn is_admitted(&self) -> bool {
        matches!(self.verdict.get(), Some(Ok(())))
    }

    pub fn refusal(&self) -> Option<Misfit> {
        self.verdict.get()?.clone().err()
    }
}

/// Each file, and what it holds once the node has served with the build.
fn notes_of(build: &Description) -> [(&'static str, String); 4] {
    [
        (LAST_MANIFEST_FILE, build.manifest.digest()),
        (LAST_DESCRIPTION_FILE, build.digest()),
        (LAST_RESTRICTIONS_FILE, build.digest_of_restrictions()),
        (LAST_RESULTS_FILE, build.digest_of_results()),
    ]
}
