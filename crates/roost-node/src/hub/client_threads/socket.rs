//! A client's socket, which is watched by whichever thread last used it.
//!
//! Tokio ties a socket to the runtime that made it. Once a connection had gone to another thread, each
//! of its packets would wake both.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::this_thread;

/// One task must do both its reading and its writing, since a change of threads forgets who waits.
pub struct Socket {
    /// `None` if its new thread could not take it.
    stream: Option<TcpStream>,
    thread: Option<usize>,
}

impl Socket {
    pub fn new(stream: std::net::TcpStream) -> io::Result<Self> {
        Ok(Self { stream: Some(TcpStream::from_std(stream)?), thread: this_thread() })
    }

    pub fn stream(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        if std::mem::replace(&mut self.thread, this_thread()) != self.thread
            && let Some(stream) = self.stream.take()
        {
            self.stream = Some(TcpStream::from_std(stream.into_std()?)?);
        }
        self.stream.as_mut().map(Pin::new).ok_or(io::ErrorKind::NotConnected.into())
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.stream()?.poll_read(cx, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.stream()?.poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        match parts {
            // As TLS gives a record. `writev` takes a longer way through the kernel than `send`.
            [only] => self.stream()?.poll_write(cx, only),
            _ => self.stream()?.poll_write_vectored(cx, parts),
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.stream()?.poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.stream()?.poll_shutdown(cx)
    }
}
