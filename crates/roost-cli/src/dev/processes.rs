//! The node processes of a local cluster. They end when this does, however this ends.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use roost_config::Settings;
use rustix::process::{Pid, Signal, kill_process};

/// A node stops within 5 s of SIGTERM, unless it is stuck.
const GRACE: Duration = Duration::from_secs(6);

#[derive(Default)]
pub struct Processes(Vec<(PathBuf, Child)>);

pub struct Ended {
    pub log: PathBuf,
    pub status: ExitStatus,
}

impl Processes {
    /// Call it from the main thread: the kernel kills the node when the calling thread ends.
    pub fn start(&mut self, folder: &Path, cores: usize) -> Result<roost_client::Process> {
        let text = |path: &Path| path.to_str().map(String::from).context("a path is not UTF-8");
        let (program, cores, dir) =
            (text(&std::env::current_exe()?)?, cores.to_string(), text(folder)?);
        let command = vec![program, "node".into(), "--cores".into(), cores, "--dir".into(), dir];
        let log = folder.join("node.log");
        let child = Command::new(&command[0])
            .args(&command[1..])
            .env(crate::node::PARENT_VARIABLE, std::process::id().to_string())
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(File::options().create(true).append(true).open(&log)?)
            .spawn()
            .with_context(|| format!("cannot start the node in {}", folder.display()))?;
        let pid = child.id();
        self.0.push((log, child));
        let data_dir = Settings::load(folder)?.resolve(folder)?.data_dir;
        Ok(roost_client::Process { pid, data_dir, command })
    }

    /// Forgets the nodes that have ended, whose process ids may now be reused.
    pub fn reap(&mut self) -> Vec<Ended> {
        let mut ended = Vec::new();
        self.0.retain_mut(|(log, child)| {
            let status = child.try_wait().ok().flatten();
            ended.extend(status.map(|status| Ended { log: log.clone(), status }));
            status.is_none()
        });
        ended
    }

    fn signal(&self, signal: Signal) {
        for (_, child) in &self.0 {
            // It cannot fail: an unreaped child's id is still its own.
            let _ = kill_process(Pid::from_child(child), signal);
        }
    }
}

impl Drop for Processes {
    fn drop(&mut self) {
        self.signal(Signal::TERM);
        self.signal(Signal::CONT);
        let began = Instant::now();
        while !self.0.is_empty() {
            if began.elapsed() > GRACE {
                self.signal(Signal::KILL);
            }
            std::thread::sleep(Duration::from_millis(10));
            self.reap();
        }
    }
}
