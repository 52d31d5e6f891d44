//! `roost import` has one rule: work is restored only with all of a cut, into a fresh cluster.
//!
//! A message, a reply or an effect in a file is right only beside the other objects as they were at
//! the cut. Anywhere else it may have been acted on already. So a `whole` file needs a cluster that is
//! `fresh`, and an object that is named by `only` goes back into a live cluster as data alone.

mod earlier;
mod filling;
mod forecast;
mod fresh;
mod losses;
mod only;
mod sending;
mod shutting;
mod source;
mod whole;

use std::path::PathBuf;

use anyhow::Result;
use roost_client::Target;

use super::put_back;
use crate::doubts::Doubts;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// From `roost export`, or - for standard input. It is checked whole before any of it is used
    file: PathBuf,
    /// Give just this object the data that it has in the file, as a new write. The cluster may be live.
    /// May be repeated
    #[arg(long, value_name = "CLASS/ID")]
    only: Vec<String>,
    /// That object's tenant [default: default]
    #[arg(long, requires = "only")]
    tenant: Option<String>,
    #[command(flatten)]
    options: put_back::Options,
    /// With a partial export: an earlier export of the same cluster, from which the objects of the
    /// missing shards get their data
    #[arg(long, value_name = "FILE", conflicts_with = "only")]
    fill_from: Option<PathBuf>,
    /// Restore an object without its pin and confinement if this cluster cannot honour them
    #[arg(long, conflicts_with = "only")]
    place_anywhere: bool,
    /// The file was exported without --class. Needed only if it is from before release 0.2.0, and all
    /// its objects are of one class
    #[arg(long, conflicts_with_all = ["only", "timers"])]
    all_classes: bool,
    /// Import a file that lacks acknowledged writes: a partial one, or a backup's latest cut if some shards
    /// went on after it
    #[arg(long, conflicts_with = "only")]
    accept_loss: bool,
    /// Import a file whose time is still to come, since it was the old cluster's clocks that were wrong
    #[arg(long, conflicts_with = "only")]
    clocks_are_right: bool,
    /// Give up the unfinished import of another export, once all that it brought has been deleted
    #[arg(long, conflicts_with = "only")]
    abandon_unfinished: bool,
    /// Restore a copy that serves clients and never runs an effect. It cannot be resumed
    #[arg(long, conflicts_with = "only")]
    rehearsal: bool,
}

pub async fn run(args: Args, doubts: &Doubts) -> Result<()> {
    match args.only.is_empty() {
        false => only::import(&args).await,
        true => whole::import(&args, doubts).await,
    }
}
