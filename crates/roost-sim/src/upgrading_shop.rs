//! Larkspur as it runs before `finish-upgrade`, or on what release 0.3 restored. Otherwise a simulated
//! turn meets neither.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use roost_sdk::App;
use roost_sdk::runtime::{
    ClassInfo, Classes, Completion, Direction, Failure, Invocation, KeyRange, Rows,
};
use roost_sdk::shape::Gaps;

use crate::Sim;

struct UpgradingShop {
    app: App,
    gaps: Arc<Gaps>,
    is_restored_by_0_3: bool,
}

/// The same rows, whose lives bear no mark of this release.
struct RestoredBy0_3(Arc<dyn Rows>);

impl Rows for RestoredBy0_3 {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        self.0.get(key)
    }

    fn scan(&self, range: KeyRange<'_>, direction: Direction, limit: usize) -> Vec<(Bytes, Bytes)> {
        self.0.scan(range, direction, limit)
    }

    fn tenant(&self) -> &str {
        self.0.tenant()
    }

    fn nonce(&self) -> u64 {
        self.0.nonce()
    }

    fn lives(&self) -> Vec<u64> {
        self.0.lives()
    }

    fn restored_from(&self) -> Option<u64> {
        self.0.restored_from()
    }
}

impl Classes for UpgradingShop {
    fn effect_timeout(&self, name: &str) -> Duration {
        self.app.effect_timeout(name)
    }

    fn class(&self, name: &str) -> Option<&ClassInfo> {
        self.app.class(name)
    }

    fn invoke(&self, mut invocation: Invocation<'_>) -> Result<Completion, Failure> {
        if self.is_restored_by_0_3 {
            invocation.rows = Arc::new(RestoredBy0_3(invocation.rows));
        }
        self.app.invoke_lacking(&self.gaps, invocation)
    }
}

impl Sim {
    /// From each node's next start on, Larkspur takes it that others may still run release 0.3.
    pub fn install_upgrading_shop(&mut self) {
        let mut gaps = Gaps::default();
        gaps.may_run_0_3 = true;
        self.classes = Arc::new(UpgradingShop {
            app: larkspur::app(),
            gaps: gaps.into(),
            is_restored_by_0_3: false,
        });
    }

    /// From each node's next start on, Larkspur takes it that release 0.3 ran every import.
    pub fn install_shop_restored_by_0_3(&mut self) {
        let (app, gaps) = (larkspur::app(), Arc::default());
        self.classes = Arc::new(UpgradingShop { app, gaps, is_restored_by_0_3: true });
    }
}
