//! Joins a client's session to a server's. The input calls their methods in any order, and may change
//! the bytes between them. While it changes none, no field that the client sends may end the connection.

#![no_main]

use libfuzzer_sys::arbitrary::{Result, Unstructured};
use roost_http2::{Fields, Malformed, Reason, Session, Settings, StreamId, Streams};
use tokio::io::ReadBuf;

const SETTINGS: Settings = Settings {
    max_streams: 100,
    max_head_bytes: 64 << 10,
    stream_window_bytes: 70_000,
    window_bytes: 100_000,
};
const NAMES: [&str; 6] = ["content-length", "cookie", "x", ":path", "te", "A b"];
const MAX_VALUE_BYTES: usize = 200_000;
const MAX_STEPS: usize = 200;

libfuzzer_sys::fuzz_target!(|input: &[u8]| run(&mut Unstructured::new(input)).unwrap_or_default());

fn run(input: &mut Unstructured<'_>) -> Result<()> {
    let mut client = End::new(Session::client(SETTINGS));
    let mut server = End::new(Session::server(SETTINGS));
    let mut may_end = false;
    for _ in 0..MAX_STEPS {
        let is_client = input.arbitrary()?;
        let (end, peer) =
            if is_client { (&mut client, &mut server) } else { (&mut server, &mut client) };
        match input.bytes(1)?[0] % 12 {
            0 => end.send_head(input, is_client)?,
            1 => end.session.resume(*input.choose(&end.owner.streams)?),
            2 => end.session.reset(*input.choose(&end.owner.streams)?, Reason::CANCEL),
            3 => end.owner.unreleased.drain(..).for_each(|(id, it)| end.session.release(id, it)),
            4 => end.session.ping(),
            5 => (end.owner.part, end.owner.refuses_fields) = input.arbitrary()?,
            6 => {
                let enough_bytes = input.int_in_range(0..=1 << 20)?;
                let encoded = end.session.encode(&mut end.owner, &mut end.sent, enough_bytes);
                may_end |= is_client && encoded.is_err();
            }
            7 => {
                let kept_bytes = input.int_in_range(0..=end.sent.len())?;
                let bytes = Vec::from_iter(end.sent.drain(..end.sent.len() - kept_bytes));
                _ = peer.session.receive(&mut peer.owner, &bytes);
                // A client ends its connection for some malformed answers.
                may_end |= !is_client && end.has_answered;
            }
            choice => {
                may_end = true;
                end.misbehave(input, choice)?;
            }
        }
        assert!(may_end || !server.session.is_over());
    }
    Ok(())
}

struct End {
    session: Session<Owner>,
    owner: Owner,
    /// On their way to the peer.
    sent: Vec<u8>,
    has_answered: bool,
}

impl End {
    fn new(session: Session<Owner>) -> Self {
        Self { session, owner: Owner::default(), sent: Vec::new(), has_answered: false }
    }

    fn send_head(&mut self, input: &mut Unstructured<'_>, is_client: bool) -> Result<()> {
        let most = if input.ratio(1, 8)? { MAX_VALUE_BYTES } else { 5 };
        let value = vec![input.arbitrary()?; input.int_in_range(0..=most)?];
        let request = [(":method", "POST"), (":scheme", "http"), (":path", "/")];
        let mut head = Fields::default();
        for (name, value) in if is_client { &request[..] } else { &[(":status", "200")] } {
            head.add(name, value.as_bytes());
        }
        match input.arbitrary()? {
            true => head.add(input.choose(&NAMES)?, &value),
            false => head.add_unindexed(input.choose(&NAMES)?, &value),
        }
        if is_client {
            self.owner.streams.extend(self.session.request(&head, input.arbitrary()?));
        } else {
            self.has_answered = true;
            self.session.respond(*input.choose(&self.owner.streams)?, &head, input.arbitrary()?);
        }
        Ok(())
    }

    fn misbehave(&mut self, input: &mut Unstructured<'_>, choice: u8) -> Result<()> {
        match choice {
            8 => self.session.give_notice(),
            9 => self.session.go_away(),
            10 => {
                let at = input.choose_index(self.sent.len())?;
                self.sent[at] = input.arbitrary()?;
            }
            _ => {
                let [length, kind, flags, stream]: [u8; 4] = input.arbitrary()?;
                self.sent.extend([0, 0, length, kind % 18, flags, 0, 0, 0, stream % 16]);
                self.sent.extend(input.bytes(length.into())?);
            }
        }
        Ok(())
    }
}

/// It copies all that it is lent, so that the sanitizer checks each slice.
#[derive(Default)]
struct Owner {
    /// Closed ones too.
    streams: Vec<StreamId>,
    arriving_head: Option<StreamId>,
    last_lent: Vec<u8>,
    unreleased: Vec<(StreamId, usize)>,
    refuses_fields: bool,
    /// The length of the next part of any body, and whether it is the last.
    part: (u16, bool),
}

impl Streams for Owner {
    fn on_head_begun(&mut self, stream: StreamId) {
        self.streams.push(stream);
        self.arriving_head = Some(stream);
    }

    fn on_field(&mut self, name: &[u8], value: &[u8]) -> Result<(), Malformed> {
        require(self.arriving_head.is_some());
        self.last_lent = [name, value].concat();
        if self.refuses_fields { Err(Malformed) } else { Ok(()) }
    }

    fn on_head(&mut self, stream: StreamId, _: bool) {
        require(self.arriving_head.take() == Some(stream));
    }

    fn on_data(&mut self, stream: StreamId, bytes: &[u8]) {
        require(self.streams.contains(&stream));
        self.last_lent = bytes.to_vec();
        self.unreleased.push((stream, bytes.len()));
    }

    fn on_received_all(&mut self, stream: StreamId) {
        require(self.streams.contains(&stream));
    }

    fn fill(&mut self, _: StreamId, room: &mut ReadBuf<'_>) -> bool {
        let (bytes, is_last) = std::mem::take(&mut self.part);
        room.put_slice(&vec![0; room.remaining().min(bytes.into())]);
        is_last
    }

    fn on_closed(&mut self, _: StreamId, _: Reason) {}

    fn on_pong(&mut self) {}
}

/// A session would catch a panic.
fn require(promise: bool) {
    if !promise {
        std::process::abort();
    }
}
