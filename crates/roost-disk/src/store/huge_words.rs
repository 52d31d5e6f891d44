//! Memory for a large filter, in huge pages if the kernel has any.
//!
//! Each read goes to another page. With small ones, finding the page takes a virtual machine as long as the read.

#![expect(unsafe_code, reason = "the kernel is advised of memory by its address")]

use std::ops::Deref;
use std::sync::atomic::AtomicU64;

const HUGE_PAGE_BYTES: usize = 2 << 20;

pub(super) struct HugeWords(Vec<AtomicU64>);

impl HugeWords {
    pub fn zeroed(count: usize) -> Self {
        let mut words = Self(Vec::with_capacity(count));
        words.advise(libc::MADV_HUGEPAGE);
        words.0.resize_with(count, AtomicU64::default);
        words
    }

    /// Covers only whole huge pages, so it takes no more memory. A kernel that refuses costs only time.
    fn advise(&mut self, advice: libc::c_int) {
        let (start, bytes) = (self.0.as_mut_ptr(), self.0.capacity() * size_of::<AtomicU64>());
        let first = start.addr().next_multiple_of(HUGE_PAGE_BYTES);
        let pages = (start.addr() + bytes).saturating_sub(first) / HUGE_PAGE_BYTES;
        if pages > 0 {
            // SAFETY: the range lies within the vector, and advice on the size of pages changes no byte.
            unsafe {
                libc::madvise(start.with_addr(first).cast(), pages * HUGE_PAGE_BYTES, advice)
            };
        }
    }
}

impl Deref for HugeWords {
    type Target = [AtomicU64];

    fn deref(&self) -> &[AtomicU64] {
        &self.0
    }
}

impl Drop for HugeWords {
    /// The allocator will use the range for small blocks, each of which would keep a whole huge page.
    fn drop(&mut self) {
        self.advise(libc::MADV_NOHUGEPAGE);
    }
}
