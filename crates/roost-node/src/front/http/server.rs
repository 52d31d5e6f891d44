//! Speaks HTTP/1.1 or HTTP/2 on a client's connection, with TLS or without.

use std::convert::Infallible;
use std::future::poll_fn;
use std::task::Poll;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use http::{Request, Response, StatusCode};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::sync::watch;

use super::half_close::{HalfClose, Progress};
use super::head::{Head, MAX_HEAD_BYTES};
use super::inlet::Inlet;
use super::seldom::Seldom;
use super::upload::Upload;
use super::{http2, plain_calls, routes};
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

async fn serve_http1(node: Front, place: Place, mut io: Inlet, mut stop: Seldom<'static>) {
    while let Some(refused) = serve_by_hyper(&node, &place, io, &mut stop).await {
        io = refused;
        let goes_on = Box::pin(plain_calls::serve(&node, &place, &mut io, &mut stop)).await;
        if !goes_on.unwrap_or(false) {
            return;
        }
    }
}

/// Gives the connection back, between two requests, if the node refuses a plain call on it for load.
async fn serve_by_hyper(
    node: &Front,
    place: &Place,
    io: Inlet,
    stop: &mut Seldom<'static>,
) -> Option<Inlet> {
    let progress = Progress::default();
    let io = io.under(HalfClose::new(progress.clone()));
    let service = service_fn(|request: Request<_>| {
        let ((head, body), progress) = (request.into_parts(), progress.clone());
        let head = Head::from(head);
        let (is_plain, upload) =
            (plain_calls::is_plain(&head), Upload::over_http1(body, &progress));
        routes::respond(node.clone(), place.clone(), head, upload).map(move |response| {
            progress.begin_sending(is_plain && response.status == StatusCode::TOO_MANY_REQUESTS);
            Ok::<Response<_>, Infallible>(response.into())
        })
    });
    let mut http1 = http1::Builder::new();
    // Vectored writes send a large update from the one buffer that all its watchers share.
    http1.max_buf_size(MAX_HEAD_BYTES).header_read_timeout(None).writev(true);
    // hyper sets room aside for this many at each request.
    http1.max_headers(MAX_HEADERS);
    let mut connection = http1.serve_connection(TokioIo::new(io), service).with_upgrades();
    let until_refusal = poll_fn(|cx| match connection.poll_unpin(cx) {
        Poll::Pending if !progress.has_refused_plain_call() => Poll::Pending,
        polled => Poll::Ready(polled.is_pending()),
    });
    let has_refused = tokio::select! {
        biased;
        has_refused = until_refusal => has_refused,
        () = stop => {
            std::pin::Pin::new(&mut connection).graceful_shutdown();
            let _ = (&mut connection).await;
            false
        }
    };
    let parts = has_refused.then(|| connection.into_parts())??;
    let mut io = parts.io.into_inner().under(());
    io.source().give_back(&parts.read_buf);
    Some(io)
}
