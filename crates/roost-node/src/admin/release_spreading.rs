//! Brings a release's file to every node with one read of its object for each region.
//!
//! A node asks the file's holder in its region, in pieces that wait behind all calls. If that fails, it
//! reads the object itself.

use std::time::Duration;

use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, stream};
use roost_core::cluster::Regions;
use roost_core::codec;
use roost_core::ids::NodeId;
use roost_core::route::LinkState;
use tokio::time::{sleep, timeout};

use super::release_files::{self, PIECE_BYTES, PIECES_AT_ONCE};
use crate::Handle;
use crate::config::{FileHash, TenantApp};
use crate::errands::Topic;
use crate::file_work::beside;
use crate::releases::Reading;

/// The holder may first have to read the file from another continent.
const PATIENCE: Duration = Duration::from_secs(3);
/// By then the rest of the region has asked.
const KEPT_FOR: Duration = Duration::from_secs(5);

/// A file and the number of a piece. Both this and the answer are part of the wire's encoding.
type Question = (FileHash, u32);
/// How many pieces there are, and that one.
type Answer = Option<(u32, Bytes)>;

pub async fn fetch(node: &Handle, hash: &FileHash) -> Result<Bytes, String> {
    // Calls wait for a release that is in force, so a node that has missed it risks no silent holder.
    let is_in_force = |app: &TenantApp| app.running().any(|it| it.0.values().any(|it| it == hash));
    let is_urgent = node.folder().config().apps.values().any(is_in_force);
    if !is_urgent
        && let Some(holder) = holder(node, hash).filter(|&it| it != node.me())
        && let Some(contents) = fetch_from(node, holder, hash).await
    {
        return Ok(contents);
    }
    read_once(node, hash).await
}

fn holder(node: &Handle, hash: &FileHash) -> Option<NodeId> {
    let links = node.with_node(|core| core.router().link_health(core.context()));
    let (config, mut regions) = (node.folder().config(), Regions::default());
    let is_silent = |peer| links.iter().any(|it| (it.peer, it.state) == (peer, LinkState::Silent));
    let (site, key) = (config.map.node(node.me()).site, release_files::key(hash));
    regions.follow(&config.map);
    regions.holder_among(&config.map, site, &key, |it| config.admits(it) && !is_silent(it))
}

async fn fetch_from(node: &Handle, holder: NodeId, hash: &FileHash) -> Option<Bytes> {
    let shared = node.shared();
    let piece = |number: u32| async move {
        let question: Question = (hash.clone(), number);
        let asked =
            shared.errands.ask(&shared.inbox, holder, Topic::Files, codec::encode(&question));
        codec::decode::<Answer>(&timeout(PATIENCE, asked).await.ok()?).ok()?
    };
    let (count, first) = piece(0).await?;
    let (mut contents, mut rest) =
        (Vec::from(first), stream::iter(1..count).map(piece).buffered(PIECES_AT_ONCE));
    while let Some(answer) = rest.next().await {
        contents.extend_from_slice(&answer?.1);
    }
    release_files::if_intact(hash, contents).await.ok().map(Bytes::from)
}

fn read_once(node: &Handle, hash: &FileHash) -> Reading {
    let mut recent = node.shared().releases.recent_files.lock();
    let start = || {
        let (node, hash) = (node.clone(), hash.clone());
        let reading = read(node.clone(), hash.clone()).boxed().shared();
        let ended = reading.clone();
        tokio::spawn(async move {
            if ended.await.is_ok() {
                sleep(KEPT_FOR).await;
            }
            node.shared().releases.recent_files.lock().remove(&hash);
        });
        reading
    };
    recent.entry(hash.clone()).or_insert_with(start).clone()
}

async fn read(node: Handle, hash: FileHash) -> Result<Bytes, String> {
    let (own, wanted) = (node.clone(), hash.clone());
    let contents = match beside(move || own.shared().releases.loader.read(&wanted)).await {
        Some(contents) => contents,
        None => release_files::fetch(&node, &hash).await.map_err(|why| format!("{why:#}"))?,
    };
    Ok(contents.into())
}

pub async fn answer_peers(node: Handle) {
    loop {
        let (asked, node) = (node.shared().errands.next_question(Topic::Files).await, node.clone());
        let Ok((hash, number)) = codec::decode::<Question>(&asked.body) else { continue };
        tokio::spawn(async move {
            let answer: Answer = read_once(&node, &hash).await.ok().map(|contents| {
                let mut pieces = contents.chunks(PIECE_BYTES);
                let count = pieces.len() as u32;
                (count, contents.slice_ref(pieces.nth(number as usize).unwrap_or_default()))
            });
            asked.answer(&node.shared().inbox, codec::encode(&answer));
        });
    }
}
