//! The manifest: the one file that says which parts of which tables make up the store.
//!
//! Every change to the store is a new manifest, put in the old one's place in one step. The tables
//! that it lists are durable before it, and those that it no longer lists are freed after it.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use bytes::Bytes;
use lsm_tree::TableId;
use roost_core::codec;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::run::{Extent, Run};
use super::runs;
use super::table::{TableInfo, Tables};
use crate::folder::replace_file;

const NAME: &str = "manifest";

/// Stored behind its checksum. This is part of the disk format.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Manifest {
    pub tables: Vec<TableInfo>,
    /// Newest first.
    pub runs: Vec<ListedRun>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ListedRun {
    pub is_draining: bool,
    /// Each with its first and last key, unless it is the whole table.
    pub extents: Vec<(TableId, Option<(Bytes, Bytes)>)>,
}

impl Manifest {
    pub fn of(runs: &[Run]) -> Self {
        let extent = |extent: &Extent| {
            let keys = (!extent.is_whole()).then(|| (extent.first.clone(), extent.last.clone()));
            (extent.table.info().id, keys)
        };
        let run = |run: &Run| ListedRun {
            is_draining: run.is_draining,
            extents: run.extents().iter().map(extent).collect(),
        };
        let tables = runs::tables(runs).into_iter().map(|table| table.info()).collect();
        Self { tables, runs: runs.iter().map(run).collect() }
    }

    pub fn into_runs(self, tables: &Tables) -> io::Result<Vec<Run>> {
        let extent = |(id, keys)| {
            let table = tables.get(id).ok_or_else(corrupt)?.clone();
            Ok(match keys {
                Some((first, last)) => Extent { table, first, last },
                None => Extent::whole(table),
            })
        };
        let run = |run: ListedRun| {
            let extents = run.extents.into_iter().map(extent).collect::<io::Result<_>>()?;
            Ok(Run::new(extents, run.is_draining))
        };
        self.runs.into_iter().map(run).collect()
    }

    pub fn read(store: &Path) -> io::Result<Option<Self>> {
        let bytes = match fs::read(store.join(NAME)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            bytes => bytes?,
        };
        let (checksum, body) = bytes.split_first_chunk().ok_or_else(corrupt)?;
        let is_intact = *checksum == xxh3_64(body).to_le_bytes();
        is_intact.then(|| codec::decode(body).ok()).flatten().map(Some).ok_or_else(corrupt)
    }

    pub fn write(&self, store: &Path) -> io::Result<()> {
        let body = codec::encode(self);
        replace_file(store, NAME, &[&xxh3_64(&body).to_le_bytes(), &body[..]].concat())
    }
}

pub(super) fn corrupt() -> io::Error {
    io::Error::new(ErrorKind::InvalidData, "the store's list of tables is missing or corrupt")
}
