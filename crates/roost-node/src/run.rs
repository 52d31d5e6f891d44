//! A node's life, from its folder to its last reply.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::panic::PanicHookInfo;
use std::sync::Arc;
use std::time::Duration;

use roost_config::NodeFolder;
use roost_core::ids::{ClusterId, Incarnation, NodeId};
use roost_core::io::Input;
use roost_core::storage::SyncMark;
use roost_core::{Node, Start};
use roost_disk::{Claim, Disks, MarkFile};
use roost_process::descriptors::Descriptors;
use roost_process::random::random;
use roost_process::startup::Barred;
use roost_process::{listen, side_thread, startup};
use roost_sdk::{App, Secrets};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, timeout_at};
use tracing::field::display;

use crate::control::{self, Control};
use crate::driver::Driver;
use crate::exec::Exec;
use crate::exec::blocks::Blocks;
use crate::exec::build::Build;
use crate::exec::crash::Crashes;
use crate::exec::releases::Releases;
use crate::front::http::renewal;
use crate::front::{Front, http};
use crate::hub::Hub;
use crate::hub::client_threads::ClientThreads;
use crate::hub::inbox::{Event, Inbox};
use crate::net::port::LinkPort;
use crate::net::{Net, link};
use crate::stop_signals::StopSignals;
use crate::{clock, driver};

/// How many client tasks run between two polls of the driver, at most.
const TASKS_PER_ROUND: u32 = 256;

/// From the signal. Requests take 2 s of it at most, and the process must end within 5 s.
const STOP_LIMIT: Duration = Duration::from_millis(3500);
/// The core has this long to record its stop, however late the requests ended.
const LEAST_TO_RECORD: Duration = Duration::from_millis(1500);
const STOP_POLL: Duration = Duration::from_millis(5);

/// Runs a node until SIGTERM or SIGINT, or until the cluster refuses its build. A panic in the core
/// ends the process. After a crash in the app's code, the process runs its command line again.
pub fn run(folder: NodeFolder, app: App) -> anyhow::Result<()> {
    std::panic::set_hook(Box::new(log_panic));
    let wire = crate::net::connection::WireVersions::of_this_build(&folder.config().map);
    wire.require("this build", wire.in_force).map_err(Barred)?;
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .event_interval(TASKS_PER_ROUND)
        .max_blocking_threads(side_thread::BLOCKING_THREADS)
        .build()?;
    let build = Arc::new(Build::open(&folder, &app)?);
    let blocks = Blocks::load(&folder, &build.name);
    let mut crashes = Crashes::handle(&folder, &build.name, &blocks)?;
    if crashes.has_news {
        runtime.block_on(link::tell_neighbours(&folder, blocks.news()));
    }
    crashes.last_client = None;
    let driver = {
        let _inside = runtime.enter();
        let releases = Arc::new(Releases::open(&folder, control::with_system_classes(app)));
        start(folder, releases, Arc::clone(&build), blocks, &crashes)?
    };
    driver::drive(runtime, driver)?;
    crashes.restart_if_due()?;
    build.refusal().map_or(Ok(()), |misfit| Err(Barred(misfit.into()).into()))
}

fn log_panic(panic: &PanicHookInfo<'_>) {
    let backtrace = Backtrace::capture();
    let backtrace = (backtrace.status() == BacktraceStatus::Captured).then(|| display(backtrace));
    let (at, why) = (panic.location().map(display), panic.payload_as_str());
    let why = why.map(|why| Secrets::hide_current_in(why.into()));
    tracing::error!(at, why, backtrace, "a panic");
}

