//! The files of releases. Each is an object that is named by its hash, so it has five copies and is
//! stored once, however many releases have it.

use anyhow::{Context, Result, ensure};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use futures_util::{StreamExt, TryStreamExt, stream};
use roost_core::ids::{ObjectKey, Version};
use roost_core::request::Operation;
use roost_sdk::{Cell, Class, State, Table, class};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::call_own_object;
use super::ledger::SYSTEM_TENANT;
use crate::Handle;
use crate::client::Problem;
use crate::config::FileHash;

pub const MAX_FILE_BYTES: usize = 12 << 20;
/// Small enough that a piece holds up no other write or packet for long.
const PIECE_BYTES: usize = 96 << 10;
const PIECES_AT_ONCE: usize = 8;

/// Its fields and its methods' arguments are stored and sent by name, so they keep their names.
#[derive(State)]
pub struct StoredFile {
    /// In base64.
    pieces: Table<u32, String>,
    /// Set once all the pieces are in.
    count: Cell<Option<u32>>,
}

/// One of Roost's own files.
#[class(name = "roost_file")]
impl StoredFile {
    #[roost(internal)]
    pub fn put(&mut self, number: u32, piece: String) {
        self.pieces.insert(&number, &piece);
    }

    #[roost(internal)]
    pub fn close(&mut self, count: u32) {
        self.count.set(&Some(count));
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

pub async fn is_stored(node: &Handle, hash: &FileHash) -> Result<bool, Problem> {
    Ok(call::<Option<u32>>(node, hash, Operation::Read, "count", json!({})).await?.is_some())
}

/// Repeating it is harmless.
pub async fn store(node: &Handle, contents: &[u8]) -> Result<FileHash, Problem> {
    if contents.len() > MAX_FILE_BYTES {
        let detail = format!("a release's file has at most {} MiB", MAX_FILE_BYTES >> 20);
        return Err(Problem::new(413, "too_large", detail));
    }
    let (hash, count) = (FileHash::of(contents), contents.len().div_ceil(PIECE_BYTES));
    let put = |number| {
        let piece = contents.chunks(PIECE_BYTES).nth(number).expect("it has been counted");
        let args = json!({"number": number, "piece": STANDARD.encode(piece)});
        call::<()>(node, &hash, Operation::Write, "put", args)
    };
    stream::iter(0..count).map(put).buffered(PIECES_AT_ONCE).try_collect::<()>().await?;
    call::<()>(node, &hash, Operation::Write, "close", json!({"count": count})).await?;
    Ok(hash)
}

pub async fn fetch(node: &Handle, hash: &FileHash) -> Result<Vec<u8>> {
    let count: u32 = read(node, hash, "count", json!({})).await?;
    let piece = |number| read::<String>(node, hash, "piece", json!({"number": number}));
    let mut pieces = stream::iter(0..count).map(piece).buffered(PIECES_AT_ONCE);
    let mut contents = Vec::new();
    while let Some(piece) = pieces.try_next().await? {
        STANDARD.decode_vec(piece, &mut contents)?;
    }
    ensure!(FileHash::of(&contents) == *hash, "the file {} is damaged", hash.as_str());
    Ok(contents)
}

/// A part never changes, so any copy that has it is right.
async fn read<R: DeserializeOwned>(
    node: &Handle,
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
    node: &Handle,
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
