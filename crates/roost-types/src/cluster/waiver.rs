//! An operator's leave for some shards to recover once without nodes that are away.
//!
//! Those nodes are not fenced, and may still run. So each of the shards leaps to a new
//! [generation](Term::generation) of terms, in which nothing from before counts until it is confirmed anew.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{ClusterMap, Landmarks, NodeState};
use crate::ids::{Incarnation, NodeId, ShardId, Term};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Waiver {
    /// It begins a later generation than any that the shards had.
    pub first_term: Term,
    pub without: Vec<NodeId>,
    /// The other voters, each with the [tag](Incarnation::tag) of the incarnation that was checked.
    pub witnesses: BTreeMap<NodeId, u64>,
    /// Each with the end of the best log that the witnesses had.
    pub shards: Landmarks,
}

impl Waiver {
    /// A later incarnation may have another disk, so it needs another waiver.
    pub fn has_witness(&self, node: NodeId, incarnation: Incarnation) -> bool {
        self.witnesses.get(&node) == Some(&incarnation.tag())
    }
}

impl ClusterMap {
    /// Like fences, waivers need no order and no agreement, and [landmarks](Self::raise_landmarks)
    /// must go with each.
    pub fn add_waiver(&mut self, waiver: Waiver) {
        self.version += u64::from(self.waivers.insert(waiver));
    }

    /// The earliest generation first.
    pub fn waivers(&self) -> impl DoubleEndedIterator<Item = &Waiver> {
        self.waivers.iter()
    }

    /// Rises with each waiver and each fence, after either of which a shard may lack writes that it had.
    pub fn recoveries(&self) -> u64 {
        let fenced = self.nodes.iter().filter(|node| node.state == NodeState::Gone);
        (self.waivers.len() + fenced.count()) as u64
    }

    pub fn waivers_of(&self, shard: ShardId) -> impl DoubleEndedIterator<Item = &Waiver> {
        self.waivers().filter(move |waiver| waiver.shards.contains_key(&shard))
    }

    /// No member stays in an earlier term, whatever its disk says.
    pub fn least_term(&self, shard: ShardId) -> Term {
        self.waivers_of(shard).next_back().map_or(Term::default(), |waiver| waiver.first_term)
    }
}
