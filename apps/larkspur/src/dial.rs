//! Connects to whichever of a server's addresses answers first, as in RFC 8305.
//!
//! hyper's connector tries a family's addresses in turn. With no timeout a silent one uses up the
//! whole attempt, and a timeout is shared out among them until it is too short for a distant server.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use hyper_util::rt::TokioIo;
use roost_sdk::http::Uri;
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tower_service::Service;

/// How long an address is left to itself before the next is tried beside it.
const HEAD_START: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub struct Dialer;

impl Service<Uri> for Dialer {
    type Response = TokioIo<TcpStream>;
    type Error = io::Error;
    type Future = Pin<Box<dyn Future<Output = io::Result<Self::Response>> + Send>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        Box::pin(async move {
            let host = uri.host().unwrap_or_default();
            let usual_port = if uri.scheme_str() == Some("https") { 443 } else { 80 };
            let address = format!("{host}:{}", uri.port_u16().unwrap_or(usual_port));
            let addresses = roost_dns::SERVERS.resolve(&address).await?;
            race(alternating_families(addresses.into_iter())).await.map(TokioIo::new)
        })
    }
}

/// A whole family may be out of reach.
fn alternating_families(addresses: impl Iterator<Item = SocketAddr>) -> Vec<SocketAddr> {
    let mut counts = [0, 0];
    let rank = |address: SocketAddr| {
        let count = &mut counts[usize::from(address.is_ipv6())];
        *count += 1;
        (*count, address)
    };
    let mut ranked: Vec<_> = addresses.map(rank).collect();
    ranked.sort_by_key(|&(rank, _)| rank);
    ranked.into_iter().map(|(_, address)| address).collect()
}

async fn race(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let (mut untried, mut dials) = (addresses.into_iter(), JoinSet::new());
    let mut failure = io::Error::other("the server's name has no address");
    loop {
        if let Some(address) = untried.next() {
            dials.spawn(TcpStream::connect(address));
        }
        match timeout(HEAD_START, dials.join_next()).await {
            Ok(None) => return Err(failure),
            Ok(Some(dial)) => match dial? {
                Ok(socket) => return Ok(socket),
                Err(error) => failure = error,
            },
            Err(_) => {}
        }
    }
}
