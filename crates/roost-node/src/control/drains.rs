//! Keeps a node drained for as long as any run of `roost drain` relies on that.
//!
//! A run that fails takes back only its own request. The operator of another run may have been
//! told that the node can be stopped, so it must go on counting as stopped.

use std::collections::BTreeSet;
use std::time::Duration;

use roost_core::io::Input;

use super::NodeReport;
use crate::control::Control;

/// Keeps a drained node in touch with its shards' other members, so that it knows whether it can be
/// spared however seldom it is asked.
pub(crate) async fn watch_members(node: Control) {
    const INTERVAL: Duration = Duration::from_millis(200);

    loop {
        tokio::time::sleep(INTERVAL).await;
        if !node.drains.lock().is_empty() {
            node.with_runners(|core, _| core.can_be_spared()).await;
        }
    }
}

pub(crate) async fn begin(node: &Control, run: u64) -> NodeReport {
    update(node, |runs| runs.insert(run));
    NodeReport::of(node).await
}

pub(crate) async fn take_back(node: &Control, run: u64) -> NodeReport {
    update(node, |runs| runs.remove(&run));
    NodeReport::of(node).await
}

pub(super) fn update(node: &Control, change: impl FnOnce(&mut BTreeSet<u64>) -> bool) {
    let mut runs = node.drains.lock();
    change(&mut runs);
    // Under the lock, so that the core hears of changes in their order.
    node.input(if runs.is_empty() { Input::Undrain } else { Input::Drain });
}
