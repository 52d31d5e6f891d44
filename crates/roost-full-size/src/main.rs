//! Runs `roost bench` on hundreds of real nodes on one machine, with every clock slowed and each
//! thread charged for its work as if it had a core of its own. Run it by `scripts/full-size`.
//!
//! The nodes are unchanged: `roost-preload` gives them their time. This program builds them, starts
//! them, steers the clock and adds what it saw to the report. See `docs/internals/full-size.md`.

mod builds;
mod cluster;
mod doubts;
mod fit;
mod floor;
mod generator;
mod isolation;
mod load;
mod machine;
mod meter;
mod options;
mod pilot;
mod report;
mod run;
mod steering;
mod text;
mod threads;

use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;

use crate::builds::Builds;
use crate::isolation::Isolation;
use crate::load::Load;
use crate::machine::Machine;
use crate::options::Options;

fn main() -> ExitCode {
    match run(&Options::parse()) {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

/// Returns whether every answer was right.
fn run(options: &Options) -> Result<bool> {
    if options.build_only {
        return Builds::make(options).map(|_| true);
    }
    let load = Load::main(options)?;
    Machine::this()?.check_fits(&load)?;
    let builds = Builds::make(options)?;
    let isolation = Isolation::enter(&options.builds.join("scratch"))?;
    let report = run::run(options, &builds, &isolation, &load)?;
    if options.json {
        eprint!("{report}");
        println!("{}", report.to_json());
    } else {
        print!("{report}");
    }
    Ok(report.passed)
}
