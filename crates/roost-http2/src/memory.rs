//! Gives a session its memory, as far as possible from one block of its own.
//!
//! A request on a connection that has been quiet touches up to a hundred small pieces of its session,
//! most of them HPACK's entries. Scattered, each misses the processor's caches and its table of pages.
//! Side by side they can be fetched at once. See journal/cheap-door.md.

#![allow(unsafe_code, reason = "nghttp2 is a C library")]
#![allow(unexpected_cfgs, reason = "cargo-fuzz sets `fuzzing`")]

use std::alloc::{self, Layout};
use std::cell::{Cell, UnsafeCell};
use std::ffi::c_void;
use std::mem::MaybeUninit;
use std::ptr::{NonNull, null_mut};

use libnghttp2_sys::nghttp2_mem;

use crate::prefetch::prefetch_bytes;

/// A session with a browser's headers fits. What it does not use is never touched.
const BLOCK_BYTES: usize = (16 << 10) - 128;
/// Larger pieces are buffers, of which little is used. The sanitizer can watch only a piece that is apart.
const LARGEST_IN_BLOCK: usize = if cfg!(fuzzing) { 0 } else { 4 << 10 };
const GRAIN_BYTES: usize = 32;
/// Pieces of fewer grains than this are used again. Larger ones mostly last as long as the session.
const SIZES: usize = 32;
const NONE: u16 = u16::MAX;

/// Must outlive its session.
pub struct Memory {
    block: NonNull<Block>,
    /// As of the last fetch, so that the next need not wait to read it.
    used_bytes: usize,
}

#[repr(C, align(16))]
struct Block {
    used_bytes: Cell<usize>,
    /// By their grains, where the piece that was freed last begins.
    freed: [Cell<u16>; SIZES],
    pieces: UnsafeCell<MaybeUninit<[Label; BLOCK_BYTES / size_of::<Label>()]>>,
}

/// It stands before each piece, which so is aligned as `malloc`'s would be.
#[derive(Clone, Copy)]
#[repr(C, align(16))]
struct Label {
    /// With this label.
    bytes: usize,
    /// Once it is free, the one of its size that was freed before it.
    next: u16,
}

impl Memory {
    pub fn new() -> Self {
        let block = NonNull::from(Box::leak(Box::<Block>::new_uninit())).cast::<Block>();
        // SAFETY: it has just been allocated, and its other field needs no value.
        unsafe {
            (&raw mut (*block.as_ptr()).used_bytes).write(Cell::new(0));
            (&raw mut (*block.as_ptr()).freed).write([const { Cell::new(NONE) }; SIZES]);
        }
        Self { block, used_bytes: 0 }
    }

    pub fn allocator(&self) -> nghttp2_mem {
        nghttp2_mem {
            mem_user_data: self.block.as_ptr().cast(),
            malloc: Some(malloc),
            free: Some(free),
            calloc: Some(calloc),
            realloc: Some(realloc),
        }
    }

    pub fn prefetch(&mut self) {
        prefetch_bytes(self.block.addr().get(), size_of::<Block>() - BLOCK_BYTES + self.used_bytes);
        // SAFETY: it is live, and only ever shared.
        self.used_bytes = unsafe { self.block.as_ref() }.used_bytes.get();
    }
}

impl Drop for Memory {
    fn drop(&mut self) {
        // SAFETY: it came from a box, and its session is gone.
        drop(unsafe { Box::from_raw(self.block.as_ptr()) });
    }
}

impl Block {
    fn label_at(&self, offset: usize) -> *mut Label {
        self.pieces.get().cast::<Label>().wrapping_byte_add(offset)
    }

    /// `bytes` is a whole number of grains.
    fn take(&self, bytes: usize) -> Option<*mut Label> {
        if let Some(last) = self.freed.get(bytes / GRAIN_BYTES).filter(|it| it.get() != NONE) {
            let label = self.label_at(last.get().into());
            // SAFETY: `free` has put it on the list.
            last.set(unsafe { (*label).next });
            return Some(label);
        }
        let used = self.used_bytes.get();
        (bytes <= LARGEST_IN_BLOCK && used + bytes <= BLOCK_BYTES).then(|| {
            self.used_bytes.set(used + bytes);
            self.label_at(used)
        })
    }
}

fn layout_of(size: usize) -> Option<Layout> {
    let bytes = size.checked_add(size_of::<Label>())?.checked_next_multiple_of(GRAIN_BYTES)?;
    Layout::from_size_align(bytes, align_of::<Label>()).ok()
}

