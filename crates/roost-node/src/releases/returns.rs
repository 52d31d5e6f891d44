//! Passes news of retired members that are back in use from a turn to the task that records it.

use parking_lot::Mutex;
use roost_sdk::shape::ShapeRecord;
use tokio::sync::Notify;

/// What some tenant's writes wait for its record to import. Any but the last is asked for again when
/// its write is tried again.
#[derive(Default)]
pub struct Returns {
    last: Mutex<Option<(String, ShapeRecord)>>,
    has_any: Notify,
}

impl Returns {
    pub fn ask(&self, tenant: &str, returns: ShapeRecord) {
        *self.last.lock() = Some((tenant.into(), returns));
        self.has_any.notify_one();
    }

    /// With its tenant.
    pub async fn next(&self) -> (String, ShapeRecord) {
        loop {
            if let Some(last) = self.last.lock().take() {
                return last;
            }
            self.has_any.notified().await;
        }
    }
}
