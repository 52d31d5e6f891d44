//! The node's app, as one of several builds that may run in its cluster.
//!
//! A call that is for another build is no fault of its caller's. So it is reported as a method that
//! is missing here, which is retried, and never as bad arguments, which would be final and kept
//! under the call's key.

use std::cell::Cell;
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use http::Method;
use roost_config::TenantApp;
use roost_core::ids::ObjectKey;
use roost_sdk::App;
use roost_sdk::runtime::{ClassInfo, Classes, Completion, DeployNumber, Failure, Invocation};
use roost_sdk::shape::Gaps;

use crate::exec::Exec;
use crate::exec::build::GapsRevision;
use crate::exec::releases::{LoadFailure, Running};

thread_local! {
    /// Spares each handler a lock and two reference counts that all threads would write. A process has one node.
    static LAST_GAPS: Cell<Option<(GapsRevision, Arc<Gaps>)>> = const { Cell::new(None) };
}

pub struct InCluster<'a>(pub &'a Exec);

impl Classes for InCluster<'_> {
    fn class(&self, name: &str) -> Option<&ClassInfo> {
        self.0.app().class(name)
    }

    fn invoke(&self, invocation: Invocation<'_>) -> Result<Completion, Failure> {
        let revision = self.0.build.gaps_revision(&self.0.folder().glance());
        let known = LAST_GAPS.take().filter(|(of, _)| *of == revision);
        let (revision, gaps) = known.unwrap_or_else(|| (revision, self.0.gaps()));
        let ended = self.0.app().invoke_lacking(&gaps, invocation);
        LAST_GAPS.set(Some((revision, gaps)));
        ended
    }
}

/// The code for one object or route.
pub(crate) struct AppOf<'a> {
    node: &'a Exec,
    /// `None` for what is compiled in.
    release: Option<Arc<Running>>,
}

impl Deref for AppOf<'_> {
    type Target = App;

    fn deref(&self) -> &App {
        self.release.as_ref().map_or(self.node.app(), |it| &it.app)
    }
}

impl AppOf<'_> {
    /// What it lacks of the cluster's other builds, or of its tenant's other releases.
    pub fn gaps(&self) -> Arc<Gaps> {
        self.release.as_ref().map_or_else(|| self.node.gaps(), |it| Arc::clone(&it.gaps))
    }

    pub fn release(&self) -> Option<&Arc<Running>> {
        self.release.as_ref()
    }
}

impl Exec {
    pub fn app_of(&self, object: &ObjectKey) -> AppOf<'_> {
        let releases = &self.releases;
        let find = || releases.of_object(object.tenant(), object.class(), object.id());
        let release = (releases.latest_deploy() > DeployNumber::NONE).then(find).flatten();
        AppOf { node: self, release }
    }

    /// The tenant's own route comes first, or it could not have a path that the binary has, such as `/`.
    pub fn app_of_route(&self, tenant: &str, method: &Method, path: &str) -> AppOf<'_> {
        let releases = &self.releases;
        let own = releases.live(tenant).filter(|it| it.app.has_route(method, path));
        let is_closed = || !self.serves_compiled_routes(tenant);
        AppOf { node: self, release: own.or_else(|| is_closed().then(|| releases.nothing())) }
    }

    pub fn serves_compiled_routes(&self, tenant: &str) -> bool {
        let config = self.folder().glance();
        config.may_use_compiled_in(tenant)
            && (!self.app().is_demo() || config.has_asked_for_demo(tenant))
    }

    /// Whether the node has heard of a deploy of the tenant's that it has yet to load.
    pub fn lacks_deploy(&self, tenant: &str) -> bool {
        let heard = self.folder().glance().apps.get(tenant).map(|it| it.deploy);
        heard.is_some_and(|it| it > self.releases.deploy_of(tenant))
    }

    /// Whether, at some time since it started, the node has had every tenant's app that can be loaded.
    /// A later deploy is one tenant's affair. Ask only once it is in touch, and so knows of them all.
    pub fn has_had_its_apps(&self) -> bool {
        let (releases, config) = (&self.releases, self.folder().config());
        let is_unusable =
            |tenant| matches!(releases.failures.lock().get(tenant), Some(LoadFailure::Unusable(_)));
        if config.apps.keys().all(|it| !self.lacks_deploy(it) || is_unusable(it)) {
            releases.were_all_loaded.store(true, Relaxed);
        }
        releases.were_all_loaded.load(Relaxed)
    }

    /// Whether a compiled-in route would answer only because the node has none of the tenant's app yet.
    pub fn lacks_first_release_with(&self, tenant: &str, method: &Method, path: &str) -> bool {
        let has_it = |app: &TenantApp| app.shapes.has_route(method, path);
        self.lacks_deploy(tenant)
            && self.releases.live(tenant).is_none()
            && self.folder().glance().apps.get(tenant).is_some_and(has_it)
    }

    /// What the node's build lacks of the cluster's others.
    pub fn gaps(&self) -> Arc<Gaps> {
        self.build.gaps(&self.folder().config())
    }
}
