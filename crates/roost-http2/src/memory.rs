//! Gives a session its memory, and knows where that is.
//!
//! A request on a connection that has been quiet touches some hundred blocks of its session, most of
//! them HPACK's entries. Each misses the processor's caches, and the library finds one only from the
//! last. With a list of them, all can be fetched at once. See journal/cheap-door.md.

#![allow(unsafe_code, reason = "nghttp2 is a C library")]

use std::alloc::{self, Layout};
use std::cell::Cell;
use std::ffi::c_void;
use std::ptr::{NonNull, null_mut};

use libnghttp2_sys::nghttp2_mem;

use crate::prefetch::prefetch_bytes;

/// Any further blocks are not listed.
const PLACES: usize = 128;
/// The session's own block fits. Larger ones are buffers, of which little is used.
const LARGEST_FETCHED_WHOLE: usize = 4 << 10;
const FETCHED_OF_A_BUFFER: usize = 256;

/// Must outlive its session.
pub struct Memory(NonNull<Blocks>);

struct Blocks {
    /// A bit for each place that is in use.
    taken: Cell<u128>,
    fetched_bytes: [Cell<u16>; PLACES],
    starts: [Cell<usize>; PLACES],
}

/// It stands before each block, which so is aligned as `malloc`'s would be.
#[derive(Clone, Copy)]
#[repr(C, align(16))]
struct Label {
    size: usize,
    /// [`PLACES`] if it has none.
    place: usize,
}

impl Memory {
    pub fn new() -> Self {
        let (fetched_bytes, starts) = ([const { Cell::new(0) }; _], [const { Cell::new(0) }; _]);
        let blocks = Blocks { taken: Cell::new(0), fetched_bytes, starts };
        Self(Box::leak(Box::new(blocks)).into())
    }

    pub fn allocator(&self) -> nghttp2_mem {
        nghttp2_mem {
            mem_user_data: self.0.as_ptr().cast(),
            malloc: Some(malloc),
            free: Some(free),
            calloc: Some(calloc),
            realloc: Some(realloc),
        }
    }

    pub fn prefetch(&self) {
        // SAFETY: it is live, and only ever shared.
        let blocks = unsafe { self.0.as_ref() };
        let mut taken = blocks.taken.get();
        while taken != 0 {
            let place = taken.trailing_zeros() as usize;
            prefetch_bytes(blocks.starts[place].get(), blocks.fetched_bytes[place].get().into());
            taken &= taken - 1;
        }
    }
}

impl Drop for Memory {
    fn drop(&mut self) {
        // SAFETY: it came from a box, and its session is gone.
        let blocks = unsafe { Box::from_raw(self.0.as_ptr()) };
        debug_assert_eq!(blocks.taken.get(), 0, "the library has kept a block");
    }
}

fn layout(size: usize) -> Option<Layout> {
    Layout::from_size_align(size.checked_add(size_of::<Label>())?, align_of::<Label>()).ok()
}

unsafe extern "C" fn malloc(size: usize, blocks: *mut c_void) -> *mut c_void {
    // SAFETY: no layout is empty.
    let label = layout(size).map_or(null_mut(), |it| unsafe { alloc::alloc(it) }).cast::<Label>();
    if label.is_null() {
        return null_mut();
    }
    // SAFETY: the library passes back the pointer that it was given. The label's room has been allocated.
    unsafe {
        let blocks = &*blocks.cast::<Blocks>();
        let place = blocks.taken.get().trailing_ones() as usize;
        if place < PLACES {
            let bytes = if size <= LARGEST_FETCHED_WHOLE { size } else { FETCHED_OF_A_BUFFER };
            blocks.starts[place].set(label.add(1).addr());
            blocks.fetched_bytes[place].set(bytes as u16);
            blocks.taken.set(blocks.taken.get() | 1 << place);
        }
        label.write(Label { size, place });
        label.add(1).cast()
    }
}

unsafe extern "C" fn free(block: *mut c_void, blocks: *mut c_void) {
    if block.is_null() {
        return;
    }
    // SAFETY: the block came from `malloc`, so it has a label, whose size has a layout.
    unsafe {
        let (label, blocks) = (block.cast::<Label>().sub(1), &*blocks.cast::<Blocks>());
        let Label { size, place } = label.read();
        if place < PLACES {
            blocks.taken.set(blocks.taken.get() & !(1 << place));
        }
        alloc::dealloc(label.cast(), layout(size).unwrap_unchecked());
    }
}

unsafe extern "C" fn calloc(count: usize, size: usize, blocks: *mut c_void) -> *mut c_void {
    let Some(size) = count.checked_mul(size) else { return null_mut() };
    // SAFETY: it clears what has just been allocated.
    unsafe {
        let block = malloc(size, blocks);
        if !block.is_null() {
            block.cast::<u8>().write_bytes(0, size);
        }
        block
    }
}

unsafe extern "C" fn realloc(old: *mut c_void, size: usize, blocks: *mut c_void) -> *mut c_void {
    // SAFETY: `old` is null or came from `malloc`. No more is copied than both blocks hold.
    unsafe {
        let new = malloc(size, blocks);
        if !new.is_null() && !old.is_null() {
            let kept = old.cast::<Label>().sub(1).read().size.min(size);
            new.cast::<u8>().copy_from_nonoverlapping(old.cast(), kept);
            free(old, blocks);
        }
        new
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_keep_their_bytes_however_many_there_are_and_absurd_sizes_are_refused() {
        let memory = Memory::new();
        let user = memory.allocator().mem_user_data;
        // SAFETY: each block is used within its size, and freed once.
        unsafe {
            let mut all = Vec::from_iter((0..3 * PLACES).map(|size| calloc(size, 1, user)));
            for (size, block) in all.iter_mut().enumerate() {
                assert!(block.addr().is_multiple_of(16));
                assert_eq!(std::slice::from_raw_parts(block.cast::<u8>(), size), vec![0; size]);
                block.cast::<u8>().write_bytes(size as u8, size);
                *block = realloc(*block, 50 * size, user);
            }
            memory.prefetch();
            assert!(malloc(usize::MAX, user).is_null() && calloc(usize::MAX, 2, user).is_null());
            assert!(realloc(all[9], usize::MAX - 8, user).is_null());
            for (size, block) in all.into_iter().enumerate() {
                let bytes = std::slice::from_raw_parts(block.cast::<u8>(), size);
                assert_eq!(bytes, vec![size as u8; size]);
                free(block, user);
            }
            free(null_mut(), user);
            assert_eq!(memory.0.as_ref().taken.get(), 0);
        }
    }
}
