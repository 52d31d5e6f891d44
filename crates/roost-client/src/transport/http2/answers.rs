//! What has come on each stream of a connection, until its call takes it.

use std::task::Waker;

use bytes::{Buf, Bytes};
use foldhash::HashMap;
use roost_http2::{Malformed, Reason, StreamId, Streams};
use tokio::io::ReadBuf;

use crate::transport::head::Head;

pub const MAX_HEAD_BYTES: usize = 16 << 10;

#[derive(Default)]
pub struct Answers {
    pub by_id: HashMap<StreamId, Answer>,
    /// The one that is arriving, and its size so far.
    head: (Head, usize),
    /// Bytes that came for streams which had been given up, and are yet to be released.
    pub unwanted: Vec<(StreamId, usize)>,
    pub has_settings: bool,
    /// Whether a body has brought anything since the last check.
    pub has_heard: bool,
    pub awaits_pong: bool,
}

#[derive(Default)]
pub struct Answer {
    /// What is left to send of the request's body.
    upload: Bytes,
    has_begun: bool,
    was_reset: bool,
    pub head: Option<Head>,
    /// The stream's window bounds it.
    pub unread: Vec<u8>,
    pub is_whole: bool,
    pub closed: Option<Reason>,
    pub reader: Option<Waker>,
}

impl Answer {
    pub fn to_request_with(upload: Bytes) -> Self {
        Self { upload, ..Self::default() }
    }

    /// Whether a `GOAWAY` has left it out. A reset of the stream itself proves nothing, whatever its
    /// reason: HAProxy refuses requests that it has passed on, if their server then goes away.
    pub fn was_never_taken(&self) -> bool {
        self.closed == Some(Reason::REFUSED_STREAM) && !self.has_begun && !self.was_reset
    }

    pub fn wake(&mut self) {
        self.reader.take().into_iter().for_each(Waker::wake);
    }
}

impl Streams for Answers {
    fn on_head_begun(&mut self, _: StreamId) {
        self.head = Default::default();
    }

    fn on_field(&mut self, name: &[u8], value: &[u8]) -> Result<(), Malformed> {
        let (head, bytes) = &mut self.head;
        *bytes += name.len() + value.len();
        head.add(name, value);
        if *bytes <= MAX_HEAD_BYTES { Ok(()) } else { Err(Malformed) }
    }

    fn on_head(&mut self, id: StreamId, _is_last: bool) {
        // Nothing reads an interim head, or trailers.
        if let Some(answer) = self.by_id.get_mut(&id).filter(|it| !it.has_begun)
            && !self.head.0.status.is_informational()
        {
            (answer.has_begun, answer.head) = (true, Some(std::mem::take(&mut self.head.0)));
            answer.wake();
        }
    }

    fn on_data(&mut self, id: StreamId, bytes: &[u8]) {
        self.has_heard = true;
        match self.by_id.get_mut(&id) {
            Some(answer) => {
                answer.unread.extend_from_slice(bytes);
                answer.wake();
            }
            None => self.unwanted.push((id, bytes.len())),
        }
    }

    fn on_received_all(&mut self, id: StreamId) {
        if let Some(answer) = self.by_id.get_mut(&id).filter(|it| it.has_begun) {
            answer.is_whole = true;
            answer.wake();
        }
    }

    fn fill(&mut self, id: StreamId, room: &mut ReadBuf<'_>) -> bool {
        let Some(Answer { upload, .. }) = self.by_id.get_mut(&id) else { return false };
        let count = upload.len().min(room.remaining());
        room.put_slice(&upload[..count]);
        upload.advance(count);
        upload.is_empty()
    }

    fn on_reset(&mut self, id: StreamId) {
        self.by_id.entry(id).and_modify(|answer| answer.was_reset = true);
    }

    fn on_closed(&mut self, id: StreamId, reason: Reason) {
        if let Some(answer) = self.by_id.get_mut(&id) {
            answer.closed = Some(reason);
            answer.wake();
        }
    }

    fn on_settings(&mut self) {
        self.has_settings = true;
    }

    fn on_pong(&mut self) {
        self.awaits_pong = false;
    }
}
