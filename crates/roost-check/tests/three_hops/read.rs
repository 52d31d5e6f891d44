//! One owner read, which the gateway holds until a quorum has said that its leader still led.
//!
//! No clock and no lease plays a part, so any node may be paused for any time. The read's turn comes
//! at the moment that its client asks, which gives it the most to see. Reports reach the gateway at
//! once, and the members give them unasked.

use crate::Rule;
use crate::shard::{FOUNDERS, Node, Nodes, QUORUM, SUCCESSORS, Term, members};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Read {
    pub term: Term,
    /// It misses a write whose client had its answer before the read was made.
    pub is_stale: bool,
    /// None until the leader has sent it to the gateway.
    pub voters: Nodes,
    /// The gateway has answered its client.
    pub is_answered: bool,
}

impl Read {
    pub fn begin(term: Term, is_stale: bool, nodes: &mut [Node], broken: Option<Rule>) -> Self {
        if broken == Some(Rule::PresentAfterTheRead) && term == 1 {
            // Every founder has been present in the first term.
            members(FOUNDERS).for_each(|id| nodes[id].was_present = true);
        }
        Self { term, is_stale, voters: 0, is_answered: false }
    }

    /// The members say that they are present, and the gateway's gate counts them.
    pub fn hear(&mut self, nodes: &mut [Node], broken: Option<Rule>) {
        let unless = |rule| broken == Some(rule);
        for node in nodes.iter_mut() {
            node.was_present |= (node.confirmed || unless(Rule::Confirmed))
                && (node.term == self.term || unless(Rule::SameTerm));
        }
        let voters = if unless(Rule::Voters) { FOUNDERS | SUCCESSORS } else { self.voters };
        let needed = if unless(Rule::Three) { QUORUM - 1 } else { QUORUM };
        let present = members(voters).filter(|&id| nodes[id].was_present).count() as u32;
        self.is_answered |= self.voters != 0 && present >= needed;
    }
}
