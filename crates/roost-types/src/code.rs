//! Finds the code that runs an object.

use roost_sdk::runtime::{ClassInfo, Classes, DeployNumber, Release};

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

    /// While this stays the same, so do the methods.
    pub fn deploy(&self) -> DeployNumber {
        self.release.as_ref().map_or(DeployNumber::NONE, |it| it.deploy)
    }
}
