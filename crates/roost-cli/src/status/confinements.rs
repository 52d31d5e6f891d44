//! Finds the confined objects that keep a shard from replacing a member.
//!
//! A shard takes a new member only in a site that all its objects allow. So two objects that each
//! have a spare site can leave it none.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use roost_client::Method;
use roost_core::cluster::NodeState;
use roost_core::ids::{NodeId, ShardId, SiteId};
use roost_node::admin::confinements::{Confinement, MAX_NAMED, Page, Query};

use super::Survey;
use super::survey::ShardView;
use crate::output::printable;
use crate::remote::Remote;

const PATH: &str = "/v1/admin/confinements";
const SHARDS_AT_ONCE: usize = 32;
/// After this long, objects that have not been found are only counted.
const SEARCH_LIMIT: Duration = Duration::from_secs(10);

/// Names the objects, and says what to do, if confinements keep shards from replacing the members
/// that are `out`. A shard whose leader does not say is passed over.
pub async fn confinements_in_the_way(
    remote: &Remote,
    survey: &Survey,
    out: &[NodeId],
) -> Option<String> {
    let (config, map) = (&remote.config, &remote.config.map);
    let stays = |node: &NodeId| map.node(*node).state == NodeState::Active && !out.contains(node);
    let usable = config.nodes().filter(stays).map(|node| map.node(node).site).collect();
    let search = Search { remote, out, usable, deadline: Instant::now() + SEARCH_LIMIT };
    let shards = stream::iter(&survey.shards).map(|(&shard, view)| search.in_shard(shard, view));
    let found: Vec<_> = shards.buffered(SHARDS_AT_ONCE).collect().await;

    let mut by_sites: BTreeMap<_, (usize, Vec<_>)> = BTreeMap::new();
    for Confinement { sites, count, names } in found.into_iter().flatten().flatten() {
        let all = by_sites.entry(sites).or_default();
        all.0 += count;
        all.1.extend(names.iter().map(|name| printable(&name.to_string())));
    }
    let line = |(sites, (count, mut names)): (Vec<SiteId>, (usize, Vec<_>))| {
        let known = sites.iter().filter_map(|site| map.sites.get(usize::from(site.0)));
        let sites: Vec<_> = known.map(|site| site.name.as_str()).collect();
        names.truncate(MAX_NAMED);
        if count > names.len() {
            names.push(format!("({count} in all)"));
        }
        format!("  Confined to {}: {}\n", sites.join(","), names.join(" "))
    };
    let lines: String = by_sites.into_iter().map(line).collect();
    (!lines.is_empty()).then(|| {
        format!(
            "Some shards cannot replace a member, since no spare site is allowed by all their \
             objects.\n{lines}Give these a spare site in common with `roost move CLASS ID --confine`, \
             or add a node to the member's site."
        )
    })
}

struct Search<'a> {
    remote: &'a Remote,
    out: &'a [NodeId],
    /// The sites with a node that stays.
    usable: BTreeSet<SiteId>,
    deadline: Instant,
}

impl Search<'_> {
    async fn in_shard(&self, shard: ShardId, view: &ShardView) -> Option<Vec<Confinement>> {
        let map = &self.remote.config.map;
        let known = view.voters().iter().filter(|&&node| map.has_node(node));
        let sites: BTreeSet<_> = known.map(|&node| map.node(node).site).collect();
        // A member whose site has another node is replaced by that one.
        let needed = sites.difference(&self.usable).count();
        let spares: Vec<_> = self.usable.difference(&sites).collect();
        let is_out = |node: &NodeId| self.out.contains(node) && map.has_node(*node);
        let mut going = view.voters().iter().filter(|node| is_out(node));
        if going.all(|&node| self.usable.contains(&map.node(node).site)) || spares.is_empty() {
            return None;
        }
        let leader = view.leader?;
        let ask = async |with_names, after| {
            let query = Query { shard, with_names, after };
            let page = self.remote.call::<Page>(leader, Method::POST, PATH, &query);
            page.await.ok()
        };
        let allowed_by = |all: &[Confinement]| {
            spares.iter().filter(|site| all.iter().all(|it| it.sites.contains(site))).count()
        };
        let mut culprits = ask(false, None).await?.confinements;
        if allowed_by(&culprits) >= needed.min(spares.len()) {
            return None;
        }
        culprits.retain(|it| allowed_by(std::slice::from_ref(it)) < spares.len());

        let mut after = None;
        let lacks_names = |it: &Confinement| it.names.len() < it.count.min(MAX_NAMED);
        while culprits.iter().any(lacks_names) && Instant::now() < self.deadline {
            let Some(page) = ask(true, after).await else { break };
            for Confinement { sites, names, .. } in page.confinements {
                if let Some(culprit) = culprits.iter_mut().find(|it| it.sites == sites) {
                    culprit.names.extend(names);
                }
            }
            let Some(next) = page.next else { break };
            after = Some(next);
        }
        Some(culprits)
    }
}
