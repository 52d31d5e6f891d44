//! The timeouts of the protocol, and how they depend on each other.
//!
//! Only [`PROMISE`] bears on safety. The rest trade the time that a fault costs against the work
//! that a false alarm does.

mod promise;

use std::time::Duration;

pub use self::promise::{Demand, Grant, Promise, PromiseLength};
use super::election::POLL_AHEAD;

/// Between heartbeats, which are all that an idle node does.
pub const BEAT: Duration = Duration::from_millis(200);

/// Every third heartbeat goes to all followers, and the rest to the two that the lease needs.
pub const BEATS_PER_ROLL_CALL: u32 = 3;

/// The longest for which a member neither votes nor stands after it hears a leader, and so how long
/// it does neither after it starts.
pub const PROMISE: Duration = PromiseLength::LONGEST.duration();

// A follower that misses a roll call hears the next heartbeat before it gives its leader up.
const _: () = assert!(
    BEAT.as_millis() * (BEATS_PER_ROLL_CALL as u128 + 1) + POLL_AHEAD.as_millis()
        < PROMISE.as_millis()
);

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
