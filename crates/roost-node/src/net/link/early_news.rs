//! Gives peers news before the node has opened its disk, which can take longer than a failover.

use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures_util::future::join_all;
use roost_config::NodeFolder;
use roost_core::cluster::MEMBERS;
use roost_core::ids::NodeId;
use tokio::io::{AsyncWriteExt, copy, sink};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::net::connection::frame::Frame;
use crate::net::connection::{Hello, WireVersions, frame};

/// The node's start waits no longer for a peer that is silent.
const PATIENCE: Duration = Duration::from_millis(500);

/// Tells the nodes that share its shards of a crash, and they tell all others. So the next owner has
/// blocked the call before it could run it.
pub async fn tell_neighbours(folder: &NodeFolder, news: Bytes) {
    let config = folder.config();
    let neighbours = config.map.candidates(folder.me).filter(|&it| config.admits(it));
    let tell = |peer| timeout(PATIENCE, tell(folder, peer, news.clone()));
    // One that misses it hears from the others, or from this node's first link.
    join_all(neighbours.take(MEMBERS).skip(1).map(tell)).await;
}

async fn tell(folder: &NodeFolder, peer: NodeId, news: Bytes) -> Result<()> {
    let mut stream = open(folder, peer, news).await?;
    stream.shutdown().await?;
    // Closing with the peer's bytes unread would reset the connection, and might lose the news.
    copy(&mut stream, &mut sink()).await?;
    Ok(())
}

async fn open(folder: &NodeFolder, peer: NodeId, news: Bytes) -> Result<TlsStream<TcpStream>> {
    let config = folder.config();
    let socket = roost_dns::PEERS.connect(&config.addresses_of(peer).peer).await?;
    let connector = TlsConnector::from(folder.tls().peer_client.clone());
    let mut stream = connector.connect(config.server_name(peer), socket).await?;
    let (schemas, faults) = Default::default();
    let mut bytes = WireVersions::of_this_build(&config.map).to_bytes();
    frame::encode(&Hello { config_version: config.config_version(), schemas, faults }, &mut bytes);
    frame::encode(&Frame::<()>::News(news), &mut bytes);
    stream.write_all(&bytes).await?;
    stream.flush().await?;
    Ok(stream)
}
