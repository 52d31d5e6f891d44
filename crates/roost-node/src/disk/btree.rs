//! The store as a copy-on-write B-tree, for comparison with the merge tree.

use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use redb::{Database, ReadOnlyTable, ReadableDatabase, ReadableTable, TableDefinition};
use roost_core::storage::{Change, StoreView};
use roost_sdk::runtime::{Direction, KeyRange, Rows};

const ROWS: TableDefinition<&[u8], &[u8]> = TableDefinition::new("rows");

pub struct BTreeStore(Database);

impl BTreeStore {
    pub fn open(folder: &Path, _on_failure: impl Fn(io::Error)) -> io::Result<Self> {
        let database = Database::builder().set_cache_size(32 << 20).create(folder.join("redb"));
        let store = Self(database.map_err(io::Error::other)?);
        store.write(std::iter::empty())?;
        Ok(store)
    }

    pub fn view(&self) -> StoreView {
        Arc::new(View(self.0.begin_read().unwrap().open_table(ROWS).unwrap()))
    }

    pub fn write(&self, changes: impl Iterator<Item = Change>) -> io::Result<()> {
        let mut transaction = self.0.begin_write().map_err(io::Error::other)?;
        transaction.set_quick_repair(true);
        let mut rows = transaction.open_table(ROWS).map_err(io::Error::other)?;
        for (key, value) in changes {
            match value {
                Some(value) => rows.insert(&key[..], &value[..]),
                None => rows.remove(&key[..]),
            }
            .map_err(io::Error::other)?;
        }
        drop(rows);
        transaction.commit().map_err(io::Error::other)
    }
}

struct View(ReadOnlyTable<&'static [u8], &'static [u8]>);

impl Rows for View {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        ReadableTable::get(&self.0, key).unwrap().map(|value| Bytes::copy_from_slice(value.value()))
    }

    fn scan(&self, range: KeyRange<'_>, direction: Direction, limit: usize) -> Vec<(Bytes, Bytes)> {
        let rows = ReadableTable::range(&self.0, range).unwrap().map(Result::unwrap);
        let rows = rows.map(|(key, value)| {
            (Bytes::copy_from_slice(key.value()), Bytes::copy_from_slice(value.value()))
        });
        match direction {
            Direction::Ascending => rows.take(limit).collect(),
            Direction::Descending => rows.rev().take(limit).collect(),
        }
    }
}
