//! Builds `roost` so that it reads its clocks through libc, from the working tree or from any commit.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

use crate::options::Options;

/// Release 0.4.0, to which K is fitted.
const RELEASE: &str = "75bce239";
/// Frame pointers let `perf` follow the stacks.
const FLAGS: &str = "--cfg rustix_use_libc -C force-frame-pointers=yes";

pub struct Builds {
    pub preload: PathBuf,
    pub generator: PathBuf,
    pub nodes: Build,
    pub canary: Option<Build>,
}

#[derive(Clone)]
pub struct Build {
    pub program: PathBuf,
    /// Ends with `-dirty` if the tree had changes.
    pub commit: String,
}

impl Builds {
    pub fn make(options: &Options) -> Result<Self> {
        let preload = std::env::current_exe()?.with_file_name("libroost_preload.so");
        ensure!(preload.exists(), "{} is missing: run scripts/full-size", preload.display());
        let commit = options.commit.as_deref().or(options.fit.map(|_| RELEASE));
        let nodes = commit.map(|commit| of_commit(options, commit)).transpose()?;
        let canary = (options.canary || options.fit.is_some())
            .then(|| of_commit(options, RELEASE))
            .transpose()?;
        let tree = of_tree(options)?;
        Ok(Self { preload, generator: tree.program.clone(), nodes: nodes.unwrap_or(tree), canary })
    }
}

fn of_tree(options: &Options) -> Result<Build> {
    if let Some(file) = &options.built {
        let program = file.canonicalize().with_context(|| format!("no {}", file.display()))?;
        return Ok(Build { program, commit: file.display().to_string() });
    }
    let commit = git(options, &["describe", "--always", "--dirty", "--abbrev=8", "--exclude=*"]);
    let program = compile(&options.root, &options.builds.join("tree"), options.typescript)?;
    Ok(Build { program, commit: commit.unwrap_or_else(|_| "unknown".to_owned()) })
}

fn of_commit(options: &Options, revision: &str) -> Result<Build> {
    let name = format!("{revision}^{{commit}}");
    let commit = git(options, &["rev-parse", "--verify", "--short=8", "--end-of-options", &name]);
    let commit = commit.with_context(|| format!("this clone has no commit {revision}"))?;
    // Threads are named after the program, so it keeps its name.
    let program = options.builds.join(&commit).join("roost");
    std::fs::create_dir_all(options.builds.join(&commit))?;
    // Commits share a build folder, so a second run must not build there until this has its program.
    let lock = std::fs::File::create(options.builds.join("commits.lock"))?;
    lock.lock()?;
    if !program.exists() {
        // Outside this clone, or linters that run meanwhile would find a second project in it.
        let sources = tempfile::tempdir()?;
        let archive = sources.path().join("sources.tar");
        git(options, &["archive", "--output", &archive.to_string_lossy(), &commit])?;
        // With new dates, or Cargo would take another commit's crates for these.
        succeed(
            Command::new("tar")
                .args(["--extract", "--touch", "--file"])
                .arg(&archive)
                .current_dir(&sources),
        )?;
        std::fs::rename(
            compile(sources.path(), &options.builds.join("commits"), false)?,
            &program,
        )?;
    }
    Ok(Build { program, commit })
}

/// The sandbox is slow to build, so it is left out unless the run needs it.
fn compile(sources: &Path, folder: &Path, with_sandbox: bool) -> Result<PathBuf> {
    let features = if with_sandbox { "larkspur,typescript" } else { "larkspur" };
    let mut cargo = Command::new("cargo");
    cargo.args(["build", "--release", "--locked", "--package", "roost-cli", "--bin", "roost"]);
    cargo.args(["--no-default-features", "--features", features, "--target-dir"]).arg(folder);
    succeed(
        cargo.env("RUSTFLAGS", FLAGS).env_remove("CARGO_ENCODED_RUSTFLAGS").current_dir(sources),
    )?;
    Ok(folder.join("release/roost"))
}

fn succeed(command: &mut Command) -> Result<()> {
    let name = command.get_program().display().to_string();
    let status =
        command.stdout(std::io::stderr()).status().with_context(|| format!("cannot run {name}"))?;
    ensure!(status.success(), "{name} failed ({status})");
    Ok(())
}

fn git(options: &Options, arguments: &[&str]) -> Result<String> {
    let mut git = Command::new("git");
    let output = git.args(arguments).current_dir(&options.root).stdin(Stdio::null()).output();
    let output = output.context("cannot run git")?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(String::from_utf8(output.stdout)?.trim().to_owned())
}
