//! Carries a session's bytes over a socket.
//!
//! It keeps no buffer while it waits. So an idle connection takes little memory, and a busy thread
//! uses the same few cache lines for all of its connections.

use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::{Session, Streams};

const READ_BYTES: usize = 16 << 10;
const USUAL_WRITE_BYTES: usize = 8 << 10;
/// Nothing more is encoded until so much has been written.
const WRITE_BYTES: usize = 64 << 10;

pub struct Wire<Io> {
    socket: Io,
    encoded: Vec<u8>,
    written_bytes: usize,
}

impl<Io: AsyncRead + AsyncWrite + Unpin> Wire<Io> {
    pub fn new(socket: Io) -> Self {
        Self { socket, encoded: Vec::new(), written_bytes: 0 }
    }

    /// Reads once. The end of the socket is an error.
    pub fn poll_receive<S: Streams>(
        &mut self,
        cx: &mut Context<'_>,
        session: &mut Session<S>,
        streams: &mut S,
    ) -> Poll<io::Result<()>> {
        let mut space = [const { MaybeUninit::uninit() }; READ_BYTES];
        let mut buffer = ReadBuf::uninit(&mut space);
        ready!(Pin::new(&mut self.socket).poll_read(cx, &mut buffer))?;
        Poll::Ready(match buffer.filled() {
            [] => Err(io::ErrorKind::UnexpectedEof.into()),
            bytes => session.receive(streams, bytes),
        })
    }

    /// Encodes what fits in the next write. Returns whether that has room for more.
    pub fn gather<S: Streams>(
        &mut self,
        session: &mut Session<S>,
        streams: &mut S,
    ) -> io::Result<bool> {
        if self.encoded.len() < WRITE_BYTES && session.has_output() {
            self.encoded.reserve(USUAL_WRITE_BYTES.saturating_sub(self.encoded.len()));
            session.encode(streams, &mut self.encoded, WRITE_BYTES)?;
        }
        Ok(self.encoded.len() < WRITE_BYTES)
    }

    /// Sends all that the windows allow. It is pending while the socket is full.
    pub fn poll_send<S: Streams>(
        &mut self,
        cx: &mut Context<'_>,
        session: &mut Session<S>,
        streams: &mut S,
    ) -> Poll<io::Result<()>> {
        loop {
            self.gather(session, streams)?;
            if self.encoded.is_empty() {
                self.encoded = Vec::new();
                return Pin::new(&mut self.socket).poll_flush(cx);
            }
            while let rest @ [_, ..] = &self.encoded[self.written_bytes..] {
                match ready!(Pin::new(&mut self.socket).poll_write(cx, rest))? {
                    0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                    count => self.written_bytes += count,
                }
            }
            self.encoded.clear();
            self.written_bytes = 0;
        }
    }

    pub fn poll_shutdown(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
