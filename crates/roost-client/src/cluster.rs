//! Finds a cluster's nodes, from a `roost dev` folder or from any one of them.

use std::path::{Path, PathBuf};
use std::time::Duration;

use http::Method;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Builder, Client, Error};

const DISCOVERY_PATIENCE: Duration = Duration::from_secs(10);

/// How to find a cluster, and how to be let in.
#[derive(Clone, Default)]
#[cfg_attr(feature = "clap", derive(clap::Args))]
#[cfg_attr(feature = "clap", command(about = None, long_about = None))]
pub struct Target {
    /// The folder of `roost dev` or `roost init`
    #[cfg_attr(feature = "clap", arg(long))]
    pub dir: Option<PathBuf>,
    /// Any node of a real cluster, such as https://host:7100
    #[cfg_attr(feature = "clap", arg(long, env = "ROOST_URL"))]
    pub url: Option<String>,
    /// The token to call with
    #[cfg_attr(feature = "clap", arg(long, env = "ROOST_TOKEN", hide_env_values = true))]
    pub token: Option<String>,
    /// A PEM file of the authority behind the nodes' HTTPS certificates, unless it is a public one
    #[cfg_attr(feature = "clap", arg(long, env = "ROOST_AUTHORITY"))]
    pub authority: Option<PathBuf>,
}

/// The nodes of a cluster, and the credentials to call them with.
#[derive(Clone, Deserialize)]
pub struct Cluster {
    pub nodes: Vec<Node>,
    #[serde(skip)]
    target: Target,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    pub site: String,
    pub url: String,
    /// Known only for the nodes of a `roost dev` cluster.
    #[serde(flatten)]
    pub process: Option<Process>,
}

/// A node's process on this machine, as `roost dev` started it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Process {
    pub pid: u32,
    pub data_dir: PathBuf,
    /// Starts the node again at the same URL.
    pub command: Vec<String>,
}

impl Target {
    /// The `roost dev` cluster in `dir`.
    pub fn dev(dir: impl Into<PathBuf>) -> Self {
        Self { dir: Some(dir.into()), ..Self::default() }
    }

    /// Lists the nodes. A folder is read without calling any node, and wins over a URL.
    pub async fn discover(&self) -> Result<Cluster, Error> {
        let Cluster { nodes, .. } = match (&self.dir, &self.url) {
            (Some(dir), _) => read_listing(dir)?,
            (None, Some(url)) => describe(self.client([url])).await?,
            (None, None) => {
                let advice = "name a cluster: --dir for `roost dev`, or --url for a real one";
                return Err(Error::Invalid(advice.to_owned()));
            }
        };
        Ok(Cluster { nodes, target: self.clone() })
    }

    /// A client of these gateways with this target's credentials.
    pub fn client(&self, gateways: impl IntoIterator<Item: Into<String>>) -> Builder {
        let mut builder = Client::builder(gateways);
        if let Some(token) = &self.token {
            builder = builder.token(token);
        }
        if let Some(file) = &self.authority {
            builder = builder.authority_file(file);
        }
        builder
    }
}

impl Cluster {
    /// A client that may use any node, starting with the one that the target named.
    pub fn client(&self) -> Builder {
        let named = self.target.url.iter().filter(|_| self.target.dir.is_none());
        self.target.client(named.chain(self.nodes.iter().map(|node| &node.url)))
    }

    /// A client of these nodes only, best first.
    pub fn client_of<'a>(&self, nodes: impl IntoIterator<Item = &'a Node>) -> Builder {
        self.target.client(nodes.into_iter().map(|node| &node.url))
    }

    /// The cluster's own description of itself: `nodes`, `topology` and `test_bed`.
    pub async fn describe<R: DeserializeOwned>(&self) -> Result<R, Error> {
        describe(self.client()).await
    }
}

async fn describe<R: DeserializeOwned>(client: Builder) -> Result<R, Error> {
    client.patience(DISCOVERY_PATIENCE).build()?.request(Method::GET, "/v1/cluster", &()).await
}

fn read_listing(dir: &Path) -> Result<Cluster, Error> {
    let path = dir.join("cluster.json");
    let text = std::fs::read(&path).map_err(|error| {
        let (path, dir) = (path.display(), dir.display());
        Error::Invalid(format!("cannot read {path}: {error}. Is `roost dev --dir {dir}` running?"))
    })?;
    serde_json::from_slice(&text)
        .map_err(|error| Error::Invalid(format!("{} is damaged: {error}", path.display())))
}
