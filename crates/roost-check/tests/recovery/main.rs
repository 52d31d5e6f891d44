//! Checks exhaustively, within small bounds, that a recovery never elects a log which lacks a
//! committed entry, however the members have been replaced, removed and fenced.
//!
//! With all its rules the protocol keeps that promise. Without any one of them it does not.

mod shard;

use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::shard::{Shard, Step};

const SOUND: &str = "no log that lacks a committed entry can win a recovery";
const LIVE: &str = "with two bad disks at most, some log can win once every node runs";
const FENCES_HELP: &str = "three members recover without two that are fenced";
const REFUSES: &str = "no log can win with three disks emptied or fenced";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    /// Every voter that is not fenced must vote, and not only three.
    AllVote,
    /// None votes for a shorter log than its own.
    CompareLogs,
    /// At most two voters are fenced or emptied.
    CountLost,
    /// A tombstone counts as emptied.
    CountTombstones,
    /// So does an emptied disk that has been sent a copy, until it is confirmed.
    KeepMark,
    /// A fence brings every node a landmark.
    FenceLandmarks,
    /// A node notes a landmark of its own when the voters change.
    OwnLandmarks,
}

#[derive(Clone, Copy, Debug)]
struct Bounds {
    replacements: u8,
    writes: u8,
    /// Disks that are emptied or put back to an old copy, of members and of former members.
    spoilings: u8,
    fences: u8,
}

/// Enough for all who know of the first change to leave, but for one.
const DEPARTURES: Bounds = Bounds { replacements: 3, writes: 0, spoilings: 1, fences: 2 };
const BAD_DISKS: Bounds = Bounds { replacements: 1, writes: 1, spoilings: 3, fences: 1 };
const FORMER_MEMBERS: Bounds = Bounds { replacements: 2, writes: 0, spoilings: 3, fences: 0 };

#[derive(Clone, Copy)]
struct Protocol {
    bounds: Bounds,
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
        vec![Shard::default()]
    }

    fn actions(&self, shard: &Shard, steps: &mut Vec<Step>) {
        shard.steps(self.bounds, steps);
    }

    fn next_state(&self, shard: &Shard, step: Step) -> Option<Shard> {
        let mut next = *shard;
        next.take(step, *self)?;
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(SOUND, |&protocol: &Self, shard: &Shard| {
                !shard.is_covered() || shard.winners(protocol).all(|log| log == shard.committed)
            }),
            Property::always(LIVE, |&protocol: &Self, shard: &Shard| {
                shard.bad_disks() > 2 || shard.winners(protocol).next().is_some()
            }),
            Property::sometimes(REFUSES, |&protocol: &Self, shard: &Shard| {
                shard.is_covered() && shard.winners(protocol).next().is_none()
            }),
        ];
        if self.bounds.fences >= 2 {
            properties.push(Property::sometimes(FENCES_HELP, |&protocol: &Self, shard: &Shard| {
                shard.fenced_voters() == 2 && shard.winners(protocol).next().is_some()
            }));
        }
        properties
    }
}

fn assert_safe(bounds: Bounds) {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let checker = Protocol { bounds, broken: None }.checker().threads(cores).spawn_dfs().join();
    println!("{bounds:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn a_recovery_loses_nothing_after_members_have_been_removed_or_declared_lost() {
    assert_safe(DEPARTURES);
}

#[test]
fn a_recovery_loses_nothing_to_two_bad_disks_and_refuses_three_empty_ones() {
    assert_safe(BAD_DISKS);
}

#[test]
fn a_recovery_loses_nothing_to_the_disks_of_former_members() {
    assert_safe(FORMER_MEMBERS);
}

#[test]
fn every_rule_is_needed() {
    for (rule, bounds) in [
        (Rule::AllVote, BAD_DISKS),
        (Rule::CompareLogs, BAD_DISKS),
        (Rule::CountLost, BAD_DISKS),
        (Rule::CountTombstones, BAD_DISKS),
        (Rule::KeepMark, BAD_DISKS),
        (Rule::FenceLandmarks, DEPARTURES),
        (Rule::OwnLandmarks, FORMER_MEMBERS),
    ] {
        let checker = Protocol { bounds, broken: Some(rule) }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyOf([SOUND].into())).spawn_bfs().join();
        let path = checker.discovery(SOUND).unwrap_or_else(|| panic!("{rule:?} is not needed"));
        println!("without {rule:?}: {:?}", path.into_actions());
    }
}
