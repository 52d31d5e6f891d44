//! Sums up a folder of tapped links by kind of message: `tally FOLDER REQUESTS_A_SECOND SECONDS`.
use std::collections::{BTreeMap, HashMap};
use bytes::Bytes;
use roost_types::codec::encoded_len as len;
use roost_types::ids::ObjectKey;
use roost_types::request::*;
use roost_types::wire::{envelope::*, packet::*, raft::*, snapshot::*, *};
use serde::Deserialize;

#[derive(Deserialize)]
#[allow(dead_code)]
enum Frame { Message(PeerMessage), News(Bytes), Ping(u64), Pong(u64), Arrival(u64) }

#[derive(Default)]
struct Tally {
    kinds: BTreeMap<String, [[f64; 2]; 2]>,
    notes: BTreeMap<String, [f64; 2]>,
    packets: BTreeMap<String, [f64; 2]>,
    in_packet: Vec<&'static str>,
    far: usize,
    sum: usize,
    batches: usize,
    packed: HashMap<(ObjectKey, u64, u64), [usize; 3]>,
}

fn name(it: &impl std::fmt::Debug) -> String {
    struct First(String);
    impl std::fmt::Write for First {
        fn write_str(&mut self, s: &str) -> std::fmt::Result { self.0.push_str(s); Err(std::fmt::Error) }
    }
    let mut first = First(String::new());
    _ = std::fmt::write(&mut first, format_args!("{it:?}"));
    first.0
}

fn rank(object: &ObjectKey) -> String {
    let digits: String = object.id().chars().rev().take_while(char::is_ascii_digit).collect();
    format!("1e{}", digits.len())
}

