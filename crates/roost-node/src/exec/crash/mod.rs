//! Keeps a crash in the tenant's code from spreading. A crash is what no `catch_unwind` stops: a stack
//! overflow, an abort, a bad address or a call of `exit`.
//!
//! The thread that crashes names its own work (`witness`) in a `note`, and never runs again
//! (`signals`). The node [blocks](crate::exec::blocks) that work and tells its peers. The thread may hold
//! locks, so the node then hands over its shards and restarts (`restart`), after any neighbours that
//! crashed before it. If it is stuck, or its memory may be damaged, it restarts at once, and tells
//! its peers before it opens its disk.
//!
//! Any thread of the standard library's may run tenant's code, provided that it does so in [`during`].

mod allocator;
mod asked;
mod kept_client;
mod note;
mod offspring;
mod restart;
mod signals;
mod witness;

use std::fs::File;
use std::io::Read;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixDatagram;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use anyhow::{Context, Result};
use roost_config::NodeFolder;
use roost_process::log_queue;
use signal_hook::consts::{SIGINT, SIGTERM};

pub use self::allocator::StackChecked;
pub use self::asked::Asked;
use self::kept_client::KeptClient;
pub use self::offspring::name_for_threads_of;
use self::restart::Restart;
use self::signals::CrashHandler;
pub use self::signals::{PULSE, catch_crash_signals};
pub use self::witness::{Witnessed, during, from_now_on};
use crate::exec::blocks::{BlockList, Blocks, Crash};

/// In the node's folder: the notes of crashes since its last start.
const NOTES_FILE: &str = "crash-notes";
const MAX_NOTE_BYTES: usize = 8 << 10;

/// Crashes in the tenant's code are handled from when this is made.
pub struct Crashes {
    handler: &'static CrashHandler,
    notes: UnixDatagram,
    /// The last run ended in a crash of which its peers may not have heard.
    pub has_news: bool,
    /// The connection whose request caused that crash. It is to be closed once they have.
    pub last_client: Option<OwnedFd>,
}

/// How a running node hears of the crashes that it can outlive.
pub struct CrashListener {
    handler: &'static CrashHandler,
    notes: tokio::net::UnixDatagram,
}

impl Crashes {
    /// Also blocks whatever crashed the node's last run.
    pub fn handle(folder: &NodeFolder, build: &str, blocks: &Blocks) -> Result<Self> {
        let path = folder.path_of(NOTES_FILE);
        let file = File::options().read(true).append(true).create(true).open(&path);
        let mut file = file.with_context(|| format!("cannot open {}", path.display()))?;
        let mut text = Vec::new();
        file.read_to_end(&mut text)?;
        let has_news = block_culprits(blocks, &text).is_some();
        if has_news && blocks.save(folder).is_ok() {
            file.set_len(0)?;
        }
        let (to_node, notes) = UnixDatagram::pair()?;
        [&to_node, &notes].into_iter().try_for_each(|end| end.set_nonblocking(true))?;
        let (last_client, kept_client) = (KeptClient::inherit(), KeptClient::reserve()?);
        let handler = CrashHandler {
            node: folder.settings.name.clone(),
            build: build.to_owned(),
            process: std::process::id(),
            notes: file,
            to_node,
            restart: Restart::prepare(kept_client.variable()),
            kept_client,
            pulses: 0.into(),
            is_told_to_stop: Arc::default(),
        };
        Ok(Self { handler: handler.install(), notes, has_news, last_client })
    }

    /// The node must be listening for SIGTERM and SIGINT already.
    pub fn listen(&self) -> Result<CrashListener> {
        for signal in [SIGTERM, SIGINT] {
            signal_hook::flag::register(signal, Arc::clone(&self.handler.is_told_to_stop))?;
        }
        let notes = tokio::net::UnixDatagram::from_std(self.notes.try_clone()?)?;
        Ok(CrashListener { handler: self.handler, notes })
    }

    /// Called once the node has stopped. It returns unless a crash was the reason.
    pub fn restart_if_due(&self) -> Result<()> {
        if self.handler.pulses.load(SeqCst) == 0 || self.handler.is_told_to_stop.load(SeqCst) {
            return Ok(());
        }
        log_queue::flush();
        self.handler.restart.now();
        Err(std::io::Error::last_os_error()).context("cannot restart after a handler's crash")
    }
}

impl CrashListener {
    /// Waits for a crash, and blocks its culprit.
    pub async fn next(&self, blocks: &Blocks) -> Crash {
        let mut note = vec![0; MAX_NOTE_BYTES];
        loop {
            let length = self.notes.recv(&mut note).await.expect("its other end is never closed");
            if let Some(crash) = block_culprits(blocks, &note[..length]) {
                return crash;
            }
        }
    }

    /// After a crash, the process restarts unless this is called at every [`PULSE`].
    pub fn pulse(&self) {
        self.handler.pulses.fetch_add(1, SeqCst);
    }
}

/// Returns the first of the crashes.
fn block_culprits(blocks: &Blocks, notes: &[u8]) -> Option<Crash> {
    let (crashes, known) = (note::read(notes), blocks.list());
    for (_, crash) in crashes.iter().filter(|(_, new)| known.crashes().all(|it| it != new)) {
        tracing::error!("a handler crashed: {} {}", crash.culprit, crash.fault);
    }
    let first = crashes.first().map(|(_, crash)| crash.clone());
    let mut list = BlockList::of_crashes(crashes);
    note::askers(notes).for_each(|(call, asker)| list.blame(&call, asker));
    blocks.merge(list);
    first
}
