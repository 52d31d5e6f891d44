//! Accepts clients' connections, takes each to the thread that will serve it, and closes idle ones.
//!
//! A TLS connection goes to a handshake thread first. Then every connection waits at its client
//! thread's turnstile, since its first request also has a token to check. So in a storm of new
//! clients the wait is theirs, and comes before any request that could be refused as late.

use std::io;
use std::os::fd::AsRawFd;
use std::pin::pin;
use std::time::Duration;

use roost_core::request::is_long_pause;
use roost_core::time::Now;
use roost_process::listen;
use rustix::net::sockopt::set_tcp_user_timeout;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{MissedTickBehavior, interval, timeout};
use tokio_rustls::TlsAcceptor;

use super::handshakes::HandshakeThread;
use super::inlet::Inlet;
use super::intake::Intake;
use super::server::Client;
use crate::clock;
use crate::front::Front;
use crate::front::client::Clients;
use crate::front::client::connections::TAKES_SOMETHING_WITHIN;
use crate::hub::client_threads::Socket;

const SWEEP_EVERY: Duration = Duration::from_secs(5);
const NOTE_AWAKE_EVERY: Duration = Duration::from_secs(1);
/// How long a stopping node gives the requests that it has accepted.
const FINISH_WITHIN: Duration = Duration::from_secs(2);

/// Serves until `stop`, and then until its requests are answered, which ends the returned future.
pub fn serve<Stop: Future<Output = ()> + Send + 'static>(
    node: &Front,
    listener: TcpListener,
    stop: Stop,
) -> io::Result<impl Future<Output = ()> + use<Stop>> {
    let folder = node.folder();
    let count = if folder.tls().https.is_some() { folder.settings.threads.handshake() } else { 0 };
    let handshakes: Vec<_> =
        (0..count).map(|_| HandshakeThread::start()).collect::<io::Result<_>>()?;
    // Not the driver's if there is any other, since a crowd takes it a long time.
    let runtime = match handshakes.first() {
        Some(thread) => thread.runtime.clone(),
        None => node.client_threads.runtime(0).clone(),
    };
    let listener = {
        let _inside = runtime.enter();
        TcpListener::from_std(listener.into_std()?)?
    };
    let door = Door { node: node.clone(), handshakes };
    let served = runtime.spawn(door.keep(listener, stop));
    Ok(async { drop(served.await) })
}

struct Door {
    node: Front,
    /// Empty if the node serves plain HTTP.
    handshakes: Vec<HandshakeThread>,
}

impl Door {
    async fn keep(self, listener: TcpListener, stop: impl Future<Output = ()>) {
        let clients = &self.node.clients;
        let (mut stop, mut sweeps) = (pin!(stop), interval(SWEEP_EVERY));
        sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut awake_at, mut notes) = (clients.time.now(), interval(NOTE_AWAKE_EVERY));
        notes.set_missed_tick_behavior(MissedTickBehavior::Delay);
        clients.connections.note_awake(awake_at);
        loop {
            tokio::select! {
                // A connection that breaks this early is just dropped.
                socket = listen::accept(&listener) => drop(self.admit(socket)),
                _ = sweeps.tick() => clients.connections.close_expired(clock::instant()),
                _ = notes.tick() => awake_at = note_awake(clients, &listener, awake_at),
                () = &mut stop => break,
            }
        }
        drop(listener);
        clients.stopping.send_replace(true);
        let _ = timeout(FINISH_WITHIN, clients.stopping.closed()).await;
    }

    fn admit(&self, socket: TcpStream) -> io::Result<()> {
        let Some(place) = self.node.clients.connections.admit() else { return Ok(()) };
        socket.set_nodelay(true)?;
        place.set_peer(socket.peer_addr()?.ip(), socket.as_raw_fd());
        // The kernel drops a client that leaves its socket unread.
        set_tcp_user_timeout(&socket, TAKES_SOMETHING_WITHIN.as_millis() as u32)?;
        let (socket, number) = (socket.into_std()?, place.number() as usize);
        let stopping = self.node.clients.stopping.subscribe();
        let client = Client { node: self.node.clone(), place, stopping };
        match self.node.folder().tls().https.clone() {
            Some(tls) => {
                let turn =
                    number.checked_rem(self.handshakes.len()).ok_or(io::ErrorKind::Unsupported)?;
                let thread = &self.handshakes[turn];
                thread.runtime.spawn(secure(client, socket, tls.into(), thread.clone()));
            }
            None => seat(client, |client| Ok(Inlet::new(intake(client, Socket::new(socket)?)))),
        }
        Ok(())
    }
}

fn intake(client: &Client, socket: Socket) -> Intake<Socket> {
    Intake::new(socket, client.place.clone(), client.node.clients.read_ahead.clone())
}

async fn secure(
    client: Client,
    socket: std::net::TcpStream,
    tls: TlsAcceptor,
    thread: HandshakeThread,
) -> io::Result<()> {
    let socket = intake(&client, Socket::new(socket)?);
    let stream = tokio::select! {
        biased;
        () = client.place.lost() => return Ok(()),
        stream = thread.shake_hands(tls, socket, &client.place) => stream?,
    };
    seat(client, |_| Ok(Inlet::new(stream)));
    Ok(())
}

/// Gives the connection to a client thread, on which `open` is called.
fn seat(client: Client, open: impl FnOnce(&Client) -> io::Result<Inlet> + Send + 'static) {
    let node = client.node.clone();
    let (thread, share) = node.client_threads.choose();
    client.place.keep(share);
    node.clone().client_threads.spawn_on(thread, async move {
        let Ok(io) = open(&client) else { return };
        let (place, threads) = (client.place.clone(), &node.client_threads);
        let greeted = async {
            place.wait_in_line(threads.newcomers(thread).pass()).await;
            client.greet(io).await
        };
        let greeted = tokio::select! { biased; it = greeted => it, () = place.lost() => None };
        greeted.into_iter().for_each(|conversation| threads.serve(thread, conversation));
    });
}

/// After a long pause, any connection may hold a write whose client has had its answer elsewhere, and
/// whose key is forgotten. So all of them go, with those that are yet to be accepted.
fn note_awake(clients: &Clients, listener: &TcpListener, last: Now) -> Now {
    let now = clients.time.now();
    if is_long_pause(last, now, clients.time.paused_at()) {
        clients.connections.close_all_after_pause();
        if let Err(why) = listen::refuse_waiting(listener) {
            // Until that works, no connection counts as new.
            tracing::warn!(%why, "cannot close the connections that wait");
            return last;
        }
        tracing::warn!("closed all clients' connections, since the node has been paused");
    }
    clients.connections.note_awake(now);
    now
}