fn start(
    folder: NodeFolder,
    releases: Arc<Releases>,
    build: Arc<Build>,
    blocks: Blocks,
    crashes: &Crashes,
) -> anyhow::Result<Driver> {
    // First, so that a SIGHUP which comes while the disk is being opened is acted on.
    let hangups = signal(SignalKind::hangup())?;
    let inbox = Arc::new(Inbox::default());
    let faults = crate::net::faults::FaultsInForce::resume(&folder)?;
    let (mut core, disks) = open_core(&folder, &releases, &inbox)?;
    let clock_file = clock::SettingFile::open(&folder.settings.data_dir, &folder.config().id)?;
    clock_file.saved().into_iter().for_each(|setting| core.carry_on_time(setting));
    if folder.config().mode == roost_config::Mode::Dev {
        core.trust_own_clock();
    }
    clock::follow(core.context().clock.now(), core.context().clock.latest());
    // Until now peers and clients are refused, which sends them elsewhere faster than silence.
    let config = folder.config();
    let listen = |address, known_as| match config.mode.is_open() {
        true => listen::listen_narrowly(address, known_as),
        false => listen::listen(address),
    };
    let known_as = config.addresses_of(folder.me);
    let clients = listen(folder.settings.listen, known_as.client())?;
    let peers = listen(folder.settings.peer_listen, &known_as.peer)?;
    tracing::info!(node = folder.settings.name, listen = %clients.local_addr()?, "started");

    let (threads, client_runtimes) = ClientThreads::new(folder.settings.threads.client())?;
    let hub = Hub::open(folder, core, inbox, threads);
    let exec = Exec::start(&hub, releases, build, blocks, client_runtimes)?;
    let has_far_thread = hub.folder().settings.threads.has_background();
    let (far, far_runtime) = has_far_thread.then(LinkPort::new).transpose()?.unzip();
    let net = Net::open(&exec, faults, far);
    let control = Control::open(&exec, &net);
    let node = Front::open(&control);
    link::serve(&net, peers, far_runtime)?;
    tokio::spawn(renewal::follow_https_files(node.clone(), hangups));
    tokio::spawn(wake_on_new_configs(hub.clone()));
    let mut stop_signals = StopSignals::listen()?;
    let crashes = crashes.listen()?;
    startup::finish();
    let serving = control.clone();
    let (note_deadline, deadline) = tokio::sync::oneshot::channel();
    let told_to_stop = tokio::spawn(async move {
        let why = tokio::select! {
            signal = stop_signals.next() => signal,
            () = control::until_ready_to_restart(&serving, crashes) => "a crash".to_owned(),
        };
        tracing::info!(why, "stopping");
        let _ = note_deadline.send(Instant::now() + STOP_LIMIT);
    });
    let served = http::serve(&node, clients, async { drop(told_to_stop.await) })?;
    tokio::spawn(async move {
        served.await;
        let earliest = Instant::now() + LEAST_TO_RECORD;
        stop_cleanly(&hub, deadline.await.map_or(earliest, |it| it.max(earliest))).await;
    });
    control::start(&control);
    Driver::new(node, disks, clock_file)
}

/// Gives the core time to record its stop, so that its next start needs no quorum to confirm it.
async fn stop_cleanly(node: &Hub, deadline: Instant) {
    node.inbox.push(Event::Input(Input::Stop));
    let recorded = async {
        while !node.core.lock().shards().has_stopped() {
            tokio::time::sleep(STOP_POLL).await;
        }
    };
    if timeout_at(deadline, recorded).await.is_err() {
        tracing::warn!("the disk did not record the stop in time, so it counts as a crash");
    }
    node.inbox.push(Event::Stop);
}

/// A damaged disk is set aside, and the node starts empty and catches up from its peers.
fn open_core(
    folder: &NodeFolder,
    releases: &Arc<Releases>,
    inbox: &Arc<Inbox>,
) -> anyhow::Result<(Node, Disks)> {
    let (config, inbox) = (folder.config(), Arc::clone(inbox));
    let on_event = move |event| inbox.push(Event::Input(Input::Disk(event)));
    let (cluster, mut marks) = (ClusterId::of(&config.id), None);
    let start = |disk| {
        let (_, mark) = marks.get_or_insert_with(|| take_mark(cluster, folder.me));
        let has_rebooted =
            || !clock::SettingFile::is_of_this_boot(&folder.settings.data_dir, &config.id);
        mark.take_if(|it| has_rebooted() || !it.holds_for(&disk, &config.map));
        Node::start(Start {
            cluster,
            me: folder.me,
            incarnation: SyncMark::next_incarnation(*mark, Incarnation(random())),
            map: Arc::clone(&config.map),
            classes: releases.clone(),
            disk,
            now: clock::now(),
        })
    };
    let claim = Claim::of(&config, folder.me);
    let (disks, mut core) = roost_disk::open(&folder.settings.data_dir, &claim, on_event, start)?;
    if let Some((Some(file), held)) = marks {
        held.inspect(|&mark| file.put(mark));
        disks.mark_syncs_in(file, core.context().incarnation.streak());
    }
    core.limit_effects(Descriptors::of_process().effects);
    Ok((core, disks))
}

fn take_mark(cluster: ClusterId, me: NodeId) -> (Option<MarkFile>, Option<SyncMark>) {
    match clock::boot_id().and_then(|boot| MarkFile::take(cluster, me, &boot)) {
        Ok((file, mark)) => (Some(file), mark),
        Err(error) => {
            tracing::info!(%error, "cannot mark its syncs, so a restart may wait for an audit");
            (None, None)
        }
    }
}

async fn wake_on_new_configs(node: Hub) {
    let mut configs = node.folder().configs();
    while configs.changed().await.is_ok() {
        node.inbox.push(Event::Wake);
    }
}
