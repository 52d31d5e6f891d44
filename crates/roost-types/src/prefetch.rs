//! Asks for memory before it is needed, so that the wait for it overlaps other work.
//!
//! A first read of a large table, or of what another thread has just written, takes as long as some
//! hundreds of instructions. A hint changes no result.

use prefetch_index::prefetch_index;

const LINE_BYTES: usize = 64;

/// Begins to load the first `lines` cache lines of the value.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T, lines: usize) {
    // The library takes an index into a slice, which need not be within it.
    let origin: &[u8] = &[];
    let start = std::ptr::from_ref(value).addr().wrapping_sub(origin.as_ptr().addr());
    (0..lines).for_each(|line| prefetch_index(origin, start.wrapping_add(line * LINE_BYTES)));
}

/// The same for all of it.
#[inline]
pub fn prefetch_whole<T>(value: &T) {
    prefetch(value, size_of::<T>().div_ceil(LINE_BYTES) + 1);
}
