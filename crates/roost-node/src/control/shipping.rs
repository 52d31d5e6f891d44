//! A node's part in a continuous backup: one thread, which ships the shards that the node leads.
//!
//! No other thread ever waits for it or for the store. It starts with the cluster's first backup.

use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use roost_backup::{Access, Address, Archive, Key, Moment, Store};
use roost_config::{BackupPlan, BackupRun, SYSTEM_TENANT};
use roost_core::ids::ShardId;
use roost_core::io::Input;
use roost_core::owner::backup::{Order, ShippingOrder, committed_stamp, shipped_by_view};
use roost_core::owner::confined::confinements;
use roost_core::storage::ShardView;
use roost_process::side_thread;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::shipping_shard::{Destination, runner_of, ship_while_leading};
use crate::control::backup_progress::led_shards;
pub use crate::control::backup_progress::{Report, ShardReport};
use crate::control::{Control, backup_progress};
use crate::reply::{Problem, unusable};

const LOOK_FOR_SHARDS_EVERY: Duration = Duration::from_millis(500);
const RETRY_AFTER: Duration = Duration::from_secs(2);
/// Less than a command waits for one node.
const CHECK_TIMEOUT: Duration = Duration::from_millis(2500);

/// The value of the secret that a [`BackupPlan`] names, as JSON.
#[derive(Serialize, Deserialize)]
pub struct BackupKeys {
    pub key: Key,
    pub access: Access,
    /// For each of the plan's other stores.
    #[serde(default)]
    pub others: Vec<Access>,
}

impl BackupKeys {
    async fn open(self, store: &Address) -> Result<Archive> {
        Archive::open(Store::open(store, &self.access)?, self.key).await
    }
}

/// Fails unless this node finds the backup that a command has just claimed.
pub(crate) async fn check((store, keys): (Address, BackupKeys)) -> Result<(), Problem> {
    let check =
        tokio::task::spawn_blocking(move || runtime()?.block_on(keys.open(&store)).map(drop));
    let checked = async { tokio::time::timeout(CHECK_TIMEOUT, check).await.context("no answer")?? };
    checked.await.map_err(unusable("bad_store"))
}

fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_all().thread_name("backup").max_blocking_threads(side_thread::BLOCKING_THREADS);
    builder.build()
}

pub(crate) async fn start_when_needed(node: Control) {
    if node.folder().configs().wait_for(|config| config.backup().number > 0).await.is_err() {
        return;
    }
    let work = move || {
        loop {
            // A panic here has been logged, and has changed nothing of the node's.
            _ = catch_unwind(AssertUnwindSafe(|| {
                runtime().map(|runtime| runtime.block_on(follow_plans(&node)))
            }));
            std::thread::sleep(RETRY_AFTER);
        }
    };
    while let Err(error) = side_thread::spawn("backup", work.clone()) {
        tracing::error!(%error, "cannot start the backup's thread");
        sleep(RETRY_AFTER).await;
    }
}

async fn follow_plans(node: &Control) {
    let mut configs = node.folder().configs();
    loop {
        let run = configs.borrow_and_update().backup();
        tokio::select! {
            () = carry_out(node, &run) => {}
            _ = configs.wait_for(|config| config.backup() != run) => {}
        }
    }
}

async fn carry_out(node: &Control, run: &BackupRun) {
    let Some(plan) = &run.plan else { return end_stamps(node, run.number).await };
    join_all(plan.stores().map(|other| ship_to(node, run.number, plan, other))).await;
}

/// Ships the shards that send to one of the stores. No other store holds it up.
async fn ship_to(node: &Control, run: u32, plan: &BackupPlan, other: Option<usize>) {
    let sites = plan.sites();
    let sends_here = |shard| {
        let confined_to = match plan.others.is_empty() {
            true => Vec::new(),
            false => confinements(&view_of(node, shard)).into_iter().map(|it| it.0).collect(),
        };
        sites.other_for_shard(node.folder().config().map.shard_site(shard), &confined_to) == other
    };
    let its_shards = || {
        let led = Vec::from_iter(led_shards(node).into_iter().filter(|&it| sends_here(it)));
        for &shard in &led {
            let shipped = || shipped_by_view(&view_of(node, shard), run);
            backup_progress::inherit(shard, || shipped().map(|it| Moment(it.stamp.micros)));
        }
        led
    };
    let destination = &Destination::new(node, run, (plan, other));
    let (mut shipping, mut tasks) = (BTreeSet::<ShardId>::new(), FuturesUnordered::new());
    loop {
        for shard in its_shards().into_iter().filter(|&shard| shipping.insert(shard)) {
            tasks.push(async move {
                let changes_store = async {
                    while sends_here(shard) {
                        sleep(LOOK_FOR_SHARDS_EVERY).await;
                    }
                };
                tokio::select! {
                    () = ship_while_leading(destination, shard) => {}
                    () = changes_store => {}
                }
                // The node may take a moment to hear that it no longer leads.
                sleep(LOOK_FOR_SHARDS_EVERY).await;
                shard
            });
        }
        tokio::select! {
            Some(shard) = tasks.next() => drop(shipping.remove(&shard)),
            () = sleep(LOOK_FOR_SHARDS_EVERY) => {}
        }
    }
}

fn view_of(node: &Control, shard: ShardId) -> ShardView {
    node.with_node(|core| core.shards().storage().shard_view(shard))
}

pub(crate) async fn connect(
    node: &Control,
    plan: &BackupPlan,
    other: Option<usize>,
) -> Result<Archive> {
    let secrets = super::secrets::read(node, SYSTEM_TENANT).await;
    let secrets = secrets.map_err(|why| anyhow!("cannot read the backup's keys: {why}"))?;
    let keys = secrets.get(&plan.secret).context("its keys are gone; run `roost backup start`")?;
    let mut keys: BackupKeys = serde_json::from_str(keys)?;
    if let Some(other) = other {
        keys.access = keys.others.get(other).context("a store has no keys")?.clone();
    }
    keys.open(plan.address_of(other)).await
}

/// Goes on for good, since a shard that had no leader at the stop may come to this node at any time.
async fn end_stamps(node: &Control, run: u32) {
    backup_progress::forget_all();
    loop {
        for shard in led_shards(node) {
            let runner = runner_of(node, shard);
            let stamp = runner.and_then(|it| it.lock().with_log(shard, |log| committed_stamp(log)));
            if stamp.is_some_and(|stamp| stamp.is_running()) {
                node.input(Input::Backup(shard, Order::Shipping(ShippingOrder::Stop { run })));
            }
        }
        sleep(RETRY_AFTER).await;
    }
}
