//! Keeps a stack from overflowing inside the allocator.
//!
//! In a recursion that allocates, the allocator's frames are the deepest, and it holds a lock in the
//! deepest of those. A thread that stopped there would soon stop its whole node. So one that has almost
//! no stack left counts as overflowed before it goes in.

#![expect(unsafe_code, reason = "`GlobalAlloc` is an unsafe trait")]

use std::alloc::{GlobalAlloc, Layout};

use super::{signals, witness};
use crate::exec::blocks::Fault;

/// Well above what an allocator uses, and a small part of a thread's 2 MiB.
const ALLOCATOR_STACK_BYTES: usize = 32 << 10;

/// Wraps the global allocator of a program that runs a node.
pub struct StackChecked<A>(pub A);

#[inline(always)]
fn check_stack() {
    if witness::stack_left() < ALLOCATOR_STACK_BYTES {
        overflow();
    }
}

#[cold]
fn overflow() {
    signals::blame_running_work(Fault::StackOverflow);
    // As after a real overflow, work that has been blamed must not go on.
    witness::with_running(|_| signals::end_process());
}

// SAFETY: each call is passed on unchanged, and the check neither allocates nor unwinds.
unsafe impl<A: GlobalAlloc> GlobalAlloc for StackChecked<A> {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        check_stack();
        unsafe { self.0.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        check_stack();
        unsafe { self.0.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        check_stack();
        unsafe { self.0.realloc(block, layout, new_size) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        check_stack();
        unsafe { self.0.dealloc(block, layout) }
    }
}
