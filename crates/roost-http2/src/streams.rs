//! What a session tells its owner, and asks of it.

use tokio::io::ReadBuf;

use crate::Reason;

/// A connection never uses one twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StreamId(pub(crate) i32);

/// A message breaks the rules of HTTP, and its stream is to be reset.
#[derive(Debug)]
pub struct Malformed;

impl From<Malformed> for Reason {
    fn from(Malformed: Malformed) -> Self {
        Self::PROTOCOL_ERROR
    }
}

/// The owner's side of a connection's streams.
///
/// Heads never interleave, and trailers are heads too. The fields and lengths of responses have been
/// checked, but a server must check those of requests itself. A panic in a method ends the connection.
pub trait Streams {
    fn on_head_begun(&mut self, stream: StreamId);

    /// After an error the rest of the head is passed over.
    fn on_field(&mut self, name: &[u8], value: &[u8]) -> Result<(), Malformed>;

    /// If it `is_last`, [`on_received_all`](Self::on_received_all) follows at once.
    fn on_head(&mut self, stream: StreamId, is_last: bool);

    /// These count against the windows until they are given to [`Session::release`](crate::Session::release).
    fn on_data(&mut self, stream: StreamId, bytes: &[u8]);

    fn on_received_all(&mut self, stream: StreamId);

    /// Puts the next part of the stream's body in `room`, and returns whether that is the last. After
    /// an empty part that is not, the stream waits for [`Session::resume`](crate::Session::resume).
    fn fill(&mut self, stream: StreamId, room: &mut ReadBuf<'_>) -> bool;

    fn on_sent_all(&mut self, _stream: StreamId) {}

    /// The peer has named it in a reset. [`on_closed`](Self::on_closed) follows, if it was open.
    fn on_reset(&mut self, _stream: StreamId) {}

    /// Both ends have sent all, or one has reset it.
    fn on_closed(&mut self, stream: StreamId, reason: Reason);

    /// They are the first thing that a peer sends.
    fn on_settings(&mut self) {}

    fn on_pong(&mut self);
}
