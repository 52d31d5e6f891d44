//! The object in which the cluster keeps one sign-in service's keys, and takes turns to fetch them.
//!
//! So the service sees one client, however many nodes there are, and a node that starts during its outage
//! has its keys.

use std::time::Duration;

use roost_sdk::{Cell, State, Timestamp, Turn, class};

/// A key that the service has dropped is trusted until the next of these.
pub const FETCH_EVERY: Duration = Duration::from_mins(1);
/// However many tokens name keys that the set lacks.
pub const FETCHES_APART: Duration = Duration::from_secs(5);
/// Less than the above, so no two overlap.
pub const FETCH_WITHIN: Duration = Duration::from_secs(4);

/// Its fields and its methods' arguments are stored and sent by name, so they keep their names.
#[derive(State)]
pub struct KeptKeySet {
    latest: Cell<Option<Fetched>>,
    /// When the last turn to fetch was given, and when the last that has ended was.
    begun: Cell<Timestamp>,
    ended: Cell<Timestamp>,
    failure: Cell<Option<String>>,
}

#[roost_sdk::data]
pub struct Fetched {
    /// When its fetch began.
    pub at: Timestamp,
    /// JWKs, each as JSON.
    pub keys: Vec<String>,
}

#[roost_sdk::data]
pub struct Standing {
    pub latest: Option<Fetched>,
    /// Why the last fetch failed, or what is wrong with the keys that it gave.
    pub failure: Option<String>,
    /// The caller is to fetch, and to give this time with the result.
    pub own_turn: Option<Timestamp>,
    pub is_being_fetched: bool,
}

/// One key set of one tenant.
#[class(name = "roost_key_set")]
impl KeptKeySet {
    /// `is_wanted` says that a token has named a key which the caller lacks.
    #[roost(internal)]
    pub fn ask(&mut self, turn: &mut Turn<Self>, is_wanted: bool) -> Standing {
        let (now, begun, latest) = (turn.now(), self.begun.get(), self.latest.get());
        // A turn that brought no keys may have fallen to the one node that cannot fetch them.
        let due = match &latest {
            Some(latest) if !is_wanted && begun <= latest.at => latest.at + FETCH_EVERY,
            _ => begun + FETCHES_APART,
        };
        let own_turn = Some(now).filter(|&now| due <= now);
        own_turn.inspect(|now| self.begun.set(now));
        let is_being_fetched = self.ended.get() < begun && now < begun + FETCH_WITHIN;
        Standing { latest, failure: self.failure.get(), own_turn, is_being_fetched }
    }

    /// A node that was paused may report long after others have, and then changes nothing.
    #[roost(internal)]
    pub fn report(
        &mut self,
        turn: &mut Turn<Self>,
        began: Timestamp,
        keys: Option<Vec<String>>,
        failure: Option<String>,
    ) {
        // A set's first fetch is dated by its node's clock.
        let began = began.min(turn.now());
        if began >= self.ended.get() {
            self.ended.set(&began);
            self.failure.set(&failure);
            keys.into_iter().for_each(|keys| self.latest.set(&Some(Fetched { at: began, keys })));
        }
    }
}

#[cfg(test)]
mod tests {
    use roost_sdk::testing::World;
    use roost_sdk::{App, Class};

    use super::*;

    #[test]
    fn one_node_fetches_at_a_time_and_neither_a_failure_nor_a_late_report_takes_keys_away() {
        let world = World::new(App::new().with_class::<KeptKeySet>()).itself();
        let ask = |is_wanted| world.call("set", KeptKeySet::CALL.ask(is_wanted)).unwrap();
        let report = |began, key: Option<&str>| {
            let (keys, failure) = (key.map(|it| vec![it.into()]), key.is_none().then(String::new));
            world.call("set", KeptKeySet::CALL.report(began, keys, failure)).unwrap();
        };
        let paused = ask(false).own_turn.unwrap();
        assert!(ask(true).own_turn.is_none() && ask(true).is_being_fetched);
        world.advance(FETCHES_APART);
        report(ask(true).own_turn.unwrap(), Some("new"));
        report(paused, Some("old"));

        world.advance(FETCHES_APART);
        assert!(ask(false).own_turn.is_none());
        world.advance(FETCH_EVERY);
        report(ask(false).own_turn.unwrap(), None);
        let Standing { latest, failure, own_turn, is_being_fetched } = ask(true);
        assert_eq!(latest.unwrap().keys, ["new"]);
        assert!(failure.is_some() && own_turn.is_none() && !is_being_fetched);
    }

    #[test]
    fn a_turn_that_fails_or_is_never_reported_puts_off_no_other_node() {
        let world = World::new(App::new().with_class::<KeptKeySet>()).itself();
        let turn = |is_wanted| world.call("set", KeptKeySet::CALL.ask(is_wanted)).unwrap().own_turn;
        let report = |began, keys| world.call("set", KeptKeySet::CALL.report(began, keys, None));
        report(turn(false).unwrap(), Some(Vec::new())).unwrap();
        world.advance(FETCHES_APART);
        report(turn(true).unwrap(), None).unwrap();
        for _ in 0..2 {
            world.advance(FETCHES_APART);
            assert!(turn(false).is_some() && turn(true).is_none());
        }
    }

    #[test]
    fn a_report_from_a_fast_clock_shuts_out_no_later_one() {
        let world = World::new(App::new().with_class::<KeptKeySet>()).itself();
        let ahead = world.now() + Duration::from_hours(1);
        world.call("set", KeptKeySet::CALL.report(ahead, Some(Vec::new()), None)).unwrap();
        world.advance(FETCH_EVERY);
        assert!(world.call("set", KeptKeySet::CALL.ask(false)).unwrap().own_turn.is_some());
    }
}
