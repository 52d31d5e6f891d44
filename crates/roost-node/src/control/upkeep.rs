//! The changes that a node proposes by itself: what its build stores, that it is ready for
//! service, and what round trips it has measured.

use std::os::fd::AsRawFd;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use roost_config::{ClusterConfig, ConfigChange};
use roost_core::cluster::MapChange;
use roost_core::ids::SiteId;
use roost_core::io::Input;
use roost_core::shard::Joining;
use roost_sdk::shape::Misfit;
use rustix::process::{Signal, getpid, kill_process};
use tokio::time::{sleep, timeout};

use super::{NodeReport, ledger};
use crate::control::Control;
use crate::control::backup_progress::wait_for_first_bases;
use crate::tcp_info::tcp_info;

const MEASURING_PERIOD: Duration = Duration::from_mins(10);
/// The least of several samples, spread over time, ignores a link that is briefly slow.
const SAMPLES: usize = 3;
const SAMPLE_GAP: Duration = Duration::from_secs(2);
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(2);
const SAMPLES_AT_ONCE: usize = 8;

/// Gets the node's build admitted. Then, if the node is new, puts it in service once its own shards
/// serve. Last, switches relays on in a cluster that the first release founded.
pub async fn enlist(node: Control) {
    // While the ledger is down, a shard that this node took back would stop.
    node.input(Input::AwaitsAdmission(node.exec.build.has_changed()));
    if let Err(misfit) = submit_build(&node).await {
        tracing::error!(build = node.exec.build.name, "{misfit}");
        return kill_process(getpid(), Signal::TERM).expect("a process may signal itself");
    }
    tracing::info!(build = node.exec.build.name, "the build fits the stored data");
    // Any work for these waits, but there may be none, so they make no node unhealthy.
    let lacks = node.exec.build.gaps(&node.folder().config()).missing_with_work();
    if !lacks.is_empty() {
        tracing::warn!(?lacks, "other builds have these; `roost retire` what is gone for good");
    }
    node.exec.turns.release(&node.exec);
    node.input(Input::AwaitsAdmission(false));
    tokio::spawn(warn_when_behind(node.clone()));
    tokio::spawn(submit_details(node.clone()));
    tokio::spawn(super::lifespans::announce_agreements(node.clone()));

    let me = node.folder().me;
    let (mut joining, mut has_warned) = (Joining::default(), false);
    while node.map().is_joining(me) {
        // Either change is about the shards of this configuration, and holds only if none follows it.
        let config = node.folder().config();
        let is_current = node.with_node(|core| core.context().map.version >= config.map.version);
        let foreign =
            node.with_node(|core| core.shards().members_with_foreign_times(core.context()));
        if !foreign.is_empty() && !std::mem::replace(&mut has_warned, true) {
            let nodes = foreign.iter().filter_map(|&it| config.map.find_node(it));
            tracing::warn!(
                founders = ?Vec::from_iter(nodes.map(|it| &it.name)),
                "the founders of this node's shards have different times, so it waits to join: \
                 put the clocks right, and run `roost accept-time`"
            );
        }
        let change = match NodeReport::of(&node).await.is_ready() {
            // The map names the founders whatever their times.
            true if !node.with_node(|it| it.context().clock.shares_time_with_all_fellows()) => None,
            true => {
                wait_for_first_bases(&node, |map, it| {
                    map.shard(it).anchor == me && !map.is_wide(it)
                })
                .await;
                Some(MapChange::Enlist(me))
            }
            false => node.with_node(|core| core.refounding(&mut joining)),
        };
        if let Some(change) = change.filter(|_| is_current) {
            propose_after(&node, &config, ConfigChange::Map(change)).await;
        }
        sleep(Duration::from_millis(250)).await;
    }
    while !node.map().uses_relays() {
        propose(&node, ConfigChange::Map(MapChange::UseRelays)).await;
        sleep(Duration::from_millis(fastrand::u64(500..5000))).await;
    }
}

async fn submit_build(node: &Control) -> Result<(), Misfit> {
    let (build, mut configs) = (&node.exec.build, node.folder().configs());
    let mut is_current = false;
    loop {
        // A proposal holds only if nothing has changed since the review that called for it.
        let config = configs.borrow_and_update().clone();
        if node.with_files(move |it| it.exec.build.review(it.folder(), is_current)).await {
            return build.refusal().map_or(Ok(()), Err);
        }
        let attempt = async {
            let has_succeeded = if is_current {
                let application = ConfigChange::RecordDeploy(build.description.clone());
                propose_after(node, &config, application).await
            } else {
                is_current = ledger::refresh(node).await.is_ok();
                is_current
            };
            if !has_succeeded {
                sleep(Duration::from_millis(fastrand::u64(50..500))).await;
            }
        };
        // Most nodes of a new cluster hear from a peer that another has recorded the build.
        tokio::select! { _ = configs.changed() => {}, () = attempt => {} }
    }
}

