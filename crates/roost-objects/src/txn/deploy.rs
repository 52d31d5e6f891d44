//! Keeps an object from going back to the code of an earlier deploy.
//!
//! A shard has one row with the latest deploy that it has used. A leader raises that before any turn
//! under a later deploy, and the turn's answer waits for it to commit. A channel tells the number
//! ahead of any other record, so it reaches a shard before an object or a message does. A leader whose
//! node has yet to load that deploy runs no deployed class.

use bytes::Bytes;
use roost_api::runtime::DeployNumber;
use roost_raft::Leader;
use roost_types::bugs::Bug;
use roost_types::ids::{LogIndex, ShardId};

use super::Txn;
use crate::rows::{DEPLOYS, RowsExt, row};

/// A leader's view of the deploys. What an instance knows of its class is good while this is the same.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Deploys {
    /// As stored. Never below the node's own.
    used: DeployNumber,
    /// The entry that stored it, unless an earlier leader did.
    used_from: LogIndex,
    /// Of this node's classes, as of the leader's last look.
    pub revision: u64,
}

impl Deploys {
    pub(super) fn load(log: &Leader<'_>) -> Self {
        Self { used: log.space(&DEPLOYS).read(b"").unwrap_or_default(), ..Self::default() }
    }

    pub fn allows(self, deploy: DeployNumber) -> bool {
        deploy >= self.used || Bug::UnheededDeploy.is_planted()
    }

    /// No answer of a deployed class may leave before this has committed.
    pub fn used_from(self) -> LogIndex {
        if Bug::UncommittedDeploy.is_planted() { LogIndex(0) } else { self.used_from }
    }
}

impl Txn<'_> {
    pub fn deploys(&self) -> Deploys {
        self.state.deploys
    }

    /// Takes up the deploy that the node has loaded. Returns whether it is new to this leader.
    pub fn review_deploy(&mut self) -> bool {
        let revision = self.cx.classes.revision();
        self.raise_deploy(self.cx.classes.latest_deploy());
        std::mem::replace(&mut self.state.deploys.revision, revision) != revision
    }

    pub fn raise_deploy(&mut self, deploy: DeployNumber) {
        if deploy > self.state.deploys.used {
            let used_from = self.put(&DEPLOYS, Bytes::new(), &deploy);
            self.state.deploys = Deploys { used: deploy, used_from, ..self.state.deploys };
        }
        self.cx.known_deploy.raise(self.state.deploys.used);
    }

    /// The deploy that `peer` has yet to hear of. The caller must tell it in the same entry.
    pub fn take_untold_deploy(&mut self, peer: ShardId) -> Option<DeployNumber> {
        let used = self.state.deploys.used;
        if used == DeployNumber::NONE || Bug::UntoldDeploy.is_planted() {
            return None;
        }
        let told = row(&[&peer.0.to_be_bytes()]);
        (self.read(&DEPLOYS, &told) < Some(used)).then(|| {
            self.put(&DEPLOYS, told, &used);
            used
        })
    }
}
