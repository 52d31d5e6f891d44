//! Notices a read of the store that never returns, on whichever thread it runs.
//!
//! Reads are counted in two groups. New ones join one group while the other drains, so a group that
//! does not drain holds a read at least as old as the last swap.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

#[derive(Default)]
pub struct OpenReads {
    joining: AtomicUsize,
    counts: [AtomicUsize; 2],
}

impl OpenReads {
    /// `read` should take one step, such as a row, so that a long scan is not taken for a hung one.
    pub fn during<T>(&self, read: impl FnOnce() -> T) -> T {
        let count = &self.counts[self.joining.load(Relaxed)];
        count.fetch_add(1, Relaxed);
        let _open = OpenRead(count);
        read()
    }

    /// Swaps the groups, unless a read from before the last swap is still open. Says whether it did.
    pub(super) fn try_swap(&self) -> bool {
        let draining = 1 - self.joining.load(Relaxed);
        let is_drained = self.counts[draining].load(Relaxed) == 0;
        if is_drained {
            self.joining.store(draining, Relaxed);
        }
        is_drained
    }
}

struct OpenRead<'a>(&'a AtomicUsize);

impl Drop for OpenRead<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_open_read_stops_the_swaps_whatever_others_come_and_go() {
        let reads = OpenReads::default();
        reads.during(|| {
            assert!(reads.try_swap());
            reads.during(|| assert!(!reads.try_swap()));
            assert!(!reads.try_swap());
        });
        reads.during(|| assert!(reads.try_swap()));
        assert!(reads.try_swap() && reads.try_swap());
    }
}
