//! Proposes the cluster's wide shards once it can have them, and brings the ledger into one.

use std::time::Duration;

use roost_core::cluster::Slot;
use roost_core::shard::Widening;
use tokio::time::sleep;

use super::{catalog, ledger};
use crate::Handle;
use crate::config::ConfigChange;

pub async fn widen(node: Handle) {
    let (mut configs, mut widening) = (node.folder().configs(), Widening::default());
    let mut has_ledger_come = false;
    loop {
        let config = configs.borrow_and_update().clone();
        let (map, key) = (&config.map, ledger::key());
        let registrar = map.registrar(Slot::of(&key));
        let awaits_ledger = !has_ledger_come
            && map.is_wide(registrar)
            && map.late_wide_registrars() > 0
            && map.usual_members(registrar).contains(&node.me());
        if awaits_ledger {
            // It moves as it is used.
            _ = ledger::refresh(&node).await;
            has_ledger_come =
                catalog::inspect(&node, key).await.is_ok_and(|it| it.shard == registrar);
        }
        let is_due = Widening::is_due(map);
        if is_due && let Some(change) = node.with_node(|core| core.widening(&mut widening)) {
            let after = config.change_count();
            if ledger::propose(&node, after, ConfigChange::Map(change)).await.is_err() {
                widening = Widening::default();
            }
        }
        if is_due || awaits_ledger {
            sleep(Duration::from_millis(fastrand::u64(250..750))).await;
        } else if configs.changed().await.is_err() {
            return;
        }
    }
}
