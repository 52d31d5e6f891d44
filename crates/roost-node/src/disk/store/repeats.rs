//! Each thread's answers to the reads that it makes again and again.
//!
//! Every call of a hot object reads the same few settings, which seldom change and often do not exist. Asking
//! each run's filter for those took as long as the rest of the call's reads.

use std::cell::RefCell;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;

use super::table::Probe;

const PLACES: usize = 128;
const MAX_ROW_BYTES: usize = 512;

/// Stands for the rows of one checkpoint of one store, which never change.
pub(super) struct Repeats(u64);

#[derive(Default)]
struct Place {
    /// Of the last key that was read here and not known. It is kept only if it is also the next.
    candidate: u64,
    known: Option<Box<Known>>,
}

struct Known {
    rows: u64,
    key: Box<[u8]>,
    value: Option<Bytes>,
}

thread_local! {
    static TABLE: RefCell<Vec<Place>> = RefCell::new((0..PLACES).map(|_| Place::default()).collect());
}

impl Default for Repeats {
    fn default() -> Self {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        Self(NEXT.fetch_add(1, Relaxed))
    }
}

impl Repeats {
    pub fn get(&self, probe: Probe<'_>, read: impl FnOnce() -> Option<Bytes>) -> Option<Bytes> {
        TABLE.with_borrow_mut(|table| {
            let Place { candidate, known } = &mut table[probe.hash as usize % PLACES];
            if let Some(known) =
                known.as_ref().filter(|it| it.rows == self.0 && *it.key == *probe.key)
            {
                return known.value.clone();
            }
            let value = read();
            let is_small = probe.key.len() + value.as_ref().map_or(0, Bytes::len) <= MAX_ROW_BYTES;
            if std::mem::replace(candidate, probe.hash) == probe.hash && is_small {
                let (key, value) = (probe.key.into(), value.clone());
                *known = Some(Box::new(Known { rows: self.0, key, value }));
            }
            value
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_repeated_read_is_answered_only_for_its_own_key_and_checkpoint() {
        let (checkpoints, mut reads) = ([Repeats::default(), Repeats::default()], 0);
        for (checkpoint, key, value) in [(0, "a", Some("old")), (1, "a", None), (1, "b", Some("b"))]
        {
            for _ in 0..10 {
                let read = || {
                    reads += 1;
                    value.map(Bytes::from)
                };
                let colliding = Probe { key: key.as_bytes(), hash: 7 };
                assert_eq!(checkpoints[checkpoint].get(colliding, read), value.map(Bytes::from));
            }
        }
        assert_eq!(reads, 4);
    }
}
