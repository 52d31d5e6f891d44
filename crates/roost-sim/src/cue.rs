//! A *cue* is a moment at which to inject a fault. Each lasts a millisecond or so, and a random
//! time would hardly ever hit it.

use roost_core::cluster::MEMBERS;
use roost_core::ids::NodeId;

use crate::Sim;

#[derive(Clone, Copy, Debug)]
pub enum Cue {
    /// A turn has written, and its entry is on its way to the disks.
    Write,
    /// A node has asked for votes.
    Candidacy,
    /// A node has won an election, and its first entry is on its way.
    Election,
    /// An object has been born or has left its shard.
    Move,
    /// A shard has taken on a sixth member, to replace another.
    Replacement,
}

impl Cue {
    /// Those that occur in any run, with no fault to cause them.
    pub const COMMON: [Self; 4] = [Self::Write, Self::Candidacy, Self::Election, Self::Move];

    /// A number that rises when the moment comes to a node.
    pub fn level(self, sim: &Sim, id: NodeId) -> u64 {
        let Some(node) = sim.core(id) else { return 0 };
        let (counters, shards) = (&node.context().counters, node.shards());
        let stands = |shard: &_| shards.leader_hint(*shard) == Some(id) && !shards.leads(*shard);
        match self {
            Self::Write => counters.writes,
            Self::Candidacy => sim.map.shard_ids().filter(stands).count() as u64,
            Self::Election => counters.elections,
            Self::Move => counters.births + counters.reservations + counters.moves,
            Self::Replacement => {
                let led = sim.statuses(id).into_iter().filter(|status| status.leader == Some(id));
                led.filter(|status| status.members.len() > MEMBERS).map(|it| it.last.0).sum()
            }
        }
    }

    /// A condition for [`Sim::run_until`], which holds just after the step that brings the moment.
    pub fn comes(self, sim: &Sim) -> impl FnMut(&Sim) -> bool + use<> {
        let mut levels: Vec<_> = sim.nodes().map(|id| self.level(sim, id)).collect();
        move |sim| {
            let (id, level) = (sim.last_stepped(), self.level(sim, sim.last_stepped()));
            level > std::mem::replace(&mut levels[id.0 as usize], level)
        }
    }
}
