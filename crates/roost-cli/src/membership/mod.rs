//! Nodes coming and going while the cluster serves.

pub mod add;
pub mod audits;
pub mod drain;
mod fence;
pub mod join;
pub mod recover;
pub mod remove;
mod revocation;
mod stall;

use anyhow::Result;

use crate::listing;
use crate::remote::Remote;

async fn update_listing(remote: &Remote) -> Result<()> {
    let Some(dir) = remote.dir() else { return Ok(()) };
    listing::update(dir, &remote.config).await
}
