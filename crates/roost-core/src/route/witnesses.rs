//! Whose replicas to ask about a cold object, when its registrar is distant or does not answer.

use super::post::Post;
use crate::cluster::{ClusterMap, MEMBERS, Slot};
use crate::context::Context;
use crate::ids::{NodeId, ObjectKey, ShardId, SiteId};

const MAX_SITES: usize = 5;
/// One may have been lost together with the leader.
const FOLLOWERS_ASKED: usize = 2;

#[derive(Default)]
pub(super) struct Witnesses {
    /// As of `map_version`.
    sites: Vec<SiteId>,
    map_version: u64,
}

impl Witnesses {
    /// Those who know the object if it is nearby. Nobody, if the registrar is as quick to ask.
    pub fn nearby(
        &mut self,
        cx: &Context,
        post: &mut Post,
        object: &ObjectKey,
        registrar: ShardId,
    ) -> Vec<NodeId> {
        // An id that names its site is most likely in that very shard, which no witness changes.
        let is_stuck = |post: &mut Post| {
            Slot::of(object).is_plain() && !post.is_responsive(cx, cx.map.shard(registrar).anchor)
        };
        if cx.map.is_nearby(cx.site(), cx.map.shard_site(registrar)) && !is_stuck(post) {
            return Vec::new();
        }
        if self.map_version != cx.map.version {
            *self = Self { sites: covering_sites(&cx.map, cx.site()), map_version: cx.map.version };
        }
        let nodes = self.sites.iter().filter_map(|&site| cx.map.lane_node(site, object));
        // The nearest counterpart of a dead witness has most of the same replicas.
        let stand_in =
            |witness| cx.map.candidates(witness).find(|&node| post.is_responsive(cx, node));
        nodes.filter_map(stand_in).filter(|&node| node != cx.me).collect()
    }

    /// Those who have a copy of the registrar's entries. Nobody, if the id names its site: then the
    /// object is most likely in that very shard, and all of them would ask in vain.
    pub fn of_registrar(cx: &Context, object: &ObjectKey, registrar: ShardId) -> Vec<NodeId> {
        if !Slot::of(object).is_plain() {
            return Vec::new();
        }
        let followers = cx.map.candidates(cx.map.shard(registrar).anchor).skip(1);
        followers.take(FOLLOWERS_ASKED).filter(|&node| node != cx.me).collect()
    }
}

/// `home` and a few more sites, which together hold a replica of the shards near `home`.
fn covering_sites(map: &ClusterMap, home: SiteId) -> Vec<SiteId> {
    let holds = |witness: SiteId, site: SiteId| {
        witness == site || map.site(site).nearest.iter().take(MEMBERS - 1).any(|&s| s == witness)
    };
    let mut near = map.site(home).nearest.clone();
    near.retain(|&site| map.writes_locally(home, site));
    let (mut witnesses, mut unseen) = (vec![home], near.clone());
    unseen.retain(|&site| !holds(home, site));
    while witnesses.len() < MAX_SITES {
        let sees =
            |witness: &&SiteId| unseen.iter().filter(|&&site| holds(**witness, site)).count();
        // Of equals, the last is taken, so the nearest goes last.
        let Some(&best) = near.iter().rev().filter(|it| sees(it) > 0).max_by_key(sees) else {
            break;
        };
        unseen.retain(|&site| !holds(best, site));
        witnesses.push(best);
    }
    witnesses
}
