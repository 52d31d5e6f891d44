//! Hides the handshakes of a large cluster, whose idle nodes are not all linked.
//!
//! A link takes three round trips to open. Meanwhile its datagrams go through a *bridge*, a node that is
//! linked to both ends. Votes cannot, so the members of a shard stay linked.

use roost_core::cluster::{ClusterMap, Regions};
use roost_core::ids::NodeId;
use roost_core::io::{PeerMessage, Priority};
use roost_core::time::Instant;
use roost_core::wire::packet::Datagram;

use super::Links;

pub struct Crossing {
    pub bridge: NodeId,
    /// Whether the datagram may take its own link too, in case the bridge has died unnoticed. Not before
    /// it names a start of its receiver, since two starts could then get it.
    pub may_repeat: bool,
}

impl Crossing {
    /// For a datagram whose next hop has no open link.
    fn find(
        map: &ClusterMap,
        regions: &Regions,
        me: NodeId,
        datagram: &Datagram,
        is_open: impl Fn(NodeId) -> bool,
    ) -> Option<Self> {
        let Datagram { from, to, to_start, path, .. } = *datagram;
        // A bridge sends direct, so no datagram goes in circles.
        if from != me && path.relay() != Some(me) {
            return None;
        }
        // If the next hop is only a relay, the receiver's own link may be open.
        let mut bridges = std::iter::once(to).chain(regions.bridges(map, me, to));
        let bridge = bridges.find(|&it| it != from && is_open(it))?;
        Some(Self { bridge, may_repeat: to_start.is_some() })
    }
}

impl Links {
    pub(super) fn crossing(&mut self, peer: NodeId, message: &PeerMessage) -> Option<Crossing> {
        let PeerMessage::Route(datagram) = message else { return None };
        let (map, me) = (&self.config.map, self.node.me());
        let is_open = |node| self.links.get(&node).is_some_and(|link| link.open().is_some());
        if !map.is_sparsely_linked() || is_open(peer) || !map.has_node(peer) {
            return None;
        }
        // It is for the core to go round a link that has failed.
        let has_failed = self.links.get(&peer).is_some_and(|link| link.failures > 0)
            || super::path(&self.faults, &self.node, &self.config, peer).loses_sent;
        if has_failed || message.priority() == Priority::Bulk || !map.keeps_apart(me, peer) {
            return None;
        }
        self.regions.follow(map);
        Crossing::find(map, &self.regions, me, datagram, is_open)
    }

    pub(super) fn keep_members_linked(&mut self, now: Instant) {
        let (map, me) = (self.config.map.clone(), self.node.me());
        if !map.is_sparsely_linked() {
            return;
        }
        let groups =
            map.live_shards().map(|it| map.usual_members(it)).filter(|it| it.contains(&me));
        for member in groups.flatten().filter(|&it| it != me) {
            self.keep_linked(now, member);
        }
    }

    pub(super) fn keep_linked(&mut self, now: Instant, peer: NodeId) {
        if self.config.admits(peer) {
            let link = self.link(peer, now);
            (link.last_used, link.is_wanted) = (now, true);
            self.touched.push(peer);
        }
    }
}

#[cfg(test)]
mod tests {
    use roost_core::cluster::Topology;
    use roost_core::wire::packet::{DatagramBody, Intent, Path, StartId};

    use super::*;

    fn world() -> (ClusterMap, Regions) {
        let topology = Topology::parse(include_str!("../../../../topologies/world-240.json"));
        let (map, mut regions) = (ClusterMap::found(&topology.unwrap(), 1), Regions::default());
        regions.follow(&map);
        (map, regions)
    }

    fn datagram(from: NodeId, to: NodeId, to_start: Option<StartId>) -> Datagram {
        let (from_start, intent, path, body) =
            (StartId(1), Intent::default(), Path::Direct, DatagramBody::Empty);
        Datagram {
            from,
            from_start,
            intent,
            backlog_millis: 0,
            to,
            to_start,
            path,
            ack: None,
            body,
        }
    }

    #[test]
    fn a_datagram_crosses_one_open_bridge_and_is_repeated_only_to_a_known_start() {
        let ((map, regions), a, b) = (world(), NodeId(3), NodeId(200));
        let [first, second] = regions.bridges(&map, a, b)[..] else { panic!("one is a bridge") };
        let find = |me, to_start, open: &[NodeId]| {
            let found = Crossing::find(&map, &regions, me, &datagram(a, b, to_start), |it| {
                open.contains(&it)
            });
            found.map(|it| (it.bridge, it.may_repeat))
        };
        assert_eq!(find(a, None, &[first, second]), Some((first, false)));
        assert_eq!(find(a, Some(StartId(2)), &[second]), Some((second, true)));
        assert_eq!(find(a, None, &[]), None);
        assert_eq!(find(first, None, &Vec::from_iter(map.node_ids().filter(|&it| it != b))), None);
    }

    #[test]
    fn bridges_add_little_to_a_far_round_trip() {
        let (map, regions) = world();
        let rtt = |a, b| map.direct_rtt(map.node(a).site, map.node(b).site);
        let pairs = map.node_ids().flat_map(|a| map.node_ids().map(move |b| (a, b)));
        let added = pairs.filter(|&(a, b)| map.keeps_apart(a, b)).filter_map(|(a, b)| {
            // With fewer, one end is a distributor of the other, and they are linked.
            let [bridge, _] = regions.bridges(&map, a, b)[..] else { return None };
            Some((rtt(a, bridge) + rtt(bridge, b)).saturating_sub(rtt(a, b)).as_millis())
        });
        let mut added = Vec::from_iter(added);
        added.sort();
        let [median, p99] = [50, 99].map(|it| added[added.len() * it / 100]);
        assert!(median < 3 && p99 < 30, "{median} and {p99} ms");
    }
}
