//! Counts a large WebSocket message against its caller while it arrives, as an upload is.
//!
//! The library's buffer grows to hold such a message, and never shrinks. So the meter hands on
//! nothing after it. The library then has no unread bytes, and can be replaced.

use std::io::{self, Cursor};
use std::task::{Context, Poll, ready};

use smallvec::SmallVec;
use tokio::io::ReadBuf;
use tokio::time::Instant;
use tokio_tungstenite::tungstenite::protocol::frame::FrameHeader;
use tokio_tungstenite::tungstenite::protocol::frame::coding::OpCode;

use super::head::MAX_HEAD_BYTES;
use super::inlet::{Rule, Source};
use super::upload::ARRIVES_WITHIN;
use crate::front::client::Charge;

/// As much as any connection may hold of a request's head.
const UNCOUNTED_BYTES: usize = MAX_HEAD_BYTES;
const MAX_HEADER_BYTES: usize = 14;

/// A read fails with [`io::ErrorKind::QuotaExceeded`] if the caller has no room for it.
pub struct Meter {
    frames: Frames,
    charge: Charge,
    /// When the message that is arriving became large.
    large_since: Option<Instant>,
    stage: Stage,
}

#[derive(PartialEq)]
enum Stage {
    Reading,
    /// The library has all of a large message.
    Paused,
    /// And has given it up.
    Spent,
}

impl Meter {
    pub fn new(charge: Charge) -> Self {
        Self { frames: Frames::default(), charge, large_since: None, stage: Stage::Reading }
    }

    /// The library has given up a text or binary message.
    pub fn on_message(&mut self) {
        if self.stage == Stage::Paused {
            self.charge.release();
            (self.stage, self.large_since) = (Stage::Spent, None);
        }
    }

    /// Whether reads are pending, with no wake-up to come, until it is [renewed](Self::renew).
    pub fn is_spent(&self) -> bool {
        self.stage == Stage::Spent
    }

    /// For a new instance of the library.
    pub fn renew(&mut self) {
        (self.frames, self.stage) = (Frames::default(), Stage::Reading);
    }

    pub fn is_overdue(&self) -> bool {
        self.large_since.is_some_and(|since| since.elapsed() > ARRIVES_WITHIN)
    }
}

/// Follows a client's frames, to know where each message ends.
#[derive(Default)]
struct Frames {
    /// As much of the next header as has come.
    header: SmallVec<[u8; 2 * MAX_HEADER_BYTES]>,
    payload_left: u64,
    is_data: bool,
    is_final: bool,
    /// Of the message that is arriving, without the control frames between its fragments.
    message_bytes: usize,
}

impl Frames {
    /// If a large message ends within `bytes`, stops there and says where.
    fn follow(&mut self, bytes: &[u8]) -> Option<usize> {
        let mut at = 0;
        while at < bytes.len() {
            if self.payload_left == 0 {
                at += self.read_header(&bytes[at..])?;
            }
            let count = self.payload_left.min((bytes.len() - at) as u64) as usize;
            at += count;
            self.payload_left -= count as u64;
            self.message_bytes += if self.is_data { count } else { 0 };
            if self.payload_left == 0 && self.is_data && self.is_final {
                if self.is_large() {
                    return Some(at);
                }
                self.message_bytes = 0;
            }
        }
        None
    }

    /// How many of `bytes` it took, or `None` if it needs more than all of them.
    fn read_header(&mut self, bytes: &[u8]) -> Option<usize> {
        let earlier = self.header.len();
        self.header.extend_from_slice(&bytes[..bytes.len().min(MAX_HEADER_BYTES)]);
        let mut cursor = Cursor::new(&self.header);
        let Ok(parsed) = FrameHeader::parse(&mut cursor) else {
            // The library ends the socket when it gets here.
            (self.payload_left, self.is_data) = (u64::MAX, false);
            return None;
        };
        let (FrameHeader { opcode, is_final, .. }, length) = parsed?;
        let taken = cursor.position() as usize - earlier;
        (self.payload_left, self.is_final) = (length, is_final);
        self.is_data = matches!(opcode, OpCode::Data(_));
        self.header.clear();
        Some(taken)
    }

    fn is_large(&self) -> bool {
        self.message_bytes > UNCOUNTED_BYTES
    }
}

impl Rule for Meter {
    fn poll_read(
        &mut self,
        cx: &mut Context<'_>,
        source: &mut Source,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.stage != Stage::Reading {
            return Poll::Pending;
        }
        let start = buffer.filled().len();
        ready!(source.poll_read(cx, buffer))?;
        if let Some(end) = self.frames.follow(&buffer.filled()[start..]) {
            source.give_back(&buffer.filled()[start + end..]);
            buffer.set_filled(start + end);
            self.stage = Stage::Paused;
        }
        if self.frames.is_large() {
            self.large_since.get_or_insert_with(Instant::now);
            let count = buffer.filled().len() - start;
            self.charge.grow(count).map_err(|_| io::ErrorKind::QuotaExceeded)?;
        }
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use tokio_tungstenite::tungstenite::protocol::frame::Frame;
    use tokio_tungstenite::tungstenite::protocol::frame::coding::Data;

    use super::*;

    #[test]
    fn the_end_of_a_large_message_is_found_however_its_bytes_are_cut() {
        let part =
            |bytes, kind, is_last| Frame::message(vec![0; bytes], OpCode::Data(kind), is_last);
        let mut stream = Vec::new();
        for mut frame in [
            part(0, Data::Text, true),
            part(UNCOUNTED_BYTES, Data::Text, true),
            part(UNCOUNTED_BYTES, Data::Binary, false),
            Frame::ping(vec![0; 9]),
            part(200, Data::Continue, false),
            part(0, Data::Continue, true),
        ] {
            frame.header_mut().mask = Some([1; 4]);
            frame.format(&mut stream).unwrap();
        }
        let end = stream.len();
        stream.extend([0x81, 0x85, 1]);
        for cut in (1..20).chain([4096, 1 << 20]) {
            let mut frames = Frames::default();
            let mut reads = stream.chunks(cut).enumerate();
            let found = reads.find_map(|(read, bytes)| Some(read * cut + frames.follow(bytes)?));
            assert_eq!(found, Some(end), "in reads of {cut}");
        }
    }
}
