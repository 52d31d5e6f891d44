//! Wide shards, which no one metro's loss can stop. They are the registrars of the ids that name no
//! site, and hold Roost's own objects. Every other object leaves them, since they commit slowly.
//!
//! A cluster gets the first as it is founded, or else as soon as it has three metros. Their number
//! doubles whenever it has four nodes for each. Later ones are added empty, and each takes over its
//! slots when it has been enlisted.

use std::time::Duration;

use super::{ClusterMap, MEMBERS, MembershipError, ShardInfo, Slot};
use crate::ids::{NodeId, ObjectKey, ShardId, SiteId};

/// Sites count as one metro if their link is this quick, or one of about 150 km would be as long.
const METRO_RTT: Duration = Duration::from_millis(4);
const METRO_ESTIMATE_MS: f64 = 3.0;

/// The most members that a shard can lose at once.
const MOST_IN_A_METRO: usize = MEMBERS / 2;

/// Each then has four groups of slots or more, so their loads are about even.
const MAX_WIDE_SHARDS: usize = 256;

/// With so many nodes for each they double, which leaves one for two nodes, as in a new cluster.
const NODES_TO_DOUBLE: usize = 4;

impl ClusterMap {
    pub fn wide_shards(&self) -> &[ShardId] {
        &self.wide_shards
    }

    pub fn is_wide(&self, shard: ShardId) -> bool {
        self.wide_shards.first().is_some_and(|&first| first <= shard)
            && self.wide_shards.binary_search(&shard).is_ok()
    }

    /// The round trip to its farthest founder, which a commit needs while a metro is down. Zero for
    /// any other shard.
    pub fn longest_wide_commit(&self, shard: ShardId) -> Duration {
        let founders = self.is_wide(shard).then(|| &self.shard(shard).founders);
        let round_trip = |&node| self.rtt(self.shard_site(shard), self.node(node).site);
        founders.into_iter().flatten().map(round_trip).max().unwrap_or_default()
    }

    /// Whether the object belongs in its registrar, whoever uses it.
    pub fn keeps_wide(&self, object: &ObjectKey) -> bool {
        object.is_roosts_own() && self.is_wide(self.registrar(Slot::of(object)))
    }

    /// How many wide shards have slots to take over from the others. It only rises.
    pub fn late_wide_registrars(&self) -> usize {
        self.wide_shards.iter().filter(|&&shard| self.shard(shard).was_enlisted).count()
    }

    /// For a slot that is named after no site.
    pub(super) fn wide_registrar(&self, slot: Slot) -> Option<ShardId> {
        self.wide_registrars(slot).find(|&shard| !self.awaits_enlistment(shard))
    }

    /// The slot's shard among all of them, then among their first half, and so on to the first ones.
    /// So a doubling moves half of each shard's slots to one new shard, and no others.
    pub(super) fn wide_registrars(&self, slot: Slot) -> impl DoubleEndedIterator<Item = ShardId> {
        let counts = self.wide_counts().filter(|&count| count > 0);
        counts.map(move |count| self.wide_shards[(slot.group % count as u64) as usize])
    }

    fn wide_counts(&self) -> impl DoubleEndedIterator<Item = usize> {
        (0..=self.wide_doublings).map(|doublings| self.wide_shards.len() >> doublings)
    }

    /// Whether it came with the last that were added, so that no other has taken slots from it.
    pub fn is_newest_wide(&self, shard: ShardId) -> bool {
        let earlier = self.wide_counts().nth(1).unwrap_or(0);
        self.wide_shards[earlier..].binary_search(&shard).is_ok()
    }

    /// Whether it has held its slots since the cluster began.
    pub(super) fn is_founding_wide_shard(&self, shard: ShardId) -> bool {
        let first_later = self.wide_shards.get(self.wide_shards.len() >> self.wide_doublings);
        self.was_founded_wide && first_later.is_none_or(|&later| shard < later)
    }

    /// The plain slots that the shard may hold without a row of theirs, and that are due to another.
    pub fn plain_slots_to_hand_on(&self, shard: ShardId) -> Vec<Slot> {
        let Ok(position) = self.wide_shards.binary_search(&shard) else {
            return self.plain_slots_founded_in(shard);
        };
        let count_then = self.wide_counts().rfind(|&count| position < count);
        let slots = count_then.into_iter().flat_map(|count| Slot::plain(position, count));
        slots.filter(|&slot| self.wide_registrar(slot) != Some(shard)).collect()
    }

