//! Remembers what the latest reads of one checkpoint's rows found.
//!
//! Those never change, so nothing here goes stale. Each read has one slot and takes it from
//! whatever was there, so there is no bookkeeping and no burst of evictions.

use parking_lot::Mutex;

const SLOTS: usize = 1 << 12;
/// With `SLOTS`, this bounds the memory.
const MAX_ENTRY_BYTES: usize = 1 << 10;

#[derive(Default)]
pub(super) struct Recent<A>(Mutex<Vec<Slot<A>>>);

#[derive(Default)]
struct Slot<A> {
    /// The hash of the last question that missed. Most are asked once, and are not worth keeping.
    missed: u64,
    kept: Option<Box<(Box<[u8]>, A)>>,
}

impl<A: Clone + Default> Recent<A> {
    pub fn recall(
        &self,
        question: &[u8],
        hash: u64,
        read: impl FnOnce() -> A,
        size: impl FnOnce(&A) -> usize,
    ) -> A {
        let position = hash as usize % SLOTS;
        let is_repeat = {
            let mut slots = self.0.lock();
            slots.resize_with(SLOTS, Slot::default);
            match &mut slots[position] {
                Slot { kept: Some(kept), .. } if *kept.0 == *question => return kept.1.clone(),
                Slot { missed, .. } => std::mem::replace(missed, hash) == hash,
            }
        };
        let answer = read();
        if is_repeat && question.len() + size(&answer) <= MAX_ENTRY_BYTES {
            self.0.lock()[position].kept = Some(Box::new((question.into(), answer.clone())));
        }
        answer
    }
}
