//! `roost dev --app`: deploys an app whenever one of its files has changed.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use roost_client::Target;
use roost_config::{ClusterConfig, DEFAULT_TENANT};

use super::Files;
use super::deploy::deploy_files;
use crate::remote::Remote;

const POLL: Duration = Duration::from_millis(40);
const SOURCE_ENDINGS: [&str; 9] = ["ts", "tsx", "mts", "cts", "js", "jsx", "mjs", "cjs", "json"];

/// When each source file last changed, and its size.
type Stamps = BTreeMap<PathBuf, (SystemTime, u64)>;

pub struct Saves<'a> {
    app: &'a Path,
    cluster: &'a Path,
    remote: Remote,
    seen: Option<Stamps>,
    deployed: Option<Files>,
}

impl<'a> Saves<'a> {
    pub fn of(app: &'a Path, cluster: &'a Path, config: &ClusterConfig) -> Self {
        let remote = Remote::new(Target::default(), config.clone());
        Self { app, cluster, remote, seen: None, deployed: None }
    }

    /// Waits for a change, deploys it, and says how that went. After a failure the last release goes on.
    pub async fn deploy_next(&mut self) -> String {
        loop {
            let mut stamps = Stamps::new();
            add_stamps(self.app, self.cluster, &mut stamps);
            if self.seen.as_ref() != Some(&stamps) {
                self.seen = Some(stamps);
                if let Some(ended) = self.deploy_if_changed().await.transpose() {
                    return ended
                        .unwrap_or_else(|why| format!("The app was not deployed: {why:#}"));
                }
            }
            tokio::time::sleep(POLL).await;
        }
    }

    async fn deploy_if_changed(&mut self) -> Result<Option<String>> {
        let began = Instant::now();
        let (files, config) =
            tokio::try_join!(Files::of_app(self.app), self.remote.agreed_config())?;
        if self.deployed.take().as_ref() == Some(&files) {
            self.deployed = Some(files);
            return Ok(None);
        }
        self.remote.config = config;
        let told = deploy_files(&mut self.remote, DEFAULT_TENANT, &files, 100, began).await?;
        self.deployed = Some(files);
        Ok(Some(told))
    }
}

/// An install shows in `package-lock.json`, so packages need not be looked at.
fn add_stamps(folder: &Path, cluster: &Path, stamps: &mut Stamps) {
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        let (path, name) = (entry.path(), entry.file_name().display().to_string());
        if name.starts_with('.') || ["node_modules", "dist"].contains(&&*name) {
            continue;
        }
        if entry.file_type().is_ok_and(|it| it.is_dir()) {
            if !path.canonicalize().is_ok_and(|it| it == cluster) {
                add_stamps(&path, cluster, stamps);
            }
        } else if path.extension().is_some_and(|it| SOURCE_ENDINGS.iter().any(|known| it == *known))
            && let Ok(facts) = fs::metadata(&path)
            && let Ok(changed) = facts.modified()
        {
            stamps.insert(path, (changed, facts.len()));
        }
    }
}
