//! Opening connections. A peer is who its certificate says, and is refused unless it belongs to
//! this cluster and can work with this build.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use roost_core::codec;
use roost_core::ids::NodeId;
use roost_core::time::Instant;
use roost_process::listen;
use rustix::net::sockopt::set_tcp_user_timeout;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::connect::connect;
use crate::clock;
use crate::net::connection::{Connection, Hello, Schemas, WireVersions};
use crate::net::{LinkEvent, Net, Side};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);
/// A connection is dropped when sent bytes go unacknowledged for this long. Left alone, TCP backs
/// off for as long as a partition lasts, and sleeps that long again after it has healed.
const SILENCE: Duration = Duration::from_secs(2);
/// A slow handshake shows a congested path, where silence says less. It gets up to this long.
const SILENCE_IF_CONGESTED: Duration = Duration::from_secs(15);
const HANDSHAKES_AT_ONCE: usize = 1024;
const MAX_HELLO_BYTES: u32 = 1 << 20;
/// What a socket may hold beyond the bytes in flight. No heartbeat can pass these, and the kernel would
/// take megabytes.
const UNSENT_BYTES: u32 = 128 << 10;

/// The links of that side get the outcome. `is_urgent` and `healed` are for [`connect`].
pub fn start_dial(node: &Net, link: (Side, NodeId), is_urgent: bool, healed: Arc<Notify>) {
    let runtime = node.far.as_ref().map_or_else(Handle::current, |far| far.runtime.clone());
    runtime.spawn(dial(node.clone(), link, is_urgent, healed));
}

async fn dial(node: Net, (side, peer): (Side, NodeId), is_urgent: bool, healed: Arc<Notify>) {
    let outcome = async {
        let config = node.folder().config();
        let address = &config.addresses.get(peer.0 as usize).context("it has no address")?.peer;
        let (node, config, healed) = (&node, &config, &healed);
        let reach = |tried: Vec<_>| async move {
            let attempt = || roost_dns::PEERS.connect_except(address, &tried);
            Ok(connect(attempt, is_urgent, healed).await?)
        };
        let handshake = |socket| async move {
            let (began, tls) = (clock::instant(), node.folder().tls().peer_client.clone());
            let stream = TlsConnector::from(tls).connect(config.server_name(peer), socket).await?;
            greet(node, began, stream.into()).await
        };
        let in_time = |socket| async move { timeout(HANDSHAKE_TIMEOUT, handshake(socket)).await? };
        roost_dns::first_to_greet(reach, in_time).await
    };
    let outcome = outcome.await;
    node.tell(side, LinkEvent::Dialled(peer, outcome));
}

pub async fn accept(node: Net, listener: TcpListener) {
    let mut handshakes: VecDeque<JoinHandle<()>> = VecDeque::new();
    loop {
        let socket = listen::accept(&listener).await;
        handshakes.retain(|handshake| !handshake.is_finished());
        // Strangers who connect and say nothing must not keep peers out.
        if handshakes.len() >= HANDSHAKES_AT_ONCE {
            handshakes.pop_front().inspect(|oldest| oldest.abort());
        }
        handshakes.push_back(tokio::spawn(answer(node.clone(), socket)));
    }
}

async fn answer(node: Net, socket: TcpStream) {
    let from = socket.peer_addr().ok();
    let handshake = async {
        socket.set_nodelay(true)?;
        let acceptor = TlsAcceptor::from(node.folder().tls().peer_server.clone());
        greet(&node, clock::instant(), acceptor.accept(socket).await?.into()).await
    };
    match timeout(HANDSHAKE_TIMEOUT, handshake).await.unwrap_or_else(|late| Err(late.into())) {
        Ok(connection) => node.tell_link_to(connection.peer, LinkEvent::Accepted(connection)),
        Err(why) => {
            // Logged at doubling intervals, so that a stranger cannot fill the log.
            if node.metrics.peers_refused.add(1).is_power_of_two() {
                tracing::warn!(?from, %why, "refused a peer");
            }
        }
    }
}

async fn greet(
    node: &Net,
    began: Instant,
    mut stream: TlsStream<TcpStream>,
) -> anyhow::Result<Box<Connection>> {
    let config = node.folder().config();
    let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
    let certificate = certificate.context("it has shown no certificate")?;
    let peer =
        config.node_of(certificate).context("its certificate names no node of this cluster")?;
    ensure!(!config.has_revoked(peer, certificate), "the certificate of node {peer} is revoked");
    ensure!(config.admits(peer) && peer != node.me(), "node {peer} is not admitted");

    let schemas: Schemas =
        node.exec.app().classes().map(|class| (class.name.into(), class.schema)).collect();
    let faults = node.faults.lock().clone();
    let versions = WireVersions::of_this_build(&config.map);
    let hello = codec::encode(&Hello {
        config_version: config.config_version(),
        schemas: schemas.clone(),
        faults,
    });
    let length = (hello.len() as u32).to_le_bytes();
    stream.write_all(&[&versions.to_bytes(), &length[..], &hello].concat()).await?;
    stream.flush().await?;

    let versions = versions.agree(&mut stream).await?;
    let hello = read_hello(&mut stream).await?;
    check_schemas(peer, &schemas, &hello.schemas)?;
    node.informed.on_peer(peer, hello.config_version.changes);
    let silence = (4 * (clock::instant() - began)).clamp(SILENCE, SILENCE_IF_CONGESTED);
    set_tcp_user_timeout(stream.get_ref().0, silence.as_millis() as u32)?;
    SockRef::from(stream.get_ref().0).set_tcp_notsent_lowat(UNSENT_BYTES)?;
    Ok(Box::new(Connection::new(stream, node.me(), peer, versions, hello)?))
}

pub(super) async fn read_hello(stream: &mut (impl AsyncRead + Unpin)) -> anyhow::Result<Hello> {
    let length = stream.read_u32_le().await?;
    ensure!(length <= MAX_HELLO_BYTES, "the peer sent a hello of {length} bytes");
    let mut hello = vec![0; length as usize];
    stream.read_exact(&mut hello).await?;
    Ok(codec::decode(&hello)?)
}

/// A rolling upgrade needs neighbouring schema versions to run side by side. A wider gap is a node
/// that missed an upgrade, and it could serve none of the objects that it came to own.
fn check_schemas(peer: NodeId, ours: &Schemas, theirs: &Schemas) -> anyhow::Result<()> {
    for (class, theirs) in theirs {
        let Some(ours) = ours.get(class) else { continue };
        match ours.abs_diff(*theirs) {
            0 => {}
            1 => tracing::info!(%peer, class, ours, theirs, "a peer runs another schema version"),
            _ => bail!("node {peer} has schema {theirs} of `{class}`, and this node has {ours}"),
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_may_be_one_schema_version_away_and_no_more() {
        let with = |class: &str, version| Schemas::from([(class.to_owned(), version)]);
        let check = |theirs| check_schemas(NodeId(7), &with("cart", 3), &theirs);
        assert!(
            [with("cart", 2), with("cart", 4), with("new", 9)].map(check).iter().all(Result::is_ok)
        );
        let refusal = check(with("cart", 1)).unwrap_err().to_string();
        assert_eq!(refusal, "node 7 has schema 1 of `cart`, and this node has 3");
    }
}
