//! Roost's I/O: the shell that drives a [`roost_core::Node`] with a real disk, links and clients.

mod handle;
pub mod http;
mod operator;
mod settings;

use std::sync::Arc;

pub use handle::{Handle, LinkReport};
pub use operator::Operator;
use roost_sdk::runtime::Classes;
pub use settings::{Certificate, ClientPolicy, Settings, TokenKey, certificate_name};

/// Runs a node until SIGTERM or SIGINT.
#[expect(clippy::todo, unused_variables, reason = "interface only")]
pub fn run(
    settings: Settings,
    app: Arc<dyn Classes>,
    operator: Arc<dyn Operator>,
) -> anyhow::Result<()> {
    todo!()
}
