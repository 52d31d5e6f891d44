//! Keeps open, across a restart, the connection whose request has crashed the node.
//!
//! A client that saw it close would repeat the request at the next gateway, before this node could
//! tell that one to block it.

#![expect(unsafe_code, reason = "a descriptor crosses `exec` only as a number")]

use std::ffi::OsString;
use std::fs::File;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::{env, io, process};

/// The process's id, and the number of the descriptor.
const VARIABLE: &str = "ROOST_KEPT_CLIENT";

/// A descriptor whose number is set aside for the connection.
pub struct KeptClient(File);

impl KeptClient {
    pub fn reserve() -> io::Result<Self> {
        File::open("/dev/null").map(Self)
    }

    pub fn variable(&self) -> (OsString, OsString) {
        (VARIABLE.into(), format!("{} {}", process::id(), self.0.as_raw_fd()).into())
    }

    /// A signal handler may call this. If `socket` is by now another file, that closes a little later.
    pub fn keep(&self, socket: RawFd) {
        // SAFETY: it replaces only a descriptor that this owns. The copy stays open across `exec`.
        unsafe { libc::dup2(socket, self.0.as_raw_fd()) };
    }

    /// What the last run kept, if anything. Call it only once.
    pub fn inherit() -> Option<OwnedFd> {
        let value = env::var(VARIABLE).ok()?;
        let number = value.strip_prefix(&format!("{} ", process::id()))?.parse().ok()?;
        // SAFETY: all that this run has opened closes on `exec`, so one that would not is the last run's.
        unsafe { (libc::fcntl(number, libc::F_GETFD) == 0).then(|| OwnedFd::from_raw_fd(number)) }
    }
}
