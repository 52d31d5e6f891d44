//! Fetches the files of a release that the node lacks, and loads it on a thread of low priority.

use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::future::{FutureExt, try_join_all};
use roost_sdk::App;
use tokio::sync::oneshot;

use super::release_spreading;
use crate::Handle;
use crate::config::{Bundle, FileHash};
use crate::file_work::beside;
use crate::process::side_thread;
use crate::releases::{LoadFailure, Tenant};

pub const MAX_FILES: usize = 16;
/// Compiling takes seconds. Where calls leave it no spare time, it gets a quarter of a core.
const NICENESS: i32 = 5;

/// It goes on if the caller leaves.
pub async fn load(node: &Handle, tenant: &str, bundle: &Bundle) -> Result<Arc<App>, LoadFailure> {
    let start = || {
        let tenant = node.shared().releases.tenant(tenant);
        let task = tokio::spawn(fetch_and_load(node.clone(), tenant, bundle.clone()));
        async { task.await.unwrap_or_else(|it| Err(unusable(it))) }.boxed()
    };
    node.shared().releases.loader.join_or(bundle, start).await
}

async fn fetch_and_load(
    node: Handle,
    tenant: Arc<Tenant>,
    bundle: Bundle,
) -> Result<Arc<App>, LoadFailure> {
    if bundle.0.len() > MAX_FILES {
        return Err(LoadFailure::Unusable(format!("a release has at most {MAX_FILES} files")));
    }
    let _only_one = tenant.loading.lock().await;
    let (own, wanted) = (node.clone(), bundle.clone());
    let lacking = beside(move || {
        forget_unused(&own);
        own.shared().releases.loader.lacking(&wanted)
    })
    .await;
    let fetched =
        try_join_all(lacking.iter().map(|hash| release_spreading::fetch(&node, hash))).await;
    let fetched = lacking.into_iter().zip(fetched.map_err(LoadFailure::NoFiles)?);
    load_aside(node, bundle, fetched.collect()).await
}

pub fn forget_unused(node: &Handle) {
    let config = node.folder().config();
    let in_use = config.apps.values().flat_map(|it| it.running()).collect();
    node.shared().releases.loader.forget_others(&in_use);
}

async fn load_aside(
    node: Handle,
    bundle: Bundle,
    fetched: Vec<(FileHash, Bytes)>,
) -> Result<Arc<App>, LoadFailure> {
    let (done, loaded) = oneshot::channel();
    let load = move || {
        let _ = rustix::process::nice(NICENESS);
        let loader = &node.shared().releases.loader;
        let kept =
            fetched.into_iter().try_for_each(|(hash, contents)| loader.keep(&hash, &contents));
        kept.map_err(|why| LoadFailure::NoFiles(format!("{why:#}")))?;
        loader.load_local(&bundle).map_err(unusable)
    };
    side_thread::spawn("load", || drop(done.send(load()))).map_err(unusable)?;
    loaded.await.context("loading it has panicked").map_err(unusable)?
}

fn unusable(why: impl Into<anyhow::Error>) -> LoadFailure {
    LoadFailure::Unusable(format!("{:#}", why.into()))
}
