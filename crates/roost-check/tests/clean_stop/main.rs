//! Checks exhaustively, within small bounds, that attesters never confirm an old disk.
//!
//! With all its rules the protocol keeps that promise. Without any one of them it does not.

mod shard;

use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::shard::{Shard, Step};

const SOUND: &str = "a member that counts has all that its earlier incarnations acknowledged";
const USEFUL: &str = "two attesters confirm a member with no entry committed";
const HARMLESS_COPY: &str = "a copy of the disk is vouched for, when nothing has counted since";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    /// A member that is stopping acknowledges nothing more.
    Silent,
    /// Only a confirmed member asks for receipts.
    ConfirmedStopper,
    /// It does not ask while its log shows a change of voters.
    SteadyStopper,
    /// Only a confirmed member is an attester.
    ConfirmedAttester,
    /// It is none if its log shows a change of voters.
    SteadyAttester,
    /// It gives a fresh receipt each time that it hears of a stop.
    FreshReceipt,
    /// It vouches for one incarnation only.
    Once,
    /// An incarnation that its log names is that one.
    NamedComesFirst,
    /// It forgets the stop when its log takes a change of voters.
    ForgetOnChange,
    /// It forgets the stop when it restarts.
    ForgetOnRestart,
    /// More than half of the stop's attesters must vouch.
    MostAttesters,
    /// And at least two.
    TwoAttesters,
}

#[derive(Clone, Copy)]
struct Bounds {
    /// Of the member that stops.
    restarts: u8,
    stops: u8,
    entries: usize,
    /// Of the other four together, each perhaps with an old disk.
    peer_restarts: u8,
}

const LEAST: Bounds = Bounds { restarts: 2, stops: 1, entries: 1, peer_restarts: 0 };
/// The voters may change, and the new ones then confirm the member.
const MEMBERS: Bounds = Bounds { entries: 2, ..LEAST };
const ALL: Bounds = Bounds { peer_restarts: 1, ..MEMBERS };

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
        vec![Shard::new()]
    }

    fn actions(&self, _: &Shard, steps: &mut Vec<Step>) {
        steps.extend(Step::all());
    }

    fn next_state(&self, shard: &Shard, step: Step) -> Option<Shard> {
        let mut next = shard.clone();
        next.take(step, *self)?;
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SOUND, |_, shard: &Shard| !(shard.is_confirmed && shard.disk.is_old)),
            Property::sometimes(USEFUL, |_, shard: &Shard| {
                shard.is_confirmed && shard.vouchers() == 2 && shard.commit == 0
            }),
            Property::sometimes(HARMLESS_COPY, |_, shard: &Shard| {
                shard.is_confirmed && shard.vouchers() >= 2 && shard.runs_on_copy
            }),
        ]
    }
}

fn assert_safe(bounds: Bounds) {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let checker = Protocol { bounds, broken: None }.checker().threads(cores).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn attesters_never_confirm_an_old_disk() {
    assert_safe(ALL);
}

#[test]
#[ignore = "takes minutes"]
fn attesters_never_confirm_an_old_disk_after_two_stops() {
    assert_safe(Bounds { stops: 2, ..ALL });
}

#[test]
fn every_rule_is_needed() {
    for (rule, bounds) in [
        (Rule::Silent, LEAST),
        (Rule::ConfirmedStopper, LEAST),
        (Rule::SteadyStopper, MEMBERS),
        (Rule::ConfirmedAttester, ALL),
        (Rule::SteadyAttester, MEMBERS),
        (Rule::FreshReceipt, LEAST),
        (Rule::Once, LEAST),
        (Rule::NamedComesFirst, LEAST),
        (Rule::ForgetOnChange, MEMBERS),
        (Rule::ForgetOnRestart, Bounds { peer_restarts: 1, ..LEAST }),
        (Rule::MostAttesters, LEAST),
        (Rule::TwoAttesters, LEAST),
    ] {
        let checker = Protocol { bounds, broken: Some(rule) }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyOf([SOUND].into())).spawn_bfs().join();
        let path = checker.discovery(SOUND).unwrap_or_else(|| panic!("{rule:?} is not needed"));
        println!("without {rule:?}: {:?}", path.into_actions());
    }
}
