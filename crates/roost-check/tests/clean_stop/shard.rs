//! One member that stops and starts, its four peers, and one copy of its disk.
//!
//! The log holds only what bears on confirmation, and there is no leader: any member may take its
//! next entry at any time. News of a stop may reach a peer at any later time, and more than once.

use crate::{Protocol, Rule};

const PEERS: usize = 4;
const QUORUM: usize = 3;

/// Counts the member's starts.
type Incarnation = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Entry {
    Names(Incarnation),
    /// Once this has committed, later entries may commit without any of the four peers.
    ChangesVoters,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    /// It lacks a term or an entry that the member has acknowledged while confirmed.
    pub is_old: bool,
    log_length: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Running,
    Gathering,
    Stopped,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Receipt {
    stopped: Incarnation,
    /// It was given too late for the member to hear of it.
    is_late: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Peer {
    is_confirmed: bool,
    log_length: usize,
    /// The stop that it remembers, and the only incarnation for which it may vouch.
    attested: Option<(Receipt, Option<Incarnation>)>,
    /// What the member has from this peer: in memory, on its disk, and on the copy of that.
    gathered: Option<Receipt>,
    on_disk: Option<Receipt>,
    on_copy: Option<Receipt>,
    has_vouched: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Shard {
    log: Vec<Entry>,
    stops: u8,
    pub commit: usize,
    /// Sorted, since they are alike.
    peers: [Peer; PEERS],
    peer_restarts: u8,
    incarnation: Incarnation,
    pub is_confirmed: bool,
    phase: Phase,
    /// The last incarnation that said that it was stopping.
    announced: Option<Incarnation>,
    pub disk: Disk,
    copy: Option<Disk>,
    pub runs_on_copy: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The member votes, or acknowledges a write.
    Acknowledge,
    TakeEntry,
    BeginStop,
    SyncReceipts,
    CopyDisk,
    Restart {
        on_copy: bool,
    },
    /// The usual way: it has synced a committed entry that names it.
    ConfirmByLog,
    Name,
    ChangeVoters,
    Commit,
    Peer(usize, PeerStep),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerStep {
    TakeEntry,
    Attester,
    Vouch,
    RestartWithOldDisk,
    /// It has caught up.
    Confirm,
}

impl Step {
    pub fn all() -> impl Iterator<Item = Self> {
        use PeerStep as P;
        let of_peer = [P::TakeEntry, P::Attester, P::Vouch, P::RestartWithOldDisk, P::Confirm];
        let of_peers = (0..PEERS).flat_map(move |peer| of_peer.map(|step| Self::Peer(peer, step)));
        let restarts = [false, true].map(|on_copy| Self::Restart { on_copy });
        let of_log = [Self::Name, Self::ChangeVoters, Self::Commit];
        let own = [Self::Acknowledge, Self::TakeEntry, Self::BeginStop, Self::SyncReceipts];
        let own = own.into_iter().chain([Self::CopyDisk, Self::ConfirmByLog]).chain(restarts);
        own.chain(of_log).chain(of_peers)
    }
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl Shard {
    pub fn new() -> Self {
        Self {
            log: Vec::new(),
            stops: 0,
            commit: 0,
            peers: [Peer { is_confirmed: true, ..Peer::default() }; PEERS],
            peer_restarts: 0,
            incarnation: 0,
            is_confirmed: true,
            phase: Phase::Running,
            announced: None,
            disk: Disk::default(),
            copy: None,
            runs_on_copy: false,
        }
    }

    pub fn vouchers(&self) -> usize {
        self.peers.iter().filter(|peer| peer.has_vouched).count()
    }

    /// `None` if the step is not possible.
    pub fn take(&mut self, step: Step, protocol: Protocol) -> Option<()> {
        let takes_part = self.phase == Phase::Running || !protocol.keeps(Rule::Silent);
        let has_room = self.log.len() < protocol.bounds.entries;
        match step {
            Step::Acknowledge => {
                require(takes_part && self.is_confirmed)?;
                self.outdate_copy();
            }
            Step::TakeEntry => {
                require(takes_part && self.disk.log_length < self.log.len())?;
                self.disk.log_length += 1;
                if self.is_confirmed {
                    self.outdate_copy();
                }
            }
            Step::BeginStop => {
                require(self.phase == Phase::Running && self.stops < protocol.bounds.stops)?;
                self.stops += 1;
                require(self.is_confirmed || !protocol.keeps(Rule::ConfirmedStopper))?;
                let is_steady = self.is_steady(self.disk.log_length);
                require(is_steady || !protocol.keeps(Rule::SteadyStopper))?;
                (self.phase, self.announced) = (Phase::Gathering, Some(self.incarnation));
            }
            Step::SyncReceipts => {
                require(self.phase == Phase::Gathering)?;
                self.phase = Phase::Stopped;
                self.peers.iter_mut().for_each(|peer| peer.on_disk = peer.gathered.take());
            }
            Step::CopyDisk => {
                // Other copies are no more use to a mistake than these.
                let has_receipts = self.peers.iter().any(|peer| peer.on_disk.is_some());
                let is_untouched = self.stops == 0 && self.log.is_empty();
                require(self.copy.is_none() && (has_receipts || is_untouched))?;
                self.copy = Some(self.disk);
                self.peers.iter_mut().for_each(|peer| peer.on_copy = peer.on_disk);
            }
            Step::Restart { on_copy } => self.restart(on_copy, protocol)?,
            Step::ConfirmByLog => {
                let is_named = self.log[..self.commit].contains(&Entry::Names(self.incarnation));
                require(takes_part && !self.is_confirmed && is_named)?;
                self.is_confirmed = true;
                self.disk =
                    Disk { is_old: false, log_length: self.disk.log_length.max(self.commit) };
            }
            Step::Name => {
                let entry = Entry::Names(self.incarnation);
                require(has_room && !self.is_confirmed && !self.log.contains(&entry))?;
                self.log.push(entry);
            }
            Step::ChangeVoters => {
                require(has_room && self.is_steady(self.log.len()))?;
                self.log.push(Entry::ChangesVoters);
            }
            Step::Commit => {
                let has_it = |peer: &&Peer| peer.is_confirmed && peer.log_length > self.commit;
                let own = self.is_confirmed && self.disk.log_length > self.commit;
                let copies = self.peers.iter().filter(has_it).count() + usize::from(own);
                require(self.commit < self.log.len())?;
                require(copies >= QUORUM || !self.is_steady(self.commit))?;
                self.commit += 1;
                if own {
                    let commit = self.commit;
                    self.copy.iter_mut().for_each(|copy| copy.is_old |= copy.log_length < commit);
                }
            }
            Step::Peer(peer, step) => {
                self.peers[peer] = self.after(self.peers[peer], step, protocol)?
            }
        }
        self.count_vouchers(protocol);
        if self.incarnation == protocol.bounds.restarts {
            self.copy = None;
            self.peers.iter_mut().for_each(|peer| peer.on_copy = None);
        }
        for peer in &mut self.peers {
            // A stop whose receipt the member has nowhere is as good as forgotten.
            let shown = [peer.gathered, peer.on_disk, peer.on_copy];
            peer.attested.take_if(|(receipt, _)| !shown.contains(&Some(*receipt)));
        }
        self.peers.sort_unstable();
        Some(())
    }

    fn is_steady(&self, log_length: usize) -> bool {
        !self.log[..log_length].contains(&Entry::ChangesVoters)
    }

    fn outdate_copy(&mut self) {
        self.copy.iter_mut().for_each(|copy| copy.is_old = true);
    }

    fn restart(&mut self, on_copy: bool, protocol: Protocol) -> Option<()> {
        require(self.incarnation < protocol.bounds.restarts)?;
        if on_copy {
            (self.disk, self.runs_on_copy) = (self.copy?, true);
            self.peers.iter_mut().for_each(|peer| peer.on_disk = peer.on_copy);
        }
        (self.incarnation, self.is_confirmed) = (self.incarnation + 1, false);
        self.phase = Phase::Running;
        self.peers.iter_mut().for_each(|peer| (peer.gathered, peer.has_vouched) = (None, false));
        Some(())
    }

    fn count_vouchers(&mut self, protocol: Protocol) {
        let attesters = self.peers.iter().filter(|peer| peer.on_disk.is_some()).count();
        let most = if protocol.keeps(Rule::MostAttesters) { attesters / 2 + 1 } else { 1 };
        let least = if protocol.keeps(Rule::TwoAttesters) { 2 } else { 1 };
        self.is_confirmed |= self.vouchers() >= most.max(least);
    }

    fn after(&mut self, mut peer: Peer, step: PeerStep, protocol: Protocol) -> Option<Peer> {
        let forget_if = |rule, peer: &mut Peer| peer.attested.take_if(|_| protocol.keeps(rule));
        match step {
            PeerStep::TakeEntry => {
                match (*self.log.get(peer.log_length)?, &mut peer.attested) {
                    (Entry::ChangesVoters, _) => _ = forget_if(Rule::ForgetOnChange, &mut peer),
                    (Entry::Names(named), Some((receipt, successor)))
                        if named != receipt.stopped && protocol.keeps(Rule::NamedComesFirst) =>
                    {
                        let is_first = *successor.get_or_insert(named) == named;
                        peer.attested.take_if(|_| !is_first);
                    }
                    (Entry::Names(_), _) => {}
                }
                peer.log_length += 1;
            }
            PeerStep::Attester => {
                let stopped = self.announced?;
                require(peer.is_confirmed || !protocol.keeps(Rule::ConfirmedAttester))?;
                require(self.is_steady(peer.log_length) || !protocol.keeps(Rule::SteadyAttester))?;
                let is_heard = self.phase == Phase::Gathering;
                let is_late = !is_heard && protocol.keeps(Rule::FreshReceipt);
                let receipt = Receipt { stopped, is_late };
                peer.attested = Some((receipt, None));
                peer.gathered = is_heard.then_some(receipt);
            }
            PeerStep::Vouch => {
                require(self.phase == Phase::Running && !self.is_confirmed)?;
                let (receipt, successor) = peer.attested.as_mut()?;
                require(peer.on_disk == Some(*receipt))?;
                let first = match protocol.keeps(Rule::Once) {
                    true => *successor.get_or_insert(self.incarnation),
                    false => successor.unwrap_or(self.incarnation),
                };
                require(first == self.incarnation)?;
                peer.has_vouched = true;
            }
            PeerStep::RestartWithOldDisk => {
                require(self.peer_restarts < protocol.bounds.peer_restarts)?;
                self.peer_restarts += 1;
                (peer.is_confirmed, peer.log_length) = (false, 0);
                forget_if(Rule::ForgetOnRestart, &mut peer);
                // Were the stop kept on its disk, that might be from before it vouched.
                peer.attested.iter_mut().for_each(|(_, successor)| *successor = None);
            }
            PeerStep::Confirm => {
                require(!peer.is_confirmed && peer.log_length == self.log.len())?;
                peer.is_confirmed = true;
            }
        }
        Some(peer)
    }
}
