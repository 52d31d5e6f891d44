//! `roost backup`: its actions, and the one that stops the continuous backup.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use roost_backup::{Address, Moment};
use roost_config::{BackupChange, BackupPlan, ConfigChange};
use tokio::time::{sleep, timeout};

use super::past::{ObjectArgs, wait_for};
use super::source::Keys;
use super::start::{StartArgs, set_secret, start};
use super::{erase, status};
use crate::doubts::{Doubt, Doubts};
use crate::remote::shipping::{SHIPPING_PATIENCE, SHIPPING_POLL, time_of_all_writes};
use crate::remote::{Remote, Targeted};

/// A store that is slow to read may still have every write, so only one that hangs meets this limit.
const LONGEST_TO_READ: Duration = Duration::from_secs(45);

#[derive(clap::Subcommand)]
pub enum Action {
    /// Send every shard's log to a store from now on. Run it again to change the options or the keys
    Start(StartArgs),
    /// Show how far behind the backup is, the times that can be restored, and any gaps
    Status(status::Args),
    /// Stop sending. The store keeps what it has
    Stop {
        #[command(flatten)]
        keys: Keys,
    },
    /// Hide all that a deleted object has ever had from every command that reads the store
    Erase {
        #[command(flatten)]
        object: ObjectArgs,
    },
}

pub async fn run(Targeted { target, action }: Targeted<Action>, doubts: &Doubts) -> Result<()> {
    match action {
        Action::Start(args) => start(Remote::connect_agreed(target).await?, args, doubts).await,
        Action::Status(args) => status::show(Remote::connect(target).await?, args).await,
        Action::Stop { keys } => stop(Remote::connect_agreed(target).await?, &keys, doubts).await,
        Action::Erase { object } => {
            erase::run(&Remote::connect_agreed(target).await?, &object, doubts).await
        }
    }
}

async fn stop(mut remote: Remote, keys: &Keys, doubts: &Doubts) -> Result<()> {
    // First, since it needs an admin's token. No other sees the plan.
    let now = time_of_all_writes(&remote).await?;
    let Some(BackupPlan { store, secret, .. }) = remote.config.backup().plan else {
        println!("No backup is running.");
        return Ok(());
    };
    let shipped = until_shipped(&remote, &store, keys, now).await;
    if let Err(why) = &shipped {
        let reason = format!("{store} may lack the last writes, and would never get them: {why:#}");
        doubts.raise(Doubt::MissingWrites, reason);
    }
    doubts.settle()?;
    remote.propose(ConfigChange::Backup(BackupChange::Stop)).await?;
    set_secret(&remote, &secret, None).await?;
    println!("The backup has stopped. Nothing more is written to {store}, or deleted from it.");
    if shipped.is_ok() {
        println!("It has every write up to {now}.");
    }
    Ok(())
}

/// Waits until the store has every write of the present run up to `now`. It may be away for a while.
async fn until_shipped(remote: &Remote, store: &Address, keys: &Keys, now: Moment) -> Result<()> {
    let began = Instant::now();
    let look = async || {
        let (reader, _) = keys.whole_reader(store, remote.dir()).await?;
        let reader = reader.in_run(Some(remote.config.backup().number));
        reader.heed_damage().await?;
        wait_for(&reader, now, SHIPPING_PATIENCE).await?.context("it is behind")
    };
    let keep_looking = async {
        loop {
            match look().await {
                Err(_) if began.elapsed() < SHIPPING_PATIENCE => sleep(SHIPPING_POLL).await,
                outcome => return outcome.map(drop),
            }
        }
    };
    timeout(LONGEST_TO_READ, keep_looking).await.ok().context("it does not answer")?
}
