//! What `roost deploy` asks of a node before it changes the configuration. None of it changes what runs.

use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use futures_util::future::try_join_all;
use roost_config::{Bundle, FileHash};
use roost_sdk::shape::Description;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

pub use crate::control::release_files::{MAX_FILE_BYTES, in_rows as file_in_rows, key as file_key};
use crate::control::release_loading::MAX_FILES;
use crate::control::{Control, release_files, release_loading};
use crate::exec::releases::LoadFailure;
use crate::reply::Problem;

/// A command takes a node that is silent for much longer to be down.
const LOAD_WAIT: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LoadState {
    /// Ask again.
    Loading,
    Loaded(Box<Description>),
    Failed(LoadFailure),
    /// No node will run it, but an import may record it. From wire version 8 on.
    OldSdk(Box<Description>),
}

/// Whether the cluster has each of the files. Those that it has are kept for the deploy.
pub(super) async fn are_stored(
    node: &Control,
    tenant: &str,
    bundle: &Bundle,
) -> Result<Vec<bool>, Problem> {
    if bundle.0.len() > MAX_FILES {
        return Err(Problem::new(
            413,
            "too_large",
            format!("a release has at most {MAX_FILES} files"),
        ));
    }
    let config = node.folder().config();
    let is_stored = async |hash| {
        let is_in_use = config.apps.get(tenant).is_some_and(|app| app.files().any(|it| it == hash));
        Ok(is_in_use || release_files::want(node, hash).await?)
    };
    try_join_all(bundle.0.values().map(is_stored)).await
}

pub(super) async fn upload(node: &Control, base64: String) -> Result<FileHash, Problem> {
    let contents = STANDARD.decode(base64).map_err(|why| Problem::new(422, "bad_file", why))?;
    release_files::store(node, &contents).await
}

/// In base64.
pub(super) async fn download(node: &Control, hash: FileHash) -> Result<String, Problem> {
    let contents = release_files::fetch(node, &hash).await;
    Ok(STANDARD.encode(contents.map_err(|why| Problem::new(503, "unavailable", why))?))
}

pub(super) async fn load(node: &Control, tenant: &str, bundle: Bundle) -> LoadState {
    match timeout(LOAD_WAIT, release_loading::load(node, tenant, &bundle)).await {
        Ok(Ok(loaded)) => match loaded.runnable() {
            Ok(app) => LoadState::Loaded(app.description().into()),
            Err(_) => LoadState::OldSdk(loaded.declared.description().into()),
        },
        Ok(Err(why)) => LoadState::Failed(why),
        Err(_) => LoadState::Loading,
    }
}
