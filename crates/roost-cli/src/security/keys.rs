//! `roost key`: the public keys that tokens may be signed with. Old and new overlap for as long as
//! the operator likes, so a rotation refuses nobody.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use roost_config::{ConfigChange, DEFAULT_AUDIENCE, TokenKey, files};
use serde_json::Value;

use super::withdrawal::{connect, withdraw};
use crate::operator::TokenSigner;
use crate::output::{self, Table};
use crate::remote::{Remote, Targeted};

#[derive(clap::Subcommand)]
pub enum Action {
    /// List the keys
    List,
    /// Sign with a new key from now on. The old one's tokens work until it is removed
    Rotate,
    /// Trust a tenant's own key, for that tenant only
    Add {
        tenant: String,
        /// A public key as a JWK, with a "kid"
        file: PathBuf,
        /// Accept only tokens whose "aud" has this
        #[arg(long, default_value = DEFAULT_AUDIENCE)]
        audience: String,
        /// Accept only tokens with this "iss"
        #[arg(long)]
        issuer: Option<String>,
    },
    /// Refuse every token that the key has signed. Fails until every node has heard
    Remove { id: String },
}

pub async fn run(args: Targeted<Action>) -> Result<()> {
    let mut remote = connect(args.target, matches!(args.action, Action::Remove { .. })).await?;
    match args.action {
        Action::List => {}
        Action::Rotate => {
            let (operator, signer) = (remote.operator()?, TokenSigner::generate()?);
            remote.propose(ConfigChange::AddTokenKey(signer.public_key())).await?;
            operator.set_token_signer(&signer)?;
        }
        Action::Add { tenant, file, audience, issuer } => {
            let key = read_key(tenant, &file).with_context(|| format!("in {}", file.display()))?;
            let key = TokenKey { audience: Some(audience), issuer, ..key };
            remote.propose(ConfigChange::AddTokenKey(key)).await?;
        }
        Action::Remove { id } => {
            ensure!(
                own_key(&remote) != Some(id.clone()),
                "{id} is the key in use; rotate it first"
            );
            let is_there = remote.config.token_keys.iter().any(|key| key.id == id);
            withdraw(&mut remote, ConfigChange::RemoveTokenKey(id), is_there).await?;
        }
    }
    let own = own_key(&remote);
    let mut table = Table::new(["KEY", "SIGNS FOR", "AUDIENCE", "ISSUER", ""]);
    for key @ TokenKey { id, tenant, issuer, .. } in &remote.config.token_keys {
        let note = if own.as_ref() == Some(id) { "in use" } else { "" };
        let audience = remote.config.required_audience(key);
        let tenant = tenant.as_deref().unwrap_or("any tenant, and admins");
        let [audience, issuer] = [audience, issuer.as_deref()].map(|it| it.unwrap_or("-"));
        table.row([id, &tenant, &audience, &issuer, &note]);
    }
    output::print(&table)
}

fn own_key(remote: &Remote) -> Option<String> {
    Some(remote.operator().ok()?.token_signer().ok()?.public_key().id)
}

fn read_key(tenant: String, file: &Path) -> Result<TokenKey> {
    let jwk: Value = serde_json::from_str(&files::read_text(file)?)?;
    let id = jwk["kid"].as_str().context("the key has no \"kid\"")?.to_owned();
    // Every node keeps the configuration in the clear.
    ensure!(jwk["d"].is_null() && jwk["k"].is_null(), "the key is secret; give only a public key");
    Ok(TokenKey { id, tenant: Some(tenant), jwk, ..TokenKey::default() })
}
