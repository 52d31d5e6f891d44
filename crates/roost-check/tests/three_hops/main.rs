//! Checks the commit and the owner read in three hops exhaustively, within small bounds.
//!
//! With all its rules the protocol keeps every promise. Without any one of them it breaks one.

mod read;
mod shard;

use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::shard::{Node, Payload, Provisional, QUORUM, Shard, Step};

const DURABLE: &str = "an answered write is synced in three sites, less any disks rolled back";
const INHERITED: &str = "every later leader has an answered write";
const LINEARIZABLE: &str = "an owner read sees an answered write";
const CURRENT: &str =
    "a read that the gateway answers has seen each write that was answered before";
const FRESH: &str = "a proof covers every write that was answered before its date";
const EARLY: &str = "the gateway answers before the leader has committed";
const DEPOSED: &str = "the gateway answers, and the next leader serves";
const READ: &str = "the gateway answers a read, unless none is made";
const STALE: &str = "a deposed leader offers a stale read, unless none is made";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    /// A member reports only what it has synced.
    Synced,
    /// It reports only once it is confirmed.
    Confirmed,
    /// It reports only what it knows to be the log of its term's leader.
    Verified,
    /// The gateway needs three reports.
    Three,
    /// They are from different members.
    Distinct,
    /// They are from the voters that the answer names.
    Voters,
    /// Each was made while its member was in the answer's term.
    SameTerm,
    /// They reach the answer's index.
    Index,
    /// A leader sends no provisional answer while two majorities are needed.
    NotWhileJoint,
    /// Owner reads and proofs need the lease.
    Lease,
    /// An owner read sees uncommitted entries, and waits for them.
    ReadsSeeUncommitted,
    /// A proof is dated from the making of the oldest uncommitted entry.
    ProofsAreBackdated,
    /// For a read, a member answers a message that was sent after it.
    PresentAfterTheRead,
}

#[derive(Clone, Copy)]
struct Bounds {
    terms: usize,
    writes: u8,
    restarts: u8,
    /// If not, an entry is synced as it arrives.
    has_slow_disks: bool,
    changes_members: bool,
    /// An owner read follows the answer.
    reads: bool,
}

const LEAST: Bounds = Bounds {
    terms: 2,
    writes: 1,
    restarts: 0,
    has_slow_disks: false,
    changes_members: false,
    reads: false,
};
/// Leaders are deposed at any moment, and go on unawares.
const ELECTIONS: Bounds = Bounds { terms: 3, writes: 2, ..LEAST };
const CRASHES: Bounds = Bounds { restarts: 1, has_slow_disks: true, ..LEAST };
/// Enough restarts to need a recovery, up to two of them with old disks.
const RECOVERIES: Bounds = Bounds { restarts: 3, ..LEAST };
const MEMBERS: Bounds = Bounds { changes_members: true, ..LEAST };

const fn with_read(bounds: Bounds) -> Bounds {
    Bounds { reads: true, ..bounds }
}

#[derive(Clone, Copy)]
struct Protocol {
    bounds: Bounds,
    broken: Option<Rule>,
}

impl Model for Protocol {
    type State = Shard;
    type Action = Step;

    fn init_states(&self) -> Vec<Shard> {
        vec![Shard::new()]
    }

    fn actions(&self, shard: &Shard, steps: &mut Vec<Step>) {
        shard.steps(self.bounds.changes_members, self.broken, steps);
        steps.retain(|step| match step {
            Step::Elect { .. } | Step::Recover { .. } => {
                usize::from(shard.latest_term) < self.bounds.terms
            }
            Step::Answer { .. } => shard.writes < self.bounds.writes,
            // The last write is kept for the answer, without which nothing can go wrong.
            Step::Append { payload: Payload::Write, .. } => {
                shard.writes + u8::from(shard.provisional.is_none()) < self.bounds.writes
            }
            Step::Restart { .. } => shard.restarts < self.bounds.restarts,
            Step::Read { .. } => self.bounds.reads,
            _ => true,
        });
    }

    fn next_state(&self, shard: &Shard, step: Step) -> Option<Shard> {
        let mut next = shard.clone();
        next.take(step, self.bounds, self.broken);
        next.normalize(self.bounds.changes_members);
        Some(next)
    }

