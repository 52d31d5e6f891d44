//! `roost deploy`, `rollback` and `releases`: a tenant's TypeScript app on a running cluster.

mod bundle;
pub mod deploy;
pub mod releases;
mod rollout;
pub mod secrets;
mod watch;

pub use self::bundle::{Files, download};
pub use self::rollout::Rollout;
pub use self::watch::Saves;

#[derive(clap::Args)]
pub struct Tenant {
    /// The tenant whose app it is
    #[arg(id = "tenant", long, value_name = "NAME", default_value = roost_node::config::DEFAULT_TENANT)]
    pub name: String,
}

/// The other end of `roost-sdk/testing`.
#[cfg(feature = "typescript")]
pub fn serve_worlds() -> anyhow::Result<()> {
    use std::io;

    // The test gets each panic as an error.
    std::panic::set_hook(Box::new(|_| ()));
    tracing_subscriber::fmt().with_writer(io::stderr).without_time().with_target(false).init();
    Ok(roost_sandbox::world::serve(io::stdin().lock(), io::stdout().lock())?)
}
