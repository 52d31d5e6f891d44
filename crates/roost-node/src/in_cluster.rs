//! The node's app, as one of several builds that may run in its cluster.
//!
//! A newer build's edge handler, or its client, may pass an argument that this build lacks. That is
//! no fault of the caller's, so it is reported as a method that is missing here, which is retried,
//! and not as bad arguments, which would be final and kept under the call's key. So is a turn that
//! might lose stored members that only another build knows.

use roost_sdk::runtime::{ClassInfo, Classes, Completion, Failure, Invocation};

use crate::Handle;

pub struct InCluster<'a>(pub &'a Handle);

impl Classes for InCluster<'_> {
    fn class(&self, name: &str) -> Option<&ClassInfo> {
        self.0.app().class(name)
    }

    fn invoke(&self, invocation: Invocation<'_>) -> Result<Completion, Failure> {
        let (class, call) = (invocation.class, invocation.call);
        let (build, config) = (&self.0.shared().build, self.0.folder().config());
        let is_for_another_build =
            || config.shapes.has_arguments_beyond(&build.manifest, class, call);
        let unknown = build.unknown_members(&config);
        self.0.app().invoke_lacking(&unknown, invocation).map_err(|failure| match failure {
            Failure::BadArguments(_) if is_for_another_build() => Failure::NoSuchMethod,
            failure => failure,
        })
    }
}
