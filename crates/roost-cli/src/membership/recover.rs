//! `roost recover`: lets the shards that wait for some nodes recover without them, once.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use roost_client::Target;
use roost_core::cluster::Waiver;

use super::audits;
use super::fence::waive;
use super::remove::named_anywhere;
use crate::remote::Remote;
use crate::status::Survey;

/// A recovery takes a few seconds, unless a member needs a copy first.
const PATIENCE: Duration = Duration::from_secs(30);
/// A leader that is cut off believes that it serves for no longer than this.
const LONGEST_LEASE: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// The nodes that are away, as `roost status` names them. They rejoin by themselves
    #[arg(long, value_name = "NODE", required_unless_present = "without_audit", num_args = 1..)]
    without: Vec<String>,
    /// Let shards that have recovered serve, though others have not compared their records with them
    #[arg(long)]
    without_audit: bool,
}

/// Needs no shard to serve, since that is when it is needed.
pub async fn run(args: Args) -> Result<()> {
    let mut remote = Remote::connect(args.target).await?;
    if args.without.is_empty() {
        return audits::go_without_answers(&mut remote).await;
    }
    let nodes = named_anywhere(&mut remote, &args.without).await?;
    let names = remote.names(&nodes);
    if remote.reports_of(nodes.clone()).await.iter().any(|(_, report)| report.is_ok()) {
        tokio::time::sleep(LONGEST_LEASE).await;
    }
    let Some(waiver) = waive(&mut remote, &nodes, args.without_audit).await? else {
        let survey = Survey::take_afresh(&mut remote).await;
        ensure!(
            survey.shards.values().all(|view| view.serving),
            "nothing was changed: no shard waits for {names} alone; `roost status` says what they wait for"
        );
        println!("Every shard serves, so nothing was changed.");
        return Ok(());
    };
    let count = waiver.shards.len();
    println!(
        "{count} shards recover without {names}. Nobody is fenced.\n\
         The risk: each node that is left out uses up one of the two bad disks that a shard can stand. \
         If more are old, acknowledged writes can be lost."
    );
    until_serving(&mut remote, &waiver).await?;
    println!("They serve. Start {names} when you can: catching up needs no command.");
    let survey = Survey::take_afresh(&mut remote).await;
    let stopped = survey.shards.values().filter(|view| !view.serving).count();
    if stopped > 0 {
        println!("{stopped} other shards do not serve, and `roost status` says why.");
    }
    Ok(())
}

async fn until_serving(remote: &mut Remote, waiver: &Waiver) -> Result<()> {
    let mut away = waiver.without.clone();
    let began = Instant::now();
    loop {
        let survey = Survey::take_afresh_without(remote, &away).await;
        away.extend(survey.silent_nodes().iter().filter(|it| !waiver.witnesses.contains_key(it)));
        audits::go_without_lost_shards(remote, &survey).await;
        let waits = |shard: &&_| survey.shards.get(shard).is_some_and(|view| !view.serving);
        let left = waiver.shards.keys().filter(waits).count();
        if left == 0 {
            return Ok(());
        }
        ensure!(
            began.elapsed() < PATIENCE,
            "{left} of them do not serve yet, and `roost status` says why. If a member has \
             restarted meanwhile, run this again"
        );
        tokio::time::sleep(PAUSE).await;
    }
}
