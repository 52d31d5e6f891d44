//! What one of the [keeper](super::keeper)'s jobs knows of the shards that its node leads.
//!
//! A job may read rows later than it was made. They are then at least as new as its proofs say. But if
//! the node has ceased to lead meanwhile, they may be part of a copy that is being installed. So the node
//! sends nothing from a job whose lead has not [lasted](ShardLead::lasts).

use roost_raft::Shards;
use roost_storage::Storage;
use roost_types::Context;
use roost_types::ids::{ShardId, Term};
use roost_types::time::Instant;

use super::freshness::own_proof;

pub struct ShardLeads {
    storage: Storage,
    pub leads: Vec<ShardLead>,
}

#[derive(Clone, Copy)]
pub struct ShardLead {
    pub shard: ShardId,
    term: Term,
    fresh_until: Instant,
}

impl ShardLead {
    pub fn lasts(&self, shards: &Shards) -> bool {
        led_in(shards, self.shard) == Some(self.term)
    }
}

/// A leader serves only once it has committed an entry of its own term.
fn led_in(shards: &Shards, shard: ShardId) -> Option<Term> {
    shards.leads(shard).then(|| shards.applied_term(shard))?
}

impl ShardLeads {
    pub fn of(cx: &Context, shards: &Shards) -> Self {
        let lead = |shard| {
            let term = led_in(shards, shard)?;
            Some(ShardLead { shard, term, fresh_until: own_proof(cx, shards, shard) })
        };
        let leads = shards.readable().filter_map(lead).collect();
        Self { storage: shards.storage().clone(), leads }
    }

    pub fn storage(&self) -> &Storage {
        &self.storage
    }

    pub fn leads(&self, shard: ShardId) -> bool {
        self.find(shard).is_some()
    }

    pub fn term(&self, shard: ShardId) -> Option<Term> {
        Some(self.find(shard)?.term)
    }

    /// Until when the shard's committed rows may be served.
    pub fn fresh_until(&self, shard: ShardId) -> Instant {
        self.find(shard).map_or(Instant::default(), |lead| lead.fresh_until)
    }

    fn find(&self, shard: ShardId) -> Option<&ShardLead> {
        self.leads.iter().find(|lead| lead.shard == shard)
    }
}
