//! A release's files: making them from an app's folder, and moving them to and from a cluster.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use futures_util::future::try_join_all;
use roost_client::Method;
use roost_config::{Bundle, FileHash};
use roost_node::admin::releases::MAX_FILE_BYTES;
use roost_sdk::old_sdk;
use serde::{Deserialize, Serialize};

use crate::remote::Remote;

const ENTRY: &str = "src/app.ts";
/// To send so little is quicker than to ask whether the cluster has it.
const SENT_UNASKED_BYTES: usize = 256 << 10;
const BUNDLER: &str = "node_modules/roost-sdk/dist/src/tools/main.js";

/// By name.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Files(BTreeMap<String, Contents>);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
struct Contents(Vec<u8>);

impl From<Contents> for String {
    fn from(contents: Contents) -> Self {
        STANDARD.encode(contents.0)
    }
}

impl TryFrom<String> for Contents {
    type Error = base64::DecodeError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        STANDARD.decode(text).map(Self)
    }
}

impl Files {
    pub fn of(files: BTreeMap<String, Vec<u8>>) -> Self {
        Self(files.into_iter().map(|(name, contents)| (name, Contents(contents))).collect())
    }

    /// Runs the bundler that the app has installed.
    pub async fn of_app(app: &Path) -> Result<Self> {
        let app = app.to_owned();
        tokio::task::spawn_blocking(move || Self::build(&app)).await?
    }

    fn build(app: &Path) -> Result<Self> {
        let shown = app.display();
        ensure!(
            app.join(ENTRY).is_file(),
            "{shown} has no {ENTRY}; `roost new NAME --typescript` makes an app"
        );
        ensure!(app.join(BUNDLER).is_file(), "run `npm install` in {shown} first");
        let folder = tempfile::tempdir()?;
        let mut node = Command::new("node");
        node.args([BUNDLER, ENTRY]).arg(folder.path()).current_dir(app).stdin(Stdio::null());
        let ended = node.output().context("cannot run `node`; is Node.js installed?")?;
        ensure!(ended.status.success(), "{}", String::from_utf8_lossy(&ended.stderr).trim_end());

        let mut files = BTreeMap::new();
        for entry in fs::read_dir(folder.path())? {
            let entry = entry?;
            let (name, contents) =
                (entry.file_name().display().to_string(), fs::read(entry.path())?);
            ensure!(
                contents.len() <= MAX_FILE_BYTES,
                "the bundle's {name} has {} bytes, and the limit is {} MiB",
                contents.len(),
                MAX_FILE_BYTES >> 20
            );
            if name == old_sdk::CODE_FILE {
                old_sdk::check(&contents).with_context(|| format!("cannot deploy {shown}"))?;
            }
            files.insert(name, Contents(contents));
        }
        Ok(Self(files))
    }

    pub fn bundle(&self) -> Bundle {
        Bundle(self.0.iter().map(|(name, it)| (name.clone(), FileHash::of(&it.0))).collect())
    }

    /// Sends those that the cluster lacks. They are durable when this returns.
    pub async fn upload(&self, remote: &Remote, tenant: &str) -> Result<Bundle> {
        let bundle = self.bundle();
        let app = remote.config.apps.get(tenant);
        let is_new =
            |name: &String| app.is_none_or(|app| app.files().all(|it| *it != bundle.0[name]));
        let mut doubtful = bundle.clone();
        doubtful.0.retain(|name, _| is_new(name) && self.0[name].0.len() > SENT_UNASKED_BYTES);
        let stored: Vec<bool> = super::ask(remote, tenant, "stored", &doubtful).await?;
        let stored = BTreeMap::from_iter(doubtful.0.keys().zip(stored));
        let lacking =
            self.0.iter().filter(|(name, _)| is_new(name) && stored.get(name) != Some(&true));
        let upload = |(_, contents)| super::ask::<FileHash>(remote, tenant, "upload", contents);
        try_join_all(lacking.map(upload)).await.context("cannot store the release")?;
        Ok(bundle)
    }
}

pub async fn download(remote: &Remote, bundle: &Bundle) -> Result<Files> {
    let client = remote.client()?;
    let get = |hash| client.request(Method::PUT, "/v1/admin/releases/download", hash);
    let contents = try_join_all(bundle.0.values().map(get)).await?;
    Ok(Files(bundle.0.keys().cloned().zip(contents).collect()))
}
