//! Exchanges news with peers before the node has opened its disk, which can take longer than a failover.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::future::{FutureExt, join_all, select_ok};
use roost_config::{ClusterConfig, NodeFolder};
use roost_core::cluster::MEMBERS;
use roost_core::ids::NodeId;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, sink};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use super::handshake::read_hello;
use crate::net::connection::frame::{Decoder, Frame};
use crate::net::connection::{Hello, WireVersions, frame};

/// The node's start waits no longer for a peer that is silent.
const PATIENCE: Duration = Duration::from_millis(500);
/// The same where the start depends on the answer.
const PATIENCE_FOR_ANSWER: Duration = Duration::from_secs(5);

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
    let mut stream = open(folder, peer, Some(news)).await?;
    stream.shutdown().await?;
    // Closing with the peer's bytes unread would reset the connection, and might lose the news.
    copy(&mut stream, &mut sink()).await?;
    Ok(())
}

/// The configuration as some running node of an earlier release knows it, if one answers. It is
/// [skimmed](ClusterConfig::skim), and not saved.
pub async fn config_of_older_peer(folder: &NodeFolder) -> Option<ClusterConfig> {
    let config = folder.config();
    let peers = config.nodes().filter(|&it| it != folder.me);
    let asked = select_ok(peers.map(|peer| ask_if_older(folder, peer).boxed()));
    Some(timeout(PATIENCE_FOR_ANSWER, asked).await.ok()?.ok()?.0)
}

async fn ask_if_older(folder: &NodeFolder, peer: NodeId) -> Result<ClusterConfig> {
    let (mut stream, mut config) =
        (open(folder, peer, None).await?, ClusterConfig::clone(&folder.config()));
    let ours = WireVersions::of_this_build(&config.map);
    ensure!(ours.agree(&mut stream).await?.newest < ours.newest, "it has been upgraded");
    if read_hello(&mut stream).await?.config_version.changes > config.change_count() {
        config.skim(&first_news(&mut stream).await?)?;
    }
    Ok(config)
}

/// A peer that has a newer configuration sends that first.
async fn first_news(stream: &mut TlsStream<TcpStream>) -> Result<Bytes> {
    let (mut decoder, mut frames) = (Decoder::default(), Vec::<Frame>::new());
    while frames.is_empty() {
        let mut bytes = Vec::with_capacity(64 << 10);
        ensure!(stream.read_buf(&mut bytes).await? > 0, "the peer went away");
        decoder.feed(&bytes, &mut frames)?;
    }
    let news = |frame| if let Frame::News(news) = frame { Some(news) } else { None };
    frames.into_iter().find_map(news).context("the peer sent no news")
}

/// Opens a link as any node would, and sends any news with the hello.
async fn open(
    folder: &NodeFolder,
    peer: NodeId,
    news: Option<Bytes>,
) -> Result<TlsStream<TcpStream>> {
    let config = folder.config();
    let socket = roost_dns::PEERS.connect(&config.addresses_of(peer).peer).await?;
    let connector = TlsConnector::from(folder.tls().peer_client.clone());
    let mut stream = connector.connect(config.server_name(peer), socket).await?;
    let (schemas, faults) = Default::default();
    let mut bytes = WireVersions::of_this_build(&config.map).to_bytes();
    frame::encode(&Hello { config_version: config.config_version(), schemas, faults }, &mut bytes);
    if let Some(news) = news {
        frame::encode(&Frame::<()>::News(news), &mut bytes);
    }
    stream.write_all(&bytes).await?;
    stream.flush().await?;
    Ok(stream)
}
