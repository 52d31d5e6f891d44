//! The rows that were new to a large tree when they came, which another thread puts in order.
//!
//! A rush adds rows all over a tree that no cache holds, and inserting them would take a sixth of the thread
//! that runs its turns. But a key comes here only once, so no row changes, and all clones of the tree can share
//! one map. Each clone sees only the batches that were added before it was made.
//!
//! A reader never depends on that other thread: it searches the batches that still wait, or puts them in
//! order itself. `journal/fresh-rows.md` has the figures.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use arrayvec::ArrayVec;
use bytes::Bytes;
use parking_lot::{Mutex, RwLock, RwLockWriteGuard};
use roost_api::runtime::{Direction, KeyRange};
use roost_types::rows::Span;
use roost_types::rows::edit::Edits;

use super::arena::Arena;
use super::cow_map::{CowMap, Cuttings, NewRow, PREFETCHED_KEYS, RowRef, SoughtKey};
use super::reading::{ReadTask, ReadTasks};

/// So many take the other thread about half a millisecond, which is worth waking it for.
const BATCHES_PER_TASK: u32 = 64;

/// Whoever adds a batch beyond this puts one in order, so that no reader has many to do.
const MAX_WAITING: usize = 4 * BATCHES_PER_TASK as usize;

/// Only the newest clone may be changed.
#[derive(Clone, Default)]
pub(super) struct FreshRows {
    shared: Arc<SharedFreshRows>,
    /// How many batches this clone sees. They are numbered from 1.
    batches: u32,
    /// Has all of those, and perhaps later ones. Scans borrow it, so they hold no lock.
    scanned: OnceLock<CowMap>,
}

/// The locks are taken in this order.
#[derive(Default)]
struct SharedFreshRows {
    /// Each row is marked with the number of its batch.
    ordered: RwLock<(CowMap, Arena)>,
    /// Oldest first. A batch leaves only while `ordered` is locked, and is in that before it is unlocked.
    waiting: Mutex<VecDeque<FreshBatch>>,
}

struct FreshBatch {
    number: u32,
    hashes: ArrayVec<u64, PREFETCHED_KEYS>,
    /// Encoded.
    edits: Vec<u8>,
}

/// The hashes of some keys, and the encoded edits that set them.
#[derive(Default)]
pub(super) struct FreshEdits<'a> {
    pub hashes: ArrayVec<u64, PREFETCHED_KEYS>,
    pub encoded: ArrayVec<&'a [u8], PREFETCHED_KEYS>,
}

impl FreshRows {
    /// No key may have been added before. Returns about how many bytes of nodes the rows will take.
    pub fn add(
        &mut self,
        FreshEdits { hashes, encoded }: FreshEdits<'_>,
        tasks: &ReadTasks,
    ) -> usize {
        self.scanned.take();
        self.batches += 1;
        let batch = FreshBatch { number: self.batches, hashes, edits: encoded.concat() };
        let node_bytes = CowMap::usual_bytes(encoded.len(), batch.edits.len());
        let mut waiting = self.shared.waiting.lock();
        waiting.push_back(batch);
        let is_overdue = waiting.len() > MAX_WAITING;
        drop(waiting);
        if is_overdue {
            self.shared.order_through(self.batches - MAX_WAITING as u32);
        }
        if self.batches.is_multiple_of(BATCHES_PER_TASK) {
            let (shared, last) = (Arc::downgrade(&self.shared), self.batches);
            let order = move || shared.upgrade().iter().for_each(|it| it.order_through(last));
            tasks.lock().push(ReadTask::new(order));
        }
        node_bytes
    }

    /// `None` if there is no such row.
    pub fn get(&self, key: &SoughtKey<'_>) -> Option<Option<Bytes>> {
        let waiting = self.shared.waiting.lock();
        let seen = waiting.iter().take_while(|batch| batch.number <= self.batches);
        let suspects = seen.filter(|batch| batch.hashes.contains(&key.hash()));
        let mut rows = suspects.flat_map(|batch| Edits(&batch.edits).rows());
        if let Some((_, value)) = rows.find(|(own, _)| *own == key.key) {
            return Some(value.map(Bytes::copy_from_slice));
        }
        drop(rows);
        drop(waiting);
        let (ordered, _) = &*self.shared.ordered.read();
        ordered.find(key).filter(|row| row.mark() <= self.batches).map(RowRef::owned_value)
    }

    pub fn range(&self, span: Span, direction: Direction) -> impl Iterator<Item = RowRef<'_>> {
        self.in_order().span(span, direction).filter(|row| row.mark() <= self.batches)
    }

    /// Earlier clones keep the rows, so from now on this one shares only nodes with them.
    pub fn remove_range(&mut self, bounds: KeyRange<'_>) -> Cuttings {
        let mut rows = self.in_order().clone();
        let cuttings = rows.remove_range(bounds);
        // A new arena for each removal would pin a chunk that nothing counts.
        let arena = std::mem::take(&mut self.shared.ordered.write().1);
        let (ordered, waiting) = (RwLock::new((rows, arena)), Mutex::default());
        self.shared = Arc::new(SharedFreshRows { ordered, waiting });
        self.scanned.take();
        cuttings
    }

    pub fn in_order(&self) -> &CowMap {
        self.scanned.get_or_init(|| {
            self.shared.order_through(self.batches);
            self.shared.ordered.read().0.clone()
        })
    }
}

impl SharedFreshRows {
    fn order_through(&self, last: u32) {
        let next = || self.waiting.lock().pop_front_if(|batch| batch.number <= last);
        let mut ordered = self.ordered.write();
        while let Some(FreshBatch { number: mark, edits, .. }) = next() {
            let (map, arena) = &mut *ordered;
            let rows = Edits(&edits).rows().map(|(key, value)| (SoughtKey::new(key), value));
            let rows = ArrayVec::<_, PREFETCHED_KEYS>::from_iter(rows);
            map.prefetch(rows.iter().map(|(key, _)| key));
            for &(ref key, value) in &rows {
                map.set(NewRow { key, value, mark, share: &mut |value| arena.copy(value) });
            }
            // A turn that looks for a row must not wait for the whole task.
            RwLockWriteGuard::bump(&mut ordered);
        }
    }
}