    pub fn share_a_metro(&self, one: SiteId, other: SiteId) -> bool {
        self.rtt(one, other) <= METRO_RTT
            || self.site(one).place().estimate_rtt_ms(&self.site(other).place())
                <= METRO_ESTIMATE_MS
    }

    /// What `member_in` finds in each of the five nearest sites where it finds any. A wide shard
    /// passes over a metro of which it has two, unless too few sites are left.
    pub fn choose_members<T>(
        &self,
        shard: ShardId,
        mut member_in: impl FnMut(SiteId) -> Option<T>,
    ) -> Vec<T> {
        let home = self.shard_site(shard);
        if !self.is_wide(shard) {
            return self.sites_from(home).filter_map(member_in).take(MEMBERS).collect();
        }
        let (mut members, passed_over) = self.spread_over_metros(home, &mut member_in);
        let lacking = MEMBERS - members.len();
        members.extend(passed_over.into_iter().filter_map(member_in).take(lacking));
        members
    }

    /// The members that the shard would choose if every node were up.
    pub fn usual_members(&self, shard: ShardId) -> Vec<NodeId> {
        let anchor = self.shard(shard).anchor;
        let is_home = |site| site == self.node(anchor).site;
        self.choose_members(shard, |site| {
            if is_home(site) { Some(anchor) } else { self.counterpart(anchor, site) }
        })
    }

    pub fn has_too_few_wide_shards(&self) -> bool {
        let (count, nodes) = (self.wide_shards.len(), self.sites.iter().map(|it| it.nodes.len()));
        NODES_TO_DOUBLE * count <= nodes.sum() && 2 * count <= MAX_WIDE_SHARDS
    }

    /// The founders of each wide shard that the cluster should add. `None` if it has enough, if it has
    /// too few metros without the `absent` nodes, or if no metro holds most of any shard anyway.
    ///
    /// A first write goes to an anchor and waits for its commit. The half of the sites where that
    /// is quickest, on average over all callers, get a wide shard on each node. Later ones go to the
    /// quickest nodes that have none.
    pub fn plan_wide_shards(&self, absent: &[NodeId]) -> Option<Vec<Vec<NodeId>>> {
        if !self.has_too_few_wide_shards() {
            return None;
        }
        let sites = Vec::from_iter(self.site_ids().filter(|&it| !self.site(it).nodes.is_empty()));
        let is_crowded = |&home: &SiteId| {
            let five = Vec::from_iter(self.sites_from(home).take(MEMBERS));
            (0..five.len()).any(|last| self.is_metro_full(&five[..last], five[last]))
        };
        if !sites.iter().any(is_crowded) {
            return None;
        }
        let present =
            |site| self.site(site).nodes.iter().copied().filter(|it| !absent.contains(it));
        let founders = |anchor: NodeId| {
            let founder_in = |site| {
                let same_lane = self.counterpart(anchor, site).filter(|it| !absent.contains(it));
                same_lane.or_else(|| present(site).next())
            };
            let (founders, _) = self.spread_over_metros(self.node(anchor).site, founder_in);
            (founders.len() == MEMBERS).then_some(founders)
        };
        let cost = |site| {
            let second_follower = self.node(founders(present(site).next()?)?[MOST_IN_A_METRO]).site;
            let ways: Duration = sites.iter().map(|&caller| self.rtt(caller, site)).sum();
            Some((ways / sites.len() as u32 + self.rtt(site, second_follower), site))
        };
        let mut ranked = Vec::from_iter(sites.iter().copied().filter_map(cost));
        ranked.sort_unstable();
        let count = self.wide_shards.len();
        if count > 0 {
            let anchors = ranked.into_iter().flat_map(|(_, site)| present(site));
            let free = anchors.filter(|&node| !self.anchors_a_wide_shard(node));
            let plan = Vec::from_iter(free.filter_map(founders).take(count));
            return (plan.len() == count).then_some(plan);
        }
        let anchors = ranked.into_iter().take(sites.len() / 2).flat_map(|(_, site)| present(site));
        let plan = Vec::from_iter(anchors.filter_map(founders).take(MAX_WIDE_SHARDS));
        (!plan.is_empty()).then_some(plan)
    }