    fn within_boundary(&self, shard: &Shard) -> bool {
        let old_disks = shard.nodes.iter().filter(|node| node.is_old).count();
        // A read that is not stale now never will be.
        old_disks <= 2 && shard.read.is_none_or(|read| read.is_stale || shard.latest_term == 1)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(DURABLE, |_, shard| {
                answer(shard).is_none_or(|it| {
                    let copies = shard.nodes.iter().filter(|node| has(node, node.synced, it));
                    copies.count() as u32 + u32::from(shard.rollbacks) >= QUORUM
                })
            }),
            Property::always(INHERITED, |_, shard| {
                answer(shard).is_none_or(|it| {
                    let mut later = shard.leaders().filter(|node| node.term >= it.term);
                    later.all(|node| has(node, node.last_index(), it))
                })
            }),
            Property::always(LINEARIZABLE, |model: &Self, shard: &Shard| {
                let seen = |node: &Node| match model.broken {
                    Some(Rule::ReadsSeeUncommitted) => node.leads.unwrap_or_default(),
                    _ => node.last_index(),
                };
                let mut readers = shard.leaseholders(model.broken);
                answer(shard).is_none_or(|it| readers.all(|node| has(node, seen(node), it)))
            }),
            Property::always(FRESH, |model: &Self, shard: &Shard| {
                let is_true = |node: &Node, it| {
                    let commit = node.leads.unwrap_or_default();
                    let oldest_uncommitted = node.log.get(usize::from(commit));
                    let date = oldest_uncommitted
                        .filter(|_| model.broken != Some(Rule::ProofsAreBackdated));
                    has(node, commit, it) || date.is_some_and(|entry| !entry.follows_answer)
                };
                let mut provers = shard.leaseholders(model.broken);
                answer(shard).is_none_or(|it| provers.all(|node| is_true(node, it)))
            }),
            Property::always(CURRENT, |_, shard: &Shard| {
                shard.read.is_none_or(|read| !(read.is_answered && read.is_stale))
            }),
            Property::sometimes(READ, |model: &Self, shard: &Shard| {
                !model.bounds.reads || shard.read.is_some_and(|read| read.is_answered)
            }),
            Property::sometimes(STALE, |model: &Self, shard: &Shard| {
                !model.bounds.reads || shard.read.is_some_and(|it| it.is_stale && it.voters != 0)
            }),
            Property::sometimes(EARLY, |_, shard| {
                answer(shard).is_some_and(|it| {
                    shard.leaders().any(|node| node.term == it.term && node.leads < Some(it.index))
                })
            }),
            Property::sometimes(DEPOSED, |_, shard| {
                answer(shard)
                    .is_some_and(|it| shard.leaseholders(None).any(|node| node.term > it.term))
            }),
        ]
    }
}

/// What the client has been told.
fn answer(shard: &Shard) -> Option<Provisional> {
    shard.provisional.filter(|_| shard.is_answered)
}

/// Whether the answer's entry is in the node's log, at or before `through`.
fn has(node: &Node, through: u8, answer: Provisional) -> bool {
    answer.index <= through && node.term_at(answer.index) == Some(answer.term)
}

fn assert_safe(bounds: Bounds) {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let checker = Protocol { bounds, broken: None }.checker().threads(cores).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn an_answer_holds_though_leaders_are_deposed_between_the_reports() {
    assert_safe(ELECTIONS);
}

#[test]
fn an_answer_holds_through_a_crash_before_a_sync() {
    assert_safe(CRASHES);
}

#[test]
fn an_answer_holds_through_old_disks_and_recoveries() {
    assert_safe(RECOVERIES);
}

#[test]
fn an_answer_holds_while_members_change() {
    assert_safe(MEMBERS);
}

#[test]
fn a_read_is_current_though_its_leader_was_deposed_unawares() {
    assert_safe(with_read(ELECTIONS));
}

#[test]
fn a_read_is_current_through_old_disks_and_recoveries() {
    assert_safe(with_read(RECOVERIES));
}

#[test]
fn a_read_is_current_while_members_change() {
    assert_safe(with_read(MEMBERS));
}

#[test]
#[ignore = "takes minutes"]
fn an_answer_holds_through_two_restarts_among_three_leaders() {
    assert_safe(Bounds { restarts: 2, ..ELECTIONS });
}

#[test]
#[ignore = "takes minutes"]
fn an_answer_holds_through_three_crashes_before_a_sync() {
    assert_safe(Bounds { restarts: 3, ..CRASHES });
}

#[test]
#[ignore = "takes minutes"]
fn an_answer_holds_through_a_restart_while_members_change() {
    assert_safe(Bounds { restarts: 1, ..MEMBERS });
}

#[test]
fn every_rule_is_needed() {
    for (rule, bounds, promise) in [
        (Rule::Synced, CRASHES, DURABLE),
        (Rule::Confirmed, RECOVERIES, INHERITED),
        (Rule::Verified, Bounds { writes: 3, ..LEAST }, DURABLE),
        (Rule::Three, ELECTIONS, INHERITED),
        (Rule::Distinct, ELECTIONS, INHERITED),
        (Rule::Voters, MEMBERS, INHERITED),
        (Rule::SameTerm, ELECTIONS, INHERITED),
        (Rule::Index, ELECTIONS, INHERITED),
        (Rule::NotWhileJoint, MEMBERS, INHERITED),
        (Rule::Lease, ELECTIONS, LINEARIZABLE),
        (Rule::ReadsSeeUncommitted, ELECTIONS, LINEARIZABLE),
        (Rule::ProofsAreBackdated, ELECTIONS, FRESH),
        (Rule::PresentAfterTheRead, with_read(LEAST), CURRENT),
        (Rule::Three, with_read(LEAST), CURRENT),
        (Rule::SameTerm, with_read(LEAST), CURRENT),
        (Rule::Confirmed, with_read(CRASHES), CURRENT),
        (Rule::Voters, with_read(MEMBERS), CURRENT),
        (Rule::NotWhileJoint, with_read(MEMBERS), CURRENT),
    ] {
        let checker = Protocol { bounds, broken: Some(rule) }.checker();
        let checker =
            checker.finish_when(HasDiscoveries::AnyOf([promise].into())).spawn_bfs().join();
        let path = checker.discovery(promise).unwrap_or_else(|| panic!("{rule:?} is not needed"));
        println!("without {rule:?}, in {} steps: not {promise:?}", path.into_actions().len());
    }
}
