//! Shards that have recovered, and wait for answers to their audits.

use std::collections::BTreeSet;

use roost_config::ClusterConfig;
use roost_core::cluster::{MEMBERS, Waiver};
use roost_core::ids::ShardId;

use super::survey::{ShardView, Survey};
use crate::remote::Remote;

pub const RISK: &str = "If three nodes of a shard were restored from copies, it may then serve objects \
                    that have left it, beside their true owners";

/// Each waiting shard, with each shard that it waits for.
pub fn waits(survey: &Survey) -> BTreeSet<(ShardId, ShardId)> {
    let all = survey.shards.iter();
    all.flat_map(|(&shard, view)| view.awaited_shards().iter().map(move |&it| (shard, it)))
        .collect()
}

pub fn advice(remote: &Remote, survey: &Survey) -> Option<String> {
    let map = &remote.config.map;
    let awaited = waits(survey).into_iter().map(|it| it.1).filter(|&it| map.has_shard(it));
    let anchors = BTreeSet::from_iter(awaited.map(|it| map.shard(it).anchor));
    (!anchors.is_empty()).then(|| {
        format!(
            "Shards that have recovered wait to compare their records with the shards of {}. If \
             those cannot be made to serve, run `roost recover --without-audit`. {RISK}.",
            remote.names(&anchors)
        )
    })
}

/// Whether one old disk could take a shard back unnoticed: the waiver leaves it three voters, and so
/// many nodes are silent that they may hold every other trace.
pub fn leaves_no_slack(config: &ClusterConfig, survey: &Survey, waiver: &Waiver) -> bool {
    let absent = |view: &ShardView| {
        view.voters().iter().filter(|it| !waiver.witnesses.contains_key(it)).count()
    };
    let mut views = waiver.shards.keys().filter_map(|it| survey.shards.get(it));
    let silent = config.nodes().count().saturating_sub(survey.answers().count());
    silent > MEMBERS / 2 && views.any(|it| absent(it) >= MEMBERS / 2)
}
