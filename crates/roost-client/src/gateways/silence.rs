//! How long a gateway has owed an answer and given none, and how long that usually lasts.
//!
//! Silence belongs to the gateway, not to a call: a slow object leaves its other answers prompt. What
//! is usual comes from the silences that ended, so a gateway that is distant, overloaded or seldom
//! called gets more time, and so does one that has just caused a false alarm.

use std::time::Duration;

use tokio::time::Instant;

/// Any machine stalls for this long now and then.
const MIN_USUAL: Duration = Duration::from_millis(4);
const FIRST_USUAL: Duration = Duration::from_millis(250);
const MAX_USUAL: Duration = Duration::from_millis(600);
/// A silence is remembered for one to two periods, each of at least this time and these answers.
const PERIOD: Duration = Duration::from_secs(1);
const PERIOD_ANSWERS: u64 = 16;

pub(crate) struct Silence {
    /// Calls that were sent and have not ended.
    waiting: usize,
    /// It outlasts the calls that give up, or impatient callers would never find a gateway gone.
    since: Option<Instant>,
    answers: u64,
    period: Period,
    longest_before: Duration,
}

struct Period {
    began: Instant,
    answers_before: u64,
    longest: Duration,
}

impl Period {
    fn new(began: Instant, answers_before: u64) -> Self {
        Self { began, answers_before, longest: Duration::ZERO }
    }
}

impl Silence {
    pub fn new(now: Instant) -> Self {
        let period = Period::new(now, 0);
        Self { waiting: 0, since: None, answers: 0, period, longest_before: FIRST_USUAL }
    }

    pub fn on_sent(&mut self, now: Instant) {
        self.waiting += 1;
        self.since.get_or_insert(now);
    }

    pub fn on_ended(&mut self) {
        self.waiting -= 1;
    }

    pub fn on_answer(&mut self, now: Instant) {
        let lasted = self.since.map_or(Duration::ZERO, |since| now - since);
        self.since = (self.waiting > 0).then_some(now);
        self.answers += 1;
        let Period { began, answers_before, longest } = &mut self.period;
        *longest = lasted.max(*longest);
        if now - *began >= PERIOD && self.answers - *answers_before >= PERIOD_ANSWERS {
            self.longest_before = *longest;
            self.period = Period::new(now, self.answers);
        }
    }

    pub fn answers(&self) -> u64 {
        self.answers
    }

    /// The longest of the recent silences.
    pub fn usual(&self) -> Duration {
        self.period.longest.max(self.longest_before).clamp(MIN_USUAL, MAX_USUAL)
    }

    /// When the gateway becomes suspect unless it answers, or `None` if no call waits for it.
    pub fn suspect_at(&self) -> Option<Instant> {
        Some(self.since.filter(|_| self.waiting > 0)? + self.usual() * 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Makes calls one after another, and returns the time that the gateway then has for the next.
    fn allowed_after(calls: impl IntoIterator<Item = (u32, Duration)>) -> Duration {
        let mut now = Instant::now();
        let mut silence = Silence::new(now);
        for took in calls.into_iter().flat_map(|(count, took)| (0..count).map(move |_| took)) {
            silence.on_sent(now);
            now += took;
            silence.on_ended();
            silence.on_answer(now);
        }
        now += Duration::from_secs(60);
        assert_eq!(silence.suspect_at(), None);
        silence.on_sent(now);
        silence.suspect_at().unwrap() - now
    }

    #[test]
    fn a_near_gateway_is_soon_suspect_and_a_distant_or_unknown_one_is_not() {
        assert_eq!(allowed_after([(2000, MS)]), MS * 8);
        assert_eq!(allowed_after([(20, MS * 150)]), MS * 300);
        assert_eq!(allowed_after([(20, MS)]), MS * 500);
    }

    #[test]
    fn a_stall_is_remembered_for_a_while() {
        assert_eq!(allowed_after([(2000, MS), (1, MS * 50), (900, MS)]), MS * 100);
        assert_eq!(allowed_after([(2000, MS), (1, MS * 50), (2100, MS)]), MS * 8);
        assert_eq!(allowed_after([(1, Duration::from_secs(5))]), MS * 1200);
    }

    #[test]
    fn other_answers_excuse_a_slow_call_but_a_call_that_gives_up_excuses_nothing() {
        let start = Instant::now();
        let mut silence = Silence::new(start);
        silence.on_sent(start);
        silence.on_answer(start + MS * 100);
        assert_eq!(silence.suspect_at(), Some(start + MS * 600));
        silence.on_ended();
        silence.on_sent(start + MS * 400);
        assert_eq!(silence.suspect_at(), Some(start + MS * 600));
    }
}
