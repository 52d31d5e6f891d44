//! The node's app, as one of several builds that may run in its cluster.
//!
//! A newer build's edge handler, or its client, may pass an argument that this build lacks. That is
//! no fault of the caller's, so it is reported as a method that is missing here, which is retried,
//! and not as bad arguments, which would be final and kept under the call's key.

use std::collections::BTreeMap;

use roost_sdk::runtime::{Call, ClassInfo, Classes, Completion, Failure, Invocation};
use roost_sdk::shape::ClassShape;
use serde::de::IgnoredAny;

use crate::Handle;

pub struct InCluster<'a>(pub &'a Handle);

impl Classes for InCluster<'_> {
    fn class(&self, name: &str) -> Option<&ClassInfo> {
        self.0.app().class(name)
    }

    fn invoke(&self, invocation: Invocation<'_>) -> Result<Completion, Failure> {
        let (class, call) = (invocation.class, invocation.call);
        self.0.app().invoke(invocation).map_err(|failure| match failure {
            Failure::BadArguments(_) if self.is_for_another_build(class, call) => {
                Failure::NoSuchMethod
            }
            failure => failure,
        })
    }
}

impl InCluster<'_> {
    /// Whether the newest build has every argument of the call, and this one does not.
    fn is_for_another_build(&self, class: &str, call: &Call) -> bool {
        let given: BTreeMap<String, IgnoredAny> =
            serde_json::from_slice(&call.args).unwrap_or_default();
        let has_all = |class: Option<&ClassShape>| {
            let arguments = class.and_then(|class| class.methods.get(&call.method));
            arguments.is_some_and(|known| given.keys().all(|name| known.contains(name)))
        };
        !has_all(self.0.shared().build.manifest.0.get(class))
            && has_all(self.0.folder().charter().shapes.class(class))
    }
}
