//! Durable writes by `io_uring`, on a disk that keeps nothing.
//!
//! Such a write is turned towards `/dev/null`, and is held back from the kernel until its sync is
//! due to end. The layouts are those of `linux/io_uring.h`.

use std::collections::BTreeMap;
use std::ffi::{c_int, c_long};
use std::fs::File;
use std::os::fd::AsRawFd;
use std::sync::{LazyLock, Mutex};

use crate::kernel;

const OP_WRITE: u8 = 23;
const FLAG_ASYNC: u8 = 1 << 4;
const OFFSET_OF_QUEUE: i64 = 0;
const OFFSET_OF_ENTRIES: i64 = 0x1000_0000;
/// A polling thread in the kernel, entries of another size, memory of the program's own, and no
/// array of indexes.
const UNKNOWN_SETUPS: u32 = 1 << 1 | 1 << 10 | 1 << 14 | 1 << 16;

/// The start of `io_uring_params`.
#[repr(C)]
pub struct Parameters {
    entries: u32,
    _completions: u32,
    flags: u32,
    _unused: [u32; 7],
    /// These are offsets into the submission queue.
    head: u32,
    tail: u32,
    _others: [u32; 4],
    indexes: u32,
}

#[repr(C)]
struct Entry {
    opcode: u8,
    flags: u8,
    _priority: u16,
    fd: c_int,
    _place: [u32; 5],
    write_flags: c_int,
    _rest: [u64; 4],
}

/// This library's own mapping of a submission queue.
struct Queue {
    size: u32,
    head: *const u32,
    tail: *const u32,
    indexes: *const u32,
    entries: *mut Entry,
}

// SAFETY: the mappings belong to the process, and are never removed.
unsafe impl Send for Queue {}

static QUEUES: Mutex<BTreeMap<c_int, Queue>> = Mutex::new(BTreeMap::new());
static NOWHERE: LazyLock<File> = LazyLock::new(|| {
    let null = File::options().write(true).open("/dev/null");
    null.unwrap_or_else(|_| kernel::refuse("a disk without /dev/null"))
});

/// Takes what `io_uring_setup` has just returned.
pub fn note_new(fd: c_int, parameters: &Parameters) {
    let &Parameters { entries: size, flags, head, tail, indexes, .. } = parameters;
    if flags & UNKNOWN_SETUPS != 0 {
        kernel::refuse("an io_uring that is set up in this way");
    }
    let queue = map(fd, OFFSET_OF_QUEUE, indexes as usize + size as usize * size_of::<u32>());
    let entries = map(fd, OFFSET_OF_ENTRIES, size as usize * size_of::<Entry>()).cast();
    let [head, tail, indexes] =
        [head, tail, indexes].map(|offset| queue.wrapping_add(offset as usize).cast_const().cast());
    let queue = Queue { size, head, tail, indexes, entries };
    QUEUES.lock().expect("nothing panics under this lock").insert(fd, queue);
}

fn map(fd: c_int, offset: i64, length: usize) -> *mut u8 {
    let access = libc::PROT_READ | libc::PROT_WRITE;
    // SAFETY: a new mapping touches no memory that is in use.
    match unsafe { libc::mmap(std::ptr::null_mut(), length, access, libc::MAP_SHARED, fd, offset) }
    {
        libc::MAP_FAILED => kernel::refuse("an io_uring that cannot be mapped"),
        at => at.cast(),
    }
}

/// Turns aside every write that the kernel has yet to take. Call it in place of `io_uring_enter`.
pub fn divert_writes(fd: c_int) {
    let queues = QUEUES.lock().expect("nothing panics under this lock");
    let Some(queue) = queues.get(&fd) else { kernel::refuse("an inherited io_uring") };
    // SAFETY: every index is within its mapping. The program has handed these entries over, and the
    // kernel reads them only during `io_uring_enter`.
    unsafe {
        let (head, tail) = (queue.head.read_volatile(), queue.tail.read_volatile());
        for position in (0..tail.wrapping_sub(head)).map(|nth| head.wrapping_add(nth)) {
            let index = queue.indexes.add((position % queue.size) as usize).read_volatile();
            let entry = &mut *queue.entries.add((index % queue.size) as usize);
            if entry.opcode != OP_WRITE || entry.write_flags & libc::RWF_DSYNC == 0 {
                kernel::refuse("any use of io_uring but durable writes");
            }
            entry.fd = NOWHERE.as_raw_fd();
            entry.flags &= !FLAG_ASYNC;
        }
    }
}

pub fn complete_oldest(fd: c_int) {
    // SAFETY: it takes no pointer, and `/dev/null` reads none of the write's bytes.
    let _ = unsafe { kernel::call(libc::SYS_io_uring_enter, [c_long::from(fd), 1]) };
}
