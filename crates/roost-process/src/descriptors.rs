//! Shares out the files that the process may open, so that clients and effects leave the disk its own.

use roost_core::owner::EFFECTS_AT_ONCE;
use rustix::process::{Resource, getrlimit};

/// Half of all, or this many, are not for clients.
const MOST_RESERVED: usize = 4096;

/// Room for a site's crowd. The kernel takes 2 MiB for it.
const TABLE_PLACES: u64 = 1 << 18;

/// Has the kernel make its table of the process's files large at once. Call it before any thread starts.
///
/// The table begins with 64 places, and doubles as it fills. Once there are threads, each doubling stops
/// all that open or accept anything for about 30 ms.
pub fn make_room_for_files() {
    let places = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(TABLE_PLACES);
    // A refusal costs only those pauses.
    let _ = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), places as i32 - 1);
}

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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_table_of_files_is_made_large_enough_for_a_crowd() {
        make_room_for_files();
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let places = status.lines().find_map(|line| line.strip_prefix("FDSize:")).unwrap();
        let crowd = Descriptors::of_process().connections.min(170_000);
        assert!(places.trim().parse::<usize>().unwrap() >= crowd, "{places}");
    }
}
