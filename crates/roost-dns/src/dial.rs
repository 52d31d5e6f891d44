//! Connects to whichever of a name's addresses answers first, as in RFC 8305.
//!
//! Tokio, hyper and the standard library try a family's addresses in turn, so a silent one uses up
//! the caller's time, or a share of it. Here no attempt is given up for the sake of the next one.
//! A silent address therefore costs only its head start, and a distant one is still reached.

#[cfg(test)]
mod tests;

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::net::TcpStream;
use tokio::time::timeout;

/// How long an address is left to itself before the next is tried beside it.
const HEAD_START: Duration = Duration::from_millis(250);
/// Many addresses get shorter head starts, so that the last is tried before any caller gives up.
const ALL_TRIED_WITHIN: Duration = Duration::from_secs(1);

pub struct Dialled {
    pub address: SocketAddr,
    pub socket: TcpStream,
}

/// Fails once every address has failed. A silent one takes minutes to, so set a time limit.
pub async fn dial(addresses: Vec<SocketAddr>) -> io::Result<Dialled> {
    race(addresses, |address| async move {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        Ok(Dialled { address, socket })
    })
    .await
}

async fn race<T, F: Future<Output = io::Result<T>>>(
    addresses: Vec<SocketAddr>,
    attempt: impl Fn(SocketAddr) -> F,
) -> io::Result<T> {
    let head_start = HEAD_START.min(ALL_TRIED_WITHIN / addresses.len().max(1) as u32);
    let mut untried = alternate_families(addresses).into_iter();
    let mut attempts = FuturesUnordered::new();
    let mut failure = io::Error::other("the name has no address");
    loop {
        attempts.extend(untried.next().map(&attempt));
        match timeout(head_start, attempts.next()).await {
            Ok(Some(Ok(connection))) => return Ok(connection),
            Ok(Some(Err(error))) => failure = error,
            Ok(None) => return Err(failure),
            Err(_head_start_is_over) => {}
        }
    }
}

/// A whole family may be out of reach. Within each, the system's order of preference is kept.
fn alternate_families(addresses: Vec<SocketAddr>) -> Vec<SocketAddr> {
    let mut counts = [0, 0];
    let rank = |address: SocketAddr| {
        let count = &mut counts[usize::from(address.is_ipv6())];
        *count += 1;
        (*count, address)
    };
    let mut ranked: Vec<_> = addresses.into_iter().map(rank).collect();
    ranked.sort_by_key(|&(rank, _)| rank);
    ranked.into_iter().map(|(_, address)| address).collect()
}
