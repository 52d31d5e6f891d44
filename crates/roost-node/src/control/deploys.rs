//! Keeps a node at the latest deploy that it has heard of, however many it has missed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use roost_config::{Bundle, ClusterConfig};
use roost_core::io::Input;
use roost_core::watch::WatchInput;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::sleep;

use super::release_loading;
use crate::control::Control;
use crate::hub::file_work::beside;

const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);

pub async fn follow_deploys(node: Control) {
    let (releases, mut configs) = (&node.exec.releases, node.folder().configs());
    let (mut loads, mut loading) = (JoinSet::new(), BTreeMap::new());
    loop {
        let config = configs.borrow_and_update().clone();
        switch_to(&node, &config).await;
        // A release is loaded before its deploy, unless the node was away or could not.
        let mut earlier = std::mem::take(&mut loading);
        for (tenant, app) in
            config.apps.iter().filter(|(name, it)| releases.deploy_of(name) < it.deploy)
        {
            let going_on = earlier.remove(&app.deploy).filter(|it: &AbortHandle| !it.is_finished());
            let load = || load_all(node.clone(), tenant.clone(), app.running().cloned().collect());
            loading.insert(app.deploy, going_on.unwrap_or_else(|| loads.spawn(load())));
        }
        earlier.values().for_each(AbortHandle::abort);
        tokio::select! {
            changed = configs.changed() => if changed.is_err() { return },
            Some(_) = loads.join_next() => {}
        }
    }
}

async fn switch_to(node: &Control, config: &Arc<ClusterConfig>) {
    // Working out what a large app lacks takes milliseconds.
    let (releases, agreed) = (Arc::clone(&node.exec.releases), Arc::clone(config));
    if config.apps.is_empty() || !beside(move || releases.switch(&agreed)).await {
        return;
    }
    node.input(Input::DeployLoaded);
    node.exec.watch_mailbox.push(WatchInput::DeployLoaded);
    tracing::info!(deploy = config.latest_deploy().0, "a deploy is in force");
    node.with_files(|node| {
        release_loading::forget_unused(node);
        node.exec.releases.loader.remove_unused_files();
    })
    .await;
}

async fn load_all(node: Control, tenant: String, bundles: Vec<Bundle>) {
    let (failures, mut pause) = (&node.exec.releases.failures, FIRST_PAUSE);
    for bundle in &bundles {
        while let Err(why) =
            release_loading::load(&node, &tenant, bundle).await.and_then(|it| it.runnable())
        {
            tracing::warn!(
                tenant,
                why = why.to_string(),
                "cannot load an app, so its objects wait here"
            );
            failures.lock().insert(tenant.clone(), why);
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }
    failures.lock().remove(&tenant);
}
