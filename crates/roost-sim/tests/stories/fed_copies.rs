//! A holder feeds a node only while that node's reads pay for it.

use roost_core::codec;
use roost_core::ids::NodeId;
use roost_core::wire::envelope::Content;
use roost_core::wire::packet::DatagramBody;
use roost_core::wire::snapshot::{News, SnapshotMessage};
use roost_core::wire::{Message, PeerMessage};
use roost_sim::{Ask, Call, Class, Object, Seed, Sim, metros, ms, secs};

use crate::regions::{copies, holder, metro};
use crate::snapshots::{keep_reading, read};

/// All that copies and their sources say to each other meanwhile.
fn said_during(sim: &mut Sim, story: impl FnOnce(&mut Sim)) -> Vec<SnapshotMessage> {
    let packets = sim.tap(story).into_iter();
    let messages = packets.flat_map(|it| codec::decode::<Vec<PeerMessage>>(&it.bytes).unwrap());
    let envelopes = messages.flat_map(|message| match message.datagram().map(|it| &it.body) {
        Some(DatagramBody::Packet(packet)) => packet.envelopes.to_vec(),
        Some(DatagramBody::Bulk(envelope)) => vec![(**envelope).clone()],
        _ => Vec::new(),
    });
    let said = envelopes.filter_map(|envelope| match envelope.content {
        Content::Message(Message::Snapshot(message)) => Some(message),
        _ => None,
    });
    said.collect()
}

/// New York posts to a chat, and some of London read it four times a second.
fn chat_for(sim: &mut Sim, readers: &[NodeId], posts_per_read: u64, reads: u32) {
    let (new_york, chat) = (metro(sim, "nyc"), chat());
    for _ in 0..reads {
        for nth in 0..posts_per_read {
            let text = sim.now().as_millis() as u64 * 1000 + nth;
            sim.begin(new_york[nth as usize % 5], Ask::new(&chat, Call::Post { user: text, text }));
        }
        keep_reading(sim, readers, &Ask::new(&chat, Call::Recent { limit: 1 }), ms(250), ms(250));
    }
}

fn chat() -> Object {
    Object::new(Class::Chat, "busy")
}

fn bytes_fed(sim: &mut Sim, story: impl FnOnce(&mut Sim)) -> usize {
    let fed = said_during(sim, story).into_iter().filter_map(|message| match message {
        SnapshotMessage::PackedNews(it) => Some(it.unpack().unwrap().news.bytes()),
        _ => None,
    });
    fed.sum()
}

fn two_metros() -> (Sim, Vec<NodeId>) {
    let mut sim = Sim::cold(Seed(7), &metros(&[5, 5]), 1);
    sim.wait_until_healthy();
    let london = metro(&sim, "lon");
    (sim, london)
}

#[test]
fn a_copy_that_would_cost_too_much_is_not_begun_until_it_is_read_enough() {
    let (mut sim, london) = two_metros();
    let holder = holder(&sim, london[0], &chat());
    chat_for(&mut sim, &[holder], 50, 12);
    assert_eq!(bytes_fed(&mut sim, |sim| chat_for(sim, &london, 50, 12)), 0);
    assert_eq!(copies(&sim, &london), 1);
    let recent = Ask::new(&chat(), Call::Recent { limit: 1 });
    keep_reading(&mut sim, &london, &recent, ms(5), secs(3));
    assert_eq!(copies(&sim, &london), 5);
    sim.finish();
}

#[test]
fn a_copy_that_is_sent_several_large_deltas_at_once_answers_as_its_object_does() {
    let (mut sim, london) = two_metros();
    let holder = holder(&sim, london[0], &chat());
    let said = said_during(&mut sim, |sim| chat_for(sim, &[holder], 100, 24));
    let streamed = said.into_iter().flat_map(|message| match message {
        SnapshotMessage::Bundle(it) => it.messages,
        _ => Vec::new(),
    });
    let mut entries = streamed.filter_map(|it| it.unpack()).flat_map(|it| it.entries);
    assert!(entries.any(|it| matches!(it.news, News::Rows(update) if update.deltas.len() > 1)));
    sim.run_for(secs(2));
    let all = Call::Recent { limit: 2400 };
    let at_owner = sim.ask(holder, Ask::new(&chat(), all.clone()));
    assert_eq!(read(&mut sim, holder, &chat(), all), (at_owner, true));
    sim.finish();
}

#[test]
fn a_node_that_drops_its_copy_is_fed_no_longer() {
    let (mut sim, london) = two_metros();
    assert!(bytes_fed(&mut sim, |sim| chat_for(sim, &london, 1, 12)) > 0);
    assert_eq!(copies(&sim, &london), 5);
    let is_dropped = |_| {
        chat_for(&mut sim, &london, 200, 1);
        copies(&sim, &london) == 1
    };
    assert!((0..20).any(is_dropped));
    sim.run_for(ms(10));
    assert_eq!(bytes_fed(&mut sim, |sim| chat_for(sim, &london, 200, 4)), 0);
    sim.finish();
}
