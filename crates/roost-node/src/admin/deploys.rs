//! Keeps a node at the latest deploy that it has heard of, however many it has missed.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use roost_core::io::Input;
use roost_core::watch::WatchInput;
use roost_sdk::runtime::Classes;
use tokio::time::sleep;

use super::release_loading;
use super::upkeep::propose_after;
use crate::Handle;
use crate::config::{AppChange, ClusterConfig, ConfigChange};
use crate::file_work::beside;
use crate::releases::{LoadFailure, LoadedApps};

const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);

pub async fn follow_deploys(node: Handle) {
    tokio::spawn(submit_returns(node.clone()));
    let (releases, mut configs) = (&node.shared().releases, node.folder().configs());
    let mut pause = FIRST_PAUSE;
    loop {
        let is_news = |it: &_| ClusterConfig::latest_deploy(it) > releases.latest_deploy();
        let Ok(config) = configs.wait_for(|it| is_news(it)).await.map(|it| it.clone()) else {
            return;
        };
        match switch_to(&node, &config).await {
            Ok(()) => pause = FIRST_PAUSE,
            Err(why) => {
                tracing::warn!(%why, "cannot load the latest deploy, so its objects wait here");
                sleep(pause).await;
                pause = LONGEST_PAUSE.min(2 * pause);
            }
        }
    }
}

async fn switch_to(node: &Handle, config: &Arc<ClusterConfig>) -> Result<(), LoadFailure> {
    let (releases, mut apps) = (&node.shared().releases, LoadedApps::new());
    let in_use = BTreeSet::from_iter(config.apps.values().flat_map(|it| it.running()));
    for &bundle in &in_use {
        apps.insert(bundle.clone(), release_loading::load(node, bundle).await?);
    }
    // Working out what a large app lacks takes milliseconds.
    let (own, agreed) = (Arc::clone(releases), Arc::clone(config));
    beside(move || own.switch(&agreed, &apps)).await;
    node.input(Input::DeployLoaded);
    node.shared().watches.mailbox.push(WatchInput::DeployLoaded);
    tracing::info!(deploy = config.latest_deploy().0, "a deploy is in force");
    releases.loader.forget_others(&in_use);
    node.with_files(|node| node.shared().releases.loader.remove_unused_files()).await;
    Ok(())
}

async fn submit_returns(node: Handle) {
    let returns = &node.shared().releases.returns;
    loop {
        let (tenant, returns) = returns.next().await;
        let config = node.folder().config();
        let recorded = &config.apps[&tenant].shapes;
        let mut with_them = recorded.clone();
        if with_them.import(&returns).is_ok() && with_them != *recorded {
            let change = ConfigChange::App { tenant, change: AppChange::Import(returns.into()) };
            propose_after(&node, &config, change).await;
        }
    }
}
