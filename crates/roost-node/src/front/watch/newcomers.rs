//! Has those who join a topic's or a visit's feed wait for an answer that was asked for after they came.
//!
//! A refusal from before then may have been lifted. And events from before then, which a listener may
//! have heard at another node, may still be on their way here.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::timeout;

/// Both count from the feed's start.
#[derive(Default)]
pub struct Newcomers {
    arrived: watch::Sender<u64>,
    admitted: watch::Sender<u64>,
}

impl Newcomers {
    /// Admits those who come later too.
    pub const ALL: u64 = u64::MAX;

    pub async fn arrive_and_wait(&self) {
        self.arrived.send_modify(|arrived| *arrived += 1);
        let own = self.arrived();
        _ = self.admitted.subscribe().wait_for(|&admitted| admitted >= own).await;
    }

    /// The feed's task reads this before it asks, and admits so many once it shows the answer.
    pub fn arrived(&self) -> u64 {
        *self.arrived.borrow()
    }

    pub fn admit(&self, count: u64) {
        self.admitted.send_replace(count);
    }

    /// Ends early once more than `count` have arrived.
    pub async fn pause(&self, count: u64, at_most: Duration) {
        _ = timeout(at_most, self.arrived.subscribe().wait_for(|&arrived| arrived > count)).await;
    }
}
