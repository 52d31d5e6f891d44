//! The timeouts of the protocol, and how they depend on each other.
//!
//! Only [`PROMISE`] bears on safety. The rest trade the time that a fault costs against the work
//! that a false alarm does.

mod promise;
mod rate;

use std::time::Duration;

use roost_types::wire::raft::PromiseLength;

pub use self::promise::Promise;
pub use self::rate::{RequestPace, RequestRate};

/// Between heartbeats, which are all that an idle node does.
pub const HEARTBEAT: Duration = Duration::from_millis(200);

/// How often the members of a shard with short promises hear from their leader, at least.
pub const RENEWAL_GAP: Duration = Duration::from_millis(50);

/// A shard is busy, and worth short promises, while its requests and entries come faster than this.
/// Its renewals then come no more often than those do.
pub const BUSY: RequestPace = RequestPace { gap: Duration::from_millis(50), burst: 10 };

/// How long before its promise ends a member asks for pre-votes. Near members answer sooner.
pub const PRE_VOTE_AHEAD: Duration = Duration::from_millis(30);

/// Allowed for scheduling and a sync, on top of any round trip in an election.
pub const SLACK: Duration = Duration::from_millis(20);

/// Every third heartbeat is a broadcast to all followers. The rest go to the two that the lease needs.
pub const HEARTBEATS_PER_BROADCAST: u32 = 3;

/// The longest for which a member neither votes nor stands after it hears a leader, and so how long
/// it does neither after it starts.
pub const PROMISE: Duration = PromiseLength::LONGEST.duration();

// A follower that misses a broadcast hears the next heartbeat before it gives its leader up.
const _: () = assert!(
    HEARTBEAT.as_millis() * (HEARTBEATS_PER_BROADCAST as u128 + 1) + PRE_VOTE_AHEAD.as_millis()
        < PROMISE.as_millis()
);

/// A node that says nothing for this long is not counted on. A leader whose quorum is silent steps
/// down.
pub const SILENCE: Duration = Duration::from_secs(1);

/// A follower that has lacked committed entries for this long is not caught up, and a shard whose
/// oldest write has waited this long does not commit. Several heartbeats fit in it.
pub const LONGEST_LAG: Duration = Duration::from_secs(2);

/// How long entries and news of commits wait for a follower that the commit does not need.
pub const LAZY_DELAY: Duration = Duration::from_millis(20);

/// A sync that takes this long has hung.
pub const DISK_TIMEOUT: Duration = Duration::from_secs(2);

/// A node that has had to refuse writes for this long, for want of a checkpoint, should not lead. If
/// the checkpoint has not advanced for as long, its disk has hung.
pub const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(10);

/// So has that of one whose checkpoint stands still for this long, however little waits for it.
pub const LONGEST_CHECKPOINT_STALL: Duration = Duration::from_secs(120);

/// How long a member may be silent before it is replaced. A restart takes less.
pub const REPAIR_GRACE: Duration = Duration::from_secs(10);
