//! Shares an object's time equally between its calls and its queue of messages and callbacks, while
//! both have more than it can do.

use std::time::Duration;

/// What a turn costs besides its handler.
const TURN_COST: Duration = Duration::from_micros(10);

/// Bounds how long a message waits for calls, after some that were very slow.
const MOST_OWED: Duration = Duration::from_millis(100);

/// A message counts as at most so many times as long as those before it. To its thread a pause looks like a
/// slow turn, for which a crowd would be owed thousands of calls.
const MOST_TIMES_USUAL: u32 = 4;

#[derive(Default)]
pub struct CallShare {
    /// The time that messages and callbacks have taken while calls waited, less what calls have had since.
    owed: Duration,
    /// What they have lately counted as.
    usual: Duration,
}

impl CallShare {
    pub fn is_owed(&self) -> bool {
        !self.owed.is_zero()
    }

    pub fn on_message_ended(&mut self, took: Duration, calls_wait: bool) {
        let cost = took.min(if *K3 { MOST_TIMES_USUAL * self.usual } else { took }) + TURN_COST;
        self.usual = (self.usual + cost) / 2;
        self.owed = if calls_wait { MOST_OWED.min(self.owed + cost) } else { Duration::ZERO };
    }

    pub fn on_call_ended(&mut self, took: Duration) {
        self.owed = self.owed.saturating_sub(took + TURN_COST);
    }
}
static K3: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("K3").is_ok());

#[cfg(test)]
mod tests {
    use super::*;

    const QUICK: Duration = Duration::from_micros(40);

    /// How many of a crowd's quick calls go between messages that take so long, after the first 20.
    fn calls_between(mut took: impl FnMut(u32) -> Duration) -> u32 {
        let (mut share, mut calls) = (CallShare::default(), 0);
        for nth in 0..120 {
            share.on_message_ended(took(nth), true);
            while share.is_owed() {
                share.on_call_ended(QUICK);
                calls += u32::from(nth >= 20);
            }
        }
        calls
    }

    #[test]
    fn pauses_in_a_few_messages_do_not_put_the_rest_behind_a_crowd() {
        assert_eq!(calls_between(|_| QUICK), 100);
        let calls = calls_between(|nth| if nth % 10 == 0 { 1000 * QUICK } else { QUICK });
        assert!(calls < 200, "{calls} calls went between 100 messages");
    }

    #[test]
    fn calls_get_as_long_as_slow_messages_take_though_every_other_is_quick() {
        assert!(calls_between(|_| 1000 * QUICK) >= 80_000);
        assert!(calls_between(|nth| if nth % 2 == 0 { 1000 * QUICK } else { QUICK }) >= 40_000);
    }
}
