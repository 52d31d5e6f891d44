//! The `roost` command, serving this crate's classes.

mod counter;

use std::process::ExitCode;

use roost_sdk::App;

fn app() -> App {
    App::new().with_class::<counter::Counter>()
}

fn main() -> ExitCode {
    roost_cli::main(app())
}
