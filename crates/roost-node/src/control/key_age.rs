//! Which fetch of a key set a node goes by, and how long it may without news.
//!
//! Spans are measured by the monotonic clock. A wrong date can make the node pass over one fetch, and
//! no more.

use std::time::Duration;

use roost_core::time::{Instant, Now, Timestamp};

use super::kept_key_set::FETCH_EVERY;

/// With a fetch each minute, and a look every few seconds, this keeps within the promised 90 s.
const TRUSTED_ALONE_FOR: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct KeyAge {
    /// The date of the fetch that the set's object had when it last answered.
    kept: Option<Timestamp>,
    /// That of a fetch of the node's own, until the object has another.
    own: Option<Timestamp>,
    /// When the keys in use are due for their next fetch.
    due: Instant,
    tried_alone: Option<Instant>,
    /// Since when the object has not answered.
    alone_since: Option<Instant>,
}

impl KeyAge {
    /// The object has answered, with a fetch of that date. Says whether its keys are now the ones to use.
    pub fn on_answer(&mut self, now: Now, fetched: Option<Timestamp>) -> bool {
        self.alone_since = None;
        let is_news = std::mem::replace(&mut self.kept, fetched) != fetched;
        let Some(at) = fetched.filter(|_| is_news) else { return false };
        let is_latest = self.own.take().is_none_or(|own| own <= at);
        if is_latest {
            let age = Duration::from_millis(now.wall.0.saturating_sub(at.0));
            self.due = now.instant + FETCH_EVERY.saturating_sub(age);
        }
        is_latest
    }

    /// The object has not answered. Says whether the node is to fetch by itself.
    pub fn on_silence(&mut self, now: Instant, is_wanted: bool) -> bool {
        self.alone_since.get_or_insert(now);
        let is_to_fetch = (is_wanted || self.due <= now)
            && self.tried_alone.is_none_or(|it| it + FETCH_EVERY <= now);
        self.tried_alone = if is_to_fetch { Some(now) } else { self.tried_alone };
        is_to_fetch
    }

    /// The keys of a fetch that the node has just made are always the ones to use.
    pub fn on_own_fetch(&mut self, began: Now) {
        (self.own, self.due) = (Some(began.wall), began.instant + FETCH_EVERY);
    }

    /// A node that reaches neither the object nor the service cannot tell that service's outage from its own.
    pub fn is_in_doubt(&self, now: Instant) -> bool {
        self.alone_since.is_some_and(|since| since.max(self.due) + TRUSTED_ALONE_FOR <= now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Now {
        let span = Duration::from_secs(seconds);
        Now { instant: Instant::default() + span, wall: Timestamp(0) + span }
    }

    #[test]
    fn no_date_of_a_nodes_own_fetch_keeps_later_keys_out() {
        let mut age = KeyAge::default();
        assert!(age.on_answer(at(10), Some(at(0).wall)));
        age.on_own_fetch(Now { wall: at(3600).wall, ..at(20) });
        assert!(!age.on_answer(at(30), Some(at(0).wall)), "it went back");
        age.on_answer(at(70), Some(at(60).wall));
        assert!(age.on_answer(at(130), Some(at(120).wall)));
    }

    #[test]
    fn a_node_that_reaches_nobody_doubts_its_keys_but_not_in_an_outage_of_the_service_alone() {
        let mut age = KeyAge::default();
        age.on_answer(at(10), Some(at(0).wall));
        assert!(!age.on_silence(at(20).instant, false) && age.on_silence(at(60).instant, false));
        assert!(!age.is_in_doubt(at(70).instant) && age.is_in_doubt(at(75).instant));
        age.on_own_fetch(at(120));
        assert!(!age.is_in_doubt(at(125).instant));

        age.on_answer(at(1000), Some(at(0).wall));
        assert!(!age.is_in_doubt(at(1000).instant));
        age.on_silence(at(1010).instant, false);
        assert!(!age.is_in_doubt(at(1020).instant), "it may be a failover");
    }
}
