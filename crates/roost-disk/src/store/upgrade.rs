//! Takes over a store of disk format 1 or 2, in which `lsm-tree` kept the list of tables.
//!
//! The tables stay as they are, so this needs no room. Until a manifest is durable the old list is
//! the truth, and it is deleted before any table is, so a crash at any point leaves one whole store.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use lsm_tree::{AbstractTree, Config, Result, SequenceNumberCounter};
use xxhash_rust::xxh3::xxh3_128;

use super::manifest::{ListedRun, Manifest, corrupt};
use super::table::{TableInfo, Tables, stamp_of};
use crate::folder::sync_folder;

/// Names the old list, and has its checksum.
const CURRENT: &str = "current";

/// For a store that has no manifest. A new store has no old list either, and no tables.
pub(super) fn read_old_list(store: &Path) -> Result<Manifest> {
    let current = match fs::read(store.join(CURRENT)) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            let tables = fs::read_dir(store.join(Tables::FOLDER)).map_or(0, Iterator::count);
            return if tables == 0 { Ok(Manifest::default()) } else { Err(corrupt().into()) };
        }
        current => current?,
    };
    // The library writes this checksum and never compares it.
    let (version, checksum) = current.split_first_chunk().ok_or_else(corrupt)?;
    let list = fs::read(store.join(format!("v{}", u64::from_le_bytes(*version))))?;
    if !checksum.starts_with(&xxh3_128(&list).to_le_bytes()) {
        return Err(corrupt().into());
    }
    let counter = SequenceNumberCounter::default;
    let version = Config::new(store, counter(), counter()).open()?.current_version();
    let runs = version.iter_levels().flat_map(|level| level.iter()).map(|run| ListedRun {
        is_draining: false,
        extents: run.iter().map(|table| (table.id(), None)).collect(),
    });
    Ok(Manifest { tables: version.iter_tables().map(info_of).collect(), runs: runs.collect() })
}

/// Nobody counted what is dead in these tables, so each is said to be worth one rewriting.
fn info_of(table: &lsm_tree::Table) -> TableInfo {
    let (id, stamp, bytes) = (table.id(), stamp_of(table), table.metadata.file_size);
    TableInfo { id, stamp, bytes, largest_entry: bytes, dead_bytes: bytes / 4 }
}

/// Call this once the manifest is durable.
pub(super) fn delete_old_list(store: &Path) -> io::Result<()> {
    for file in fs::read_dir(store)? {
        let file = file?;
        let name = file.file_name().to_string_lossy().into_owned();
        let is_list = name.strip_prefix('v').is_some_and(|it| it.parse::<u64>().is_ok());
        if is_list || name == CURRENT || name == "gaps" {
            fs::remove_file(file.path())?;
            sync_folder(store)?;
        }
    }
    Ok(())
}
