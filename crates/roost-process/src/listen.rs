//! Listening sockets.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::time::Duration;

use anyhow::Context;
use rustix::io::Errno;
use tokio::net::{TcpListener, TcpSocket, TcpStream};

const BACKLOG: u32 = 8192;

/// `[::]` means every interface, in each family that the machine has.
pub fn listen(address: SocketAddr) -> anyhow::Result<TcpListener> {
    let is_everywhere = address.ip() == Ipv6Addr::UNSPECIFIED;
    let socket = match if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() } {
        Err(why) if is_everywhere && Errno::from_io_error(&why) == Some(Errno::AFNOSUPPORT) => {
            return listen((Ipv4Addr::UNSPECIFIED, address.port()).into());
        }
        socket => socket?,
    };
    if is_everywhere {
        rustix::net::sockopt::set_ipv6_v6only(&socket, false)?;
    }
    socket.set_reuseaddr(true)?;
    let listener = socket.bind(address).and_then(|()| socket.listen(BACKLOG));
    listener.with_context(|| format!("cannot listen on {address}"))
}

/// For a node that asks for no token, and so must not be reached by a network that nobody named.
/// In place of every interface, it listens on that of `known_as`, which is a `host:port`.
pub fn listen_narrowly(address: SocketAddr, known_as: &str) -> anyhow::Result<TcpListener> {
    if !address.ip().is_unspecified() {
        return listen(address);
    }
    let advice = || {
        format!(
            "a test bed does not listen on every interface, and {known_as} is not this machine's \
             own address; name the interface in node.toml"
        )
    };
    let mut listener = Err(anyhow::anyhow!("it has no address"));
    for own in
        known_as.to_socket_addrs().with_context(advice)?.filter(|it| !it.ip().is_unspecified())
    {
        listener = listener.or_else(|_| listen(SocketAddr::new(own.ip(), address.port())));
    }
    listener.with_context(advice)
}

/// Outlasts errors, which concern one connection or a passing lack of file descriptors.
pub async fn accept(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((socket, _)) => return socket,
            Err(why) => {
                tracing::warn!(%why, "cannot accept a connection");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

/// Closes every connection that is waiting to be accepted. It asks the kernel, since the runtime may
/// not have heard of them yet.
pub fn refuse_waiting(listener: &TcpListener) -> std::io::Result<()> {
    // Any beyond a full queue have come since.
    for _ in 0..=BACKLOG {
        match rustix::net::accept(listener) {
            Ok(_) | Err(Errno::CONNABORTED | Errno::INTR) => {}
            Err(Errno::AGAIN) => break,
            Err(why) => return Err(why.into()),
        }
    }
    Ok(())
}
