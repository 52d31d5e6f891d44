//! Stalls every watch while the driver or the watches' thread stands still, as on a hung disk.
//!
//! The core says when a watch is stalled, but only while both run. Clients on other threads would
//! go on getting pongs and heartbeats, and take the silence for no change.

use std::sync::Weak;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use super::Watches;

/// The core wants a round more often than this.
const TICK: Duration = Duration::from_millis(500);
/// Ticks are counted, so that a pause of the whole process raises no alarm here.
const STUCK_TICKS: u32 = 4;

/// Returns once nothing is watched.
pub fn run(watches: &Weak<Watches>) {
    let (mut last_round, mut idle_ticks) = (None, 0);
    loop {
        thread::sleep(TICK);
        let Some(watches) = watches.upgrade() else { return };
        let (round, was_stuck) = (Some(watches.rounds.load(Relaxed)), idle_ticks >= STUCK_TICKS);
        let is_unheard = watches.mailbox.knock();
        idle_ticks = if is_unheard || round == last_round { idle_ticks + 1 } else { 0 };
        last_round = round;
        let state = &mut *watches.state.lock();
        if state.feeds.is_empty() {
            state.is_guarded = false;
            return;
        }
        let is_stuck = idle_ticks >= STUCK_TICKS;
        if is_stuck != was_stuck {
            for (feed, _) in state.feeds.values() {
                feed.change(&mut feed.status.lock(), |status| status.lacks_driver = is_stuck);
            }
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

    #[tokio::test]
    async fn watches_are_stalled_for_as_long_as_the_driver_runs_no_round() {
        let watches =
            Arc::new(Watches::new(Arc::default(), Arc::new(ClientThreads::start(0).unwrap())));
        let object = ObjectKey::new("t", "hall", "h").unwrap();
        let call = Call { method: "counts".to_owned(), args: "{}".into() };
        let mut watcher = Watcher::new(&watches, 0, Watch { object, call, caller: Caller::Itself });
        let answer = Answer { result: Ok("1".into()), version: Version(1) };
        watches.act_on(WatchOutput::Update(ClientId(1), answer));
        watcher.start_after(Some(Version(1)));

        let at_last = Duration::from_secs(60);
        let mut next = async || timeout(at_last, watcher.next()).await.unwrap();
        assert!(matches!(next().await, News::Stalled));
        watches.on_round();
        watches.mailbox.take(&mut Vec::new());
        assert!(matches!(next().await, News::Current));
    }
}
