//! How a node ends before it has served: on a signal, or because it may not run.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::flag;

static IS_STARTING: LazyLock<Arc<AtomicBool>> = LazyLock::new(|| Arc::new(true.into()));

/// The cluster does not let this node or this build run, so to start it again is of no use.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub struct Barred(pub anyhow::Error);

impl Barred {
    /// `EX_CONFIG` of sysexits.h.
    pub const EXIT_CODE: u8 = 78;
}

/// From now on SIGHUP does not end the process. Until the node runs, SIGTERM and SIGINT end it at
/// once with status 0: it has no requests to finish, and its disk survives a stop at any point.
pub fn handle_early_signals() -> io::Result<()> {
    flag::register(SIGHUP, Arc::default())?;
    for signal in [SIGTERM, SIGINT] {
        flag::register_conditional_shutdown(signal, 0, Arc::clone(&IS_STARTING))?;
    }
    Ok(())
}

/// Leaves SIGTERM and SIGINT to the node, which must be listening for them already.
pub fn finish() {
    IS_STARTING.store(false, Ordering::SeqCst);
}
