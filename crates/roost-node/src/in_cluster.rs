//! The node's app, as one of several builds that may run in its cluster.
//!
//! A call that is for another build is no fault of its caller's. So it is reported as a method that
//! is missing here, which is retried, and never as bad arguments, which would be final and kept
//! under the call's key.

use std::sync::Arc;
use std::time::Duration;

use roost_sdk::runtime::{ClassInfo, Classes, Completion, Failure, Invocation};
use roost_sdk::shape::Gaps;

use crate::Handle;

pub struct InCluster<'a>(pub &'a Handle);

impl Classes for InCluster<'_> {
    fn class(&self, name: &str) -> Option<&ClassInfo> {
        self.0.app().class(name)
    }

    fn invoke(&self, invocation: Invocation<'_>) -> Result<Completion, Failure> {
        let gaps = self.0.gaps();
        let ended = self.0.app().invoke_lacking(&gaps, invocation);
        ended.inspect_err(|_| self.0.shared().build.ask_for_returns(&gaps))
    }
}

impl Handle {
    /// Waits until the record has noted each retired member that is back in an effect's output.
    pub(crate) async fn record_returns_in(&self, output: &[u8]) {
        while let gaps = self.gaps()
            && gaps.check_output(output).is_err()
        {
            self.shared().build.ask_for_returns(&gaps);
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    /// What the node's build lacks of the cluster's others.
    pub(crate) fn gaps(&self) -> Arc<Gaps> {
        self.shared().build.gaps(&self.folder().config())
    }
}
