//! What the kernel knows of a connection.

use std::os::fd::RawFd;

#[expect(unsafe_code, reason = "neither socket2 nor rustix reads `TCP_INFO`")]
pub fn tcp_info(socket: RawFd) -> Option<libc::tcp_info> {
    let mut size = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: The struct has only integers, and the kernel writes at most `size` bytes of it. If the
    // number is another file's by now, the call changes nothing there.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let place = (&raw mut info).cast();
        let status = libc::getsockopt(socket, libc::SOL_TCP, libc::TCP_INFO, place, &raw mut size);
        (status == 0).then_some(info)
    }
}
