//! Stalls every watch while the driver or the watches' thread stands still, as on a hung disk.
//!
//! The core says when a watch is stalled, but only while both run. Clients on other threads would
//! go on getting pongs and heartbeats, and take the silence for no change. After a pause of the whole
//! process those threads run first, so each watcher checks the time itself before it is shown anything.

use std::sync::Weak;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::Duration;

use roost_core::time::Instant;

use super::Watches;
use crate::clock;

/// The core wants a round more often than this.
const TICK: Duration = Duration::from_millis(500);
const LONGEST_SILENCE: Duration = Duration::from_secs(2);

/// How recent the core's word on the watches is.
#[derive(Default)]
pub struct Recency {
    /// The driver has passed on all that the core had to say at this time.
    said: AtomicU64,
    /// The feeds show all that it had to say at this one.
    shown: AtomicU64,
    /// What `shown` was during the last silence that has ended.
    silent_from: AtomicU64,
}

impl Recency {
    /// For when nothing is watched, so that no feed can be out of date.
    pub(super) fn start(&self) {
        self.shown.fetch_max(clock::instant().0, SeqCst);
    }

    pub(super) fn is_overdue(&self) -> bool {
        // The clock is read first, so that whoever stores a later time finds the old one overdue too.
        let now = clock::instant();
        now - Instant(self.shown.load(SeqCst)) >= LONGEST_SILENCE
    }
}

impl Watches {
    /// Called by the driver once it has passed on all that the core had to say at `now`.
    pub fn on_round(&self, now: Instant) {
        self.recency.said.store(now.0, SeqCst);
    }

    /// To be read before the mailbox is emptied.
    pub fn last_round(&self) -> Instant {
        Instant(self.recency.said.load(SeqCst))
    }

    /// Called by the watches' thread once it has acted on all that came by that [round](Self::last_round).
    pub fn on_caught_up(&self, round: Instant) {
        let Recency { shown, silent_from, .. } = &self.recency;
        let before = Instant(shown.load(SeqCst));
        let ends_silence = || before < round && clock::instant() - before >= LONGEST_SILENCE;
        if ends_silence() {
            silent_from.store(before.0, SeqCst);
        }
        shown.fetch_max(round.0, SeqCst);
        // Asked again, since another thread may have found it overdue just before that.
        if ends_silence() {
            self.review_feeds();
        }
    }

    /// When the latest silence began that stalled every watch, whether or not it has ended.
    pub fn last_silence(&self) -> Instant {
        let (now, shown) = (clock::instant(), Instant(self.recency.shown.load(SeqCst)));
        match now - shown >= LONGEST_SILENCE {
            true => shown,
            false => Instant(self.recency.silent_from.load(SeqCst)),
        }
    }

    fn review_feeds(&self) {
        for (feed, _) in self.state.lock().feeds.values() {
            feed.check_recency(&mut feed.status.lock());
        }
    }
}

/// Returns once nothing is watched.
pub fn run(watches: &Weak<Watches>) {
    loop {
        thread::sleep(TICK);
        let Some(watches) = watches.upgrade() else { return };
        watches.mailbox.knock();
        if watches.recency.is_overdue() {
            watches.review_feeds();
        }
        let state = &mut *watches.state.lock();
        if state.feeds.is_empty() {
            state.is_guarded = false;
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use roost_core::ids::{ObjectKey, Version};
    use roost_core::io::{ClientId, Watch};
    use roost_core::request::Answer;
    use roost_core::watch::WatchOutput;
    use roost_sdk::runtime::{Call, Caller};
    use tokio::time::timeout;

    use super::*;
    use crate::client::threads::ClientThreads;
    use crate::watch::{News, Watcher};

    fn watches_with_a_hall() -> (Arc<Watches>, Watch) {
        let watches = Watches::new(Arc::default(), Arc::new(ClientThreads::start(0).unwrap()));
        let object = ObjectKey::new("t", "hall", "h").unwrap();
        let call = Call { method: "counts".to_owned(), args: "{}".into() };
        (Arc::new(watches), Watch { object, call, caller: Caller::Itself })
    }

    fn first_answer() -> WatchOutput {
        WatchOutput::Update(ClientId(1), Answer { result: Ok("1".into()), version: Version(1) })
    }

    #[tokio::test]
    async fn watches_are_stalled_for_as_long_as_the_driver_runs_no_round() {
        let (watches, watch) = watches_with_a_hall();
        let mut watcher = Watcher::new(&watches, 0, watch);
        watches.act_on(first_answer());
        watcher.start_after(Some(Version(1)));

        let at_last = Duration::from_secs(60);
        let mut next = async || timeout(at_last, watcher.next()).await.unwrap();
        assert!(matches!(next().await, News::Stalled));
        watches.on_round(clock::instant());
        watches.on_caught_up(watches.last_round());
        assert!(matches!(next().await, News::Current));
    }

    #[tokio::test]
    async fn a_watcher_that_runs_first_after_a_pause_of_the_process_is_shown_no_old_answer() {
        let (watches, watch) = watches_with_a_hall();
        let _first = Watcher::new(&watches, 0, watch.clone());
        watches.act_on(first_answer());

        watches.recency.shown.fetch_sub(LONGEST_SILENCE.as_nanos() as u64, SeqCst);
        assert!(matches!(Watcher::new(&watches, 1, watch).next().await, News::Stalled));
    }
}
