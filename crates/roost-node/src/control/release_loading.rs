//! Fetches the files of a release that the node lacks, and loads it on a thread of low priority.

use std::sync::Arc;

use anyhow::{Context, Result};
use futures_util::future::{FutureExt, try_join_all};
use roost_config::{Bundle, FileHash};
use roost_process::side_thread;
use tokio::sync::oneshot;

use super::release_files;
use crate::control::Control;
use crate::exec::releases::{LoadFailure, Loaded, Tenant};

pub const MAX_FILES: usize = 16;
/// Compiling takes seconds. Where calls want the same core, it then gets a quarter of it.
const NICENESS: i32 = 5;

/// It goes on if the caller leaves.
pub async fn load(node: &Control, tenant: &str, bundle: &Bundle) -> Result<Loaded, LoadFailure> {
    let start = || {
        let tenant = node.exec.releases.tenant(tenant);
        let task = tokio::spawn(fetch_and_load(node.clone(), tenant, bundle.clone()));
        async { task.await.unwrap_or_else(|it| Err(unusable(it))) }.boxed()
    };
    node.exec.releases.loader.join_or(bundle, start).await
}

async fn fetch_and_load(
    node: Control,
    tenant: Arc<Tenant>,
    bundle: Bundle,
) -> Result<Loaded, LoadFailure> {
    if bundle.0.len() > MAX_FILES {
        return Err(LoadFailure::Unusable(format!("a release has at most {MAX_FILES} files")));
    }
    let _only_one = tenant.loading.lock().await;
    forget_unused(&node);
    let kept = try_join_all(bundle.0.values().map(|hash| keep_file(&node, hash.clone()))).await;
    kept.map_err(|why| LoadFailure::NoFiles(format!("{why:#}")))?;
    load_aside(node, bundle).await.map_err(unusable)
}

pub fn forget_unused(node: &Control) {
    let config = node.folder().config();
    let in_use = config.apps.values().flat_map(|it| it.running()).collect();
    node.exec.releases.loader.forget_others(&in_use);
}

async fn load_aside(node: Control, bundle: Bundle) -> Result<Loaded> {
    let (done, loaded) = oneshot::channel();
    side_thread::spawn("load", move || {
        let _ = rustix::process::nice(NICENESS);
        drop(done.send(node.exec.releases.loader.load_local(&bundle)));
    })?;
    loaded.await.context("loading it has panicked")?
}

async fn keep_file(node: &Control, hash: FileHash) -> Result<()> {
    let wanted = hash.clone();
    if node.with_files(move |node| node.exec.releases.loader.has(&wanted)).await {
        return Ok(());
    }
    let contents = release_files::fetch(node, &hash).await?;
    node.with_files(move |node| node.exec.releases.loader.keep(&hash, &contents)).await
}

fn unusable(why: impl Into<anyhow::Error>) -> LoadFailure {
    LoadFailure::Unusable(format!("{:#}", why.into()))
}
