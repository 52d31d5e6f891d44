//! Lets a request wait until the node has every change of the configuration that was made before it came.
//!
//! Strangers can cause this, so all who wait share a read of the ledger, and reads are some time apart.

use std::time::Duration;

use roost_core::time::Instant;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use super::{Control, ledger};
use crate::clock;

const READS_APART: Duration = Duration::from_millis(200);
/// A gateway answers within 5 s.
const WITHIN: Duration = Duration::from_secs(2);

/// When the last read began, and whether it succeeded.
#[derive(Default)]
pub struct CatchUp(Mutex<Option<(Instant, bool)>>);

/// False if the ledger has not answered in time.
pub async fn catch_up(node: &Control) -> bool {
    let asked = clock::instant();
    let caught_up = async {
        let mut last = node.catch_up.0.lock().await;
        match *last {
            Some((began, true)) if began > asked => return true,
            Some((began, _)) => sleep(READS_APART.saturating_sub(clock::instant() - began)).await,
            None => {}
        }
        let (_, has_succeeded) = last.insert((clock::instant(), false));
        *has_succeeded = ledger::refresh(node).await.is_ok();
        *has_succeeded
    };
    timeout(WITHIN, caught_up).await.unwrap_or(false)
}
