//! How many threads of each kind a node runs. The counts are fixed when it starts.

use std::num::NonZero;
use std::thread::available_parallelism;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

/// More than this would only wait for the core.
pub const MAX_CLIENT_THREADS: usize = 8;

/// A node that has taken over from its neighbours may lead about this many shards.
const MAX_SHARD_THREADS: usize = 16;

/// So many sign for about 10,000 clients a second with RSA, which is as many as client threads take in.
const MAX_HANDSHAKE_THREADS: usize = 8;

/// `[threads]` in `node.toml`. A count that is not given follows from the cores.
// None is set by default, since a fixed count would not follow the machine. Set `cores` on a shared
// machine, and the others only where a profile shows one kind of thread full beside idle ones.
// journal/shard-threads.md and journal/cores-apart.md have what threads gain.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Threads {
    /// For a node that shares its machine. Otherwise it counts all that the process may use.
    pub cores: Option<NonZero<usize>>,
    pub client: Option<usize>,
    pub shard: Option<usize>,
}

impl Threads {
    /// Those that serve clients' connections. With none, the driver's thread does. They do about half
    /// of a busy node's work.
    pub fn client(&self) -> usize {
        self.client.unwrap_or((self.cores() / 2).min(MAX_CLIENT_THREADS))
    }

    /// Those that lead shards. With none, the driver's thread does. A node leads four as a rule, which
    /// these counts divide evenly.
    pub fn shard(&self) -> usize {
        self.shard.unwrap_or(match self.cores() {
            ..=2 => 0,
            3 | 4 => 1,
            5..=7 => 2,
            _ => 4,
        })
    }

    /// Whether far links and snapshot copies each have a thread. A node that does all else on its
    /// driver does those there too.
    pub fn has_background(&self) -> bool {
        self.client() + self.shard() > 0
    }

    /// Whether a full driver has a thread to lend its near links to. With fewer cores, that would only
    /// take one from the clients or the shards.
    pub fn may_lend_links(&self) -> bool {
        self.cores() >= 8
    }

    /// Those that make TLS handshakes with clients. They leave half of the cores, and half of a
    /// container's quota, to the clients who are connected.
    pub fn handshake(&self) -> usize {
        (self.cores() / 2).clamp(1, MAX_HANDSHAKE_THREADS)
    }

    /// The standard library heeds both the affinity mask and a container's quota.
    pub fn cores(&self) -> usize {
        self.cores.or_else(|| available_parallelism().ok()).map_or(1, NonZero::get)
    }

    pub(super) fn check(&self) -> Result<()> {
        let client = self.client();
        ensure!(
            client <= MAX_CLIENT_THREADS,
            "threads.client is {client}, but a node has {MAX_CLIENT_THREADS} at most"
        );
        let shard = self.shard();
        ensure!(
            shard <= MAX_SHARD_THREADS,
            "threads.shard is {shard}, but a node has {MAX_SHARD_THREADS} at most"
        );
        Ok(())
    }

    pub(super) fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn client_threads_follow_from_the_cores_unless_their_number_is_given() {
        let on = |cores, client| Threads { cores: NonZero::new(cores), client, shard: None };
        let counts = [1, 2, 4, 8, 16, 256].map(|cores| on(cores, None).client());
        assert_eq!(counts, [0, 1, 2, 4, 8, MAX_CLIENT_THREADS]);
        assert_eq!([on(1, Some(2)).client(), on(8, Some(0)).client()], [2, 0]);
        assert!(on(8, Some(MAX_CLIENT_THREADS + 1)).check().is_err());
    }

    #[test]
    fn so_do_shard_threads() {
        let on = |cores, shard| Threads { cores: NonZero::new(cores), client: None, shard };
        assert_eq!([1, 2, 4, 5, 8, 256].map(|cores| on(cores, None).shard()), [0, 0, 1, 2, 4, 4]);
        assert_eq!([on(1, Some(3)).shard(), on(8, Some(0)).shard()], [3, 0]);
        assert!(on(8, Some(MAX_SHARD_THREADS + 1)).check().is_err());
    }
}
