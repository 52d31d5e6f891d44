//! What `roost deploy` asks of a node before it changes the configuration. None of it changes what runs.

use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use futures_util::future::try_join_all;
use roost_sdk::shape::Description;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

pub use super::release_files::MAX_FILE_BYTES;
use super::{release_files, release_loading};
use crate::Handle;
use crate::client::Problem;
use crate::config::{Bundle, FileHash};
use crate::releases::LoadFailure;

/// A command takes a node that is silent for much longer to be down.
const LOAD_WAIT: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LoadState {
    /// Ask again.
    Loading,
    Loaded(Box<Description>),
    Failed(LoadFailure),
}

/// Whether the cluster has each of the files.
pub(super) async fn are_stored(node: &Handle, files: Vec<FileHash>) -> Result<Vec<bool>, Problem> {
    try_join_all(files.iter().map(|hash| release_files::is_stored(node, hash))).await
}

pub(super) async fn upload(node: &Handle, base64: String) -> Result<FileHash, Problem> {
    let contents = STANDARD.decode(base64).map_err(|why| Problem::new(422, "bad_file", why))?;
    release_files::store(node, &contents).await
}

/// In base64.
pub(super) async fn download(node: &Handle, hash: FileHash) -> Result<String, Problem> {
    let contents = release_files::fetch(node, &hash).await;
    Ok(STANDARD.encode(contents.map_err(|why| Problem::new(503, "unavailable", why))?))
}

pub(super) async fn load(node: &Handle, bundle: Bundle) -> LoadState {
    match timeout(LOAD_WAIT, release_loading::load(node, &bundle)).await {
        Ok(Ok(app)) => LoadState::Loaded(app.description().into()),
        Ok(Err(why)) => LoadState::Failed(why),
        Err(_) => LoadState::Loading,
    }
}
