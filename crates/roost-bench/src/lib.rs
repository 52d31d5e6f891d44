//! Loads a Roost cluster through its public interface, and checks every answer.
//!
//! A *workload* makes a *plan*: streams of requests, and scripts of faults to run beside them. The
//! *engine* sends each request at its scheduled time, whatever became of earlier ones, and records
//! a *sample* of it. The *analysis* then takes the samples one object at a time, to check them and
//! to work out the figures.

mod analysis;
mod args;
mod costs;
mod demo;
mod engine;
mod faults;
mod job;
mod language;
mod options;
mod plan;
pub mod rehearsal;
mod report;
mod run;
mod threads;
mod trace;
mod workloads;
mod world;

use std::process::ExitCode;

use anyhow::Context;

pub use args::BenchArgs;
pub use demo::demo;
pub use job::Job;
pub use language::typescript_classes;
pub use options::MintToken;
pub use workloads::OnSale;

/// Runs `roost bench` and prints its report. Fails unless every answer was right.
///
/// Blocks, on runtimes of its own, and may need more than the usual 1,024 open files.
pub fn run(mut args: BenchArgs) -> anyhow::Result<ExitCode> {
    let (name, workload, options) = args.parts();
    let Some(report) = engine::run(name, workload, options)? else {
        return Ok(ExitCode::SUCCESS);
    };
    if let Some(path) = &options.save {
        std::fs::write(path, serde_json::to_string(&report)?)
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    if options.json {
        println!("{}", serde_json::to_string(&report)?);
    } else if options.line && report.passed {
        print!("{}", report::Line(&report));
    } else if options.line {
        print!("{report}{}", report::Line(&report));
    } else {
        print!("{report}");
    }
    Ok(if report.passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
