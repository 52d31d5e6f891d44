//! Makes TLS handshakes on threads of their own, so that a crowd which connects slows nobody who has.
//!
//! A signature takes as long as fifty calls. These threads have a lower priority than the others, and
//! sign for one client at a time, in the order that the clients came. A handshake that has begun
//! goes ahead of those that have not, and a client that has given up costs no signature.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use roost_process::side_thread;
use tokio::io::Interest;
use tokio::runtime;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use super::intake::Intake;
use crate::front::client::Place;
use crate::hub::client_threads::{Socket, Turnstile};

/// Where a core is wanted by both, a thread with this niceness gets a quarter of it.
const NICENESS: i32 = 5;

#[derive(Clone)]
pub struct HandshakeThread {
    pub runtime: runtime::Handle,
    turnstile: Arc<Turnstile>,
}

impl HandshakeThread {
    pub fn start() -> io::Result<Self> {
        let runtime =
            side_thread::start("handshakes", runtime::Builder::new_current_thread().enable_all())?;
        // On Linux it concerns only the calling thread. Nothing but speed rests on it.
        runtime.spawn(async { rustix::process::nice(NICENESS) });
        Ok(Self { runtime, turnstile: Turnstile::new(1).into() })
    }

    /// Called on this thread.
    pub async fn shake_hands(
        &self,
        tls: TlsAcceptor,
        mut socket: Intake<Socket>,
        place: &Place,
    ) -> io::Result<TlsStream<Intake<Socket>>> {
        socket.get_mut().stream()?.readable().await?;
        place.wait_in_line(self.turnstile.pass()).await;
        // The kernel would let a thread that shares this core wait for several signatures.
        std::thread::yield_now();
        if socket.get_mut().stream()?.ready(Interest::READABLE).await?.is_read_closed() {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        tls.accept(socket).await
    }
}
