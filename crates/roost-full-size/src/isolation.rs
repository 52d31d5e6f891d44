//! A network and a disk in memory that only this run sees.
//!
//! Every process of the run dies with this one, and the kernel then frees both. So nothing is left
//! behind, however the run ends.

use std::ffi::{CStr, CString};
use std::fs;
use std::io;
use std::net::UdpSocket;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use anyhow::{Context, Result};
use rustix::process::{
    Signal, getegid, geteuid, getpid, getppid, nice, set_parent_process_death_signal,
};
use rustix::thread::{UnshareFlags, unshare_unsafe};

/// The generator and the steering are charged nothing, so they must not queue behind the nodes.
const NODES_NICENESS: i32 = 15;

pub struct Isolation {
    pub scratch: PathBuf,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Priority {
    Urgent,
    Nodes,
}

/// Dropping it kills the process.
pub struct Process(pub Child);

impl Isolation {
    /// Call it while this process has one thread.
    pub fn enter(scratch: &Path) -> Result<Self> {
        fs::create_dir_all(scratch)?;
        // Without the right to this, nodes run at a lower priority than other programs.
        let _ = nice(-NODES_NICENESS);
        enter_namespaces()
            .context("cannot make namespaces, which needs root or user namespaces")?;
        mount_memory(scratch).context("cannot make a disk in memory")?;
        start_loopback().context("cannot start the run's own network")?;
        // The kernel's timers are not dilated, so to them every link seems idle.
        fs::write("/proc/sys/net/ipv4/tcp_slow_start_after_idle", "0")?;
        fs::write("/proc/sys/net/ipv4/ip_local_port_range", "10000 65000")?;
        Ok(Self { scratch: scratch.to_owned() })
    }

    /// Call it from the main thread: the kernel kills the process when the calling thread ends.
    #[expect(unsafe_code, reason = "only the child itself can ask to die with its parent")]
    pub fn spawn(&self, command: &mut Command, priority: Priority) -> Result<Process> {
        let parent = getpid();
        let prepare = move || {
            set_parent_process_death_signal(Some(Signal::KILL))?;
            if priority == Priority::Nodes {
                nice(NODES_NICENESS)?;
            }
            if getppid() == Some(parent) { Ok(()) } else { Err(io::ErrorKind::Interrupted.into()) }
        };
        // SAFETY: it makes system calls, and neither locks nor allocates.
        unsafe { command.pre_exec(prepare) };
        let child = command.env("TMPDIR", &self.scratch).spawn();
        child
            .map(Process)
            .with_context(|| format!("cannot run {}", command.get_program().display()))
    }

    pub fn scratch_bytes(&self) -> Result<u64> {
        let space = rustix::fs::statvfs(&self.scratch)?;
        Ok((space.f_blocks - space.f_bfree) * space.f_frsize)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // It may have ended already.
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

#[expect(unsafe_code, reason = "rustix cannot tell which flags are harmless")]
fn enter_namespaces() -> io::Result<()> {
    let (own, user, group) = (UnshareFlags::NEWNET | UnshareFlags::NEWNS, geteuid(), getegid());
    let flags = if user.is_root() { own } else { own | UnshareFlags::NEWUSER };
    // SAFETY: only `FILES` is unsound, since it would part threads' descriptors.
    unsafe { unshare_unsafe(flags) }?;
    if !user.is_root() {
        fs::write("/proc/self/setgroups", "deny")?;
        fs::write("/proc/self/uid_map", format!("{0} {0} 1", user.as_raw()))?;
        fs::write("/proc/self/gid_map", format!("{0} {0} 1", group.as_raw()))?;
    }
    Ok(())
}

#[expect(unsafe_code, reason = "rustix's feature for this would be compiled into every node")]
fn mount_memory(folder: &Path) -> io::Result<()> {
    let mount = |at: &CStr, flags| {
        let (kind, options) = (c"tmpfs".as_ptr(), c"size=90%".as_ptr());
        // SAFETY: it only reads the strings.
        match unsafe { libc::mount(kind, at.as_ptr(), kind, flags, options.cast()) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    };
    // Or else the new mount would spread to the machine's own namespace.
    mount(c"/", libc::MS_REC | libc::MS_PRIVATE)?;
    mount(&CString::new(folder.as_os_str().as_bytes())?, 0)
}

#[expect(unsafe_code, reason = "rustix cannot change a network interface")]
fn start_loopback() -> io::Result<()> {
    let socket = UdpSocket::bind("0.0.0.0:0")?;
    let ifr_name = std::array::from_fn(|nth| b"lo".get(nth).map_or(0, |&byte| byte as _));
    let ifr_ifru = libc::__c_anonymous_ifr_ifru { ifru_flags: libc::IFF_UP as _ };
    let request = libc::ifreq { ifr_name, ifr_ifru };
    // SAFETY: it only reads `request`.
    match unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCSIFFLAGS as _, &request) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
