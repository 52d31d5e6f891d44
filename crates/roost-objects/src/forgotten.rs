//! Tells an operator's command whether shards that recover from some logs would forget a record.
//!
//! Their [audit](crate::channel) would then stop them for good. Until they recover, an absent member
//! can still make them whole, so the command refuses.

use std::collections::BTreeMap;

use roost_raft::Shards;
use roost_types::Context;
use roost_types::ids::ShardId;
use serde::{Deserialize, Serialize};

use crate::Owners;
use crate::channel::{CountsByPeer, committed_counts, logged_counts};

/// What one node holds of the channels of the shards that must recover.
#[derive(Default, Serialize, Deserialize)]
pub struct ChannelReport {
    /// For each of its shards, what that has committed of its channels with those.
    remembered: BTreeMap<ShardId, CountsByPeer>,
    /// For each of those of which it is a member, all that its log has.
    logged: BTreeMap<ShardId, CountsByPeer>,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "shard {shard} would forget births, moves or messages that shard {witness} remembers, and could \
     never recover: the disks that are left are old. Bring back a member whose disk is current"
)]
pub struct ForgottenRecord {
    shard: ShardId,
    witness: ShardId,
}

impl ChannelReport {
    pub fn of(cx: &Context, shards: &Shards, recovering: &[ShardId]) -> Self {
        let mut report = Self::default();
        for shard in shards.status(cx).shards.iter().map(|it| it.shard) {
            let mut counts = committed_counts(&shards.storage().shard_view(shard));
            counts.retain(|peer, _| recovering.contains(peer));
            report.remembered.insert(shard, counts);
            if recovering.contains(&shard) {
                report.logged.insert(shard, logged_counts(shards, shard));
            }
        }
        report
    }

    /// A leader knows of acknowledgements for some seconds before its rows do.
    pub fn add_acknowledgements(&mut self, owners: &Owners) {
        for (shard, state) in owners.states() {
            for (&peer, counts) in self.remembered.get_mut(&shard).into_iter().flatten() {
                let acknowledged = state.channels.acknowledged_in_this_term(peer);
                counts.acknowledged = counts.acknowledged.max(acknowledged);
            }
        }
    }

    /// `remaining` are from the nodes that the shards would recover from. They must be no older than
    /// `all`, or a shard that has resumed meanwhile would seem to have forgotten its new records.
    pub fn check(all: &[Self], remaining: &[Self]) -> Result<(), ForgottenRecord> {
        let mut logs = BTreeMap::<_, Vec<_>>::new();
        for (shard, log) in remaining.iter().flat_map(|it| &it.logged) {
            logs.entry(shard).or_default().push(log);
        }
        for (&witness, channels) in all.iter().flat_map(|it| &it.remembered) {
            for (&shard, &theirs) in channels {
                let lacks = |log: &&CountsByPeer| {
                    log.get(&witness).copied().unwrap_or_default().lack_some_of(theirs)
                };
                if logs.get(&shard).is_some_and(|logs| logs.iter().all(lacks)) {
                    return Err(ForgottenRecord { shard, witness });
                }
            }
        }
        Ok(())
    }
}
