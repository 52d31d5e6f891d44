//! Five members, of which an operator leaves the last one or two out.
//!
//! An election and the commit of its one entry are a single step, so every entry in a log has been
//! applied. Logs can fork, since the operator may go on with too many old disks. A node that is cut
//! off, down or restarted needs no step: it can only do less. The voters never change, because the model
//! in `recovery` covers that: to the count of votes, a node that is left out is a fenced one.

use crate::{Command, Protocol, Rule};

const NODES: usize = 5;
const QUORUM: usize = 3;
const ENTRIES: usize = 3;
const RESTORES: u8 = 3;
const BAD_DISKS: usize = 2;
/// The first term of the generation that the command begins.
const LEAP: u8 = 16;
/// It has stopped cleanly, and every copy of its disk has the attesters' receipts.
const STOPPED: usize = 0;
const ATTESTERS: [usize; 2] = [3, 4];
/// Every command names it.
const LAST: usize = NODES - 1;

/// One bit for each node.
type Nodes = u8;
const ALL: Nodes = (1 << NODES) - 1;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Entry {
    term: u8,
    /// One bit, which no other entry has. Nodes cannot compare these.
    write: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Log([Option<Entry>; ENTRIES]);

impl Log {
    fn entries(self) -> impl Iterator<Item = Entry> {
        self.0.into_iter().flatten()
    }

    /// The last entry's term, and the length.
    fn end(self) -> (u8, usize) {
        (self.entries().last().unwrap_or_default().term, self.entries().count())
    }

    fn prefix(mut self, length: usize) -> Self {
        self.0[length..].fill(None);
        self
    }

    fn writes(self) -> u8 {
        self.entries().map(|entry| entry.write).sum()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    log: Log,
    term: u8,
    is_confirmed: bool,
    /// Its configuration has the fence, or the new generation.
    knows_command: bool,
    /// It is the incarnation that the command saw.
    is_witness: bool,
    /// It would vouch for the next incarnation of the stopped node.
    attests: bool,
    /// The node itself cannot see this.
    is_old: bool,
}

impl Node {
    fn enter(&mut self, term: u8, protocol: Protocol) {
        if self.term < LEAP && term >= LEAP {
            self.is_confirmed &= !protocol.keeps(Rule::Unconfirm);
            self.attests &= !protocol.keeps(Rule::ForgetStops);
        }
        self.term = self.term.max(term);
    }

    fn is_left_behind(self) -> bool {
        self.term >= LEAP && self.log.end().0 < LEAP
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Shard {
    nodes: [Node; NODES],
    left_out: Nodes,
    /// The latest leader's.
    log: Log,
    entries: usize,
    /// The acknowledged writes, but for those that the operator has put at risk and lost.
    owed: u8,
    /// Those that the stopped node has acknowledged, in any incarnation.
    owed_by_stopped: u8,
    restores: u8,
    old_folders: u8,
    has_recovered_without: bool,
    pub has_set_data_aside: bool,
    pub is_broken: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Three confirmed members elect the one with the best log, and commit an entry.
    Write(Nodes),
    /// All five do so, confirmed or not.
    Recover,
    /// All do so that the command has not named.
    RecoverWithout,
    RunCommand,
    Restore {
        node: usize,
        length: usize,
        is_whole_folder: bool,
    },
    /// A member hears the leader's term, and nothing more.
    Hear(usize),
    CatchUp(usize),
    Vouch {
        seconder: usize,
    },
}

fn each(nodes: Nodes) -> impl Iterator<Item = usize> + Clone {
    (0..NODES).filter(move |node| nodes & (1 << node) != 0)
}

impl Shard {
    pub fn after_clean_stop() -> Self {
        let node = |at| Node {
            is_confirmed: at != STOPPED,
            attests: ATTESTERS.contains(&at),
            ..Node::default()
        };
        Self { nodes: std::array::from_fn(node), ..Self::default() }
    }

    pub fn serves_beside_stale_member(&self) -> bool {
        let Node { is_confirmed, log, .. } = self.nodes[LAST];
        self.has_recovered_without && is_confirmed && log != self.log
    }

    pub fn has_taken_back_member(&self) -> bool {
        let Node { is_confirmed, log, .. } = self.nodes[LAST];
        self.has_recovered_without && is_confirmed && log == self.log
    }

    pub fn steps(&self, steps: &mut Vec<Step>) {
        if self.is_broken || self.entries == ENTRIES {
            return;
        }
        steps.extend((0..=ALL).filter(|&it| each(it).count() == QUORUM).map(Step::Write));
        steps.extend([Step::Recover, Step::RecoverWithout, Step::RunCommand]);
        steps.extend([1, 2].map(|seconder| Step::Vouch { seconder }));
        for node in 0..NODES {
            steps.extend([Step::Hear(node), Step::CatchUp(node)]);
            for length in 0..=self.nodes[node].log.end().1 {
                let restore = |is_whole_folder| Step::Restore { node, length, is_whole_folder };
                steps.extend([false, true].map(restore));
            }
        }
    }

    /// `None` if the step cannot happen now.
    pub fn take(&mut self, step: Step, protocol: Protocol) -> Option<()> {
        match step {
            Step::Write(nodes) => {
                each(nodes).all(|node| self.nodes[node].is_confirmed).then_some(())?;
                self.elect(nodes, protocol)?;
            }
            Step::Recover => self.elect(ALL, protocol)?,
            Step::RecoverWithout => self.recover_without(protocol)?,
            Step::RunCommand => self.run_command(protocol)?,
            Step::Restore { node, length, is_whole_folder } => {
                self.restore(node, length, is_whole_folder, protocol)?;
            }
            Step::Hear(node) => self.hear_leader(node, protocol)?,
            Step::CatchUp(node) => {
                self.hear_leader(node, protocol)?;
                self.catch_up(node, protocol);
            }
            Step::Vouch { seconder } => self.vouch(seconder, protocol)?,
        }
        Some(())
    }

    /// No node that knows of a fence talks to the fenced.
    fn can_talk(&self, nodes: Nodes, protocol: Protocol) -> bool {
        protocol.command == Command::Recover
            || nodes & self.left_out == 0
            || each(nodes).all(|node| !self.nodes[node].knows_command)
    }

    fn run_command(&mut self, protocol: Protocol) -> Option<()> {
        (self.left_out == 0).then_some(())?;
        self.left_out = ALL & !(ALL >> protocol.left_out);
        for node in each(ALL & !self.left_out) {
            let it = &mut self.nodes[node];
            (it.knows_command, it.is_witness) = (true, protocol.command == Command::Recover);
            if it.is_witness && protocol.keeps(Rule::NewGeneration) {
                it.enter(LEAP, protocol);
            }
        }
        Some(())
    }

    fn recover_without(&mut self, protocol: Protocol) -> Option<()> {
        let voters = ALL & !self.left_out;
        let is_excused = match protocol.command {
            Command::Recover if protocol.keeps(Rule::SameIncarnations) => {
                each(voters).all(|node| self.nodes[node].is_witness)
            }
            _ => each(voters).any(|node| self.nodes[node].knows_command),
        };
        is_excused.then_some(())?;
        // A fence uses up a bad disk in every recovery, and leaving a node out only in the first.
        let is_at_risk = protocol.command == Command::DeclareLost || !self.has_recovered_without;
        let old = each(voters).filter(|&node| self.nodes[node].is_old).count();
        if is_at_risk && old + each(self.left_out).count() > BAD_DISKS {
            self.owed &= self.best_log(voters).writes();
        }
        self.has_recovered_without = true;
        self.elect(voters, protocol)
    }

    fn best_log(&self, nodes: Nodes) -> Log {
        let logs = each(nodes).map(|node| self.nodes[node].log);
        logs.max_by_key(|log| log.end()).expect("there are voters")
    }

    fn elect(&mut self, voters: Nodes, protocol: Protocol) -> Option<()> {
        self.can_talk(voters, protocol).then_some(())?;
        let term = 1 + each(voters).map(|node| self.nodes[node].term).max()?;
        self.log = self.best_log(voters);
        self.is_broken |= self.owed & !self.log.writes() != 0;
        let write = 1 << self.entries;
        self.log.0[self.log.end().1] = Some(Entry { term, write });
        (self.entries, self.owed) = (self.entries + 1, self.owed | write);
        for node in each(voters) {
            self.nodes[node].enter(term, protocol);
            self.catch_up(node, protocol);
        }
        Some(())
    }

    /// A follower that is confirmed answers snapshot reads from its rows.
    fn hear_leader(&mut self, node: usize, protocol: Protocol) -> Option<()> {
        let term = self.log.end().0;
        let follows = |it: Node| it.is_confirmed && (it.log, it.term) == (self.log, term);
        let quorum: Nodes = each(ALL).filter(|&it| follows(self.nodes[it])).map(|it| 1 << it).sum();
        let is_heard = self.can_talk(quorum | 1 << node, protocol) && self.nodes[node].term <= term;
        (each(quorum).count() >= QUORUM && is_heard).then_some(())?;
        let it = &mut self.nodes[node];
        it.enter(term, protocol);
        self.is_broken |= it.is_confirmed && it.log.writes() & !self.log.writes() != 0;
        Some(())
    }

    /// A member cannot take back what it has applied, unless it sets its data aside.
    fn catch_up(&mut self, node: usize, protocol: Protocol) {
        let is_stop_over = self.nodes[STOPPED].is_confirmed || self.has_recovered_without;
        let it = &mut self.nodes[node];
        let seems_forked = self.log.prefix(it.log.end().1).end() != it.log.end();
        if seems_forked && it.is_left_behind() && protocol.keeps(Rule::SetAside) {
            (it.log, self.has_set_data_aside) = (Log::default(), true);
        }
        self.is_broken |= it.log.writes() & !self.log.writes() != 0;
        (it.log, it.is_confirmed, it.is_old) = (self.log, true, false);
        it.attests &= !is_stop_over;
        if node == STOPPED {
            self.owed_by_stopped = self.log.writes();
            // The entry that names it has committed, on these among others.
            self.nodes.iter_mut().for_each(|it| it.attests &= it.log != self.log);
        }
    }

    fn vouch(&mut self, seconder: usize, protocol: Protocol) -> Option<()> {
        let asked = [ATTESTERS[0], ATTESTERS[1], seconder];
        let nodes = asked.iter().fold(1 << STOPPED, |nodes, node| nodes | 1 << node);
        self.can_talk(nodes, protocol).then_some(())?;
        // The questions carry the asker's term, and the answers those of the others.
        let term = self.nodes[STOPPED].term;
        for node in asked {
            self.nodes[node].enter(term, protocol);
            self.nodes[STOPPED].enter(self.nodes[node].term, protocol);
        }
        ATTESTERS.iter().all(|&it| std::mem::take(&mut self.nodes[it].attests)).then_some(())?;
        let it = &mut self.nodes[STOPPED];
        it.is_confirmed |= !it.is_left_behind();
        self.is_broken |= it.is_confirmed && self.owed_by_stopped & !it.log.writes() != 0;
        Some(())
    }

    fn restore(
        &mut self,
        node: usize,
        length: usize,
        is_whole_folder: bool,
        protocol: Protocol,
    ) -> Option<()> {
        self.restores += 1;
        self.old_folders += u8::from(is_whole_folder);
        let it = &mut self.nodes[node];
        (it.is_confirmed, it.is_witness, it.attests) = (false, false, false);
        it.knows_command &= !is_whole_folder;
        let keeps_leap =
            it.term >= LEAP && it.knows_command && protocol.keeps(Rule::KeepGeneration);
        (it.log, it.is_old) = (it.log.prefix(length), true);
        it.term = it.log.end().0.max(if keeps_leap { LEAP } else { 0 });
        let old = self.nodes.iter().filter(|it| it.is_old).count();
        (old <= BAD_DISKS && self.restores <= RESTORES && self.old_folders <= protocol.old_folders)
            .then_some(())
    }
}
