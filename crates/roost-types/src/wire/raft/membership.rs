//! Who belongs to a shard, and what makes a quorum of them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::cluster::MEMBERS;
use crate::ids::{Incarnation, NodeId};

pub const QUORUM: usize = MEMBERS / 2 + 1;

pub type Incarnations = BTreeMap<NodeId, Incarnation>;

/// Takes effect as soon as it is in a log, committed or not, except for `incarnations`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// Five nodes in five sites.
    pub voters: Vec<NodeId>,
    /// While a voter is being replaced: the five from before, whose quorum is needed too.
    pub former_voters: Vec<NodeId>,
    /// Gets the log, and will replace a voter once it has caught up.
    pub learner: Option<NodeId>,
    /// A member is confirmed once it has synced a committed entry that names its incarnation.
    pub incarnations: Incarnations,
}

impl Membership {
    pub fn of(voters: &[NodeId]) -> Self {
        Self { voters: voters.to_vec(), ..Self::default() }
    }

    pub fn is_joint(&self) -> bool {
        !self.former_voters.is_empty()
    }

    /// The sets of voters that each need a quorum.
    pub fn sides(&self) -> impl Iterator<Item = &[NodeId]> {
        std::iter::once(&self.voters[..]).chain(self.is_joint().then_some(&self.former_voters[..]))
    }

    /// Every member, once.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        let leaving = self.former_voters.iter().filter(|node| !self.voters.contains(node));
        let learner = self.learner.filter(|node| !self.former_voters.contains(node));
        self.voters.iter().chain(leaving).copied().chain(learner)
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.nodes().any(|member| member == node)
    }

    pub fn is_voter(&self, node: NodeId) -> bool {
        self.sides().any(|side| side.contains(&node))
    }

    /// The highest value that `count` voters of each side have reached.
    pub fn reached_by<T: Copy + Default + Ord>(
        &self,
        count: usize,
        value_of: impl Fn(NodeId) -> T,
    ) -> T {
        let reached = self.sides().map(|side| {
            let mut values = [T::default(); MEMBERS];
            values.iter_mut().zip(side).for_each(|(value, &node)| *value = value_of(node));
            values.sort_unstable();
            values[MEMBERS - count]
        });
        reached.min().unwrap_or_default()
    }

    pub fn has_quorum(&self, agrees: impl Fn(NodeId) -> bool) -> bool {
        let count = |side: &[NodeId]| side.iter().take(MEMBERS).filter(|&&it| agrees(it)).count();
        self.sides().all(|side| count(side) >= QUORUM)
    }

    pub fn with_learner(&self, learner: Option<NodeId>) -> Self {
        Self { learner, ..self.clone() }.without_strangers()
    }

    /// The joint membership in which the learner takes the place of `outgoing`.
    pub fn promoting_learner(&self, outgoing: NodeId) -> Self {
        let kept = self.voters.iter().copied().filter(|&voter| voter != outgoing);
        let voters: Vec<_> = kept.chain(self.learner).collect();
        assert_eq!(voters.len(), MEMBERS, "{outgoing} cannot be replaced in {self:?}");
        Self { voters, former_voters: self.voters.clone(), learner: None, ..self.clone() }
    }

    pub fn leaving_joint(&self) -> Self {
        Self { former_voters: Vec::new(), ..self.clone() }.without_strangers()
    }

    fn without_strangers(mut self) -> Self {
        let members: Vec<_> = self.nodes().collect();
        self.incarnations.retain(|node, _| members.contains(node));
        self
    }
}
