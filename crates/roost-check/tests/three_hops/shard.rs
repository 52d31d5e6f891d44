//! One shard and one gateway, reduced to what decides whether an answer is safe.
//!
//! There is no network. A member may take any part of any leader's log at any time, if their terms
//! allow it, which covers every loss, delay and repeat. Reports reach the gateway at once, since a
//! late one could only make it answer later. An election, a confirmation and a recovery are one step
//! each: the simulator tests their rounds.

use crate::read::Read;
use crate::{Bounds, Rule};

/// The five founders, and a spare that may replace the last of them.
pub const NODES: usize = 6;
const SPARE: usize = 5;
pub const FOUNDERS: Nodes = 0b01_1111;
pub const SUCCESSORS: Nodes = 0b10_1111;
pub const QUORUM: u32 = 3;

/// A bit for each node.
pub type Nodes = u8;
pub type Term = u8;
/// Entries are numbered from one, so this is also the length of a log.
pub type Index = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Payload {
    /// Begins a term.
    First,
    Write,
    Joint,
    Successors,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Entry {
    pub term: Term,
    pub payload: Payload,
    /// Whether the client had its answer before the entry was made. Only the checks read it.
    pub follows_answer: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Node {
    /// While it believes that it leads: its commit index.
    pub leads: Option<Index>,
    pub term: Term,
    pub log: Vec<Entry>,
    pub synced: Index,
    pub confirmed: bool,
    /// Its disk was rolled back, and it has not been confirmed since.
    pub is_old: bool,
    /// How many of its reports the gateway has counted. It outlasts a restart.
    reports: u8,
    /// It has told the gateway that it is in the read's term. That outlasts a restart too.
    pub was_present: bool,
}

/// The one answer whose fate is followed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Provisional {
    pub term: Term,
    pub index: Index,
    /// None until the leader has sent it to the gateway.
    voters: Nodes,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Shard {
    pub nodes: [Node; NODES],
    pub provisional: Option<Provisional>,
    /// The gateway has answered its client.
    pub is_answered: bool,
    pub read: Option<Read>,
    pub latest_term: Term,
    pub writes: u8,
    pub restarts: u8,
    pub rollbacks: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Append {
        leader: usize,
        payload: Payload,
    },
    /// A write, on which the answer rests.
    Answer {
        leader: usize,
    },
    /// The leader sends the answer to the gateway.
    Offer {
        leader: usize,
    },
    /// A client asks for an owner read, and the leader runs it.
    Read {
        leader: usize,
    },
    /// The leader sends that read's answer to the gateway.
    OfferRead {
        leader: usize,
    },
    Replicate {
        leader: usize,
        to: usize,
        through: Index,
    },
    Sync {
        node: usize,
    },
    Commit {
        leader: usize,
    },
    Elect {
        candidate: usize,
        voters: Nodes,
    },
    /// A crash loses what was not synced. An old disk is as it was before the first write.
    Restart {
        node: usize,
        is_old: bool,
    },
    /// The entry that names the node's new incarnation is committed by `helpers`, without it.
    Confirm {
        leader: usize,
        node: usize,
        helpers: Nodes,
    },
    Recover {
        candidate: usize,
    },
}

pub fn members(nodes: Nodes) -> impl Iterator<Item = usize> {
    (0..NODES).filter(move |node| nodes & 1 << node != 0)
}

impl Node {
    pub fn last_index(&self) -> Index {
        self.log.len() as Index
    }

    /// The higher of two ends the more complete log.
    fn last(&self) -> (Term, Index) {
        (self.log.last().map_or(1, |entry| entry.term), self.last_index())
    }

    pub fn term_at(&self, index: Index) -> Option<Term> {
        self.log.get(usize::from(index).checked_sub(1)?).map(|entry| entry.term)
    }

    /// The voters, and those from before if they are being changed.
    fn sides(&self) -> [Nodes; 2] {
        let change = self.log.iter().rev().find_map(|entry| match entry.payload {
            Payload::Joint => Some([SUCCESSORS, FOUNDERS]),
            Payload::Successors => Some([SUCCESSORS; 2]),
            Payload::First | Payload::Write => None,
        });
        change.unwrap_or([FOUNDERS; 2])
    }

    fn is_quorum(&self, nodes: Nodes) -> bool {
        is_quorum(self.sides(), nodes)
    }

    fn is_serving(&self) -> bool {
        self.leads.is_some_and(|commit| self.term == 1 || self.term_at(commit) == Some(self.term))
    }

    fn enter(&mut self, term: Term) {
        if term > self.term {
            (self.term, self.leads) = (term, None);
        }
    }

    /// Takes a leader's entries in place of any that differ from them.
    fn merge(&mut self, term: Term, entries: &[Entry]) {
        self.enter(term);
        let same = self.log.iter().zip(entries).take_while(|(ours, its)| ours == its).count();
        if same < entries.len() {
            self.log = entries.to_vec();
            self.synced = self.synced.min(same as Index);
        }
    }
}

impl Shard {
    /// The first founder serves in term 1, and all that it has written so far is on every disk.
    pub fn new() -> Self {
        let node = |id| Node {
            leads: (id == 0).then_some(0),
            term: 1,
            log: Vec::new(),
            synced: 0,
            confirmed: true,
            is_old: false,
            reports: 0,
            was_present: false,
        };
        Self {
            nodes: std::array::from_fn(node),
            provisional: None,
            is_answered: false,
            read: None,
            latest_term: 1,
            writes: 0,
            restarts: 0,
            rollbacks: 0,
        }
    }

    pub fn leaders(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.leads.is_some())
    }

    /// Those that may answer a read or give a proof. Promises end a lease before the next election.
    pub fn leaseholders(&self, broken: Option<Rule>) -> impl Iterator<Item = &Node> {
        let is_leased = move |it: &Node| it.term == self.latest_term || broken == Some(Rule::Lease);
        self.leaders().filter(move |it| it.is_serving() && is_leased(it))
    }

    /// Every step that the protocol allows. Only `with_spare` may the members change.
    pub fn steps(&self, with_spare: bool, broken: Option<Rule>, steps: &mut Vec<Step>) {
        let all = if with_spare { FOUNDERS | SUCCESSORS } else { FOUNDERS };
        for id in members(all) {
            let node = &self.nodes[id];
            steps.extend((node.synced < node.last_index()).then_some(Step::Sync { node: id }));
            steps.extend([false, true].map(|is_old| Step::Restart { node: id, is_old }));
            if node.leads.is_some() {
                self.steps_of_leader(id, all, broken, steps);
            } else if node.sides().iter().any(|side| side & 1 << id != 0) {
                self.steps_of_candidate(id, steps);
            }
        }
    }

    fn steps_of_leader(&self, id: usize, all: Nodes, broken: Option<Rule>, steps: &mut Vec<Step>) {
        let (node, leader) = (&self.nodes[id], id);
        let reachable = self.those(|it| it.term <= node.term) & all;
        for to in members(reachable & !(1 << id)) {
            steps.extend((0..=node.last_index()).map(|through| Step::Replicate {
                leader,
                to,
                through,
            }));
        }
        steps.push(Step::Commit { leader });
        let confirmed = reachable & self.those(|it| it.confirmed);
        for unconfirmed in members(reachable & !confirmed) {
            let confirm = |helpers| Step::Confirm { leader, node: unconfirmed, helpers };
            steps.extend(quorums(node, confirmed).map(confirm));
        }
        if !node.is_serving() {
            return;
        }

        steps.push(Step::Append { leader, payload: Payload::Write });
        let [voters, former] = node.sides();
        let joint = node.log.iter().position(|entry| entry.payload == Payload::Joint);
        let change = match joint {
            None => (all & 1 << SPARE != 0).then_some(Payload::Joint),
            Some(at) => {
                (voters != former && node.leads > Some(at as Index)).then_some(Payload::Successors)
            }
        };
        steps.extend(change.map(|payload| Step::Append { leader, payload }));

        steps.extend(self.provisional.is_none().then_some(Step::Answer { leader }));
        let is_unsent = self.provisional.is_some_and(|it| it.term == node.term && it.voters == 0);
        let is_plain = voters == former || broken == Some(Rule::NotWhileJoint);
        steps.extend((is_unsent && is_plain).then_some(Step::Offer { leader }));

        // Until a write has been answered, no read can be stale.
        steps.extend((self.is_answered && self.read.is_none()).then_some(Step::Read { leader }));
        let is_unsent = self.read.is_some_and(|it| it.term == node.term && it.voters == 0);
        steps.extend((is_unsent && is_plain).then_some(Step::OfferRead { leader }));
    }

    fn steps_of_candidate(&self, candidate: usize, steps: &mut Vec<Step>) {
        let node = &self.nodes[candidate];
        let willing = self.those(|it| it.last() <= node.last());
        if node.confirmed {
            let voters = quorums(node, willing & self.those(|it| it.confirmed));
            let with_its_own = voters.filter(|voters| voters & 1 << candidate != 0);
            steps.extend(with_its_own.map(|voters| Step::Elect { candidate, voters }));
        }
        let [voters, former] = node.sides();
        let is_stuck = !node.is_quorum(self.those(|it| it.confirmed));
        if is_stuck && (voters | former) & !willing == 0 {
            steps.push(Step::Recover { candidate });
        }
    }

    pub fn take(&mut self, step: Step, bounds: Bounds, broken: Option<Rule>) {
        match step {
            Step::Append { leader, payload } => self.append(leader, payload),
            Step::Answer { leader } => {
                self.append(leader, Payload::Write);
                let (term, index) = (self.nodes[leader].term, self.nodes[leader].last_index());
                self.provisional = Some(Provisional { term, index, voters: 0 });
            }
            Step::Offer { leader } => {
                let voters = self.nodes[leader].sides()[0];
                self.provisional = self.provisional.map(|it| Provisional { voters, ..it });
            }
            Step::Read { leader } => {
                let node = &self.nodes[leader];
                let is_stale =
                    self.provisional.is_some_and(|it| node.term_at(it.index) != Some(it.term));
                self.read = Some(Read::begin(node.term, is_stale, &mut self.nodes, broken));
            }
            Step::OfferRead { leader } => {
                let voters = self.nodes[leader].sides()[0];
                self.read = self.read.map(|it| Read { voters, ..it });
            }
            Step::Replicate { leader, to, through } => {
                let Node { term, log, .. } = self.nodes[leader].clone();
                self.nodes[to].merge(term, &log[..through.into()]);
            }
            Step::Sync { node } => self.nodes[node].synced = self.nodes[node].last_index(),
            Step::Commit { leader } => self.commit(leader),
            Step::Elect { candidate, voters } => self.elect(candidate, voters),
            Step::Restart { node, is_old } => {
                let node = &mut self.nodes[node];
                if is_old {
                    (node.term, node.synced, node.is_old) = (1, 0, true);
                }
                node.log.truncate(node.synced.into());
                (node.leads, node.confirmed) = (None, false);
                self.restarts += 1;
                self.rollbacks += u8::from(is_old);
            }
            Step::Confirm { leader, node, helpers } => self.confirm(leader, helpers | 1 << node),
            Step::Recover { candidate } => {
                let [voters, former] = self.nodes[candidate].sides();
                self.elect(candidate, voters | former);
                self.confirm(candidate, voters | former);
            }
        }
        if !bounds.has_slow_disks {
            self.nodes.iter_mut().for_each(|node| node.synced = node.last_index());
        }
        // Where reads are checked, writes keep their rules.
        let broken_for_writes = broken.filter(|_| !bounds.reads);
        self.report(broken_for_writes);
        self.is_answered |= self.may_answer(broken_for_writes);
        self.read.iter_mut().for_each(|read| read.hear(&mut self.nodes, broken));
    }

    fn append(&mut self, leader: usize, payload: Payload) {
        let node = &mut self.nodes[leader];
        node.log.push(Entry { term: node.term, payload, follows_answer: self.is_answered });
        self.writes += u8::from(payload == Payload::Write);
    }

    /// The leader hears of all that the gateway could have heard.
    fn commit(&mut self, leader: usize) {
        let node = &self.nodes[leader];
        let is_committed = |&index: &Index| {
            let has_it = |it: &Node| it.confirmed && it.synced >= index && it.term == node.term;
            let holders = self.those(|it| has_it(it) && it.term_at(index) == Some(node.term));
            node.is_quorum(holders)
        };
        let commit = (1..=node.last_index()).rfind(is_committed);
        self.nodes[leader].leads = node.leads.max(commit);
    }

    fn elect(&mut self, candidate: usize, voters: Nodes) {
        self.latest_term += 1;
        members(voters).for_each(|id| self.nodes[id].enter(self.latest_term));
        self.nodes[candidate].leads = Some(0);
        self.append(candidate, Payload::First);
    }

    fn confirm(&mut self, leader: usize, nodes: Nodes) {
        let Node { term, log, .. } = self.nodes[leader].clone();
        for id in members(nodes) {
            let node = &mut self.nodes[id];
            node.merge(term, &log);
            (node.synced, node.confirmed, node.is_old) = (node.last_index(), true, false);
        }
        self.commit(leader);
    }

    /// Each member tells the gateway as much as it may. The real ones tell only when asked.
    fn report(&mut self, broken: Option<Rule>) {
        let Some(Provisional { term, index, .. }) = self.provisional else { return };
        let unless = |rule| broken == Some(rule);
        for node in &mut self.nodes {
            let through = if unless(Rule::Synced) { node.last_index() } else { node.synced };
            let is_verified = node.term_at(through) == Some(node.term);
            let reports = (node.confirmed || unless(Rule::Confirmed))
                && (is_verified || unless(Rule::Verified));
            let counts = (node.term == term || unless(Rule::SameTerm))
                && (through >= index || unless(Rule::Index));
            if reports && counts {
                node.reports = if unless(Rule::Distinct) { 2.min(node.reports + 1) } else { 1 };
            }
        }
    }

    /// The gateway's gate.
    fn may_answer(&self, broken: Option<Rule>) -> bool {
        let Some(Provisional { voters: voters @ 1.., .. }) = self.provisional else { return false };
        let voters = if broken == Some(Rule::Voters) { FOUNDERS | SUCCESSORS } else { voters };
        let needed = if broken == Some(Rule::Three) { QUORUM - 1 } else { QUORUM };
        members(voters).map(|id| u32::from(self.nodes[id].reports)).sum::<u32>() >= needed
    }

    /// Makes equal the states that differ only in the names of nodes, or in what no longer matters.
    pub fn normalize(&mut self, with_spare: bool) {
        if self.is_answered {
            self.nodes.iter_mut().for_each(|node| node.reports = 0);
        }
        if self.read.is_some_and(|read| read.is_answered) {
            self.nodes.iter_mut().for_each(|node| node.was_present = false);
        }
        let alike = if with_spare { SPARE - 1 } else { SPARE };
        self.nodes[..alike].sort_unstable();
    }

    fn those(&self, condition: impl Fn(&Node) -> bool) -> Nodes {
        (0..NODES).filter(|&id| condition(&self.nodes[id])).map(|id| 1 << id).sum()
    }
}

/// The quorums among `nodes` that have nobody to spare.
fn quorums(of: &Node, nodes: Nodes) -> impl Iterator<Item = Nodes> {
    let sides = of.sides();
    let is_least = move |some| members(some).all(|id| !is_quorum(sides, some & !(1 << id)));
    (0..=nodes).filter(move |&some| some & !nodes == 0 && is_quorum(sides, some) && is_least(some))
}

fn is_quorum(sides: [Nodes; 2], nodes: Nodes) -> bool {
    sides.iter().all(|side| (side & nodes).count_ones() >= QUORUM)
}
