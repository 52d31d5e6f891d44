//! Takes away a key or a tenant, and returns only once no node will act on its tokens.

use std::time::Duration;

use anyhow::{Context, Result};
use roost_client::Target;
use roost_config::ConfigChange;

use crate::remote::Remote;

/// A gateway goes on trying a call that it has admitted for up to 5 s.
const CALLS_END_WITHIN: Duration = Duration::from_secs(6);

/// Connects for a command on keys or tenants. A removal that cannot says what that leaves open.
pub async fn connect(target: Target, is_removal: bool) -> Result<Remote> {
    Remote::connect_agreed(target).await.map_err(|why| match is_removal {
        true => why.context("nothing was removed, so its tokens may still work; run it again"),
        false => why,
    })
}

/// `is_there` is false if an earlier run has recorded the change, and could not finish.
pub async fn withdraw(remote: &mut Remote, change: ConfigChange, is_there: bool) -> Result<()> {
    if is_there || !remote.config.has_made(&change) {
        remote.propose(change).await?;
    }
    let confirm = async || {
        let heard = remote.tell_every_node().await;
        heard.context("the removal is recorded, but its tokens may still work; run it again")
    };
    confirm().await?;
    tokio::time::sleep(CALLS_END_WITHIN).await;
    // A node that was paused meanwhile has not let its calls run out.
    confirm().await
}
