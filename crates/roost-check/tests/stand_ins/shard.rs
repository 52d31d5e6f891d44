//! Five voters, and a sibling that stands in for the last of them.
//!
//! There is one term, and no uncommitted entry, so a log is only its length. The member that made
//! way is no help once it has: it may drop its rows at any time after that.

use crate::{Protocol, Rule};

const NODES: usize = 6;
const MISSED: usize = 4;
const SIBLING: usize = 5;
const OLD_FIVE: [usize; 5] = [0, 1, 2, 3, MISSED];
const NEW_FIVE: [usize; 5] = [0, 1, 2, 3, SIBLING];
const QUORUM: usize = 3;
/// One of them brings the stand-in.
const ENTRIES: u8 = 3;
/// In all. Only two voters' disks are bad at once.
const LOSSES: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Disk {
    /// Also one with part of a copy.
    Empty,
    Whole {
        last: u8,
    },
    LogOnly {
        base: u8,
        last: u8,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    disk: Disk,
    /// Its disk was lost, and it has not been confirmed since.
    is_bad: bool,
    /// How far the leader believes it to be whole.
    matched_whole: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Before,
    /// Since this entry.
    Joint(u8),
    StandingIn,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Shard {
    /// The first four are sorted, since they are alike.
    nodes: [Node; NODES],
    phase: Phase,
    commit: u8,
    backed: u8,
    losses: u8,
    pub was_answered_on_two: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Commits on the nodes whose bits are set.
    Write(u8),
    BeginJoint(u8),
    EndJoint,
    CatchUp(usize),
    /// The sibling begins its log, or drops the start of it.
    StartLog(u8),
    DropRowsForCopy(usize),
    FinishCopy(usize),
    ConfirmByLog(usize),
    LoseDisk(usize),
}

impl Step {
    pub fn all() -> impl Iterator<Item = Self> {
        use Step::*;
        // More than a quorum is the same as a quorum and a catching up.
        let quorums = (0u8..1 << NODES).filter(|nodes| matches!(nodes.count_ones(), 3 | 4));
        let sets = quorums.flat_map(|nodes| [Write(nodes), BeginJoint(nodes)]);
        let of_node =
            |it| [CatchUp(it), DropRowsForCopy(it), FinishCopy(it), ConfirmByLog(it), LoseDisk(it)];
        sets.chain((0..NODES).flat_map(of_node))
            .chain((0..=ENTRIES).map(StartLog))
            .chain([EndJoint])
    }
}

impl Shard {
    pub fn new() -> Self {
        let mut nodes =
            [Node { disk: Disk::Whole { last: 0 }, is_bad: false, matched_whole: 0 }; NODES];
        nodes[SIBLING].disk = Disk::Empty;
        Self {
            nodes,
            phase: Phase::Before,
            commit: 0,
            backed: 0,
            losses: 0,
            was_answered_on_two: false,
        }
    }

    /// The newest first.
    fn sides(&self) -> &'static [[usize; 5]] {
        match self.phase {
            Phase::Before => &[OLD_FIVE],
            Phase::Joint(_) => &[NEW_FIVE, OLD_FIVE],
            Phase::StandingIn => &[NEW_FIVE],
        }
    }

    fn is_voter(&self, node: usize) -> bool {
        self.sides().iter().any(|side| side.contains(&node))
    }

    fn voters(&self) -> impl Iterator<Item = Node> {
        (0..NODES).filter(|&node| self.is_voter(node)).map(|node| self.nodes[node])
    }

    fn whole_voters(&self) -> impl Iterator<Item = u8> {
        self.voters()
            .filter_map(|it| if let Disk::Whole { last } = it.disk { Some(last) } else { None })
    }

    pub fn can_be_rebuilt(&self) -> bool {
        let Some(rows) = self.whole_voters().max() else { return false };
        let joins_on = |it: Node| matches!(it.disk, Disk::LogOnly { base, last } if base <= rows && last == self.commit);
        rows == self.commit || self.voters().any(joins_on)
    }

    /// `None` if the step cannot happen now.
    pub fn take(&mut self, step: Step, protocol: Protocol) -> Option<()> {
        let (commit, backed) = (self.commit, self.backed);
        let has_leader = self.whole_voters().any(|last| last == commit);
        match step {
            Step::LoseDisk(node) => {
                self.losses += 1;
                (self.nodes[node].disk, self.nodes[node].is_bad) = (Disk::Empty, true);
                (self.losses <= LOSSES).then_some(())?;
            }
            // A stand-in gives its log to a candidate.
            Step::CatchUp(node) => self.catch_up(node, has_leader || self.can_be_rebuilt())?,
            _ if !has_leader => return None,
            Step::Write(nodes) => self.commit_on(nodes)?,
            Step::BeginJoint(nodes) => {
                (self.phase == Phase::Before && self.counts(SIBLING)).then_some(())?;
                self.phase = Phase::Joint(commit + 1);
                self.commit_on(nodes)?;
            }
            Step::EndJoint => {
                let Phase::Joint(since) = self.phase else { return None };
                (backed >= since || !protocol.keeps(Rule::JointUntilBacked)).then_some(())?;
                self.phase = Phase::StandingIn;
                self.nodes[MISSED] = Node { disk: Disk::Empty, is_bad: false, matched_whole: 0 };
            }
            Step::StartLog(base) => {
                let latest = if protocol.keeps(Rule::LogFromBacked) { backed } else { commit };
                let is_learner = !self.is_voter(SIBLING);
                let sibling = &mut self.nodes[SIBLING];
                sibling.disk = match sibling.disk {
                    _ if base > latest => return None,
                    Disk::Empty => Disk::LogOnly { base, last: base },
                    Disk::LogOnly { base: old, last } if old < base => {
                        Disk::LogOnly { base, last: last.max(base) }
                    }
                    _ => return None,
                };
                sibling.is_bad &= !is_learner;
            }
            Step::DropRowsForCopy(node) => {
                let start = if protocol.keeps(Rule::CopyFromBacked) { backed } else { commit };
                matches!(self.nodes[node].disk, Disk::Whole { last } if last < start)
                    .then_some(())?;
                self.nodes[node].disk = Disk::Empty;
            }
            Step::FinishCopy(node) => {
                let is_member = self.is_voter(node);
                (is_member && !matches!(self.nodes[node].disk, Disk::Whole { .. })).then_some(())?;
                let disk = Disk::Whole { last: commit };
                self.nodes[node] = Node { disk, is_bad: false, matched_whole: commit };
            }
            Step::ConfirmByLog(node) => {
                let has_log =
                    matches!(self.nodes[node].disk, Disk::LogOnly { last, .. } if last == commit);
                (has_log && !protocol.keeps(Rule::ConfirmWithRows)).then_some(())?;
                self.nodes[node].is_bad = false;
            }
        }
        let mut matched = self.sides()[0].map(|node| self.nodes[node].matched_whole);
        matched.sort_unstable();
        self.backed = backed.max(matched[matched.len() - QUORUM]);
        self.nodes[..MISSED].sort_unstable();
        (self.voters().filter(|it| it.is_bad).count() <= 2).then_some(())
    }

    fn counts(&self, node: usize) -> bool {
        !self.nodes[node].is_bad && self.nodes[node].disk != Disk::Empty
    }

    fn commit_on(&mut self, bits: u8) -> Option<()> {
        let nodes = Vec::from_iter((0..NODES).filter(|node| bits & (1 << node) != 0));
        let is_quorum =
            |side: &[usize; 5]| side.iter().filter(|it| nodes.contains(it)).count() >= QUORUM;
        let can_ack = nodes.iter().all(|&node| self.is_voter(node) && self.counts(node));
        (self.commit < ENTRIES && can_ack && self.sides().iter().all(is_quorum)).then_some(())?;
        self.commit += 1;
        self.was_answered_on_two = self.whole_voters().count() == 2;
        nodes.into_iter().try_for_each(|node| self.catch_up(node, true))
    }

    fn catch_up(&mut self, node: usize, has_source: bool) -> Option<()> {
        let node = &mut self.nodes[node];
        match &mut node.disk {
            Disk::Whole { last } if has_source => {
                (*last, node.matched_whole) = (self.commit, self.commit)
            }
            Disk::LogOnly { last, .. } if has_source => *last = self.commit,
            _ => return None,
        }
        Some(())
    }
}