/// A build that an earlier release of Roost admitted adds what that did not record of it.
async fn submit_details(node: Control) {
    loop {
        let config = node.folder().config();
        let (shapes, build) = (&config.shapes, &node.exec.build.description);
        if shapes.has_details_of(build)
            && shapes.has_restrictions_of(build)
            && shapes.has_results_of(build)
        {
            return;
        }
        if !propose_after(&node, &config, ConfigChange::RecordRunning(build.clone())).await {
            sleep(Duration::from_millis(fastrand::u64(50..500))).await;
        }
    }
}

/// A node with no shards may never meet a peer, and must then ask the ledger which keys are good.
pub async fn get_informed(node: Control) {
    loop {
        sleep(Duration::from_millis(fastrand::u64(500..1500))).await;
        if node.net.is_informed() {
            return;
        }
        if ledger::refresh(&node).await.is_ok() {
            return node.net.informed.on_ledger_read();
        }
    }
}

async fn warn_when_behind(node: Control) {
    let (build, mut configs) = (&node.exec.build, node.folder().configs());
    let mut reported = Vec::new();
    loop {
        let config = configs.borrow_and_update().clone();
        let missing = build.gaps(&config).missing();
        if missing != reported && !missing.is_empty() {
            let (build, lacks) = (&build.name, missing.join(", "));
            tracing::warn!(build, lacks, "work for another build waits if it comes to this node");
        }
        reported = missing;
        if configs.changed().await.is_err() {
            return;
        }
    }
}

/// Keeps the map's round trips true. Each site's first node measures the sites before its own.
pub async fn measure_round_trips(node: Control) {
    let me = node.folder().me;
    loop {
        // Spread out, so that the sites of a new cluster do not all propose changes at once.
        let sites = node.folder().config().map.sites.len() as u64;
        sleep(Duration::from_millis(fastrand::u64(..sites * 500))).await;
        let config = node.folder().config();
        let from = config.map.node(me).site;
        if config.map.site(from).nodes.first() == Some(&me) {
            let rtt_micros = corrections(&config, from).await;
            if !rtt_micros.is_empty()
                && !propose(&node, ConfigChange::Map(MapChange::RoundTrips { from, rtt_micros }))
                    .await
            {
                continue;
            }
        }
        sleep(MEASURING_PERIOD).await;
    }
}

async fn corrections(config: &ClusterConfig, from: SiteId) -> Vec<(SiteId, u32)> {
    let earlier: Vec<_> = config.map.site_ids().take_while(|&site| site < from).collect();
    let mut least = vec![Duration::MAX; earlier.len()];
    for _ in 0..SAMPLES {
        sleep(SAMPLE_GAP).await;
        let samples = stream::iter(earlier.clone()).map(|site| sample(config, site));
        let samples: Vec<_> = samples.buffered(SAMPLES_AT_ONCE).collect().await;
        for (least, sample) in least.iter_mut().zip(samples) {
            *least = sample.unwrap_or(Duration::MAX).min(*least);
        }
    }
    let is_news = |&(site, rtt): &(SiteId, Duration)| {
        rtt < SAMPLE_TIMEOUT && differs_clearly(config.map.direct_rtt(from, site), rtt)
    };
    let news = earlier.into_iter().zip(least).filter(is_news);
    news.map(|(site, rtt)| (site, rtt.as_micros() as u32)).collect()
}

/// The kernel times a connection's handshake, whatever either process is busy with. It goes to the
/// client port, since on the other a connection that says nothing counts as an intruder.
async fn sample(config: &ClusterConfig, site: SiteId) -> Option<Duration> {
    let addresses = config.addresses_of(*config.map.site(site).nodes.first()?);
    let found = roost_dns::SERVERS.resolve(addresses.client()).await.ok()?;
    let dialled = timeout(SAMPLE_TIMEOUT, roost_dns::dial(found)).await.ok()?.ok()?;
    let micros = tcp_info(dialled.socket.as_raw_fd())?.tcpi_rtt;
    // A handshake that was sent twice may not have been timed.
    (micros > 0).then(|| Duration::from_micros(micros.into()))
}

/// Every node keeps every change, so noise must not make one.
fn differs_clearly(mapped: Duration, measured: Duration) -> bool {
    mapped.abs_diff(measured) > (mapped / 4).max(Duration::from_micros(500))
}

async fn propose(node: &Control, change: ConfigChange) -> bool {
    propose_after(node, &node.folder().config(), change).await
}

pub(super) async fn propose_after(
    node: &Control,
    config: &ClusterConfig,
    change: ConfigChange,
) -> bool {
    let result = ledger::propose(node, config.change_count(), change).await;
    result.inspect_err(|problem| tracing::info!(%problem, "a change must wait")).is_ok()
}
