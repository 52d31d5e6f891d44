//! Nodes coming and going while the cluster serves.

pub mod add;
pub mod drain;
pub mod join;
pub mod remove;

use anyhow::Result;
use roost_client::Target;

use crate::founding;
use crate::remote::Remote;

/// Brings the folder's `cluster.json` in line with the charter, keeping what it says of processes.
async fn update_listing(remote: &Remote) -> Result<()> {
    let Some(dir) = remote.dir() else { return Ok(()) };
    let old = Target::dev(dir).discover().await?.nodes;
    let mut nodes = founding::listing(&remote.charter);
    for node in &mut nodes {
        node.process = old.iter().find(|it| it.name == node.name).and_then(|it| it.process.clone());
    }
    founding::write_listing(dir, &nodes)
}
