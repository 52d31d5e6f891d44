//! `/metrics`, as Prometheus text. No label names an object, a caller or a peer, so the number of
//! series does not grow with the data, the traffic or the cluster.

mod page;

use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use roost_core::cluster::MEMBERS;
use roost_core::shard::ShardRole;
use roost_disk::Usage;
use roost_sdk::failed::Cause;

use self::page::Page;
use crate::front::Front;
use crate::hub::counters::{KINDS, STATUSES};

pub async fn render(node: &Front) -> String {
    let mut page = Page::default();
    process(&mut page, node);
    core(&mut page, node).await;
    effects(&mut page, node);
    shards(&mut page, node).await;
    backup(&mut page, node);
    disk(&mut page, node.disk_usage().await);
    links(&mut page, node, node.net.open_links().await);
    clients(&mut page, node);
    handlers(&mut page, node);
    page.into_text()
}

fn process(page: &mut Page, node: &Front) {
    let started = node.started.0 as f64 / 1e3;
    page.gauge("process_start_time_seconds", "When the node last started.", started);
    let cpu = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    let cpu = ConstCounter::new(cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9);
    page.add("process_cpu_seconds_total", "CPU time of all threads.", cpu);
    let driver = ConstCounter::new(node.metrics.driver_micros.get() as f64 / 1e6);
    page.add("roost_driver_cpu_seconds_total", "CPU time of the driver.", driver);
    let withheld = node.metrics.driver_withheld_micros.get() as f64 / 1e6;
    page.add(
        "roost_driver_withheld_seconds_total",
        "Time in which the driver had work and was given no processor.",
        ConstCounter::new(withheld),
    );
    let shard = ConstCounter::new(node.metrics.shard_thread_micros.get() as f64 / 1e6);
    page.add(
        "roost_shard_thread_seconds_total",
        "Working time of the busiest shard thread.",
        shard,
    );
    let workers = node.client_threads.count();
    page.gauge("roost_workers", "Threads that only serve clients.", workers);
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let field = |name: &str| -> Option<u64> {
        let line = status.lines().find_map(|line| line.strip_prefix(name))?;
        line.split_whitespace().next()?.parse().ok()
    };
    if let (Some(resident_kib), Some(threads)) = (field("VmRSS:"), field("Threads:")) {
        page.gauge("process_resident_memory_bytes", "Resident memory.", resident_kib * 1024);
        page.gauge("process_threads", "Threads.", threads);
    }
}

async fn core(page: &mut Page, node: &Front) {
    let (counters, copies, hints) = node.with_node(|core| {
        (core.counters().clone(), core.snapshots().stats(), core.router().hints())
    });
    for (name, help, total) in counters.describe() {
        page.counter(&format!("roost_{name}_total"), help, total);
    }
    page.gauge("roost_directory_hints", "Objects whose place this node keeps.", hints);
    page.gauge("roost_snapshot_copies", "Snapshot copies.", copies.whole_copies);
    page.gauge("roost_snapshot_bytes", "Memory that snapshot copies take.", copies.bytes);
    page.gauge("roost_snapshot_subscribers", "Holders that this node feeds.", copies.subscribers);
    let failed = node.with_runners(|_, owners| owners.failed_work()).await;
    let gauge = |cause| ConstGauge::new(failed.of(cause));
    let series = Cause::ALL.map(|cause| ([("cause", cause.to_string())], gauge(cause)));
    let help = "Messages, timers, callbacks and effects whose last try failed, in the shards led.";
    page.family("roost_failed_work", help, series);
    let lacks = node.exec.gaps().missing();
    page.gauge("roost_build_lacks", "Parts of the app that only other builds have.", lacks.len());
    let skew_ms = node.with_node(|core| core.context().clock.skew_ms());
    let help = "How far this machine's wall clock is ahead of the cluster's time.";
    page.gauge("roost_clock_skew_seconds", help, skew_ms as f64 / 1e3);
    let dispute_ms = node.with_node(|core| core.context().clock.dispute_ms()).unwrap_or(0);
    let help = "How far most wall clocks are ahead of the cluster's time, if too far to follow.";
    page.gauge("roost_clock_dispute_seconds", help, dispute_ms as f64 / 1e3);
    let metrics = &node.metrics;
    page.counter("roost_batches_total", "Batches ended.", metrics.batches.get());
    page.counter("roost_fsyncs_total", "Syncs of the log.", metrics.fsyncs.get());
    let ends = node.folder().expiries().into_iter();
    let ends = ends.map(|(kind, end)| ([("kind", kind)], ConstGauge::new(end)));
    page.family("roost_certificate_expiry_timestamp_seconds", "When a certificate ends.", ends);
}

