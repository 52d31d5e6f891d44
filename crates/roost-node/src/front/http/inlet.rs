//! A client's connection as its protocol sees it: one type for all of them, with TLS or without.
//!
//! Writes go straight out. Reads pass a [`Rule`] of the protocol's choosing, which may give bytes back.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use roost_http2::PREFACE;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio_rustls::server::TlsStream;

use super::intake::Intake;
use crate::hub::client_threads::Socket;

pub trait Transport: AsyncRead + AsyncWrite + Unpin + Send {}

impl Transport for Intake<Socket> {}
impl Transport for TlsStream<Intake<Socket>> {}

pub trait Rule: Unpin {
    fn poll_read(
        &mut self,
        cx: &mut Context<'_>,
        source: &mut Source,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        source.poll_read(cx, buffer)
    }

    fn on_write(&mut self) {}

    fn on_flushed(&mut self, _cx: &mut Context<'_>) {}
}

impl Rule for () {}

pub struct Source {
    transport: Box<dyn Transport>,
    /// These come before what the transport has.
    unread: Bytes,
}

impl Source {
    pub fn poll_read(
        &mut self,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.unread.is_empty() {
            return Pin::new(&mut self.transport).poll_read(cx, buffer);
        }
        let count = self.unread.len().min(buffer.remaining());
        buffer.put_slice(&self.unread[..count]);
        self.unread.advance(count);
        if self.unread.is_empty() {
            self.unread = Bytes::new();
        }
        Poll::Ready(Ok(()))
    }

    /// The next read begins with them.
    pub fn give_back(&mut self, bytes: &[u8]) {
        self.unread = [bytes, &self.unread].concat().into();
    }
}

pub struct Inlet<R = ()> {
    source: Source,
    pub rule: R,
}

impl Inlet {
    pub fn new(transport: impl Transport + 'static) -> Self {
        Self { source: Source { transport: Box::new(transport), unread: Bytes::new() }, rule: () }
    }

    /// Tells HTTP/2 from HTTP/1.1 by the first bytes, which stay to be read.
    pub async fn begins_http2(&mut self) -> io::Result<bool> {
        let (mut bytes, mut length) = ([0; PREFACE.len()], 0);
        while length < PREFACE.len() && PREFACE.starts_with(&bytes[..length]) {
            match self.read(&mut bytes[length..]).await? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                count => length += count,
            }
        }
        self.source.give_back(&bytes[..length]);
        Ok(bytes == PREFACE)
    }
}

impl<R> Inlet<R> {
    pub fn under<Next: Rule>(self, rule: Next) -> Inlet<Next> {
        Inlet { source: self.source, rule }
    }

    pub fn source(&mut self) -> &mut Source {
        &mut self.source
    }

    /// Reads to the end, past the rule.
    pub async fn discard(&mut self) -> io::Result<u64> {
        tokio::io::copy(&mut self.source.transport, &mut tokio::io::sink()).await
    }

    fn transport(self: Pin<&mut Self>) -> Pin<&mut dyn Transport>
    where
        R: Unpin,
    {
        Pin::new(&mut *self.get_mut().source.transport)
    }
}

impl<R: Rule> AsyncRead for Inlet<R> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { source, rule } = self.get_mut();
        rule.poll_read(cx, source, buffer)
    }
}

impl<R: Rule> AsyncWrite for Inlet<R> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.rule.on_write();
        self.transport().poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.rule.on_write();
        self.transport().poll_write_vectored(cx, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.source.transport.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.as_mut().transport().poll_flush(cx))?;
        self.rule.on_flushed(cx);
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.transport().poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncWriteExt, DuplexStream, duplex};

    use super::*;

    impl Transport for DuplexStream {}

    #[tokio::test]
    async fn the_bytes_that_tell_the_protocol_are_read_again_however_they_are_cut() {
        let http2 = [PREFACE, b"frames"].concat();
        for (sent, is_http2) in
            [(&http2[..], true), (b"PRI * HTTP/1.1\r\n\r\n", false), (b"G", false)]
        {
            for cut in [1, 5, 100] {
                let (mut client, server) = duplex(cut);
                let (mut inlet, mut read) = (Inlet::new(server), Vec::new());
                let send = async move { client.write_all(sent).await.unwrap() };
                let receive = async {
                    assert_eq!(inlet.begins_http2().await.unwrap(), is_http2);
                    inlet.read_to_end(&mut read).await.unwrap();
                };
                tokio::join!(send, receive);
                assert_eq!(read, sent);
            }
        }
    }
}
