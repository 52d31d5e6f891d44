//! A command that cannot vouch for its result fails, until `--accept` names the doubt.
//!
//! A command raises its doubts as it finds them, and settles them before each step that it cannot take
//! back. So one run names them all, and has changed nothing. `main` settles whatever is left.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fmt::{self, Display};

use anyhow::{Result, bail};
use clap::ValueEnum;
use roost_core::cluster::MEMBERS;
use roost_core::ids::NodeId;

use crate::output::printable;

/// Scripts hold these names. `docs/reference/commands.md` lists them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Doubt {
    /// An id's data may stay where `roost backup erase` does not reach
    KeptCopies,
    /// An export's release may be later than its data
    LaterRelease,
    /// A partial export would leave out a shard because files of the backup are missing
    MissingFiles,
    /// The backup's store may lack writes that were acknowledged
    MissingWrites,
    /// Files outside a confinement may keep what the object had before it
    OldBytes,
    /// Two sign-in services of a tenant may give two people one name
    SharedNames,
    /// Some nodes have not answered, so they may not have tried a store or heard of an order
    SilentNodes,
    /// The objects are not all of one moment
    TornCut,
    /// Imported objects may expire earlier than they would have
    UnknownExpiry,
    /// The result may show ids that `roost backup erase` has erased
    UnreadErasures,
    /// The feed's lines go to a pipe, whose reader may stop before it has stored them
    UnstoredLines,
    /// A restored app has effects and no `after_restore`, or `roost each` may call some objects again
    Repeats,
    /// A restored or exported tenant lacks some of its file
    UnfinishedImport,
    /// An `after_restore` that an earlier `roost resume` began is still at work
    UnfinishedHook,
    /// A file has work that a block has kept, and not the block
    BlockedWork,
    /// An import would delete objects that have schedules, and data or work
    ScheduledObjects,
    /// A restored tenant had a continuous backup, and has none
    NoBackup,
    /// A restored tenant had a release, and has none
    NoRelease,
    /// A restored tenant lacks keys or key sets that it had
    MissingKeys,
    /// A restored tenant lacks secrets that it had
    MissingSecrets,
    /// A restored tenant lacks settings or quotas that it had
    MissingSettings,
    /// An export does not say all that its tenant had besides objects
    UnknownSetup,
}

impl Display for Doubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.to_possible_value().expect("each doubt has a name").get_name())
    }
}

#[derive(clap::Args)]
pub struct Doubts {
    /// Go on past this doubt. A command that has one fails, and gives its name
    #[arg(long = "accept", value_name = "DOUBT", value_delimiter = ',')]
    #[arg(global = true, hide_possible_values = true, display_order = usize::MAX)]
    accepted: Vec<Doubt>,
    /// Each with its reason.
    #[arg(skip)]
    unsettled: RefCell<BTreeSet<(Doubt, String)>>,
}

impl Doubts {
    /// The reason says what may be wrong with the result, and why, with no full stop.
    pub fn raise(&self, doubt: Doubt, reason: impl Display) {
        self.unsettled.borrow_mut().insert((doubt, printable(&reason.to_string())));
    }

    /// For an order that is in force only at the nodes which have heard it. Less than a quorum can serve
    /// nothing until they meet a node that has, and that one tells them.
    pub fn raise_if_a_quorum(&self, unaware: &[NodeId], reason: impl Display) {
        match unaware.len() {
            0 => {}
            count if count <= MEMBERS / 2 => eprintln!("Note: {reason}."),
            _ => self.raise(Doubt::SilentNodes, reason),
        }
    }

    /// Fails unless every doubt so far has been accepted.
    pub fn settle(&self) -> Result<()> {
        let (accepted, open): (Vec<_>, Vec<_>) =
            self.unsettled.take().into_iter().partition(|it| self.accepted.contains(&it.0));
        if open.is_empty() {
            accepted.iter().for_each(|(doubt, reason)| eprintln!("Accepted {doubt}: {reason}."));
            return Ok(());
        }
        let reasons =
            String::from_iter(open.iter().map(|(doubt, why)| format!("  {doubt}: {why}.\n")));
        let mut names = Vec::from_iter(open.iter().map(|(doubt, _)| doubt.to_string()));
        names.dedup();
        bail!(
            "this command cannot vouch for its result.\n{reasons}To go on anyway, add `--accept {}`",
            names.join(",")
        )
    }
}
