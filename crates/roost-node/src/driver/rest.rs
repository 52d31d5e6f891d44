//! How the driver's thread spends the time that the [cadence](roost_core::cadence) leaves it.
//!
//! It first lets clients' tasks finish, so no answer waits for the rest and a backlog of theirs is
//! never slept on. Then it sleeps where no socket can wake it, which also spares each sender the
//! wake-up. Last it lets those tasks read what has come, so that the next round has all of it.

use std::num::NonZero;
use std::thread;
use std::time::Duration;

use roost_core::time::Instant;
use rustix::thread::set_current_timer_slack;

use crate::clock;
use crate::link::Links;

/// A pass of the runtime that is quicker has run next to nothing, so no backlog is behind it.
const IDLE_PASS: Duration = Duration::from_micros(20);

#[derive(Clone, Copy, Default)]
pub enum Rest {
    #[default]
    None,
    /// A round has ended, and the runtime has been running its tasks `since` the driver last looked.
    Due { until: Instant, since: Instant },
    /// The runtime is finding out which sockets are ready.
    Over,
}

/// Called on the driver's thread. By default the kernel lets each sleep run 50 µs over.
pub fn sleep_precisely() {
    let _ = set_current_timer_slack(NonZero::new(1000));
}

impl Rest {
    /// Returns false once the next round may begin. Until then, the runtime must have a pass between
    /// two calls. Links go on sending what they hold back for the emulator.
    pub fn goes_on(&mut self, links: &mut Links) -> bool {
        let (until, since) = match std::mem::take(self) {
            Self::None => return false,
            Self::Over => return true,
            Self::Due { until, since } => (until, since),
        };
        let now = clock::instant();
        if until <= now {
            return false;
        }
        *self = if now - since < IDLE_PASS {
            sleep(until, links);
            Self::Over
        } else {
            links.transmit();
            Self::Due { until, since: clock::instant() }
        };
        true
    }
}

fn sleep(until: Instant, links: &mut Links) {
    loop {
        let (links_due, now) = (links.write_due(), clock::instant());
        if until <= now {
            return;
        }
        thread::sleep(links_due.min(until) - now);
    }
}
