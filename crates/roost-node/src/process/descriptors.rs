//! Shares out the files that the process may open, so that clients and effects leave the disk its own.

use roost_core::owner::EFFECTS_AT_ONCE;
use rustix::process::{Resource, getrlimit};

/// Half of all, or this many, are not for clients.
const MOST_RESERVED: usize = 4096;

#[derive(Clone, Copy)]
pub struct Descriptors {
    pub connections: usize,
    pub effects: usize,
    pub tables: usize,
    /// How many effects, and how many routes, may have a runtime of their own. Each takes four files.
    pub runtimes: usize,
}

impl Descriptors {
    pub fn of_process() -> Self {
        let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize);
        let reserved = (files / 2).min(MOST_RESERVED);
        // The rest is for links and the log, and lets each effect have a second socket.
        Self {
            connections: files - reserved,
            effects: (reserved / 4).clamp(1, EFFECTS_AT_ONCE),
            tables: (reserved / 16).max(1),
            runtimes: reserved / 64,
        }
    }
}
