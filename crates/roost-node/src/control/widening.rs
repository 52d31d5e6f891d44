//! Proposes the cluster's wide shards once it can have them, and brings Roost's own objects into them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use roost_config::{ClusterConfig, ConfigChange, FileHash};
use roost_core::cluster::{MapChange, Slot};
use roost_core::ids::ObjectKey;
use roost_core::shard::Widening;
use tokio::time::sleep;

use super::{catalog, ledger, release_files, secrets};
use crate::control::Control;
use crate::control::backup_progress::wait_for_first_bases;

pub async fn widen(node: Control) {
    let (mut configs, mut widening) = (node.folder().configs(), Widening::default());
    let mut arrived = BTreeSet::new();
    loop {
        let config = configs.borrow_and_update().clone();
        let is_due = Widening::is_due(&config.map);
        if is_due && let Some(change) = node.with_node(|core| core.widening(&mut widening)) {
            let mut after = config.change_count();
            if let MapChange::EnlistWideShard(shard) = change
                && config.backup().plan.is_some()
            {
                wait_for_first_bases(&node, |_, it| it == shard).await;
                after = node.folder().config().change_count();
            }
            if ledger::propose(&node, after, ConfigChange::Map(change)).await.is_err() {
                widening = Widening::default();
            }
        }
        let have_all_come = bring_own_objects(&node, &config, &mut arrived).await;
        if is_due || !have_all_come {
            sleep(Duration::from_millis(fastrand::u64(250..750))).await;
        } else if configs.changed().await.is_err() {
            return;
        }
    }
}

/// An object moves only as it is used, and these may next be needed when their metro is down. So the
/// members of each one's wide shard read it until it is there. Returns whether this node's all are.
async fn bring_own_objects(
    node: &Control,
    config: &ClusterConfig,
    arrived: &mut BTreeSet<ObjectKey>,
) -> bool {
    let map = &config.map;
    if map.late_wide_registrars() == 0 {
        return true;
    }
    let mut objects = own_objects(config);
    arrived.retain(|key| objects.remove(key).is_some());
    let mut have_all_come = true;
    for (key, object) in objects {
        let registrar = map.registrar(Slot::of(&key));
        if !map.is_wide(registrar) || !map.usual_members(registrar).contains(&node.me()) {
            continue;
        }
        match object {
            OwnObject::Ledger => drop(ledger::refresh(node).await),
            OwnObject::Vault(tenant) => drop(secrets::names(node, tenant).await),
            OwnObject::FileList => drop(release_files::touch_list(node).await),
            OwnObject::File(hash) => drop(release_files::is_stored(node, hash).await),
        }
        if catalog::inspect(node, key.clone()).await.is_ok_and(|it| it.shard == registrar) {
            arrived.insert(key);
        } else {
            have_all_come = false;
        }
    }
    have_all_come
}

enum OwnObject<'a> {
    Ledger,
    Vault(&'a str),
    File(&'a FileHash),
    FileList,
}

fn own_objects(config: &ClusterConfig) -> BTreeMap<ObjectKey, OwnObject<'_>> {
    let mut objects = BTreeMap::from([(ledger::key(), OwnObject::Ledger)]);
    for (tenant, app) in &config.apps {
        let vault = secrets::key(tenant).ok().filter(|_| app.secret_changes > 0);
        objects.extend(vault.map(|key| (key, OwnObject::Vault(tenant))));
        objects.extend(app.live.as_ref().map(|_| (release_files::list(), OwnObject::FileList)));
        objects.extend(app.files().map(|hash| (release_files::key(hash), OwnObject::File(hash))));
    }
    objects
}
