//! Speaks HTTP/1.1 or HTTP/2 on a client's connection, with TLS or without.

use std::convert::Infallible;
use std::pin::pin;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use http::{Request, Response};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::sync::watch;

use super::half_close::{HalfClose, Progress, Stage};
use super::head::MAX_HEAD_BYTES;
use super::inlet::Inlet;
use super::seldom::Seldom;
use super::upload::Upload;
use super::{http2, routes};
use crate::front::Front;
use crate::front::client::Place;

const MAX_HEADERS: usize = 1000;

pub struct Client {
    pub node: Front,
    pub place: Place,
    /// A stopping node waits until all of these are dropped.
    pub stopping: watch::Receiver<bool>,
}

impl Client {
    /// Reads as far as tells the protocol, and gives the rest of the conversation.
    pub async fn greet(mut self, mut io: Inlet) -> Option<BoxFuture<'static, ()>> {
        let is_http2 = tokio::select! {
            biased;
            is_http2 = io.begins_http2() => is_http2.ok()?,
            _ = self.stopping.wait_for(|&stopping| stopping) => return None,
        };
        // Each has a box of its own, so that no connection has the size of both.
        Some(match is_http2 {
            true => self.converse(io, http2::serve),
            false => self.converse(io, serve_http1),
        })
    }

    /// In one block of memory, which is all that a quiet connection has to find again.
    fn converse<Talk: Future + Send>(
        self,
        io: Inlet,
        talk: impl FnOnce(Front, Place, Inlet, Seldom<'static>) -> Talk + Send + 'static,
    ) -> BoxFuture<'static, ()> {
        let Self { node, place, stopping } = self;
        let mut own = stopping.clone();
        let stop = Seldom::new(async move { drop(own.wait_for(|&stopping| stopping).await) });
        Box::pin(async move {
            let _stopping = stopping;
            tokio::select! {
                biased;
                _ = talk(node, place.clone(), io, stop) => {}
                () = Seldom::new(place.lost()) => {}
            }
        })
    }
}

async fn serve_http1(
    node: Front,
    place: Place,
    io: Inlet,
    stop: Seldom<'static>,
) -> hyper::Result<()> {
    let progress = Progress::default();
    let io = io.under(HalfClose::new(progress.clone()));
    let service = service_fn(move |request: Request<_>| {
        let ((head, body), progress) = (request.into_parts(), progress.clone());
        routes::respond(
            node.clone(),
            place.clone(),
            head.into(),
            Upload::over_http1(body, &progress),
        )
        .inspect(move |_| progress.set(Stage::Sending))
        .map(|response| Ok::<Response<_>, Infallible>(response.into()))
    });
    let mut http1 = http1::Builder::new();
    // Vectored writes send a large update from the one buffer that all its watchers share.
    http1.max_buf_size(MAX_HEAD_BYTES).header_read_timeout(None).writev(true);
    // hyper sets room aside for this many at each request.
    http1.max_headers(MAX_HEADERS);
    let mut connection = pin!(http1.serve_connection(TokioIo::new(io), service).with_upgrades());
    tokio::select! {
        biased;
        ended = &mut connection => return ended,
        () = stop => connection.as_mut().graceful_shutdown(),
    }
    connection.await
}
