//! Opens a TCP connection soon after its path begins to work.
//!
//! The kernel resends a lost SYN after 1 s and then after 2 more, so a dial that began during a cut
//! would sleep through its end. Fresh attempts are started beside the first, and the first to end
//! decides. A path that is merely slow loses nothing by that, since no attempt is given up early.

use std::io;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

const TIMEOUT: Duration = Duration::from_secs(3);
/// Between the attempts of an urgent dial. Longer than most round trips.
const ATTEMPT_GAP: Duration = Duration::from_millis(250);

/// Makes another attempt whenever `healed` is notified, and regularly if the dial `is_urgent`.
pub async fn connect<T, F: Future<Output = io::Result<T>>>(
    attempt: impl Fn() -> F,
    is_urgent: bool,
    healed: &Notify,
) -> io::Result<T> {
    let (deadline, mut attempts) = (Instant::now() + TIMEOUT, FuturesUnordered::new());
    while Instant::now() < deadline {
        attempts.push(attempt());
        let next = if is_urgent { deadline.min(Instant::now() + ATTEMPT_GAP) } else { deadline };
        tokio::select! {
            biased;
            Some(outcome) = attempts.next() => return outcome,
            () = healed.notified() => {}
            () = sleep_until(next) => {}
        }
    }
    Err(io::ErrorKind::TimedOut.into())
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// When a dial ends, in milliseconds of paused time. Attempts before `heals` get no answer.
    async fn ends(heals: u64, round_trip: u64, is_urgent: bool, is_told: bool) -> Option<u128> {
        let (began, healed) = (Instant::now(), Notify::new());
        let heals_at = began + Duration::from_millis(heals);
        let attempt = || {
            let wait = if Instant::now() < heals_at { 60_000 } else { round_trip };
            async move {
                sleep(Duration::from_millis(wait)).await;
                Ok(began.elapsed().as_millis())
            }
        };
        let tell = async {
            sleep_until(heals_at).await;
            is_told.then(|| healed.notify_waiters());
        };
        tokio::join!(connect(attempt, is_urgent, &healed), tell).0.ok()
    }

    #[tokio::test(start_paused = true)]
    async fn an_urgent_dial_finds_the_end_of_a_cut_and_the_others_are_told_of_it() {
        assert_eq!(ends(1100, 10, true, false).await, Some(1260));
        assert_eq!(ends(1100, 10, false, true).await, Some(1110));
        assert_eq!(ends(1100, 10, false, false).await, None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_path_is_waited_for() {
        assert_eq!(ends(0, 2500, true, false).await, Some(2500));
    }
}
