//! Sockets are real. A thread keeps pace before it uses one, and its bytes are counted.

use std::ffi::{c_int, c_long, c_void};

use libc::{iovec, msghdr, socklen_t};

use crate::kernel;
use crate::process::Process;
use crate::thread::{Lead, Thread};

unsafe fn send_by<const N: usize>(number: c_long, arguments: [c_long; N]) -> isize {
    let account = Thread::with(|thread| {
        thread.pay_for_packet();
        thread.keep_pace(Lead::AtInputOrOutput);
        thread.account
    });
    // SAFETY: they are the caller's.
    let outcome = unsafe { kernel::call(number, arguments) };
    if let (Some(account), Ok(bytes)) = (account, outcome) {
        account.socket_writes.add(1);
        account.bytes_sent.add(bytes);
    }
    kernel::report(outcome) as isize
}

#[unsafe(no_mangle)]
unsafe extern "C" fn send(fd: c_int, bytes: *const c_void, length: usize, flags: c_int) -> isize {
    // SAFETY: they are the caller's.
    unsafe {
        send_by(libc::SYS_sendto, [fd.into(), bytes as c_long, length as c_long, flags.into()])
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sendmsg(fd: c_int, message: *const msghdr, flags: c_int) -> isize {
    // SAFETY: they are the caller's.
    unsafe { send_by(libc::SYS_sendmsg, [fd.into(), message as c_long, flags.into()]) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn writev(fd: c_int, pieces: *const iovec, count: c_int) -> isize {
    // SAFETY: they are the caller's.
    unsafe { send_by(libc::SYS_writev, [fd.into(), pieces as c_long, count.into()]) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn recv(fd: c_int, bytes: *mut c_void, length: usize, flags: c_int) -> isize {
    let account =
        Thread::with(|thread| (thread.keep_pace(Lead::AtInputOrOutput), thread.account).1);
    let arguments = [fd.into(), bytes as c_long, length as c_long, flags.into()];
    // SAFETY: they are the caller's.
    let outcome = unsafe { kernel::call(libc::SYS_recvfrom, arguments) };
    if let (Some(account), Ok(bytes)) = (account, outcome) {
        account.bytes_received.add(bytes);
    }
    kernel::report(outcome) as isize
}

#[unsafe(no_mangle)]
unsafe extern "C" fn setsockopt(
    fd: c_int,
    level: c_int,
    name: c_int,
    value: *const c_void,
    length: socklen_t,
) -> c_int {
    // The kernel would count this patience in real time, and give up far too soon.
    if Process::get().is_some() && (level, name) == (libc::IPPROTO_TCP, libc::TCP_USER_TIMEOUT) {
        return 0;
    }
    let arguments = [fd.into(), level.into(), name.into(), value as c_long, length.into()];
    // SAFETY: they are the caller's.
    kernel::report(unsafe { kernel::call(libc::SYS_setsockopt, arguments) }) as c_int
}
