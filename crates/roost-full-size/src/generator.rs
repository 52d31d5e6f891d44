//! One run of `roost bench`, followed by what it announces.

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail};
use serde_json::Value;

use crate::cluster::{Cluster, last_lines};
use crate::isolation::{Isolation, Priority, Process};
use crate::load::Load;

#[derive(Clone, Copy)]
pub enum Phase {
    SetUp,
    ReadingBack,
    Checking,
}

impl Phase {
    fn announcement(self) -> &'static str {
        match self {
            Self::SetUp => "waiting for the time to start",
            Self::ReadingBack => "reading the objects back",
            Self::Checking => "checking",
        }
    }
}

pub struct Generator {
    process: Process,
    /// Its files are named so, with `log`, `txt` and `json` as extensions.
    files: PathBuf,
}

pub struct BenchReport {
    pub text: String,
    pub json: Value,
}

impl Generator {
    /// `roost` is the program, with its environment.
    pub fn start(
        isolation: &Isolation,
        mut roost: Command,
        cluster: &Cluster,
        load: &Load,
    ) -> Result<Self> {
        let files = cluster.folder.join("bench");
        roost.arg("bench").args(load.arguments()).arg("--ask-start");
        roost.arg("--dir").arg(&cluster.folder).arg("--save").arg(files.with_extension("json"));
        roost.env_remove("ROOST_URL").env_remove("ROOST_TOKEN").stdin(Stdio::piped());
        roost.stdout(File::create(files.with_extension("txt"))?);
        roost.stderr(File::create(files.with_extension("log"))?);
        Ok(Self { process: isolation.spawn(&mut roost, Priority::Urgent)?, files })
    }

    pub fn pid(&self) -> u32 {
        self.process.0.id()
    }

    /// Fails if it has ended before that phase.
    pub fn has_reached(&mut self, phase: Phase) -> Result<bool> {
        let (status, log) = (self.process.0.try_wait()?, self.files.with_extension("log"));
        let has_reached =
            fs::read_to_string(&log)?.lines().any(|it| it.ends_with(phase.announcement()));
        match status {
            Some(status) if !has_reached => {
                bail!("the generator ended ({status}):\n{}", last_lines(&log))
            }
            _ => Ok(has_reached),
        }
    }

    pub fn measure_from(&mut self, unix_seconds: f64) -> Result<()> {
        let mut input = self.process.0.stdin.take().context("it has been told already")?;
        writeln!(input, "{unix_seconds:.6}").context("the generator has ended")
    }

    /// Waits for it to end.
    pub fn report(&mut self) -> Result<BenchReport> {
        let (status, log) = (self.process.0.wait()?, self.files.with_extension("log"));
        let json = fs::read(self.files.with_extension("json"));
        let json =
            json.with_context(|| format!("the generator ended ({status}):\n{}", last_lines(&log)))?;
        let text = fs::read_to_string(self.files.with_extension("txt"))?;
        Ok(BenchReport { text, json: serde_json::from_slice(&json)? })
    }
}

impl BenchReport {
    pub fn passed(&self) -> bool {
        self.json["passed"] == true
    }

    /// By its JSON pointer. In a report `null` stands for infinite.
    pub fn number(&self, pointer: &str) -> Result<f64> {
        let value =
            self.json.pointer(pointer).with_context(|| format!("the report lacks {pointer}"))?;
        Ok(value.as_f64().unwrap_or(f64::INFINITY))
    }
}
