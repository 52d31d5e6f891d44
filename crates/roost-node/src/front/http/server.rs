//! Speaks HTTP/1.1 or HTTP/2 on a client's connection, with TLS or without.

use std::convert::Infallible;
use std::pin::pin;

use futures_util::FutureExt;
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
    pub async fn speak(self, mut io: Inlet) {
        let Self { node, place, mut stopping } = self;
        let mut stop = Seldom::new(stopping.wait_for(|&stopping| stopping).map(drop));
        let is_http2 = tokio::select! {
            biased;
            is_http2 = io.begins_http2() => is_http2,
            () = &mut stop => return,
        };
        // Each is boxed, so that no connection has the size of both.
        match is_http2 {
            Ok(true) => drop(Box::pin(http2::serve(node, place, io, stop)).await),
            Ok(false) => drop(Box::pin(serve_http1(node, place, io, stop)).await),
            Err(_) => {}
        }
    }
}

async fn serve_http1(
    node: Front,
    place: Place,
    io: Inlet,
    stop: impl Future<Output = ()>,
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
