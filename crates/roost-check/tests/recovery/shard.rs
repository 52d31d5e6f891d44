//! The disks of one shard's members, past and present, and who could win a recovery with them.
//!
//! Until a wrong recovery every log is a prefix of one history, so a log is only its length. There
//! are no terms and no uncommitted entries, and a replacement is one entry that needs three of both
//! fives. A recovery changes nothing that other steps do not, so each state is only asked who would
//! win one. Nodes that are down need no step either: a recovery waits for them.

use crate::{Bounds, Protocol, Rule};

const VOTERS: u8 = 5;
const QUORUM: usize = 3;
const NODES: u8 = 8;
const ENTRIES: usize = 4;

/// One bit for each node.
type Nodes = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Holds {
    #[default]
    Log,
    Tombstone,
    Nothing,
}

/// What has happened to a disk since its node last counted. The node itself cannot see this.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Fault {
    #[default]
    None,
    Emptied,
    OldData,
    /// The configuration is old as well.
    OldFolder,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    holds: Holds,
    log: u8,
    is_marked: bool,
    /// Kept outside the disk.
    landmark: u8,
    is_fenced: bool,
    fault: Fault,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Shard {
    pub committed: u8,
    /// How many voters had been replaced, by the length of the log. Founders are alike, so node 5
    /// replaces node 0, 6 replaces 1, and so on.
    replaced: [u8; ENTRIES + 1],
    nodes: [Node; NODES as usize],
    /// Known to whoever knows of a fence.
    landmark: u8,
    spoilings: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Commits on these nodes alone.
    Write(Nodes),
    Replace(Nodes),
    Empty(u8),
    RestoreData {
        node: u8,
        log: u8,
    },
    RestoreFolder {
        node: u8,
        log: u8,
    },
    /// A leader, perhaps a deposed one, sends an emptied node this much.
    Copy {
        node: u8,
        log: u8,
    },
    /// Someone with a log of this length, however stale, says that the node is no member.
    Dismiss {
        node: u8,
        log: u8,
    },
    Confirm(u8),
    /// By `roost remove` if it has been replaced, and else by `roost declare-lost`.
    Fence(u8),
}

fn each(nodes: Nodes) -> impl Iterator<Item = u8> + Clone {
    (0..NODES).filter(move |node| nodes & (1 << node) != 0)
}

fn has(nodes: Nodes, node: u8) -> bool {
    nodes & (1 << node) != 0
}

fn five_after(replacements: u8) -> Nodes {
    ((1 << VOTERS) - 1) << replacements
}

impl Shard {
    fn voters_at(&self, log: u8) -> Nodes {
        five_after(self.replaced[usize::from(log)])
    }

    fn voters(&self) -> Nodes {
        self.voters_at(self.committed)
    }

    fn replacements(&self) -> u8 {
        self.replaced[usize::from(self.committed)]
    }

    fn node(&self, node: u8) -> Node {
        self.nodes[usize::from(node)]
    }

    /// The length of the shortest log that has today's voters.
    fn last_change(&self) -> u8 {
        (0..=self.committed).find(|&log| self.voters_at(log) == self.voters()).expect("one has")
    }

    /// The nodes that are or were members.
    fn known(&self) -> std::ops::Range<u8> {
        0..VOTERS + self.replacements()
    }

    pub fn fenced_voters(&self) -> usize {
        each(self.voters()).filter(|&node| self.node(node).is_fenced).count()
    }

    /// Of a former member, only an old folder counts.
    fn bad(&self) -> impl Iterator<Item = Node> {
        let is_bad = |&node: &u8| match (self.node(node), has(self.voters(), node)) {
            (it, true) => it.is_fenced || it.fault != Fault::None,
            (it, false) => !it.is_fenced && it.fault == Fault::OldFolder,
        };
        self.known().filter(is_bad).map(|node| self.node(node))
    }

    pub fn bad_disks(&self) -> usize {
        self.bad().count()
    }

    /// Whether the promise applies: two disks are bad at most, or else none of them is old.
    pub fn is_covered(&self) -> bool {
        self.bad_disks() <= 2 || self.bad().all(|it| it.is_fenced || it.fault == Fault::Emptied)
    }

    /// The length of each log that could win a recovery.
    pub fn winners(&self, protocol: Protocol) -> impl Iterator<Item = u8> {
        self.known().filter(move |&node| self.wins(node, protocol)).map(|node| self.node(node).log)
    }

    fn wins(&self, candidate: u8, protocol: Protocol) -> bool {
        let Node { holds, log, is_fenced, .. } = self.node(candidate);
        let voters = each(self.voters_at(log)).map(|node| self.node(node));
        let is_lost = |it: &Node| {
            it.is_fenced
                || it.holds == Holds::Nothing
                || (it.holds == Holds::Tombstone && protocol.keeps(Rule::CountTombstones))
                || (it.is_marked && protocol.keeps(Rule::KeepMark))
        };
        let grants =
            |it: &Node| (log >= it.log || !protocol.keeps(Rule::CompareLogs)) && log >= it.landmark;
        let asked = voters.clone().filter(|it| !it.is_fenced);
        let needed = if protocol.keeps(Rule::AllVote) { asked.clone().count() } else { QUORUM };
        // A candidate that has not heard of a fence has no landmark from it, but waits for its node.
        let is_excused = voters.clone().any(|it| it.is_fenced);

        (holds == Holds::Log && !is_fenced && has(self.voters_at(log), candidate))
            && asked.filter(grants).count() >= needed
            && (voters.filter(is_lost).count() < QUORUM || !protocol.keeps(Rule::CountLost))
            && (log >= self.landmark || !is_excused)
    }

