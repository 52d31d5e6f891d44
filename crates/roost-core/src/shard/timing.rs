//! The timeouts of the protocol, and how they depend on each other.
//!
//! Only [`LEASE`] and [`PROMISE`] bear on safety. The rest trade the time that a fault costs
//! against the work that a false alarm does.

use std::time::Duration;

/// Between heartbeats, which are all that an idle node does.
pub const BEAT: Duration = Duration::from_millis(200);

/// Every third heartbeat goes to all followers, and the rest to the two that the lease needs.
pub const BEATS_PER_ROLL_CALL: u32 = 3;

/// How long a leader may answer alone, from the sending of a message that a quorum acknowledged.
/// It covers two lost heartbeats and the round trip of the third.
pub const LEASE: Duration = Duration::from_millis(800);

/// How long a member neither votes nor stands after it hears a leader, and after it starts.
pub const PROMISE: Duration = Duration::from_millis(900);

// The promise outlasts the lease even if the leader's clock is 10% slower than the member's.
const _: () = assert!(LEASE.as_millis() * 10 < PROMISE.as_millis() * 9);

// A follower that misses a roll call hears the next heartbeat before it gives its leader up.
const _: () = assert!(BEAT.as_millis() * (BEATS_PER_ROLL_CALL as u128 + 1) < PROMISE.as_millis());

/// A node that says nothing for this long is not counted on. A leader whose quorum is silent steps
/// down.
pub const SILENCE: Duration = Duration::from_secs(1);

/// How long entries and news of commits wait for a follower that the commit does not need.
pub const LAZY_DELAY: Duration = Duration::from_millis(20);

/// A sync that takes this long has hung.
pub const DISK_TIMEOUT: Duration = Duration::from_secs(2);

/// A node that has had to refuse writes for this long, for want of a checkpoint, has a hung disk
/// too.
pub const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(10);

/// So has one whose checkpoint takes this long, however little waits for it.
pub const LONGEST_CHECKPOINT: Duration = Duration::from_secs(120);

/// How long a member may be silent before it is replaced. A restart takes less.
pub const REPAIR_GRACE: Duration = Duration::from_secs(10);
