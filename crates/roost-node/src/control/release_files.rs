//! The files of releases. Each is an object that is named by its hash, so it has five copies and is
//! stored once, however many releases have it.
//!
//! A file that no release has is removed, unless a deploy that may still be under way has *wanted* it.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use roost_config::{FileHash, SYSTEM_TENANT, TenantApp};
use roost_core::ids::{ObjectKey, Version};
use roost_core::request::Operation;
use roost_sdk::{Cell, Class, State, Table, Timestamp, Turn, class};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::{call_own_object, ledger};
use crate::clock;
use crate::control::Control;
use crate::reply::Problem;

pub const MAX_FILE_BYTES: usize = 12 << 20;
/// Small enough that a piece holds up no other write or packet for long.
const PIECE_BYTES: usize = 96 << 10;
const PIECES_AT_ONCE: usize = 8;
/// Far longer than any deploy takes.
const WANTED_FOR: Duration = Duration::from_hours(1);
const REMOVED_AT_ONCE: usize = 64;

/// Its fields and its methods' arguments are stored and sent by name, so they keep their names.
#[derive(State)]
pub struct StoredFile {
    /// In base64.
    pieces: Table<u32, String>,
    /// Set once all the pieces are in.
    count: Cell<Option<u32>>,
    wanted: Cell<Timestamp>,
}

/// One of Roost's own files.
#[class(name = "roost_file")]
impl StoredFile {
    #[roost(internal)]
    pub fn put(&mut self, turn: &mut Turn<Self>, number: u32, count: u32, piece: String) {
        self.wanted.set(&turn.now());
        self.pieces.insert(&number, &piece);
        if (0..count).rev().all(|it| self.pieces.contains(&it)) {
            self.count.set(&Some(count));
        }
    }

    /// Returns whether the file is whole.
    #[roost(internal)]
    pub fn want(&mut self, turn: &mut Turn<Self>) -> bool {
        self.count.get().inspect(|_| self.wanted.set(&turn.now())).is_some()
    }

    /// Returns whether the file is gone.
    #[roost(internal)]
    pub fn remove(&mut self, turn: &mut Turn<Self>, unless_wanted_since: Timestamp) -> bool {
        let is_unwanted = self.wanted.get() < unless_wanted_since;
        if is_unwanted {
            turn.delete();
        }
        is_unwanted
    }

    #[roost(internal)]
    pub fn count(&self) -> Option<u32> {
        self.count.get()
    }

    #[roost(internal)]
    pub fn piece(&self, number: u32) -> Option<String> {
        self.pieces.get(&number)
    }
}

#[derive(State)]
pub struct FileList {
    /// By hash: when its last upload began.
    files: Table<String, Timestamp>,
}

/// The names of Roost's own files.
#[class(name = "roost_files")]
impl FileList {
    #[roost(internal)]
    pub fn add(&mut self, turn: &mut Turn<Self>, hash: String) {
        self.files.insert(&hash, &turn.now());
    }

    #[roost(internal)]
    pub fn remove(&mut self, hash: String, unless_added_since: Timestamp) {
        if self.files.get(&hash) < Some(unless_added_since) {
            self.files.remove(&hash);
        }
    }

    #[roost(internal)]
    pub fn added_before(&self, time: Timestamp, limit: usize) -> Vec<String> {
        self.files.iter().filter(|&(_, added)| added < time).map(|it| it.0).take(limit).collect()
    }
}

/// Keeps the file for a deploy. Returns whether the cluster has it.
pub async fn want(node: &Control, hash: &FileHash) -> Result<bool, Problem> {
    call(node, hash, Operation::Write, "want", json!({})).await
}

/// Removes some of the files that no release has. Each deploy adds far fewer.
pub async fn remove_unused(node: &Control) -> Result<(), Problem> {
    // The time comes first. A deploy that is recorded after the ledger is read has wanted its files since.
    let since = Timestamp(clock::wall().0.saturating_sub(WANTED_FOR.as_millis() as u64));
    ledger::refresh(node).await?;
    let config = node.folder().config();
    let used = BTreeSet::from_iter(config.apps.values().flat_map(TenantApp::files));
    let query = json!({"time": since, "limit": used.len() + REMOVED_AT_ONCE});
    let mut old: Vec<FileHash> =
        call_own_object(node, list(), Operation::Read, "added_before", query).await?;
    old.retain(|hash| !used.contains(hash));
    for hash in &old {
        if call(node, hash, Operation::Write, "remove", json!({"unless_wanted_since": since}))
            .await?
        {
            let args = json!({"hash": hash, "unless_added_since": since});
            call_own_object::<()>(node, list(), Operation::Write, "remove", args).await?;
        }
    }
    Ok(())
}

