//! What a thread does when it crashes: it writes a note, waits while the node can go on without it,
//! and restarts the process.
//!
//! Only a fault of the thread's own, in the tenant's code, is handled. Any other ends the process as
//! it would have. All that runs in a handler here is async-signal-safe: it takes no lock, and
//! allocates nothing.

#![expect(unsafe_code, reason = "no safe library handles a signal on the alternate stack")]

use std::ffi::{c_int, c_void};
use std::fs::File;
use std::os::fd::AsFd;
use std::os::unix::net::UnixDatagram;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};
use std::{mem, process, ptr, thread};

use libc::{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGTRAP, siginfo_t};

use super::kept_client::KeptClient;
use super::note::Note;
use super::restart::Restart;
use super::witness;
use crate::exec::blocks::{Fault, Work};

const SIGNALS: [c_int; 6] = [SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGTRAP, SIGABRT];

/// How often a node with a crashed thread shows that it still works.
pub const PULSE: Duration = Duration::from_millis(20);
/// After so many are missed the node is taken to be stuck, on a lock that the crashed thread holds.
/// They are counted and not timed, so that a pause of the whole process does not count.
const PULSES_MISSED: u32 = 250;
/// The same during the first few pulses, when peers may not have heard of the crash. The restart must
/// then tell them before the call has gone through many owners.
const EARLY_PULSES_MISSED: u32 = 25;
const EARLY_PULSES: u64 = 10;

static HANDLER: OnceLock<CrashHandler> = OnceLock::new();
static EARLIER_ON_SEGV: OnceLock<libc::sigaction> = OnceLock::new();

pub struct CrashHandler {
    pub node: String,
    pub build: String,
    /// Tells this process from a child that the tenant's code has forked.
    pub process: u32,
    /// For the next start.
    pub notes: File,
    /// For the node that is still running.
    pub to_node: UnixDatagram,
    pub restart: Restart,
    pub kept_client: KeptClient,
    /// Rises at each [`PULSE`], from the first crash on.
    pub pulses: AtomicU64,
    /// A node that an operator stops must not come back.
    pub is_told_to_stop: Arc<AtomicBool>,
}

/// Takes over the signals of a crash. Only the first call does anything, and a node makes one as it
/// starts. Call it earlier if a library, such as a WebAssembly engine, will handle some of these signals
/// too: that must come second, and pass on the faults that are not its own.
pub fn catch_crash_signals() {
    EARLIER_ON_SEGV.get_or_init(|| {
        // SAFETY: zeros are a valid `sigaction`, with an empty mask.
        let mut action: libc::sigaction = unsafe { mem::zeroed() };
        let mut earlier = action;
        action.sa_sigaction = on_signal as *const () as usize;
        // The standard library gives each of its threads an alternate stack.
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        for signal in SIGNALS {
            let earlier = if signal == SIGSEGV { &raw mut earlier } else { ptr::null_mut() };
            // SAFETY: `on_signal` has the signature that `SA_SIGINFO` asks for.
            let status = unsafe { libc::sigaction(signal, &raw const action, earlier) };
            assert_eq!(status, 0, "signal {signal} can be caught");
        }
        // SAFETY: `on_exit` uses nothing that `exit` has destroyed by then.
        unsafe { libc::atexit(on_exit) };
        earlier
    });
}

impl CrashHandler {
    pub fn install(self) -> &'static Self {
        assert!(HANDLER.get().is_none(), "a process runs only one node");
        catch_crash_signals();
        HANDLER.get_or_init(|| self)
    }

    /// Returns only if the process is to end instead.
    fn handle(&self, fault: Fault, work: &dyn Work) {
        if process::id() != self.process {
            return;
        }
        let at = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let note = Note { node: &self.node, build: &self.build, at, fault, work };
        let goes_on = fault.lets_node_serve_on() && note.write(self.to_node.as_fd());
        let is_noted = note.write(self.notes.as_fd());
        if goes_on {
            self.wait_while_node_works();
        }
        // With no note, the next start would only crash again.
        if is_noted && !self.is_told_to_stop.load(SeqCst) {
            work.socket().inspect(|&socket| self.kept_client.keep(socket));
            self.restart.now();
        }
    }

    fn wait_while_node_works(&self) {
        let (mut missed, is_early) = (0, || self.pulses.load(SeqCst) < EARLY_PULSES);
        while missed < if is_early() { EARLY_PULSES_MISSED } else { PULSES_MISSED } {
            let before = self.pulses.load(SeqCst);
            thread::sleep(PULSE);
            missed = if self.pulses.load(SeqCst) == before { missed + 1 } else { 0 };
        }
    }
}

/// Returns unless this thread is running the tenant's code.
pub fn blame_running_work(fault: Fault) {
    if let Some(handler) = HANDLER.get() {
        witness::with_running(|work| handler.handle(fault, work));
    }
}

/// Aborts, and blames nothing.
pub fn end_process() -> ! {
    // SAFETY: the default action needs no handler.
    unsafe { libc::signal(SIGABRT, libc::SIG_DFL) };
    process::abort()
}

extern "C" fn on_exit() {
    blame_running_work(Fault::Exit);
}

extern "C" fn on_signal(signal: c_int, info: &siginfo_t, _context: *mut c_void) {
    if let Some(fault) = own_fault(signal, info) {
        blame_running_work(fault);
    }
    let will_fault_again = signal == SIGSEGV && info.si_code > 0;
    // SAFETY: these calls are async-signal-safe, and the action is one that the kernel gave.
    unsafe {
        if let Some(earlier) = EARLIER_ON_SEGV.get().filter(|_| will_fault_again) {
            // So the standard library still reports an overflow in Roost's own code.
            libc::sigaction(signal, earlier, ptr::null_mut());
        } else {
            libc::signal(signal, libc::SIG_DFL);
            libc::raise(signal);
        }
    }
}

/// `None` unless this thread brought the signal on itself. One that another process sends is given to
/// any thread, and a failure of the machine's memory is no fault of the code that met it.
fn own_fault(signal: c_int, info: &siginfo_t) -> Option<Fault> {
    // SAFETY: each reads plain bytes of a union, and is used only for the codes that fill them in.
    let (sender, address) = unsafe { (info.si_pid(), info.si_addr().addr()) };
    match (signal, info.si_code) {
        (_, libc::SI_TKILL) if sender as u32 != process::id() => None,
        (SIGABRT, libc::SI_TKILL) => Some(Fault::Abort),
        (SIGBUS, libc::BUS_MCEERR_AR | libc::BUS_MCEERR_AO) => None,
        (SIGSEGV, 1..) if witness::is_in_stack_guard(address) => Some(Fault::StackOverflow),
        (_, 1.. | libc::SI_TKILL) => Some(Fault::Trap),
        _ => None,
    }
}
