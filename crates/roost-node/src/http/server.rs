//! Accepts clients' connections and speaks HTTP/1.1 or HTTP/2 on each, with TLS or without.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use http::{Request, Version};
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use hyper_util::server::conn::auto;
use hyper_util::server::graceful::{GracefulShutdown, Watcher};
use roost_core::request::is_long_pause;
use roost_core::time::Now;
use rustix::net::sockopt::set_tcp_user_timeout;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{MissedTickBehavior, interval, timeout};
use tokio_rustls::TlsAcceptor;

use super::download::Download;
use super::intake::Intake;
use super::routes;
use crate::client::connections::TAKES_SOMETHING_WITHIN;
use crate::client::{Clients, Place};
use crate::{Handle, clock, net};

pub const MAX_HEAD_BYTES: usize = 64 << 10;
const MAX_HEADERS: usize = 1000;
const STREAMS_PER_CONNECTION: u32 = 16_384;
/// What one HTTP/2 connection may have sent and the node not yet read.
const WINDOW_BYTES: u32 = 4 << 20;
const SWEEP_EVERY: Duration = Duration::from_secs(5);
const NOTE_AWAKE_EVERY: Duration = Duration::from_secs(1);
/// How long a stopping node gives the requests that it has accepted.
const FINISH_WITHIN: Duration = Duration::from_secs(2);

/// Serves until `stop`, and then until its requests are answered.
pub async fn serve(node: &Handle, listener: TcpListener, stop: impl Future<Output = ()>) {
    let clients = &node.shared().clients;
    let graceful = GracefulShutdown::new();
    let (mut stop, mut sweeps) = (pin!(stop), interval(SWEEP_EVERY));
    sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut awake_at, mut notes) = (clients.time.now(), interval(NOTE_AWAKE_EVERY));
    notes.set_missed_tick_behavior(MissedTickBehavior::Delay);
    clients.connections.note_awake(awake_at);
    loop {
        tokio::select! {
            socket = net::accept(&listener) => {
                if let Some(place) = clients.connections.admit() {
                    let client = Client { node: node.clone(), place, stopping: graceful.watcher() };
                    // A connection that breaks this early is just dropped.
                    let _ = client.start(socket);
                }
            }
            _ = sweeps.tick() => clients.connections.close_expired(clock::instant()),
            _ = notes.tick() => awake_at = note_awake(clients, &listener, awake_at),
            () = &mut stop => break,
        }
    }
    drop(listener);
    clients.stopping.send_replace(true);
    let finished = async {
        graceful.shutdown().await;
        // hyper does not track upgraded WebSockets, so wait for them to close themselves.
        clients.stopping.closed().await;
    };
    let _ = timeout(FINISH_WITHIN, finished).await;
}

/// After a long pause, any connection may hold a write whose client has had its answer elsewhere, and
/// whose key is forgotten. So all of them go, with those that are yet to be accepted.
fn note_awake(clients: &Clients, listener: &TcpListener, last: Now) -> Now {
    let now = clients.time.now();
    if is_long_pause(last, now, clients.time.paused_at()) {
        clients.connections.close_all_after_pause();
        if let Err(why) = net::refuse_waiting(listener) {
            // Until that works, no connection counts as new.
            tracing::warn!(%why, "cannot close the connections that wait");
            return last;
        }
        tracing::warn!("closed all clients' connections, since the node has been paused");
    }
    clients.connections.note_awake(now);
    now
}

fn prepare(socket: TcpStream, client: &Client) -> std::io::Result<Intake<TcpStream>> {
    socket.set_nodelay(true)?;
    client.place.set_address(socket.peer_addr()?.ip());
    // The kernel drops a client that leaves its socket unread.
    set_tcp_user_timeout(&socket, TAKES_SOMETHING_WITHIN.as_millis() as u32)?;
    let memory = client.node.shared().clients.read_ahead.clone();
    Ok(Intake::new(socket, client.place.clone(), memory))
}

fn protocols(streams: Streams) -> auto::Builder<Streams> {
    let mut protocols = auto::Builder::new(streams);
    // Vectored writes send a large update from the one buffer that all its watchers share.
    protocols.http1().max_buf_size(MAX_HEAD_BYTES).header_read_timeout(None).writev(true);
    // hyper sets room aside for this many at each request.
    protocols.http1().max_headers(MAX_HEADERS);
    protocols
        .http2()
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

struct Client {
    node: Handle,
    place: Place,
    stopping: Watcher,
}

impl Client {
    /// Moves the connection to the thread that will serve it.
    fn start(self, socket: TcpStream) -> std::io::Result<()> {
        let (threads, socket) =
            (Arc::clone(&self.node.shared().client_threads), socket.into_std()?);
        let (thread, share) = threads.choose();
        self.place.keep(share);
        threads.spawn_on(thread, async move {
            if let Ok(socket) = TcpStream::from_std(socket).and_then(|it| prepare(it, &self)) {
                self.serve(socket).await;
            }
        });
        Ok(())
    }

    async fn serve(self, socket: Intake<TcpStream>) {
        let place = self.place.clone();
        let conversation = async {
            match self.node.folder().tls().https.clone() {
                // Boxed, or every plain connection would carry the size of a TLS one.
                Some(tls) => Box::pin(self.speak_securely(tls.into(), socket)).await?,
                None => self.speak(socket).await,
            }
            std::io::Result::Ok(())
        };
        tokio::select! { biased; _ = conversation => {}, () = place.lost() => {} }
    }

    async fn speak_securely(
        self,
        tls: TlsAcceptor,
        socket: Intake<TcpStream>,
    ) -> std::io::Result<()> {
        self.speak(tls.accept(socket).await?).await;
        Ok(())
    }

    async fn speak(self, io: impl AsyncRead + AsyncWrite + Unpin + Send + 'static) {
        let Self { node, place, stopping } = self;
        let protocols = protocols(Streams(node.clone(), place.clone()));
        let service = service_fn(move |request: Request<_>| {
            let reader = (request.version() == Version::HTTP_2).then(|| place.clone());
            routes::respond(node.clone(), place.clone(), request)
                .map(|response| Ok::<_, Infallible>(response.map(|it| Download::new(it, reader))))
        });
        let _ = stopping
            .watch(protocols.serve_connection_with_upgrades(TokioIo::new(io), service))
            .await;
    }
}
