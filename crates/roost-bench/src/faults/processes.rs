//! Kills, pauses and restarts the nodes of a `roost dev` cluster, and tampers with their disks.
//!
//! A process is signalled only while its command line is the one that `cluster.json` lists, so a
//! stale listing cannot hit a stranger. Nodes that were started here stop when this is dropped.

use std::fs;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use roost_client::{Node, Process};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::world::World;

/// Indexed like the cluster's nodes.
pub struct Processes(Vec<Handle>);

struct Handle {
    name: String,
    process: Process,
    pidfd: OwnedFd,
    child: Option<Child>,
}

impl Processes {
    pub fn of(world: &World) -> Result<Self> {
        world.cluster.nodes.iter().map(Handle::open).collect::<Result<_>>().map(Self)
    }

    /// Kills the nodes at the same moment, and returns once they are gone.
    pub async fn kill(&mut self, nodes: &[usize]) -> Result<()> {
        nodes.iter().try_for_each(|&node| self.0[node].signal(Signal::KILL))?;
        for &node in nodes {
            let handle = &mut self.0[node];
            #[allow(deprecated, reason = "sound for an `OwnedFd`, and the replacement is unsafe")]
            let exit = AsyncFd::with_interest(handle.pidfd.try_clone()?, Interest::READABLE)?;
            exit.readable().await?.retain_ready();
            handle.child.take().map(|mut child| child.wait()).transpose()?;
        }
        Ok(())
    }

    /// Kills the nodes and takes away their disks.
    pub async fn destroy(&mut self, nodes: &[usize]) -> Result<()> {
        self.kill(nodes).await?;
        nodes.iter().try_for_each(|&node| self.empty_disk(node))
    }

    pub fn pause(&self, node: usize) -> Result<()> {
        self.0[node].signal(Signal::STOP)
    }

    pub fn resume(&self, node: usize) -> Result<()> {
        self.0[node].signal(Signal::CONT)
    }

    /// Starts a node that was killed. Its output goes to `restarted.log` beside its data.
    pub fn start(&mut self, node: usize) -> Result<()> {
        let Handle { name, process, pidfd, child } = &mut self.0[node];
        let log = process.data_dir.with_file_name("restarted.log");
        let log = fs::File::options().create(true).append(true).open(log)?;
        let mut command = Command::new(&process.command[0]);
        command.args(&process.command[1..]).process_group(0);
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let started = command.spawn().with_context(|| format!("cannot start {name} again"))?;
        *pidfd = pidfd_open(Pid::from_child(child.insert(started)), PidfdFlags::empty())?;
        Ok(())
    }

    /// Takes away the disk of a node that was killed.
    fn empty_disk(&self, node: usize) -> Result<()> {
        let Handle { name, process, .. } = &self.0[node];
        fs::remove_dir_all(&process.data_dir)
            .and_then(|()| fs::create_dir(&process.data_dir))
            .with_context(|| format!("cannot empty the disk of {name}"))
    }

    /// Copies the disk of a node that is paused or was killed.
    pub fn save_disk(&self, node: usize, to: &Path) -> Result<()> {
        copy_folder(&self.0[node].process.data_dir, to).context("cannot copy a node's disk")
    }

    pub fn restore_disk(&self, node: usize, from: &Path) -> Result<()> {
        self.empty_disk(node)?;
        copy_folder(from, &self.0[node].process.data_dir).context("cannot restore a node's disk")
    }
}

impl Handle {
    fn open(node: &Node) -> Result<Self> {
        let name = node.name.clone();
        let process =
            node.process.clone().context("this workload kills nodes, so it needs --dir")?;
        let gone =
            || format!("{name} is not the process that cluster.json lists: restart `roost dev`");
        let pid = i32::try_from(process.pid).ok().and_then(Pid::from_raw).with_context(gone)?;
        let pidfd = pidfd_open(pid, PidfdFlags::empty()).with_context(gone)?;
        let running =
            fs::read_to_string(format!("/proc/{}/cmdline", process.pid)).with_context(gone)?;
        let running = running.split_terminator('\0');
        ensure!(!process.command.is_empty() && running.eq(&process.command), gone());
        Ok(Self { name, process, pidfd, child: None })
    }

    fn signal(&self, signal: Signal) -> Result<()> {
        pidfd_send_signal(&self.pidfd, signal)
            .with_context(|| format!("{} has stopped by itself: see its log", self.name))
    }
}

impl Drop for Processes {
    fn drop(&mut self) {
        for handle in &self.0 {
            // A node that is gone needs neither signal.
            let _ = handle.signal(Signal::CONT);
            let _ = handle.child.as_ref().map(|_| handle.signal(Signal::TERM));
        }
        let children = self.0.iter_mut().filter_map(|handle| handle.child.as_mut());
        let stopped = children.filter_map(|child| child.wait().ok()).count();
        if stopped > 0 {
            eprintln!("stopped the {stopped} nodes that this run had restarted");
        }
    }
}

fn copy_folder(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let target = to.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_folder(&entry.path(), &target)?;
        } else {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}
