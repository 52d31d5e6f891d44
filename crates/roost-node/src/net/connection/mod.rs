//! One TLS connection to a peer, after its handshake. Nothing here ever waits.
//!
//! rustls is driven directly so that all of a thread's links read through one buffer, and so that a
//! batch is one system call each way.

pub mod frame;
pub mod parts;
mod version;
use std::collections::BTreeMap;
use std::io::{self, BufRead, ErrorKind, IoSlice, Write};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use roost_config::{ClusterConfig, ConfigVersion};
use roost_core::ids::NodeId;
use roost_core::time::Instant;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use self::frame::{Decoder, Frame};
use self::parts::Assembly;
pub use self::version::WireVersions;
use crate::clock;
use crate::net::faults::FaultsInForce;

const PEER_CLOSES_WITHIN: Duration = Duration::from_secs(5);

/// Each class's schema version, by its name.
pub type Schemas = BTreeMap<String, u32>;

/// Follows the [`WireVersions`]. Bytes after its end are ignored, so a later release may add some.
#[derive(Debug, Serialize, Deserialize)]
pub struct Hello {
    pub config_version: ConfigVersion,
    pub schemas: Schemas,
    pub faults: FaultsInForce,
}

pub struct Connection {
    pub peer: NodeId,
    pub dialled_by: NodeId,
    pub opened: Instant,
    pub versions: WireVersions,
    /// Its `config_version` is raised as we send the peer newer configurations.
    pub hello: Hello,
    /// The revision of this node's blocks that the peer was last sent.
    pub blocks_told: u64,
    pub same_machine: bool,
    socket: TcpStream,
    tls: rustls::Connection,
    decoder: Decoder,
    assembly: Assembly,
    /// When we ended our half.
    closed: Option<Instant>,
    peer_closed: bool,
}

impl Connection {
    pub fn new(
        stream: TlsStream<TcpStream>,
        me: NodeId,
        peer: NodeId,
        versions: WireVersions,
        hello: Hello,
    ) -> io::Result<Self> {
        let (socket, mut tls, dialled_by): (_, rustls::Connection, _) = match stream {
            TlsStream::Client(stream) => {
                let (socket, tls) = stream.into_inner();
                (socket, tls.into(), me)
            }
            TlsStream::Server(stream) => {
                let (socket, tls) = stream.into_inner();
                (socket, tls.into(), peer)
            }
        };
        // The link bounds what it writes.
        tls.set_buffer_limit(None);
        Ok(Self {
            peer,
            dialled_by,
            opened: clock::instant(),
            versions,
            hello,
            blocks_told: 0,
            same_machine: socket.local_addr()?.ip() == socket.peer_addr()?.ip(),
            socket,
            tls,
            decoder: Decoder::default(),
            assembly: Assembly::default(),
            closed: None,
            peer_closed: false,
        })
    }

    /// From now on its socket wakes the calling thread's runtime.
    pub fn move_to_this_thread(self) -> io::Result<Self> {
        Ok(Self { socket: TcpStream::from_std(self.socket.into_std()?)?, ..self })
    }

    /// Whether a later configuration than that of its handshake still allows it.
    pub fn is_allowed_by(&self, config: &ClusterConfig) -> bool {
        let certificate = self.tls.peer_certificates().and_then(<[_]>::first);
        self.versions.speaks(config.map.wire_version)
            && config.admits(self.peer)
            && certificate.is_some_and(|it| !config.has_revoked(self.peer, it))
    }

    /// Reads at most one buffer's worth, and wakes the task again when there is more.
    pub fn read(
        &mut self,
        cx: &mut Context<'_>,
        buffer: &mut [u8],
        frames: &mut Vec<Frame>,
    ) -> anyhow::Result<()> {
        // The handshake may have read past the hello.
        self.decode(frames)?;
        if self.peer_closed {
            return Ok(());
        }
        let mut buffer = ReadBuf::new(buffer);
        if Pin::new(&mut self.socket).poll_read(cx, &mut buffer)?.is_pending() {
            return Ok(());
        }
        let mut bytes = buffer.filled();
        anyhow::ensure!(!bytes.is_empty(), "the peer went away");
        while !bytes.is_empty() && !self.peer_closed {
            self.tls.read_tls(&mut bytes)?;
            self.tls.process_new_packets()?;
            self.decode(frames)?;
        }
        if self.socket.poll_read_ready(cx).is_ready() {
            cx.waker().wake_by_ref();
        }
        Ok(())
    }

    fn decode(&mut self, frames: &mut Vec<Frame>) -> anyhow::Result<()> {
        loop {
            let mut reader = self.tls.reader();
            match reader.fill_buf() {
                Ok([]) => {
                    self.peer_closed = true;
                    self.close();
                    return Ok(());
                }
                Ok(plain) => {
                    let (length, first_new) = (plain.len(), frames.len());
                    self.decoder.feed(plain, frames)?;
                    reader.consume(length);
                    self.assembly.join(frames, first_new)?;
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// Encrypts whole frames, for [`Self::flush`] to send.
    pub fn write(&mut self, frames: &[u8]) {
        self.tls.writer().write_all(frames).expect("the buffer has no limit");
    }

    /// Sends what the socket will take, and returns how many writes that was.
    pub fn flush(&mut self, cx: &mut Context<'_>) -> io::Result<u64> {
        let mut writes = 0;
        while self.tls.wants_write() {
            match self.tls.write_tls(&mut Writer(&mut self.socket, cx)) {
                Ok(_) => writes += 1,
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        Ok(writes)
    }

    /// Whether the socket has yet to take the last write. It wakes the task when it can.
    pub fn is_blocked(&self) -> bool {
        self.tls.wants_write()
    }

    /// Ends our half. The peer's messages arrive until it has ended its own.
    pub fn close(&mut self) {
        self.closed.get_or_insert_with(clock::instant);
        self.tls.send_close_notify();
    }

    pub fn is_open(&self) -> bool {
        self.closed.is_none()
    }

    pub fn is_finished(&self) -> bool {
        self.peer_closed && !self.is_blocked()
            || self.closed.is_some_and(|closed| clock::instant() - closed > PEER_CLOSES_WITHIN)
    }
}

/// The socket as the blocking writer that rustls expects.
struct Writer<'a, 'b>(&'a mut TcpStream, &'a mut Context<'b>);

impl Write for Writer<'_, '_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        let socket = Pin::new(&mut *self.0);
        // Most packets are one record, and `send` skips the kernel's layer for files.
        let written = match slices {
            [record] => socket.poll_write(self.1, record),
            records => socket.poll_write_vectored(self.1, records),
        };
        match written {
            Poll::Ready(written) => written,
            Poll::Pending => Err(ErrorKind::WouldBlock.into()),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
