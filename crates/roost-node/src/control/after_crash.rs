//! Keeps a node serving after one of its threads has [crashed](crate::exec::crash), until it can restart
//! without stopping a shard.

use std::collections::BTreeSet;
use std::time::Duration;

use roost_core::cluster::MEMBERS;
use tokio::time::{sleep, timeout};

use super::{NodeReport, drains};
use crate::control::Control;
use crate::exec::blocks::Crash;
use crate::exec::crash::{CrashListener, PULSE};

/// A node waits this long before it restarts, and as long again for each neighbour that goes first.
/// By then no gateway is still trying the call, and every neighbour's crash has been heard of.
const RESTART_GAP: Duration = Duration::from_secs(5);
const DRAIN_POLL: Duration = Duration::from_millis(50);
const DRAINS_WITHIN: Duration = Duration::from_secs(5);

/// Returns once a thread has crashed, it is this node's turn to restart, and it is drained.
pub(crate) async fn until_ready_to_restart(node: &Control, crashes: CrashListener) {
    let first = crashes.next(&node.exec.blocks).await;
    tokio::spawn(outlive_crashes(node.clone(), crashes));
    sleep(RESTART_GAP).await;
    sleep(RESTART_GAP * neighbours_ahead(node, &first)).await;
    until_drained(node).await;
    tracing::warn!("restarting, to be rid of a thread that crashed");
}

/// Shows the crashed threads that the node's tasks and its core still run, and blocks further culprits.
async fn outlive_crashes(node: Control, crashes: CrashListener) {
    loop {
        node.with_node(|_| crashes.pulse());
        let _ = timeout(PULSE, crashes.next(&node.exec.blocks)).await;
    }
}

/// How many of the nodes that share its shards crashed shortly before. A watch or a route can crash
/// on all of them at once.
fn neighbours_ahead(node: &Control, own: &Crash) -> u32 {
    let (map, list) = (node.map(), node.exec.blocks.list());
    let is_ahead = |other: &&Crash| {
        (other.at, &other.node) < (own.at, &own.node)
            && own.at.since(other.at) < RESTART_GAP * MEMBERS as u32
    };
    let ahead = BTreeSet::from_iter(list.crashes().filter(is_ahead).map(|crash| &crash.node));
    let neighbours = map.candidates(node.me()).take(MEMBERS).skip(1);
    neighbours.filter(|&it| ahead.contains(&map.node(it).name)).count() as u32
}

/// The crashed thread may hold a lock that the node's links or disk need, and then it never drains.
async fn is_of_no_use(node: &Control) -> bool {
    let Ok(NodeReport { status, .. }) = timeout(DRAINS_WITHIN, NodeReport::of(node)).await else {
        return true;
    };
    status.fault.is_some() || !status.shards.iter().any(|shard| shard.serving)
}

/// Returns once the node leads nothing, and its shards would serve without it. While they would not,
/// it serves on, and tries again from time to time.
async fn until_drained(node: &Control) {
    let run = fastrand::u64(..);
    loop {
        drains::update(node, |runs| runs.insert(run));
        let drained = async {
            while !NodeReport::of(node).await.drained {
                sleep(DRAIN_POLL).await;
            }
        };
        if timeout(DRAINS_WITHIN, drained).await.is_ok() || is_of_no_use(node).await {
            return;
        }
        drains::update(node, |runs| runs.remove(&run));
        tracing::warn!("the node will restart once its shards can do without it");
        // At random, so that two nodes do not keep standing in each other's way.
        sleep(DRAINS_WITHIN * fastrand::u32(1..=6)).await;
    }
}
