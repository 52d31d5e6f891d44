//! The signals that stop a node, and who sent them.

use std::io;
use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::SeqCst;

use signal_hook::consts::{SIGINT, SIGTERM};
use tokio::signal::unix::{Signal, SignalKind, signal};

/// Zero if it was a terminal, or a process outside this one's namespace.
static LAST_SENDER: AtomicI32 = AtomicI32::new(0);

pub struct StopSignals {
    terminate: Signal,
    interrupt: Signal,
}

impl StopSignals {
    #[expect(unsafe_code, reason = "tokio does not tell who sent a signal")]
    pub fn listen() -> io::Result<Self> {
        // Handlers run in the order that they were added, so the sender is known once tokio's has run.
        for number in [SIGTERM, SIGINT] {
            // SAFETY: The handler only stores a number, which the kernel sets or zeroes for these signals.
            unsafe {
                signal_hook_registry::register_sigaction(number, |info| {
                    LAST_SENDER.store(info.si_pid(), SeqCst);
                })?;
            }
        }
        let terminate = signal(SignalKind::terminate())?;
        Ok(Self { terminate, interrupt: signal(SignalKind::interrupt())? })
    }

    /// Waits for one, and words it for the log.
    pub async fn next(&mut self) -> String {
        let name = tokio::select! {
            _ = self.terminate.recv() => "SIGTERM",
            _ = self.interrupt.recv() => "SIGINT",
        };
        match LAST_SENDER.load(SeqCst) {
            0 => name.to_owned(),
            own if own.cast_unsigned() == std::process::id() => "it has been removed".to_owned(),
            sender => format!("{name} from process {sender}"),
        }
    }
}
