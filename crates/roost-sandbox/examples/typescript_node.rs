//! The `roost` command, with the bundle in the folder `$ROOST_APP` as its app. It stands in for
//! `roost deploy` in tests and measurements.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use roost_sandbox::{LoadError, NoFetch, Sandbox};

fn main() -> Result<ExitCode, LoadError> {
    let folder = PathBuf::from(std::env::var_os("ROOST_APP").expect("ROOST_APP names a folder"));
    roost_node::catch_crash_signals();
    let app = Sandbox::compile(&folder)?.load(&folder, Arc::new(NoFetch))?;
    Ok(roost_cli::main(app))
}
