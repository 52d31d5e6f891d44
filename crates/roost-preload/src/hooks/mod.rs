//! The functions that take the place of libc's. Each has the contract of the one that it replaces,
//! which is also why its pointers are valid. In a process with no world, each does as libc would.

mod clocks;
mod disk;
mod priorities;
mod sockets;
mod waits;

use std::ffi::c_long;

use crate::kernel;
use crate::process::Process;

#[used]
#[unsafe(link_section = ".init_array")]
static JOIN_WORLD: extern "C" fn() = {
    extern "C" fn join_world() {
        Process::join_world();
    }
    join_world
};

/// libc's is variadic. On 64-bit Linux its arguments arrive where these do.
#[unsafe(no_mangle)]
unsafe extern "C" fn syscall(
    number: c_long,
    a: c_long,
    b: c_long,
    c: c_long,
    d: c_long,
    e: c_long,
    f: c_long,
) -> c_long {
    let arguments = [a, b, c, d, e, f];
    // SAFETY: they are the caller's.
    unsafe {
        let emulated = match number {
            libc::SYS_futex => waits::futex(arguments),
            libc::SYS_io_uring_setup => disk::set_up_ring(arguments),
            libc::SYS_io_uring_enter => disk::enter_ring(arguments),
            _ => None,
        };
        kernel::report(emulated.unwrap_or_else(|| kernel::call(number, arguments)))
    }
}
