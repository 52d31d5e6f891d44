//! Durable writes that an event loop hands to the kernel itself, by `io_uring`, one at a time.
//!
//! Only dropping the ring waits for the disk.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::task::{Context, Poll};

use io_uring::{IoUring, Probe, opcode, squeue, types};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::sectors::{SECTOR_BYTES, Sectors};

/// The event loop copies each write, so longer ones are left to a thread.
pub(super) const MAX_WRITE_BYTES: usize = 256 << 10;

pub(super) struct Ring {
    queues: AsyncFd<IoUring>,
    /// The kernel reads it while a write is in flight, so until then it is neither changed nor freed.
    buffer: Sectors,
    /// The length of that write.
    in_flight: Option<usize>,
}

impl Ring {
    /// Call it within the runtime that will poll it. Fails where `io_uring` is forbidden or too old.
    pub fn new() -> io::Result<Self> {
        let (queues, mut known) = (IoUring::new(2)?, Probe::new());
        queues.submitter().register_probe(&mut known)?;
        if !known.is_supported(opcode::Write::CODE) {
            return Err(io::ErrorKind::Unsupported.into());
        }
        #[allow(deprecated, reason = "sound while the ring is never swapped for another")]
        let queues = AsyncFd::with_interest(queues, Interest::READABLE)?;
        Ok(Self { queues, buffer: Sectors::with_room_for(MAX_WRITE_BYTES), in_flight: None })
    }

    /// Begins to write `bytes`, and zeros to the end of their last sector. If the kernel does not
    /// take the write, this drops the ring, so that the write can never begin later.
    pub fn begin(mut self, file: &File, offset: u64, bytes: &[u8]) -> io::Result<Self> {
        assert!(self.in_flight.is_none(), "only one write may be in flight");
        let sectors = self.buffer.fill(bytes, bytes.len().next_multiple_of(SECTOR_BYTES));
        let length = sectors.len();
        // Without `ASYNC` the kernel first tries the write on this thread, and ext4 can then wait for
        // its journal to update the file's time.
        let write =
            opcode::Write::new(types::Fd(file.as_raw_fd()), sectors.as_ptr(), length as u32)
                .offset(offset)
                .rw_flags(libc::RWF_DSYNC)
                .build()
                .flags(squeue::Flags::ASYNC);
        let queues = self.queues.get_mut();
        // SAFETY: `buffer` is filled only above, and freed only by `drop`. Both come after the
        // write's completion has been taken. The caller keeps the file open for as long.
        #[expect(unsafe_code, reason = "the kernel reads the buffer after this call returns")]
        let pushed = unsafe { queues.submission().push(&write) };
        pushed.map_err(io::Error::other)?;
        if queues.submit()? == 0 {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        self.in_flight = Some(length);
        Ok(self)
    }

    /// Whether the write has ended. If it has not, its end wakes `cx`.
    pub fn has_ended(&mut self, cx: &mut Context<'_>) -> bool {
        if self.in_flight.is_none() {
            return false;
        }
        while let Poll::Ready(Ok(mut ready)) = self.queues.poll_read_ready(cx) {
            ready.clear_ready();
        }
        !self.queues.get_mut().completion().is_empty()
    }

    /// How the write has ended, if it has. It is durable if all of it was written.
    pub fn take_outcome(&mut self) -> Option<io::Result<Written>> {
        let result = self.queues.get_mut().completion().next()?.result();
        Some(match (usize::try_from(result), self.in_flight.take()) {
            (Ok(written), length) if Some(written) == length => Ok(Written::All),
            (Ok(_), _) => Ok(Written::Part),
            (Err(_), _) => Err(io::Error::from_raw_os_error(-result)),
        })
    }
}

pub(super) enum Written {
    All,
    Part,
}

impl Drop for Ring {
    fn drop(&mut self) {
        while self.in_flight.is_some() && self.take_outcome().is_none() {
            let waited = self.queues.get_ref().submit_and_wait(1);
            if waited.is_err_and(|error| error.kind() != io::ErrorKind::Interrupted) {
                // Nothing says any more when the kernel has done with it.
                return std::mem::forget(std::mem::replace(
                    &mut self.buffer,
                    Sectors::with_room_for(0),
                ));
            }
        }
    }
}
