//! Has the objects of deployed apps set the timers of their schedules.
//!
//! To set one again changes none of its times, so nodes need not agree on who does it. Each does after a
//! deploy. About one in a minute does so anyway, since a delete or a restore may have dropped a timer.

use std::collections::BTreeMap;
use std::time::Duration;

use roost_config::ClusterConfig;
use roost_core::ids::ObjectKey;
use roost_core::request::Operation;
use tokio::time::{Instant, sleep, sleep_until};

use super::{Control, own_request};
use crate::reply::Problem;

const SET_EVERY: Duration = Duration::from_mins(1);
const RETRY_AFTER: Duration = Duration::from_millis(500);

pub(super) async fn keep_set(node: Control) {
    let next_round = || {
        let nodes = node.folder().config().nodes().count() as f64;
        Instant::now() + SET_EVERY.mul_f64(2.0 * nodes * fastrand::f64())
    };
    let (mut configs, mut set_under) = (node.folder().configs(), BTreeMap::new());
    let mut round_at = next_round();
    loop {
        let config = configs.borrow_and_update().clone();
        let mut must_retry = false;
        // An import deletes the objects of schedules while their tenant is shut.
        set_under.retain(|tenant: &String, _| may_run(&config, tenant));
        for (tenant, app) in config.apps.iter().filter(|(tenant, _)| may_run(&config, tenant)) {
            if set_under.get(tenant) == Some(&app.deploy) {
                continue;
            } else if node.net.is_informed()
                && !node.exec.lacks_deploy(tenant)
                && set_all(&node, tenant).await.is_ok()
            {
                set_under.insert(tenant.clone(), app.deploy);
            } else {
                must_retry = true;
            }
        }
        tokio::select! {
            changed = configs.changed() => if changed.is_err() { return },
            () = sleep(RETRY_AFTER), if must_retry => {}
            () = sleep_until(round_at) => (set_under, round_at) = (BTreeMap::new(), next_round()),
        }
    }
}

/// An import overwrites no object.
fn may_run(config: &ClusterConfig, tenant: &str) -> bool {
    config.tenants.contains_key(tenant) && !config.map.refuses_clients(tenant)
}

/// One object that fails holds up no other's schedule.
async fn set_all(node: &Control, tenant: &str) -> Result<(), Problem> {
    let releases = node.exec.releases.all();
    let schedules =
        releases.iter().filter(|it| it.tenant.name == tenant).flat_map(|it| it.app.schedules());
    let settings = Vec::from_iter(schedules.map(|(to, call)| {
        let object = ObjectKey::new(tenant, &to.class, &to.id).expect("its release was checked");
        node.request(own_request(object, Operation::Write(call)))
    }));
    let responses = futures_util::future::join_all(settings).await;
    // Any other failure, such as a migration's, waits for a deploy or for the next round.
    let passing =
        responses.into_iter().filter_map(|it| Problem::check(it).err()).find(|it| it.retryable);
    passing.map_or(Ok(()), Err)
}