pub fn list() -> ObjectKey {
    ObjectKey::new(SYSTEM_TENANT, FileList::NAME, "all").expect("a plain name")
}

/// Uses the list, and changes nothing.
pub async fn touch_list(node: &Control) -> Result<Vec<FileHash>, Problem> {
    call_own_object(node, list(), Operation::Read, "added_before", json!({"time": 0, "limit": 0}))
        .await
}

pub async fn is_stored(node: &Control, hash: &FileHash) -> Result<bool, Problem> {
    Ok(call::<Option<u32>>(node, hash, Operation::Read, "count", json!({})).await?.is_some())
}

/// Repeating it is harmless.
pub async fn store(node: &Control, contents: &[u8]) -> Result<FileHash, Problem> {
    if contents.len() > MAX_FILE_BYTES {
        let detail = format!("a release's file has at most {} MiB", MAX_FILE_BYTES >> 20);
        return Err(Problem::new(413, "too_large", detail));
    }
    let (hash, count) = (FileHash::of(contents), contents.len().div_ceil(PIECE_BYTES).max(1));
    let put = |number| {
        let piece = contents.chunks(PIECE_BYTES).nth(number).unwrap_or_default();
        let args = json!({"number": number, "count": count, "piece": STANDARD.encode(piece)});
        call::<()>(node, &hash, Operation::Write, "put", args)
    };
    tokio::try_join!(
        call_own_object::<()>(node, list(), Operation::Write, "add", json!({"hash": hash})),
        stream::iter(0..count).map(put).buffered(PIECES_AT_ONCE).try_collect::<()>(),
    )?;
    Ok(hash)
}

pub async fn fetch(node: &Control, hash: &FileHash) -> Result<Vec<u8>> {
    let piece = |number| read::<String>(node, hash, "piece", json!({"number": number}));
    let (count, first) = tokio::try_join!(read::<u32>(node, hash, "count", json!({})), piece(0))?;
    let mut pieces = stream::iter(1..count).map(piece).buffered(PIECES_AT_ONCE);
    let mut contents = STANDARD.decode(first)?;
    while let Some(piece) = pieces.try_next().await? {
        STANDARD.decode_vec(piece, &mut contents)?;
    }
    ensure!(FileHash::of(&contents) == *hash, "the file {} is damaged", hash.as_str());
    Ok(contents)
}

/// For a reader of a backup, which has the object's data in order. `None` unless the file is whole.
pub fn in_rows(hash: &FileHash, rows: &[(Bytes, Bytes)]) -> Option<Vec<u8>> {
    let mut contents = Vec::new();
    for (_, piece) in rows.iter().filter(|(row, _)| row.starts_with(b"pieces\0")) {
        STANDARD.decode_vec(serde_json::from_slice::<String>(piece).ok()?, &mut contents).ok()?;
    }
    (FileHash::of(&contents) == *hash).then_some(contents)
}

/// A part never changes, so any copy that has it is right.
async fn read<R: DeserializeOwned>(
    node: &Control,
    hash: &FileHash,
    method: &str,
    args: Value,
) -> Result<R> {
    let nearby = |call| Operation::SnapshotRead { call, min_version: Version(0) };
    if let Ok(Some(part)) = call(node, hash, nearby, method, args.clone()).await {
        return Ok(part);
    }
    let part = call::<Option<R>>(node, hash, Operation::Read, method, args).await;
    let part = part.map_err(|problem| anyhow::anyhow!("{problem}"))?;
    part.with_context(|| format!("the cluster does not have the file {}", hash.as_str()))
}

async fn call<R: DeserializeOwned>(
    node: &Control,
    hash: &FileHash,
    operation: fn(roost_sdk::runtime::Call) -> Operation,
    method: &str,
    args: Value,
) -> Result<R, Problem> {
    call_own_object(node, key(hash), operation, method, args).await
}

pub fn key(hash: &FileHash) -> ObjectKey {
    ObjectKey::new(SYSTEM_TENANT, StoredFile::NAME, hash.as_str()).expect("a hash is a plain name")
}