unsafe extern "C" fn malloc(size: usize, block: *mut c_void) -> *mut c_void {
    let Some(layout) = layout_of(size) else { return null_mut() };
    // SAFETY: the library passes back the pointer that it was given. No layout is empty, and each has
    // room for a label.
    unsafe {
        let block = &*block.cast::<Block>();
        let label = block.take(layout.size()).unwrap_or_else(|| alloc::alloc(layout).cast());
        if label.is_null() {
            return null_mut();
        }
        label.write(Label { bytes: layout.size(), next: NONE });
        label.add(1).cast()
    }
}

unsafe extern "C" fn free(piece: *mut c_void, block: *mut c_void) {
    if piece.is_null() {
        return;
    }
    // SAFETY: the piece came from `malloc`, so it has a label, which gives its layout.
    unsafe {
        let (label, block) = (piece.cast::<Label>().sub(1), &*block.cast::<Block>());
        let (bytes, offset) = ((*label).bytes, label.addr().wrapping_sub(block.label_at(0).addr()));
        if offset >= BLOCK_BYTES {
            let layout = Layout::from_size_align_unchecked(bytes, align_of::<Label>());
            alloc::dealloc(label.cast(), layout);
        } else if let Some(last) = block.freed.get(bytes / GRAIN_BYTES) {
            (*label).next = last.replace(offset as u16);
        }
    }
}

unsafe extern "C" fn calloc(count: usize, size: usize, block: *mut c_void) -> *mut c_void {
    let Some(size) = count.checked_mul(size) else { return null_mut() };
    // SAFETY: it clears what has just been allocated.
    unsafe {
        let piece = malloc(size, block);
        if !piece.is_null() {
            piece.cast::<u8>().write_bytes(0, size);
        }
        piece
    }
}

unsafe extern "C" fn realloc(old: *mut c_void, size: usize, block: *mut c_void) -> *mut c_void {
    // SAFETY: `old` is null or came from `malloc`. No more is copied than both pieces hold.
    unsafe {
        let new = malloc(size, block);
        if !new.is_null() && !old.is_null() {
            let old_size = (*old.cast::<Label>().sub(1)).bytes - size_of::<Label>();
            new.cast::<u8>().copy_from_nonoverlapping(old.cast(), old_size.min(size));
            free(old, block);
        }
        new
    }
}

#[cfg(test)]
mod tests {
    use std::slice;

    use super::*;

    #[test]
    fn no_piece_overlaps_another_in_the_block_or_beyond_it() {
        let mut memory = Memory::new();
        let block = memory.allocator().mem_user_data;
        let mut held = [(null_mut::<c_void>(), 0); 61];
        // SAFETY: each piece is used within its size, and freed once.
        unsafe {
            let bytes = |piece: *mut c_void, size| slice::from_raw_parts(piece.cast::<u8>(), size);
            for step in 0..20_000_usize {
                let place = step * step % held.len();
                let size = step * 7919 % if step % 97 == 0 { 9000 } else { 700 };
                let (old, old_size) = held[place];
                let piece = if step % 3 == 0 {
                    let piece = realloc(old, size, block);
                    assert!(bytes(piece, old_size.min(size)).iter().all(|&it| it == place as u8));
                    piece
                } else {
                    assert!(old.is_null() || bytes(old, old_size) == vec![place as u8; old_size]);
                    free(old, block);
                    let piece = calloc(size, 1, block);
                    assert_eq!(bytes(piece, size), vec![0; size]);
                    piece
                };
                assert!(piece.addr().is_multiple_of(16));
                piece.cast::<u8>().write_bytes(place as u8, size);
                held[place] = (piece, size);
            }
            held.into_iter().for_each(|(piece, _)| free(piece, block));
        }
        memory.prefetch();
        assert!(memory.used_bytes > BLOCK_BYTES - GRAIN_BYTES * SIZES, "the block never filled");
    }

    #[test]
    fn small_pieces_are_used_again_and_absurd_sizes_are_refused() {
        let memory = Memory::new();
        let block = memory.allocator().mem_user_data;
        // SAFETY: no piece is used, and each is freed once.
        unsafe {
            let first = malloc(200, block);
            free(first, block);
            assert_eq!(malloc(190, block), first);
            assert!(malloc(usize::MAX, block).is_null() && calloc(usize::MAX, 2, block).is_null());
            assert!(realloc(first, usize::MAX - 20, block).is_null());
        }
    }
}