    /// For a cluster that has yet to start. Its wide shards hold their slots from the beginning.
    #[must_use]
    pub fn founded_wide(mut self) -> Self {
        if let Some(plan) = self.plan_wide_shards(&[]) {
            self.add_wide_shards(&plan).expect("the plan was made for this map");
            self.was_founded_wide = true;
        }
        self
    }

    pub(super) fn add_wide_shards(&mut self, plan: &[Vec<NodeId>]) -> Result<(), MembershipError> {
        let fits = |founders: &Vec<NodeId>| {
            let site = |&node| self.has_node(node).then(|| self.node(node).site);
            let sites: std::collections::BTreeSet<_> = founders.iter().filter_map(site).collect();
            founders.len() == MEMBERS && sites.len() == MEMBERS && self.is_in_service(founders[0])
        };
        // Two nodes may propose the same step, and the second must not pass for the next one.
        let is_new = |founders: &Vec<NodeId>| !self.anchors_a_wide_shard(founders[0]);
        let is_doubling = !self.wide_shards.is_empty();
        if !plan.iter().all(|founders| fits(founders) && is_new(founders))
            || is_doubling && plan.len() != self.wide_shards.len()
        {
            return Err(MembershipError::Misfit);
        }
        self.wide_doublings += u32::from(is_doubling);
        for founders in plan.iter().cloned() {
            self.wide_shards.push(ShardId(self.shards.len() as u32));
            self.shards.push(ShardInfo {
                anchor: founders[0],
                founders,
                was_enlisted: false,
                is_void: false,
            });
        }
        Ok(())
    }

    fn anchors_a_wide_shard(&self, node: NodeId) -> bool {
        self.wide_shards.iter().any(|&shard| self.shard(shard).anchor == node)
    }

    pub(super) fn enlist_wide_shard(&mut self, shard: ShardId) -> Result<(), MembershipError> {
        self.is_wide(shard).then_some(()).ok_or(MembershipError::Misfit)?;
        self.shards[shard.0 as usize].was_enlisted = true;
        Ok(())
    }

    /// Up to five members, nearest first, and the sites that were passed over.
    fn spread_over_metros<T>(
        &self,
        home: SiteId,
        mut member_in: impl FnMut(SiteId) -> Option<T>,
    ) -> (Vec<T>, Vec<SiteId>) {
        let (mut members, mut taken, mut passed_over) = (Vec::new(), Vec::new(), Vec::new());
        for site in self.sites_from(home) {
            if members.len() == MEMBERS {
                break;
            } else if self.is_metro_full(&taken, site) {
                passed_over.push(site);
            } else if let Some(member) = member_in(site) {
                members.push(member);
                taken.push(site);
            }
        }
        (members, passed_over)
    }

    /// Whether any member would then have two others close to it. The far ends of a large metro are
    /// not close to each other, but both are to its middle.
    fn is_metro_full(&self, taken: &[SiteId], site: SiteId) -> bool {
        let all = || taken.iter().copied().chain([site]);
        let metro_of = |middle| all().filter(move |&it| self.share_a_metro(middle, it));
        metro_of(site).any(|middle| metro_of(middle).count() > MOST_IN_A_METRO)
    }

    fn sites_from(&self, home: SiteId) -> impl Iterator<Item = SiteId> {
        std::iter::once(home).chain(self.site(home).nearest.iter().copied())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::Topology;

    fn founded(topology: &str, nodes_per_site: u16) -> ClusterMap {
        ClusterMap::found(&Topology::parse(topology).unwrap(), nodes_per_site).founded_wide()
    }

    #[test]
    fn no_metro_of_a_bundled_world_has_three_members_of_a_wide_shard() {
        let worlds = [
            (include_str!("../../../../topologies/world-10.json"), 0),
            (include_str!("../../../../topologies/world-30.json"), 30),
            (include_str!("../../../../topologies/rough-30.json"), 30),
            (include_str!("../../../../topologies/rough-240.json"), 240),
        ];
        for (world, shards) in worlds {
            let map = founded(world, 2);
            assert_eq!(map.wide_shards().len(), shards);
            for &shard in map.wide_shards() {
                let founders = &map.shard(shard).founders;
                assert_eq!(map.usual_members(shard), *founders);
                let metro = |&node| map.site_of(node).name.trim_end_matches(char::is_numeric);
                let beside = |one| founders.iter().filter(|it| metro(it) == metro(one)).count();
                assert!(founders.iter().all(|it| beside(it) <= 2), "{founders:?}");
            }
        }
    }
}