fn effects(page: &mut Page, node: &Front) {
    let load = node.with_node(|core| core.effects(crate::clock::instant()));
    page.gauge("roost_effects_running", "Effects that have a place on this node.", load.running);
    page.gauge("roost_effects_waiting", "Effects that wait for a place.", load.waiting);
    let help = "1 while so many effects wait that requests which add work are refused.";
    page.gauge("roost_effects_overloaded", help, u32::from(load.is_overloaded));
}

fn backup(page: &mut Page, node: &Front) {
    let report = crate::control::backup_progress::Report::of(&node.control);
    let behind_ms = report.shards.iter().map(|shard| shard.behind_ms).max().unwrap_or(0);
    let help = "How far the continuous backup is behind, in the worst of the shards led.";
    page.gauge("roost_backup_lag_seconds", help, behind_ms as f64 / 1e3);
    page.counter("roost_backup_gaps_total", "Gaps found in the continuous backup.", report.gaps);
}

async fn shards(page: &mut Page, node: &Front) {
    let is_healthy = node.exec.build.is_admitted()
        && node.with_node(|core| core.shards().healthy(core.context()))
        && node.exec.has_had_its_apps();
    page.gauge("roost_healthy", "1 while /healthz is 200.", u32::from(is_healthy));
    let status = node.with_runners(|core, _| core.shards().status(core.context())).await;
    let help = "1 while this node keeps others waiting so often that it is not to lead.";
    page.gauge("roost_limping", help, u32::from(status.limping));
    let mut shards = status.shards;
    shards.retain(|shard| !shard.awaits_anchor);
    let stopped = shards.iter().filter(|shard| !shard.serving).count();
    page.gauge("roost_shards_stopped", "Shards of this member that cannot commit.", stopped);
    let gone_back = shards.iter().filter(|shard| shard.has_gone_back).count();
    let help = "Shards led here that have lost writes which another shard remembers.";
    page.gauge("roost_shards_gone_back", help, gone_back);
    let led = shards.iter().filter(|shard| shard.role == ShardRole::Leader);
    let short: Vec<_> = led.map(|shard| shard.copies().len()).filter(|&it| it < MEMBERS).collect();
    let help = "Shards led here that have fewer than five current copies.";
    page.gauge("roost_shards_short", help, short.len());
    let help = "The fewest current copies of any shard led here.";
    page.gauge("roost_shard_copies_min", help, short.into_iter().min().unwrap_or(MEMBERS));
}

fn disk(page: &mut Page, usage: Option<Usage>) {
    let Some(Usage {
        free_bytes,
        size_bytes,
        set_aside_bytes,
        has_lost_writes,
        has_abandoned_writes,
    }) = usage
    else {
        return;
    };
    page.gauge("roost_disk_free_bytes", "Room left on the data folder's file system.", free_bytes);
    page.gauge("roost_disk_size_bytes", "The size of that file system.", size_bytes);
    page.gauge("roost_set_aside_bytes", "Condemned data that is kept.", set_aside_bytes);
    let help = "Whether that has writes which a shard lost when it recovered without this node.";
    page.gauge("roost_set_aside_has_lost_writes", help, u32::from(has_lost_writes));
    let help = "Whether it has saved writes that such a recovery left out, acknowledged or not.";
    page.gauge("roost_has_abandoned_writes", help, u32::from(has_abandoned_writes));
}

