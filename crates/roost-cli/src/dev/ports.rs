//! Loopback ports that stay a node's own, even while it is down.
//!
//! Each is held by a socket that is bound but never listens. The kernel then hands the port to no
//! one who asks for any free port, and refuses connections to it, while the node, which sets
//! `SO_REUSEADDR` as this does, can still bind it and listen.

use std::io;
use std::net::Ipv4Addr;

use anyhow::{Context, Result};
use roost_config::Addresses;
use tokio::net::TcpSocket;

const DEFAULT_FIRST: u16 = 7100;

#[derive(Default)]
pub struct Ports(Vec<TcpSocket>);

impl Ports {
    /// Addresses for a new cluster. Clients' ports count up from `first`, or with 0 are any.
    pub fn fresh(&mut self, first: Option<u16>, count: usize) -> Result<Vec<Addresses>> {
        let clients = self.count_up(first.unwrap_or(DEFAULT_FIRST), count)?;
        clients.into_iter().map(|client| Ok(addresses(client, self.hold(0)?))).collect()
    }

    /// Addresses for a cluster that resumes: its old ones, where they are free and wanted.
    pub fn again(&mut self, first: Option<u16>, old: &[Addresses]) -> Result<Vec<Addresses>> {
        let mut clients = match first {
            Some(first @ 1..) => self.count_up(first, old.len())?.into_iter(),
            _ => Vec::new().into_iter(),
        };
        // Old ports come first, so that no replacement takes one that another node wants back.
        let mut ports = Vec::new();
        for old in old {
            let (client, peer) = crate::founding::listeners(old)?;
            let client = clients.next().or_else(|| self.hold(client.port()).ok());
            ports.push((client, self.hold(peer.port()).ok()));
        }
        let mut or_any = |port: Option<u16>| port.map_or_else(|| self.hold(0), Ok);
        ports
            .into_iter()
            .map(|(client, peer)| Ok(addresses(or_any(client)?, or_any(peer)?)))
            .collect()
    }

    fn count_up(&mut self, first: u16, count: usize) -> Result<Vec<u16>> {
        let mut hold = |offset: usize| {
            let port = if first == 0 { Ok(0) } else { u16::try_from(usize::from(first) + offset) };
            let port =
                port.ok().with_context(|| format!("{count} ports do not fit from {first}"))?;
            self.hold(port)
                .with_context(|| format!("cannot use port {port} (--port 0 picks free ports)"))
        };
        (0..count).map(&mut hold).collect()
    }

    fn hold(&mut self, port: u16) -> io::Result<u16> {
        let socket = TcpSocket::new_v4()?;
        // A named port may have connections lingering from the last run. A free one must not be
        // shared with anything, so it gets the option only once it is bound.
        socket.set_reuseaddr(port != 0)?;
        socket.bind((Ipv4Addr::LOCALHOST, port).into())?;
        socket.set_reuseaddr(true)?;
        let port = socket.local_addr()?.port();
        self.0.push(socket);
        Ok(port)
    }
}

fn addresses(client: u16, peer: u16) -> Addresses {
    Addresses { url: format!("http://127.0.0.1:{client}"), peer: format!("127.0.0.1:{peer}") }
}
