//! The thread that keeps snapshot copies may be as late as it likes. That costs only far reads' time.

use std::ops::Bound::Unbounded;

use roost_core::background::Limits;
use roost_core::codec;
use roost_core::storage::Space;
use roost_core::wire::envelope::Content;
use roost_core::wire::packet::{Datagram, DatagramBody};
use roost_core::wire::snapshot::{SnapshotMessage, StreamMessage};
use roost_core::wire::{Message, PeerMessage};
use roost_sdk::runtime::{Direction, Rows};
use roost_sim::{Ask, Call, Class, Object, Seed, Sim, metros, ms, secs};

use crate::regions::{assert_region_holds, london_reads_in};
use crate::snapshots::{keep_reading, read};
use crate::{holds, time_to_put};

#[test]
fn keepers_that_are_held_up_delay_no_write_and_leave_no_copy_stale() {
    let (mut sim, london, registers) =
        london_reads_in(Sim::threaded(Seed(7), &metros(&[5, 5, 5]), 1, 1));
    let writer = sim.node("nyc1");
    sim.nodes().for_each(|node| sim.hold_up_keeper(node));
    assert!(registers.iter().all(|it| time_to_put(&mut sim, writer, it, 2) < ms(10)));
    sim.run_for(secs(2));
    assert!(registers.iter().all(|it| read(&mut sim, london[0], it, Call::Get).0 == holds(2)));
    sim.nodes().for_each(|node| sim.free_keeper(node));
    sim.run_for(secs(2));
    assert_region_holds(&mut sim, &london, &registers, 2);
    sim.finish();
}

fn has_news(packet: &[u8]) -> bool {
    let messages: Vec<PeerMessage> = codec::decode(packet).unwrap();
    let mut envelopes = messages.iter().flat_map(|message| match message {
        PeerMessage::Route(Datagram { body: DatagramBody::Packet(it), .. }) => &it.envelopes[..],
        _ => &[],
    });
    let is_news =
        |message: &StreamMessage| message.unpack().is_some_and(|it| !it.entries.is_empty());
    envelopes.any(|envelope| match &envelope.content {
        Content::Message(Message::Snapshot(SnapshotMessage::Bundle(it))) => {
            it.messages.iter().any(is_news)
        }
        _ => false,
    })
}

/// The job is made while its node leads, and runs when that has part of a copy of the shard.
#[test]
fn a_job_that_outlasts_its_nodes_lead_sends_no_news() {
    let mut sim = Sim::threaded(Seed(7), &metros(&[5, 5]), 1, 1);
    sim.wait_until_healthy();
    let [owner, neighbour, reader] = ["nyc1", "nyc2", "lon1"].map(|site| sim.node(site));
    let log = Object::new(Class::Log, "sales@nyc1");
    (0..1000).for_each(|value| _ = sim.call(owner, &log, Call::Append { value }));
    let end = Ask::new(&log, Call::Read { from: 990, limit: 100 });
    keep_reading(&mut sim, &[reader], &end, ms(100), secs(2));
    sim.hold_up_keeper(owner);
    keep_reading(&mut sim, &[reader], &end, ms(100), secs(1));

    sim.set_copy_limits(Limits { backlog_bytes: 32 << 10, ..Limits::default().scaled_down(256) });
    sim.isolate(&[owner]);
    assert!(sim.run_until(secs(5), |sim| sim.owner(&log.key).is_some_and(|it| it != owner)));
    (0..1000).for_each(|value| _ = sim.call(neighbour, &log, Call::Append { value }));
    sim.mend_links();
    let shard = sim.map().home_shard(sim.site("nyc1"), &log.key).unwrap();
    let rows = |sim: &Sim| {
        let rows =
            sim.core(owner).unwrap().shards().storage().committed(shard, &Space::from(&log.key));
        rows.scan((Unbounded, Unbounded), Direction::Ascending, 1000).len()
    };
    assert!(sim.run_until(secs(5), |sim| (1..1000).contains(&rows(sim))));
    let packets = sim.tap(|sim| {
        sim.free_keeper(owner);
        sim.run_for(ms(100));
    });
    let mut sent = packets.iter().filter(|packet| packet.from == owner);
    assert!(!sent.any(|packet| has_news(&packet.bytes)), "it told of rows that were not whole");
    sim.set_copy_limits(Limits::default());
    keep_reading(&mut sim, &[reader], &end, ms(100), secs(3));
    sim.finish();
}

#[cfg(debug_assertions)]
#[test]
fn a_node_that_sends_such_news_is_caught() {
    let story = a_job_that_outlasts_its_nodes_lead_sends_no_news;
    crate::bugs::assert_caught(roost_core::bugs::Bug::BatchOfLostLead, "not whole", story);
}
