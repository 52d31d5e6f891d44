//! A packet's way from one process to another.

use std::time::Duration;

use bytes::Bytes;
use roost_core::cluster::{ClusterMap, NodeState};
use roost_core::codec;
use roost_core::ids::NodeId;
use roost_core::io::{Input, Priority};
use roost_core::route::BEAT;
use roost_core::wire::PeerMessage;

use crate::machine::Arrival;
use crate::{Event, Sim};

/// What one node sent another in one step.
pub struct Packet {
    pub from: NodeId,
    pub to: NodeId,
    pub bytes: Bytes,
}

impl Sim {
    /// Delivers a packet that was [tapped](Self::tap) again, now.
    pub fn replay(&mut self, Packet { from, to, bytes }: Packet) {
        self.deliver(to, Arrival::Packet { from, map: self.map.clone(), bytes });
    }

    pub(crate) fn deliver(&mut self, id: NodeId, arrival: Arrival) {
        if let Arrival::Packet { from, .. } = arrival
            && (!self.is_up(from) || self.network.cuts.contains(&(from, id)))
            && self.dice.chance(self.network.faults.severance)
        {
            return self.tally.note("fault: packet lost");
        }
        let machine = &mut self.machines[id.0 as usize];
        let Some(process) = &mut machine.process else {
            if let Arrival::Packet { from, .. } = arrival {
                self.refuse_connection(id, from);
            }
            return;
        };
        if let Arrival::Packet { from, map, .. } = &arrival {
            if is_fenced(&machine.map, *from) {
                return;
            }
            if map.version > machine.map.version && !machine.keeps_old_map {
                machine.map = map.clone();
                process.inbox.push_back(Input::Map(map.clone()).into());
            }
            if !machine.map.has_node(*from) {
                return;
            }
        }
        process.inbox.push_back(arrival);
        self.wake(id);
    }

    pub(crate) fn send(&mut self, from: NodeId, to: NodeId, packet: Bytes) {
        assert_ne!(from, to, "a node has no link to itself");
        let packet = if self.network.bars_relays { without_relayed(&packet) } else { packet };
        if self.network.bits_per_second.is_none() {
            return self.send_packet(from, to, packet, false);
        }
        let messages: Vec<PeerMessage> = codec::decode(&packet).expect("as encoded");
        let (urgent, rest): (Vec<_>, Vec<_>) =
            messages.into_iter().partition(|it| it.priority() == Priority::Lease);
        for (messages, may_pass) in [(urgent, true), (rest, false)] {
            if !messages.is_empty() {
                self.send_packet(from, to, codec::encode(&messages), may_pass);
            }
        }
    }

    fn send_packet(&mut self, from: NodeId, to: NodeId, packet: Bytes, may_pass: bool) {
        self.packets += 1;
        [from, to].iter().for_each(|end| self.machines[end.0 as usize].packets += 1);
        self.bytes_sent += packet.len() as u64;
        self.tapped
            .iter_mut()
            .for_each(|tapped| tapped.push(Packet { from, to, bytes: packet.clone() }));
        let Self { network, now, map, dice, tally, .. } = self;
        let is_far = map.is_far_link(from, to);
        let sent = if is_far { network.next_beat(from, *now) } else { *now };
        let arrivals =
            network.arrivals((from, to), (packet.len(), may_pass), sent, map, dice, tally);
        // As on TCP, all copies of a packet reach the same process.
        let life = arrivals[1].map(|_| self.machines[to.0 as usize].life);
        for at in arrivals.into_iter().flatten() {
            let delay = at - self.now + if is_far { BEAT } else { Duration::ZERO };
            self.time_errors.longest_delay = self.time_errors.longest_delay.max(delay);
            let map = self.machines[from.0 as usize].map.clone();
            let arrival = Arrival::Packet { from, map, bytes: packet.clone() };
            let event = match is_far {
                true => Event::ArriveFromAfar { to, life, arrival },
                false => Event::Arrive { to, life, arrival },
            };
            self.events.plan(at, event);
        }
    }

    /// Tells `peer` that its connection to a dead process broke, if there is a machine to say so.
    pub(crate) fn refuse_connection(&mut self, dead: NodeId, peer: NodeId) {
        if self.machines[dead.0 as usize].refuses && !self.network.cuts.contains(&(dead, peer)) {
            let delay = self.map.direct_rtt(self.site_of(dead), self.site_of(peer)) / 2;
            // As on a real link, it follows the packets that wait for either end's beat.
            let delay = if self.map.is_far_link(dead, peer) { delay + 2 * BEAT } else { delay };
            self.deliver_after(delay, peer, Input::LinkDown(dead).into());
        }
    }
}

fn is_fenced(map: &ClusterMap, peer: NodeId) -> bool {
    map.find_node(peer).is_some_and(|node| node.state == NodeState::Gone)
}

fn without_relayed(packet: &Bytes) -> Bytes {
    let mut messages: Vec<PeerMessage> = codec::decode(packet).expect("as encoded");
    messages.retain(|it| it.datagram().is_none_or(|it| it.path.relay().is_none()));
    codec::encode(&messages)
}