    pub fn steps(&self, bounds: Bounds, steps: &mut Vec<Step>) {
        let (old, replacements) = (self.voters(), self.replacements());
        let count = |nodes: Nodes| nodes.count_ones() as usize;
        if self.committed - replacements < bounds.writes {
            let quorums = (0..=Nodes::MAX).filter(|&it| it & !old == 0 && count(it) == QUORUM);
            steps.extend(quorums.map(Step::Write));
        }
        if replacements < bounds.replacements {
            // The incoming voter has caught up, so any three of the old five make both quorums.
            let incoming = five_after(replacements + 1) & !old;
            let quorums = (0..=Nodes::MAX).filter(|&it| it & !old == 0 && count(it) == QUORUM);
            steps.extend(quorums.map(|it| Step::Replace(it | incoming)));
        }
        let fences = self.nodes.iter().filter(|it| it.is_fenced).count();
        for node in self.known().filter(|&node| !self.node(node).is_fenced) {
            steps.push(Step::Confirm(node));
            steps.extend((fences < bounds.fences.into()).then_some(Step::Fence(node)));
            steps.extend((self.spoilings < bounds.spoilings).then_some(Step::Empty(node)));
            for log in 0..=self.committed {
                steps.extend([Step::Copy { node, log }, Step::Dismiss { node, log }]);
                if self.spoilings < bounds.spoilings {
                    steps.extend([
                        Step::RestoreData { node, log },
                        Step::RestoreFolder { node, log },
                    ]);
                }
            }
        }
    }

    /// `None` if the step cannot happen now.
    pub fn take(&mut self, step: Step, protocol: Protocol) -> Option<()> {
        let before = *self;
        match step {
            Step::Write(nodes) => self.commit(nodes, 0, protocol)?,
            Step::Replace(nodes) => self.commit(nodes, 1, protocol)?,
            Step::Empty(node) => self.spoil(node, Holds::Nothing, 0, Fault::Emptied),
            Step::RestoreData { node, log } | Step::RestoreFolder { node, log } => {
                (log < self.node(node).log && has(self.voters_at(log), node)).then_some(())?;
                let is_whole = matches!(step, Step::RestoreFolder { .. });
                let fault = if is_whole { Fault::OldFolder } else { Fault::OldData };
                self.spoil(node, Holds::Log, log, fault);
            }
            Step::Copy { node, log } => {
                let it = &mut self.nodes[usize::from(node)];
                let is_taken = it.holds != Holds::Log && log >= it.log;
                (is_taken && has(before.voters_at(log), node)).then_some(())?;
                (it.holds, it.log, it.is_marked) = (Holds::Log, log, true);
            }
            Step::Dismiss { node, log } => {
                let it = &mut self.nodes[usize::from(node)];
                let is_news =
                    it.holds == Holds::Nothing || (it.holds == Holds::Log && log > it.log);
                (is_news && !has(before.voters_at(log), node)).then_some(())?;
                (it.holds, it.log) = (Holds::Tombstone, log);
            }
            Step::Confirm(node) => {
                let counts = |&node: &u8| before.counts(node);
                let is_served = each(self.voters()).filter(counts).count() >= QUORUM;
                (is_served && has(self.voters(), node) && !self.counts(node)).then_some(())?;
                self.catch_up(node, protocol);
            }
            Step::Fence(node) => {
                self.nodes[usize::from(node)] = Node { is_fenced: true, ..Node::default() };
                // The least that three members of each five are sure to report.
                if protocol.keeps(Rule::FenceLandmarks) {
                    self.landmark = self.last_change();
                }
            }
        }
        Some(())
    }

    fn counts(&self, node: u8) -> bool {
        !self.node(node).is_fenced && self.node(node).fault == Fault::None
    }

    fn commit(&mut self, nodes: Nodes, replacements: u8, protocol: Protocol) -> Option<()> {
        each(nodes).all(|node| self.counts(node)).then_some(())?;
        self.replaced[usize::from(self.committed + 1)] = self.replacements() + replacements;
        self.committed += 1;
        each(nodes).for_each(|node| self.catch_up(node, protocol));
        Some(())
    }

    fn catch_up(&mut self, node: u8, protocol: Protocol) {
        let landmark = if protocol.keeps(Rule::OwnLandmarks) { self.last_change() } else { 0 };
        self.nodes[usize::from(node)] = Node { log: self.committed, landmark, ..Node::default() };
    }

    fn spoil(&mut self, node: u8, holds: Holds, log: u8, fault: Fault) {
        self.spoilings += 1;
        let it = &mut self.nodes[usize::from(node)];
        let landmark = if fault == Fault::OldFolder { 0 } else { it.landmark };
        *it = Node { holds, log, landmark, fault: fault.max(it.fault), ..Node::default() };
    }
}
