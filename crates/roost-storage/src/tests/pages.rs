//! A page should read about as many bytes as its budget, whatever the sizes of its rows.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use roost_api::runtime::{Direction, KeyRange, Rows, Stride};
use roost_types::rows::Page;

use crate::tests::{Rig, SHARD, SPACE};
use crate::{Disk, Patch, Storage, StoreView};

const BUDGET: usize = 1 << 20;
const LARGE_ROW: usize = 2_000_000;

/// Counts the bytes that it gives. As in a node's store, a stride stops at 1 MiB and a scan does not.
struct WeighingStore(StoreView, AtomicUsize);

impl WeighingStore {
    fn weigh(&self, rows: &[(Bytes, Bytes)]) {
        self.1.fetch_add(rows.iter().map(|(_, value)| value.len()).sum(), Ordering::Relaxed);
    }
}

impl Rows for WeighingStore {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        self.0.get(key)
    }

    fn scan(&self, range: KeyRange<'_>, direction: Direction, limit: usize) -> Vec<(Bytes, Bytes)> {
        let rows = self.0.scan(range, direction, limit);
        self.weigh(&rows);
        rows
    }

    fn stride(&self, range: KeyRange<'_>, limit: usize) -> Stride {
        let (mut stride, mut bytes) = (self.0.stride(range, limit), 0);
        let full_at = stride.rows.iter().position(|(_, value)| {
            bytes += value.len();
            bytes >= 1 << 20
        });
        if let Some(last) = full_at {
            stride.rows.truncate(last + 1);
            stride.more_after = Some(stride.rows[last].0.clone());
        }
        self.weigh(&stride.rows);
        stride
    }
}

// In the store, 64 short rows are followed by 64 of 2 MB.
#[test]
fn a_page_reads_little_more_than_its_budget() {
    let (mut rig, large) = (Rig::new(), Bytes::from(vec![0; LARGE_ROW]));
    for number in 0..128 {
        let value = if number < 64 { Bytes::from("short") } else { large.clone() };
        rig.install(Patch::default().put(format!("{number:03}"), value));
    }
    rig.checkpoint();
    let store = Arc::new(WeighingStore(rig.disk.open().store, AtomicUsize::new(0)));
    let disk = Disk { store: store.clone(), ..rig.disk.open() };
    let (storage, _) = Storage::open(&mut rig.random, disk).unwrap();

    let page = Page::read(&storage.latest(SHARD, &SPACE), &[], BUDGET);
    assert!(page.bytes >= BUDGET);
    let read = store.1.load(Ordering::Relaxed);
    assert!(read <= BUDGET + 2 * LARGE_ROW, "a page of 1 MiB read {read} bytes");
}
