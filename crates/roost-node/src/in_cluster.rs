//! The node's app, as one of several builds that may run in its cluster.
//!
//! A call that is for another build is no fault of its caller's. So it is reported as a method that
//! is missing here, which is retried, and never as bad arguments, which would be final and kept
//! under the call's key.

use std::sync::Arc;

use roost_sdk::runtime::{ClassInfo, Classes, Completion, Failure, Invocation};
use roost_sdk::shape::Gaps;

use crate::Handle;

pub struct InCluster<'a>(pub &'a Handle);

impl Classes for InCluster<'_> {
    fn class(&self, name: &str) -> Option<&ClassInfo> {
        self.0.app().class(name)
    }

    fn invoke(&self, invocation: Invocation<'_>) -> Result<Completion, Failure> {
        self.0.app().invoke_lacking(&self.0.gaps(), invocation)
    }
}

impl Handle {
    /// What the node's build lacks of the cluster's others.
    pub(crate) fn gaps(&self) -> Arc<Gaps> {
        self.shared().build.gaps(&self.folder().config())
    }
}
