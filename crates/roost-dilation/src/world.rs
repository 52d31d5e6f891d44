//! The file that every process of a run maps.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::SystemTime;

use crate::{Account, Clock, Handicap, Nanos, SharedHosts, real_now};

/// For all the threads that a run ever starts. Only those in use take memory.
const ACCOUNTS: usize = 1 << 20;

/// It holds only atomics, so any bytes are a valid one, and any process may write to it.
#[repr(C)]
pub struct World {
    pub clock: Clock,
    pub handicap: Handicap,
    pub hosts: SharedHosts,
    opened: AtomicUsize,
    accounts: [Account; ACCOUNTS],
}

impl World {
    /// Takes an empty file.
    pub fn create(file: &File, slowdown: f64) -> io::Result<&'static Self> {
        file.set_len(size_of::<Self>() as u64)?;
        let world = Self::open(file)?;
        let wall = SystemTime::UNIX_EPOCH.elapsed().map_err(io::Error::other)?;
        world.clock.start(real_now(), wall.as_nanos() as Nanos, slowdown);
        Ok(world)
    }

    #[expect(unsafe_code, reason = "memory that processes share")]
    pub fn open(file: &File) -> io::Result<&'static Self> {
        let length = size_of::<Self>();
        if file.metadata()?.len() != length as u64 {
            return Err(io::Error::other("another build made this world"));
        }
        let (access, fd) = (libc::PROT_READ | libc::PROT_WRITE, file.as_raw_fd());
        // SAFETY: a new mapping touches no memory that is in use.
        let at =
            unsafe { libc::mmap(std::ptr::null_mut(), length, access, libc::MAP_SHARED, fd, 0) };
        if at == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        // SAFETY: the mapping is aligned to a page, is long enough and is never removed.
        Ok(unsafe { &*at.cast() })
    }

    /// `None` once all are taken.
    pub fn open_account(&self, pid: u32, tid: u32, name: [u8; 16]) -> Option<&Account> {
        let account = self.accounts.get(self.opened.fetch_add(1, Relaxed))?;
        account.label(pid, tid, name);
        Some(account)
    }

    /// In the order in which they were opened. A thread that ends leaves its account.
    pub fn accounts(&self) -> &[Account] {
        &self.accounts[..self.opened.load(Relaxed).min(ACCOUNTS)]
    }
}
