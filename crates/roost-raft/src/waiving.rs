//! Which shards a [`Waiver`] would let recover. Whether that is safe is for its caller to check.

use std::collections::{BTreeMap, BTreeSet};

use roost_types::cluster::{ClusterMap, Waiver};
use roost_types::ids::{NodeId, ShardId, Term};

use crate::{ShardRole, ShardStatus, Status, roster};

/// For the shards that must recover, and wait for none but these nodes. `None` if there is none.
pub fn waiver_for<'a>(
    map: &ClusterMap,
    without: &[NodeId],
    answers: impl Iterator<Item = (NodeId, &'a Status)>,
) -> Option<Waiver> {
    let answers: BTreeMap<_, _> = answers.filter(|(_, status)| status.fault.is_none()).collect();
    let mut views = BTreeMap::<ShardId, BTreeMap<NodeId, &ShardStatus>>::new();
    for (&node, status) in &answers {
        for view in status.shards.iter().filter(|it| map.is_live(it.shard)) {
            views.entry(view.shard).or_default().insert(node, view);
        }
    }

    let (mut latest_term, mut witnesses) = (Term::default(), BTreeMap::new());
    let mut shards = BTreeMap::new();
    for (shard, mut views) in views {
        let serves = views.values().any(|it| it.role == ShardRole::Leader && it.serving);
        let term = views.values().map(|it| it.term).fold(map.least_term(shard), Term::max);
        views.retain(|node, _| !without.contains(node));
        let end = |it: &ShardStatus| (it.last_term.unwrap_or_default(), it.last);
        let Some(best) = views.values().max_by_key(|it| (end(it), it.commit)) else { continue };

        let confirmed = Vec::from_iter(views.keys().copied().filter(|node| views[node].confirmed));
        let mut voters = BTreeSet::from_iter(best.electorate.iter().flatten().copied());
        voters.retain(|&node| !roster::is_lost(map, node));
        let (named, rest): (Vec<_>, Vec<_>) = voters.iter().partition(|it| without.contains(it));
        let must_recover = !serves && !best.is_quorum(&confirmed);
        if must_recover && !named.is_empty() && rest.iter().all(|it| answers.contains_key(it)) {
            latest_term = latest_term.max(term);
            // A candidate that has committed less than the best log may need earlier voters too.
            let present = rest.into_iter().chain(views.keys().copied());
            witnesses.extend(present.map(|node| (node, answers[&node].incarnation)));
            shards.insert(shard, end(best));
        }
    }
    let (first_term, without) = (latest_term.next_generation(), without.to_vec());
    (!shards.is_empty()).then_some(Waiver { first_term, without, witnesses, shards })
}
