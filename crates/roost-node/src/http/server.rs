//! Speaks HTTP/1.1 or HTTP/2 on a client's connection, with TLS or without.

use std::convert::Infallible;

use futures_util::FutureExt;
use http::{Request, Version};
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use hyper_util::server::conn::auto;
use hyper_util::server::graceful::Watcher;
use tokio::io::{AsyncRead, AsyncWrite};

use super::download::Download;
use super::{date, routes};
use crate::Handle;
use crate::client::Place;

pub const MAX_HEAD_BYTES: usize = 64 << 10;
const MAX_HEADERS: usize = 1000;
const STREAMS_PER_CONNECTION: u32 = 16_384;
/// What one HTTP/2 connection may have sent and the node not yet read.
const WINDOW_BYTES: u32 = 4 << 20;

fn protocols(streams: Streams) -> auto::Builder<Streams> {
    let mut protocols = auto::Builder::new(streams);
    // Vectored writes send a large update from the one buffer that all its watchers share.
    protocols.http1().max_buf_size(MAX_HEAD_BYTES).header_read_timeout(None).writev(true);
    // hyper sets room aside for this many at each request.
    protocols.http1().max_headers(MAX_HEADERS);
    protocols
        .http2()
        .auto_date_header(false)
        .max_concurrent_streams(STREAMS_PER_CONNECTION)
        .max_pending_accept_reset_streams(STREAMS_PER_CONNECTION as usize)
        .max_header_list_size(MAX_HEAD_BYTES as u32)
        .initial_connection_window_size(WINDOW_BYTES);
    protocols
}

/// Runs each HTTP/2 stream as a task. Past the budget a stream is dropped, which resets it.
#[derive(Clone)]
struct Streams(Handle, Place);

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for Streams {
    fn execute(&self, stream: F) {
        if let Some(held) = self.0.shared().clients.connections.admit_stream(&self.1) {
            tokio::spawn(stream.map(|()| drop(held)));
        }
    }
}

pub struct Client {
    pub node: Handle,
    pub place: Place,
    pub stopping: Watcher,
}

impl Client {
    pub async fn speak(self, io: impl AsyncRead + AsyncWrite + Unpin + Send + 'static) {
        let Self { node, place, stopping } = self;
        let protocols = protocols(Streams(node.clone(), place.clone()));
        let service = service_fn(move |request: Request<_>| {
            let reader = (request.version() == Version::HTTP_2).then(|| place.clone());
            routes::respond(node.clone(), place.clone(), request).map(|mut response| {
                if reader.is_some() {
                    date::add_if_missing(&mut response);
                }
                Ok::<_, Infallible>(response.map(|it| Download::new(it, reader)))
            })
        });
        let _ = stopping
            .watch(protocols.serve_connection_with_upgrades(TokioIo::new(io), service))
            .await;
    }
}
