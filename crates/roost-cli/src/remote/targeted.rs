//! The command line of a command that does one of several things to a cluster.

use clap::Subcommand;
use roost_client::Target;

/// The cluster may be named before the action or after it.
#[derive(clap::Args)]
#[command(mut_args(|option| option.global(true)))]
pub struct Targeted<Action: Subcommand> {
    #[command(flatten)]
    pub target: Target,
    #[command(subcommand)]
    pub action: Action,
}
