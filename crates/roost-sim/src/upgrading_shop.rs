//! Larkspur as it runs before `finish-upgrade`. Otherwise a simulated turn always finds that done.

use std::sync::Arc;
use std::time::Duration;

use roost_sdk::App;
use roost_sdk::runtime::{ClassInfo, Classes, Completion, Failure, Invocation};
use roost_sdk::shape::Gaps;

use crate::Sim;

struct UpgradingShop {
    app: App,
    gaps: Arc<Gaps>,
}

impl Classes for UpgradingShop {
    fn effect_timeout(&self, name: &str) -> Duration {
        self.app.effect_timeout(name)
    }

    fn class(&self, name: &str) -> Option<&ClassInfo> {
        self.app.class(name)
    }

    fn invoke(&self, invocation: Invocation<'_>) -> Result<Completion, Failure> {
        self.app.invoke_lacking(&self.gaps, invocation)
    }
}

impl Sim {
    /// From each node's next start on, Larkspur takes it that others may still run release 0.3.
    pub fn install_upgrading_shop(&mut self) {
        let mut gaps = Gaps::default();
        gaps.may_run_0_3 = true;
        self.classes = Arc::new(UpgradingShop { app: larkspur::app(), gaps: gaps.into() });
    }
}
