//! A tenant's app for the audit of deploys, written from the manual. Its features make its builds:
//!
//! | Feature | The change that is deployed |
//! |---|---|
//! | `scans` | A stored ticket and a message each gain an optional member, and a class is added |
//! | `panics` | A bug: the ledger panics at every fifth payment |
//! | `wide_seats` | A mistake: seats become `u64`, with no migration |
//! | `migrates` | The hall's schema is raised, so there is no way back |

#[cfg(feature = "scans")]
mod archive;
mod hall;
#[cfg_attr(feature = "scans", path = "ledger_with_notes.rs")]
mod ledger;
mod till;

use std::process::ExitCode;

use roost_sdk::App;

fn main() -> ExitCode {
    let app = App::new()
        .with_class::<hall::Hall>()
        .with_class::<ledger::Ledger>()
        .with_class::<till::Till>();
    #[cfg(feature = "scans")]
    let app = app.with_class::<archive::Archive>();
    roost_cli::main(app)
}
