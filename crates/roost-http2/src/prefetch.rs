//! Has the processor begin to fetch memory that is about to be used.

#![allow(unsafe_code, reason = "the standard library has no stable hint for it")]

const LINE_BYTES: usize = 64;

pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_bytes(std::ptr::from_ref(value).addr(), size_of_val(value));
}

pub fn prefetch_bytes(start: usize, bytes: usize) {
    for line in (start - start % LINE_BYTES..start + bytes).step_by(LINE_BYTES) {
        // SAFETY: it is a hint, which changes nothing and cannot fault.
        #[cfg(target_arch = "x86_64")]
        unsafe {
            use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
            _mm_prefetch::<_MM_HINT_T1>(std::ptr::without_provenance(line));
        }
        #[cfg(not(target_arch = "x86_64"))]
        let _ = line;
    }
}
