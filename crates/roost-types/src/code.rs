//! Finds the code that runs an object.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use roost_api::runtime::{Call, Caller, Claims, ClassInfo, Classes, DeployNumber, Release};

use crate::bugs::Bug;
use crate::ids::ObjectKey;

/// A class that is compiled in, or one of the latest deploy's.
pub struct Code<'a> {
    host: &'a dyn Classes,
    object: &'a ObjectKey,
    pub release: Option<Release>,
}

impl<'a> Code<'a> {
    pub fn of(host: &'a dyn Classes, object: &'a ObjectKey) -> Self {
        let deployed = || host.release_of(object.tenant(), object.class(), object.id());
        let release = (host.latest_deploy() > DeployNumber::NONE).then(deployed).flatten();
        Self { host, object, release }
    }

    pub fn class(&self) -> Option<&ClassInfo> {
        self.release.as_ref().map_or(self.host, |it| &*it.classes).class(self.object.class())
    }

    /// Whether it gives a user the right to the call. No other caller is asked.
    pub fn admits(&self, call: &Call, caller: &Caller, claims: Option<&Claims>) -> bool {
        let classes = self.release.as_ref().map_or(self.host, |it| &*it.classes);
        let asker = (caller, claims.unwrap_or(Claims::none()));
        !matches!(caller, Caller::User(_))
            || classes.admits(self.object.class_and_id(), call, asker)
    }

    /// While this stays the same, so do the methods.
    pub fn deploy(&self) -> DeployNumber {
        self.release.as_ref().map_or(DeployNumber::NONE, |it| it.deploy)
    }
}

/// The latest deploy that a node knows to be in use anywhere. Its threads share it.
///
/// It is raised before any proof that came with it is used. So a thread that finds a fresh copy, and
/// then finds its code not outdated, answers as the owner would have at the time of the proof.
#[derive(Clone, Default)]
pub struct KnownDeploy(Arc<AtomicU64>);

impl KnownDeploy {
    pub fn get(&self) -> DeployNumber {
        DeployNumber(self.0.load(SeqCst))
    }

    pub fn raise(&self, deploy: DeployNumber) {
        // Nearly every call changes nothing, and a write would take the cache line from the readers.
        if deploy > self.get() {
            self.0.fetch_max(deploy.0, SeqCst);
        }
    }

    /// Whether the code is a release's that may have been replaced.
    pub fn outdates(&self, code: &Code<'_>) -> bool {
        code.release.as_ref().is_some_and(|it| it.deploy < self.get())
            && !Bug::OutdatedCopyCode.is_planted()
    }
}
