//! Lends each replica that serves as a leader to a *runner*, which may have a thread of its own.
//!
//! The node posts a runner the messages for its shards, and gets back what they want sent, with a
//! [`LeaderSummary`] of each. Either may be late, as a message on the network may. All that a leader
//! says leaves through the node, after the summary that came with it. So the summary that the node
//! holds is true of everything that another node can have seen.
//!
//! A replica is always in the node's table or in a runner's, and never in the post. So for the rare
//! things that concern all replicas at once, such as a checkpoint or a stop, the node locks the
//! runners' tables and gathers them. It never waits for a runner that is held up, and tries again later.

mod acks;
mod led;
mod post;
mod summary;

use std::sync::{Arc, mpsc};

use parking_lot::Mutex;
use roost_types::ids::Term;
use roost_types::time::Instant;

pub use self::acks::AckTally;
pub use self::led::LedShards;
pub use self::post::{RaftMail, RaftParcel, RaftReport, RunnerId};
pub use self::summary::LeaderSummary;
use crate::replica::Replica;
use crate::replication::DueTimers;

pub struct Loan {
    pub runner: RunnerId,
    pub term: Term,
    pub summary: LeaderSummary,
    pub acks: AckTally,
    /// The node no longer counts as the leader, and takes the replica back as soon as it can.
    pub recalled_because: Option<&'static str>,
}

impl Loan {
    /// `None` once it has been recalled.
    pub fn leading(&self) -> Option<&LeaderSummary> {
        self.recalled_because.is_none().then_some(&self.summary)
    }
}

/// A runner, as the node sees it.
pub struct Borrower {
    pub shards: Arc<Mutex<LedShards>>,
    pub lends: mpsc::Sender<Replica>,
    pub mail: Vec<RaftMail>,
    pub due: DueTimers,
    /// It should get a parcel, even an empty one.
    pub is_wanted: bool,
    /// When it gets one at the latest, if its mail has acks that were not worth a step.
    pub acks_due: Option<Instant>,
}

impl Borrower {
    pub fn post(&mut self, mail: RaftMail) {
        self.mail.push(mail);
        self.is_wanted = true;
    }
}
