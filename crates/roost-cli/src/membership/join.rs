//! `roost join`: turns a join token into a node's folder.
//!
//! The node's identity waits in the cluster, sealed under the token's secret. So the cluster cannot
//! read it, and a token that is spent or expired is worth nothing.

use std::fmt;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Error, Result, anyhow, ensure};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use futures_util::future::join_all;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use ring::digest::{SHA256, digest};
use roost_client::{Client, Method};
use roost_config::{CONFIG_FILE, ClusterConfig, Identity};
use roost_core::cluster::ClusterMap;
use roost_core::codec;
use roost_core::ids::NodeId;
use roost_node::admin::{Invitation, Welcome};
use serde::{Deserialize, Serialize};

use crate::operator::{hex, random_bytes};
use crate::{founding, remote};

const PREFIX: &str = "roost1_";

#[derive(clap::Args)]
pub struct Args {
    /// The node's folder, which must not exist yet
    #[arg(long)]
    dir: PathBuf,
    /// From `roost add`
    #[arg(env = "ROOST_JOIN_TOKEN", hide_env_values = true)]
    token: String,
    /// A PEM file of the authority behind the nodes' HTTPS certificates, if not the cluster's own
    #[arg(long, env = "ROOST_AUTHORITY")]
    authority: Option<PathBuf>,
}

pub async fn run(args: Args) -> Result<()> {
    let token: JoinToken = args.token.parse()?;
    // Whatever can fail here must do so before the token is spent.
    let created = std::fs::create_dir(&args.dir).and_then(|()| std::fs::remove_dir(&args.dir));
    created.with_context(|| format!("cannot create {}", args.dir.display()))?;
    let mut authorities = tempfile::NamedTempFile::new()?;
    authorities.write_all(token.authorities.as_bytes())?;

    let trusted = args.authority.as_deref().unwrap_or(authorities.path());
    let client = client_of_running(&token.urls, trusted).await?;
    let Welcome { sealed, config } =
        client.request(Method::POST, "/v1/admin/join", &token.id()).await?;
    let (node, identity) = token.unseal(&sealed)?;
    ensure!(config.map.has_node(node), "the cluster does not know the node");
    write_folder(&args.dir, &config, node, &identity)?;
    // Only the token could ask for the configuration. It is spent, so the folder must stay.
    remote::require_recent(&config)
        .context("the folder is ready, but this release cannot start it")?;
    let name = &config.map.node(node).name;
    println!("This is {name}. Start it with: roost node --dir {}", args.dir.display());
    Ok(())
}

/// A request to join is not repeated if it may have arrived, so it must not go to a frozen node.
async fn client_of_running(urls: &[String], trusted: &Path) -> Result<Client> {
    let builder = |urls: &[&String]| Client::builder(urls.iter().copied()).authority_file(trusted);
    let probe = async |url| {
        let answer = remote::call::<()>(builder(&[url]), Method::HEAD, "/healthz", &()).await;
        (url, answer.err().filter(|error| error.problem().is_none()))
    };
    let (mut running, mut failure) = (Vec::new(), anyhow!("the token names none"));
    for (url, silence) in join_all(urls.iter().map(probe)).await {
        match silence {
            None => running.push(url),
            Some(error) => failure = error.into(),
        }
    }
    ensure!(!running.is_empty(), failure.context("none of the nodes that the token names answers"));
    Ok(builder(&running).build()?)
}

pub fn write_folder(
    folder: &Path,
    config: &ClusterConfig,
    node: NodeId,
    identity: &Identity,
) -> Result<()> {
    founding::write_node(folder, config, node, identity)?;
    config.save(&folder.join(CONFIG_FILE))
}

#[derive(Serialize, Deserialize)]
pub struct JoinToken {
    urls: Vec<String>,
    /// PEM, so that the joining machine knows the cluster from an impostor.
    authorities: String,
    secret: [u8; 32],
}

impl JoinToken {
    pub fn seal(
        config: &ClusterConfig,
        node: NodeId,
        identity: Identity,
        absent: &[NodeId],
    ) -> Result<(Self, Invitation)> {
        let contacts = contacts(&config.map, node, |it| config.admits(it) && !absent.contains(&it));
        let token = Self {
            urls: contacts.into_iter().map(|it| config.addresses_of(it).url.clone()).collect(),
            authorities: config.authorities.concat(),
            secret: random_bytes()?,
        };
        let (key, nonce) = token.cipher();
        let mut sealed = codec::encode(&(node, identity)).to_vec();
        key.seal_in_place_append_tag(nonce, Aad::empty(), &mut sealed)
            .expect("an identity is small");
        let invitation = Invitation { id: token.id(), sealed: URL_SAFE_NO_PAD.encode(sealed) };
        Ok((token, invitation))
    }

    fn unseal(&self, sealed: &str) -> Result<(NodeId, Identity)> {
        let (key, nonce) = self.cipher();
        let mut sealed = URL_SAFE_NO_PAD.decode(sealed)?;
        let opened = key.open_in_place(nonce, Aad::empty(), &mut sealed).ok();
        Ok(codec::decode(opened.context("the invitation is not for this token")?)?)
    }

    fn id(&self) -> String {
        hex(digest(&SHA256, &self.secret).as_ref())
    }

    /// The secret seals one message only, so a fixed nonce is safe.
    fn cipher(&self) -> (LessSafeKey, Nonce) {
        let key = UnboundKey::new(&CHACHA20_POLY1305, &self.secret).expect("a 32-byte key");
        (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; 12]))
    }
}

/// Whom a joining node asks: three running nodes in the nearest sites, and one in each of the next
/// two metros, in case those go down before the token is used.
fn contacts(map: &ClusterMap, node: NodeId, is_up: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
    let mut contacts = Vec::new();
    for &site in &map.site_of(node).nearest {
        let is_beside = |&other: &NodeId| map.share_a_metro(map.node(other).site, site);
        if contacts.len() < 3 || contacts.len() < 5 && !contacts.iter().any(is_beside) {
            contacts.extend(map.site(site).nodes.iter().find(|&&it| is_up(it)));
        }
    }
    contacts
}

impl fmt::Display for JoinToken {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{PREFIX}{}", URL_SAFE_NO_PAD.encode(codec::encode(self)))
    }
}

impl FromStr for JoinToken {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        // Terminals and chat tools wrap long lines.
        let text: String = text.split_whitespace().collect();
        let bytes = text.strip_prefix(PREFIX).and_then(|text| URL_SAFE_NO_PAD.decode(text).ok());
        let token = bytes.and_then(|bytes| codec::decode(&bytes).ok());
        token.context("that is not a whole join token; copy all of what `roost add` printed")
    }
}

#[cfg(test)]
mod tests {
    use roost_core::cluster::Topology;

    use super::*;

    #[test]
    fn a_token_names_only_running_nodes_and_not_all_in_one_metro() {
        let world = Topology::parse(include_str!("../../../../topologies/world-30.json"));
        let map = ClusterMap::found(&world.unwrap(), 2);
        let metro = |node| &map.node(node).name[..3];
        let is_up = |node| metro(node) != "nyc" && map.node(node).lane == 1;
        let named = contacts(&map, map.node_named("nyc1-0").unwrap(), is_up);
        assert!(named.iter().copied().all(is_up));
        let mut metros = Vec::from_iter(named.into_iter().map(metro));
        metros.dedup();
        assert_eq!(metros.len(), 3);
    }
}