fn links(page: &mut Page, node: &Front, open: usize) {
    let metrics = &node.metrics;
    page.gauge("roost_links", "Open links to other nodes.", open);
    page.counter("roost_packets_sent_total", "Writes to links.", metrics.packets_sent.get());
    let help = "Messages that found their link's queue full.";
    page.counter("roost_messages_dropped_total", help, metrics.messages_dropped.get());
    let help = "Connections to the peer port that failed the handshake.";
    page.counter("roost_peers_refused_total", help, metrics.peers_refused.get());
}

fn clients(page: &mut Page, node: &Front) {
    let metrics = &node.metrics;
    let (watches, watchers) = node.watches.count();
    page.gauge("roost_connections", "Open client connections.", node.clients.connections.count());
    page.gauge("roost_watches", "Distinct things watched.", watches);
    page.gauge("roost_watchers", "Clients that watch.", watchers);
    let runs = node.watches.runs.load(std::sync::atomic::Ordering::Relaxed);
    page.counter("roost_watch_runs_total", "Runs of watched methods on this node's copies.", runs);
    let help = "Calls that this node refused for its own overload.";
    page.counter("roost_calls_refused_total", help, metrics.calls_refused.get());
    let help = "Writes of routes' handlers that ignored their request's idempotency key.";
    page.counter("roost_unkeyed_route_writes_total", help, metrics.unkeyed_route_writes.get());

    let statuses = STATUSES.iter().map(u16::to_string).chain(["other".into()]);
    let responses = statuses.zip(metrics.responses());
    let responses =
        responses.map(|(status, total)| ([("status", status)], ConstCounter::new(total)));
    page.family("roost_responses_total", "Replies by HTTP status.", responses);
    let latencies = KINDS.into_iter().zip(metrics.latencies());
    let latencies = latencies.map(|(kind, took)| ([("kind", kind)], took));
    page.family("roost_call_seconds", "Calls through this gateway.", latencies);
    let help = "What a sample of calls took beyond the round trip to their owners.";
    page.add("roost_call_delay_seconds", help, metrics.delays());
}

/// Classes and methods are identifiers in the tenant's code, so they need no escaping.
fn handlers(page: &mut Page, node: &Front) {
    let blocks = node.exec.blocks.in_force();
    let crashes = blocks.iter().filter(|block| block.crash.is_some()).count();
    let counts = [("crash", crashes), ("operator", blocks.len() - crashes)];
    let counts = counts.map(|(cause, count)| ([("cause", cause)], ConstGauge::new(count)));
    page.family("roost_blocks", "Blocks that keep handlers from running on this node.", counts);
    let slow = node.exec.turns.slow_methods();
    let labels = |(class, method)| [("class", class), ("method", method)];
    let turns = slow.iter().map(|it| (labels(it.method), ConstCounter::new(it.slow_turns)));
    page.family("roost_slow_turns_total", "Turns that took 10 ms or more.", turns);
    let threads = slow.iter().map(|it| (labels(it.method), ConstGauge::new(it.threads)));
    page.family("roost_slow_threads", "Threads that a slow method occupies now.", threads);
    let lost = slow.iter().map(|it| (format!("{}.{}", it.method.0, it.method.1), it.lost_threads));
    // The names of effects and routes are from the tenant's code too, but may be any text.
    let stuck = node.exec.tenant.stuck_threads().into_iter().chain(lost).filter(|it| it.1 > 0);
    let stuck = stuck.map(|(name, count)| {
        ([("handler", name.replace(['"', '\\', '\n'], "_"))], ConstGauge::new(count))
    });
    page.family("roost_stuck_threads", "Threads that a handler has not given back.", stuck);
}
