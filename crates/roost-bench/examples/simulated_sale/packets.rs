//! Counts packets by the most needed thing in each.

use roost_core::codec;
use roost_core::io::PeerMessage;
use roost_sim::Packet;

/// Each with the mark that it leaves in a message's debug form.
const KINDS: [(&str, &str); 17] = [
    ("relayed", "path: Relay("),
    ("entries", "kind: Entries"),
    ("followers' acks", "body: AppendReply("),
    ("requests", "Message(Delivery("),
    ("replies", "Message(Reply("),
    ("provisional replies", "Message(Provisional("),
    ("provisional reads", "Message(ProvisionalRead("),
    ("presence to gateways", "CommitNews(Present"),
    ("roll calls to gateways", "CommitNews(QuorumPresent"),
    ("reports to gateways", "CommitNews(Synced"),
    ("commits to gateways", "CommitNews(Committed"),
    ("snapshot feeds", "Message(Snapshot("),
    ("heartbeats", "kind: Heartbeat"),
    ("news of commits", "kind: Commit"),
    ("probes and hedges", "is_raced: true"),
    ("lone acknowledgements", "body: Empty"),
    ("others", ""),
];

#[derive(Default)]
pub struct PacketKinds([u64; KINDS.len()]);

impl PacketKinds {
    pub fn add(&mut self, packet: &Packet) {
        let text = format!("{:?}", codec::decode::<Vec<PeerMessage>>(&packet.bytes));
        let kind = KINDS.iter().position(|(_, mark)| text.contains(mark));
        self.0[kind.expect("any has the last")] += 1;
    }

    pub fn shares(&self) -> impl Iterator<Item = (&'static str, f64)> {
        let all = self.0.iter().sum::<u64>().max(1) as f64;
        KINDS.iter().zip(self.0).map(move |((name, _), count)| (*name, count as f64 / all))
    }
}
