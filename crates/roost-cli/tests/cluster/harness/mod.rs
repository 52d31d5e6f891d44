//! Starts clusters of the built `roost` binary, and does to them what an operator or fate might.
//!
//! Everything that a test starts ends when its [`Cluster`] is dropped. A failed test leaves the
//! cluster's folder behind, logs included, and prints where.

mod calls;
mod cluster;
mod writers;

use std::path::Path;
use std::process::{Command, Output, Stdio};
use std::time::{Duration, Instant};

pub use calls::{call, get, put, read};
pub use cluster::{Cluster, NYC};
pub use writers::Writers;

pub const ROOST: &str = env!("CARGO_BIN_EXE_roost");

/// Far beyond what anything takes, even on two loaded cores.
pub const DEADLINE: Duration = Duration::from_secs(90);

/// Runs the command to its end, without holding up the test's other tasks.
pub async fn roost(args: &[&str]) -> Ran {
    run(ROOST, args, &[]).await
}

/// Runs shell commands in a folder, with `roost` on the path.
pub async fn shell(folder: &Path, script: &str) -> Ran {
    let binaries = Path::new(ROOST).parent().unwrap().display();
    let path = format!("{binaries}:{}", std::env::var("PATH").unwrap());
    let script = format!("cd '{}'\n{script}", folder.display());
    run("bash", &["-ec", &script], &[("PATH", path)]).await
}

async fn run(binary: &str, args: &[&str], environment: &[(&str, String)]) -> Ran {
    let mut command = tokio::process::Command::new(binary);
    command.args(args).envs(environment.iter().cloned()).stdin(Stdio::null()).kill_on_drop(true);
    Ran(command.output().await.expect("roost starts"))
}

pub struct Ran(Output);

impl Ran {
    pub fn has_succeeded(&self) -> bool {
        self.0.status.success()
    }

    /// The standard output of a command that must have succeeded.
    #[track_caller]
    pub fn ok(self) -> String {
        let [stdout, stderr] =
            [&self.0.stdout, &self.0.stderr].map(|it| String::from_utf8_lossy(it));
        assert!(self.0.status.success(), "{}\n{stdout}\n{stderr}", self.0.status);
        stdout.into_owned()
    }

    /// The standard output, whether or not it succeeded.
    pub fn printed(&self) -> String {
        String::from_utf8_lossy(&self.0.stdout).into_owned()
    }

    #[track_caller]
    pub fn json(self) -> serde_json::Value {
        serde_json::from_str(&self.ok()).expect("the output is JSON")
    }

    /// The standard error of a command that must have succeeded.
    #[track_caller]
    pub fn remarks(self) -> String {
        let stderr = String::from_utf8_lossy(&self.0.stderr).into_owned();
        self.ok();
        stderr
    }

    /// The message of a command that has failed, if it has.
    pub fn failure(self) -> Option<String> {
        (!self.0.status.success()).then(|| self.error())
    }

    /// The message of a command that must have failed.
    #[track_caller]
    pub fn error(self) -> String {
        assert!(
            !self.0.status.success(),
            "it succeeded: {}",
            String::from_utf8_lossy(&self.0.stdout)
        );
        String::from_utf8_lossy(&self.0.stderr).into_owned()
    }
}

/// Polls until `probe` finds something.
pub async fn until<T>(what: &str, mut probe: impl AsyncFnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = probe().await {
            return found;
        }
        assert!(began.elapsed() < DEADLINE, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// Vouches for data that a release before 0.2.0 has left, which has no label.
pub fn adopt_old_data(data: &Path, node: roost_core::ids::NodeId) -> roost_disk::Claim {
    std::fs::write(data.join("adopt"), "").unwrap();
    let owner = roost_disk::Owner { cluster: "old".into(), node, name: node.to_string() };
    roost_disk::Claim { owner, format: roost_core::codec::DISK_FORMAT }
}

pub fn copy_folder(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}
