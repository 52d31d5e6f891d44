//! Larkspur as it runs on what release 0.3 restored, which a simulated turn meets nowhere else.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use roost_sdk::App;
use roost_sdk::runtime::{
    ClassInfo, Classes, Completion, Direction, Failure, Invocation, KeyRange, Rows,
};

use crate::Sim;

struct Shop {
    app: App,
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

impl Classes for Shop {
    fn effect_timeout(&self, name: &str) -> Duration {
        self.app.effect_timeout(name)
    }

    fn class(&self, name: &str) -> Option<&ClassInfo> {
        self.app.class(name)
    }

    fn invoke(&self, mut invocation: Invocation<'_>) -> Result<Completion, Failure> {
        invocation.rows = Arc::new(RestoredBy0_3(invocation.rows));
        self.app.invoke(invocation)
    }
}

impl Sim {
    /// From each node's next start on, Larkspur takes it that release 0.3 ran every import.
    pub fn install_shop_restored_by_0_3(&mut self) {
        self.classes = Arc::new(Shop { app: larkspur::app() });
    }
}