impl Tally {
    fn add(&mut self, kind: &str, bytes: usize) {
        if !self.kinds.contains_key(kind) { self.kinds.insert(kind.into(), Default::default()); }
        let it = &mut self.kinds.get_mut(kind).unwrap()[self.far];
        (it[0], it[1]) = (it[0] + 1., it[1] + bytes as f64);
        self.sum += bytes;
    }
    fn note(&mut self, kind: String, bytes: usize) {
        let it = self.notes.entry(kind).or_default();
        (it[0], it[1]) = (it[0] + 1., it[1] + bytes as f64);
    }
    fn rest(&mut self, kind: &str, whole: usize, parts: impl FnOnce(&mut Self)) {
        let before = self.sum;
        parts(self);
        self.add(kind, whole.saturating_sub(self.sum - before));
    }
    fn shard(&mut self, message: &ShardMessage) {
        self.rest("raft: stamps and clock", len(message), |t| for it in &message.messages {
            let Rpc::AppendEntries(append) = &it.body else {
                t.in_packet.push(if matches!(it.body, Rpc::AppendReply(_)) { "append-reply" } else { "append" });
                t.add(&format!("raft: {}", name(&it.body)), len(it));
                continue;
            };
            t.in_packet.push("append");
            t.rest(&format!("raft: append {}", name(&append.kind)), len(it), |t| {
                let AppendKind::Entries { entries, .. } = &append.kind else { return };
                for entry in entries {
                    let Payload::Writes(writes) = &entry.payload else { continue };
                    for (space, edits) in writes.spaces() {
                        t.add("rows: spaces' names", space.len() + 2);
                        for (key, all) in edits.encoded() {
                            let kind = match (space.len(), key) {
                                (1, _) => format!("rows: space {}", space[0] as char),
                                _ if !space.contains(&b'/') => "rows: directory".into(),
                                (_, key) => format!("rows: object's {}", key.and_then(|it| it.first()).map_or('-', |&it| it as char)),
                            };
                            t.add(&kind, all.len());
                        }
                    }
                }
            });
        });
    }
    fn news(&mut self, way: &str, object: &ObjectKey, news: &News) {
        let News::Rows(update) = news else { return self.note(format!("{way} {}", name(news)), 0) };
        let rank = rank(object);
        self.note(format!("{way} updates {rank}"), update.deltas.iter().map(|it| len(&it.changes)).sum());
        for delta in &update.deltas {
            let mut whole = Vec::new();
            delta.changes.put_whole(&mut whole);
            self.add(&format!("{way}: deltas"), whole.len().min(len(&delta.changes)));
            self.note(format!("{way} rows {}", object.class()), whole.len());
            if !self.packed.contains_key(&(object.clone(), delta.from.0, delta.to.0)) { self.note(format!("{way} distinct deltas {rank}"), whole.len()); }
            if delta.bytes > 300 && delta.bytes < 900 && self.sum % 20011 == 0 && std::env::var("SHOW").is_ok() { eprintln!("{object:?} {}", whole.escape_ascii()); }
            let sizes = *self.packed.entry((object.clone(), delta.from.0, delta.to.0)).or_insert_with(|| {
                [whole.len(), lz4_flex::compress(&whole).len().min(whole.len()), if whole.len() < 64 { whole.len() } else { zstd::bulk::compress(&whole, 1).unwrap().len().min(whole.len()) }]
            });
            let size = whole.len().ilog2() / 2 * 2;
            for (how, bytes) in ["plain", "lz4", "zstd"].iter().zip(sizes) {
                self.note(format!("{way} delta {how} 2^{size:02}"), bytes);
                self.note(format!("{way} delta {how}"), bytes);
            }
        }
        if let Some(page) = &update.page {
            self.add(&format!("{way}: pages"), len(page));
            self.note(format!("{way} pages {rank}"), len(page));
        }
    }
    fn try_packers(&mut self, body: &[u8]) {
        thread_local!(static Z: std::cell::RefCell<([zstd::bulk::Compressor<'static>; 2], zstd::bulk::Decompressor<'static>)> = std::cell::RefCell::new(([1, -1].map(|it| zstd::bulk::Compressor::new(it).unwrap()), Default::default())));
        self.batches += 1;
        if self.batches % 8 > 0 { return }
        let size = body.len().ilog2() / 2 * 2;
        self.note(format!("batch plain 2^{size:02}"), 8 * body.len());
        self.note("batch plain".into(), 8 * body.len());
        for (nth, how) in ["zstd 1", "zstd -1", "lz4"].iter().enumerate() {
            let began = std::time::Instant::now();
            let (bytes, packed_at) = Z.with_borrow_mut(|(packers, unpacker)| match packers.get_mut(nth) {
                Some(packer) => { let it = packer.compress(body).unwrap(); let at = began.elapsed(); unpacker.decompress(&it, body.len()).unwrap(); (it.len(), at) }
                None => { let it = lz4_flex::compress(body); let at = began.elapsed(); lz4_flex::decompress(&it, body.len()).unwrap(); (it.len(), at) }
            });
            let took = began.elapsed();
            self.note(format!("batch {how} 2^{size:02}"), 8 * bytes.min(body.len()));
            self.note(format!("batch {how}"), 8 * bytes.min(body.len()));
            if took.as_micros() < 900 {
                self.note(format!("batch {how} ns to pack"), 8 * packed_at.as_nanos() as usize);
                self.note(format!("batch {how} ns to unpack"), 8 * (took - packed_at).as_nanos() as usize);
            }
        }
    }
    fn envelope(&mut self, envelope: &Envelope, peer: u32) {
        let Content::Message(message) = &envelope.content else { self.in_packet.push("other"); return self.add("lookup", len(envelope)) };
        let bytes = len(envelope);
        let (tag, kind) = match message {
            Message::Snapshot(SnapshotMessage::Bundle(bundle)) | Message::SnapshotUnder(_, SnapshotMessage::Bundle(bundle)) => {
                self.in_packet.push("stream");
                return self.rest("stream: bundles", bytes, |t| for message in &bundle.messages {
                    let StreamMessage::Packed(packed) = message else { t.add("stream: renewals", len(message)); continue };
                    let way = if packed.holder.0 == peer { "stream" } else { "stream to distributor" };
                    t.note(format!("{way} batches, urgent {}", packed.is_urgent), packed.body.len());
                    let batch = packed.unpack().unwrap();
                    t.try_packers(&packed.body);
                    let seal = len(message) - packed.body.len() + len(&batch.seal);
                    t.note(format!("{way} seal {}", name(&batch.seal)), seal);
                    t.add(&format!("{way}: batch and seal"), seal);
                    t.rest(&format!("{way}: heads"), len(message) - seal, |t| batch.entries.iter().for_each(|it| t.news(way, &it.object, &it.news)));
                });
            }
            Message::Snapshot(it) | Message::SnapshotUnder(_, it) => match it {
                SnapshotMessage::News { object, news } => {
                    self.in_packet.push("feed");
                    return self.rest("feed: heads", bytes, |t| t.news("feed", object, news));
                }
                SnapshotMessage::Subscribe(it) => { self.note(format!("subscribe {}", rank(&it.item.object)), 0); ("feed", "feed: subscribe".into()) }
                SnapshotMessage::Read(it) => { self.note(format!("regional read {}", rank(&it.object)), 0); ("regional", "snapshot: Read".into()) }
                SnapshotMessage::Answer { answer, .. } => ("regional", format!("snapshot: {}", name(answer))),
                _ => ("other", format!("snapshot: {}", name(it))),
            },
            Message::Delivery(it) => {
                if matches!(it.request.operation, Operation::SnapshotRead { .. }) {
                    self.note(format!("snapshot read at owner, far {} {}", self.far, rank(&it.request.object)), 0);
                }
                ("call", format!("call: {}", name(&it.request.operation)))
            }
            Message::Reply(it) => ("reply", format!("reply: {}", name(&it.verdict))),
            Message::Provisional(..) | Message::ProvisionalRead(..) => ("reply", format!("reply: {}", name(message))),
            Message::CommitNews(it) => ("news", format!("news: {}", name(it))),
            Message::Shard(it) | Message::Stamped(_, it) => ("channel", format!("channel: {}", name(&it.body))),
            Message::Residents(it) => ("directory", format!("directory: {}", name(it))),
            _ => ("other", format!("other: {}", name(message))),
        };
        self.in_packet.push(tag);
        self.add(&kind, bytes);
    }
    fn packet(&mut self, mut bytes: &[u8], peer: u32) {
        self.add("link: TLS", 22 * bytes.len().div_ceil(16384));
        while let Some((header, rest)) = bytes.split_first_chunk::<4>() {
            let frame;
            (frame, bytes) = rest.split_at(u32::from_le_bytes(*header) as usize);
            match postcard::from_bytes(frame) {
                Ok(Frame::Arrival(_)) => self.add("link: emulated arrival", 4 + frame.len()),
                Ok(Frame::Message(message)) => self.rest("link: frames", 4 + frame.len(), |t| match &message {
                    PeerMessage::Shard(it) | PeerMessage::StampedShard(_, it) => t.shard(it),
                    PeerMessage::Route(it) | PeerMessage::StampedRoute(_, it) => {
                        if it.path != Path::Direct { t.note("relayed datagrams".into(), frame.len()); }
                        t.rest("link: datagram heads", len(it), |t| match &it.body {
                        DatagramBody::Empty => t.in_packet.push("ack"),
                        DatagramBody::Packet(it) => it.envelopes.iter().for_each(|it| t.envelope(it, peer)),
                        DatagramBody::Bulk(it) => t.envelope(it, peer),
                        DatagramBody::Shard(it) => t.shard(it),
                    })},
                }),
                _ => self.add("link: parts and other frames", 4 + frame.len()),
            }
        }
        let order = ["append", "append-reply", "call", "reply", "regional", "news", "stream", "feed", "channel", "directory", "other", "ack"];
        let first = order.iter().find(|it| self.in_packet.contains(it)).unwrap_or(&"none");
        self.packets.entry(first.to_string()).or_default()[self.far] += 1.;
        self.in_packet.clear();
    }
}

fn main() {
    let args = Vec::from_iter(std::env::args());
    let (rate, seconds): (f64, f64) = (args[2].parse().unwrap(), args[3].parse().unwrap());
    let files = Vec::from_iter(std::fs::read_dir(&args[1]).unwrap().map(|it| it.unwrap().path()));
    let mut starts = Vec::from_iter(files.iter().filter_map(|it| {
        let mut head = [0; 10];
        std::io::Read::read_exact(&mut std::fs::File::open(it).ok()?, &mut head).ok()?;
        Some(postcard::take_from_bytes::<u64>(&head).ok()?.0)
    }));
    starts.sort();
    let from = starts[starts.len() / 2] + 30_000_000;
    let mut t = Tally::default();
    let mut last = 0;
    for file in &files {
        let all = std::fs::read(file).unwrap();
        t.far = usize::from(file.to_str().unwrap().contains("far"));
        let mut rest = &all[..];
        while let Ok(((at, peer, bytes), after)) = postcard::take_from_bytes::<(u64, u32, &[u8])>(rest) {
            rest = after;
            last = last.max(at);
            if (from..from + (seconds * 1e9) as u64).contains(&at) { t.packet(bytes, peer); }
        }
    }
    let n = rate * seconds;
    println!("{:.2} s tapped; {:.0} bytes a request\n{:42} bytes near    far | count near     far | each", (last - from) as f64 / 1e9, t.sum as f64 / n, "");
    for (kind, [near, far]) in &t.kinds {
        if (near[1] + far[1]) / n >= 0.3 {
            println!("{kind:42} {:10.1} {:6.1} | {:10.4} {:7.4} | {:5.0}", near[1] / n, far[1] / n, near[0] / n, far[0] / n, (near[1] + far[1]) / (near[0] + far[0]));
        }
    }
    println!("\npackets a request, by the first of their kinds: near, far");
    t.packets.iter().for_each(|(kind, [near, far])| println!("{kind:20} {:.4} {:.4}", near / n, far / n));
    println!("\nnotes: a second, bytes a request");
    t.notes.iter().for_each(|(kind, [count, bytes])| println!("{kind:50} {:9.0} {:7.1}", count / seconds, bytes / n));
}
