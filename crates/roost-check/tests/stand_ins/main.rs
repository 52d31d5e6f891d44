//! Checks exhaustively, within small bounds, that two bad disks lose no entry which a stand-in has
//! helped to commit. That needs no timing: here the leader never notices that a disk is lost.
//!
//! With all its rules the protocol keeps that promise. Without any one of them it does not.

mod shard;

use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::shard::{Shard, Step};

const SOUND: &str = "the voters' disks can rebuild every committed entry";
const THIN: &str = "a write is answered while only two disks have any rows";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    /// A stand-in's log begins at an entry that is backed, however it is trimmed.
    LogFromBacked,
    /// A whole member gives up its rows for a copy only if it lacks the backed entry.
    CopyFromBacked,
    /// The joint membership lasts until three whole ones of the new five have it.
    JointUntilBacked,
    /// A voter whose disk was lost counts again only once it is whole.
    ConfirmWithRows,
}

#[derive(Clone, Copy)]
struct Protocol {
    broken: Option<Rule>,
}

impl Protocol {
    fn keeps(self, rule: Rule) -> bool {
        self.broken != Some(rule)
    }
}

impl Model for Protocol {
    type State = Shard;
    type Action = Step;

    fn init_states(&self) -> Vec<Shard> {
        vec![Shard::new()]
    }

    fn actions(&self, _: &Shard, steps: &mut Vec<Step>) {
        steps.extend(Step::all());
    }

    fn next_state(&self, shard: &Shard, step: Step) -> Option<Shard> {
        let mut next = *shard;
        next.take(step, *self)?;
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SOUND, |_, shard: &Shard| shard.can_be_rebuilt()),
            Property::sometimes(THIN, |_, shard: &Shard| shard.was_answered_on_two),
        ]
    }
}

#[test]
fn two_bad_disks_lose_nothing_that_a_stand_in_helped_to_commit() {
    let checker = Protocol { broken: None }.checker().threads(2).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn every_rule_is_needed() {
    use Rule::*;
    for rule in [LogFromBacked, CopyFromBacked, JointUntilBacked, ConfirmWithRows] {
        let checker = Protocol { broken: Some(rule) }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyOf([SOUND].into())).spawn_bfs().join();
        let path = checker.discovery(SOUND).unwrap_or_else(|| panic!("{rule:?} is not needed"));
        println!("without {rule:?}: {:?}", path.into_actions());
    }
}
