//! Counts packets by the most needed thing in each, in all and at the busiest object's owner.

use roost_core::codec;
use roost_core::ids::NodeId;
use roost_core::io::PeerMessage;
use roost_sim::{Packet, Sim, ms};

/// Each with the mark that it leaves in a message's debug form.
const KINDS: [(&str, &str); 12] = [
    ("detoured", "path: Relay("),
    ("entries", "task: Append"),
    ("followers' acks", "body: Ack("),
    ("requests", "Letter(Delivery("),
    ("replies", "Letter(Reply("),
    ("snapshot feeds", "Letter(Snapshot("),
    ("heartbeats", "task: Heartbeat"),
    ("news of commits", "task: Notice"),
    ("probes", "body: Probe("),
    ("echoes", "body: Echo("),
    ("lone acknowledgements", "body: Empty"),
    ("others", ""),
];

/// The packets are one second's.
pub fn print(sim: &Sim, packets: &[Packet], writes: u64, owner: NodeId) {
    // All, the owner's on short links, and the owner's on long ones.
    let mut counts = [[0; 3]; KINDS.len()];
    for Packet { from, to, bytes } in packets {
        let text = format!("{:?}", codec::decode::<Vec<PeerMessage>>(bytes));
        let kind =
            KINDS.iter().position(|(_, mark)| text.contains(mark)).expect("any has the last");
        let is_far = sim.map().rtt(sim.site_of(*from), sim.site_of(*to)) > ms(20);
        counts[kind][0] += 1;
        counts[kind][1 + usize::from(is_far)] += u64::from([from, to].contains(&&owner));
    }
    let all = [0, 1, 2].map(|column| counts.iter().map(|row| row[column]).sum());
    println!(
        "{:<24} {:>10} {:>28} {:>8}",
        "packets", "a write", "a second at the owner: near", "far"
    );
    let rows = KINDS.iter().map(|(name, _)| *name).zip(counts).chain([("all", all)]);
    for (name, [all, near, far]) in rows {
        println!("  {name:<22} {:>10.3} {near:>28} {far:>8}", all as f64 / writes as f64);
    }
}
