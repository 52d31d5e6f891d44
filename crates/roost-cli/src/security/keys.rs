//! `roost key`: the public keys that tokens may be signed with. Old and new overlap for as long as
//! the operator likes, so a rotation refuses nobody.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::builder::BoolishValueParser;
use roost_config::{ConfigChange, DEFAULT_AUDIENCE, KeySet, TokenKey, TokenSource, files};
use serde_json::Value;

use super::withdrawal::{connect, withdraw};
use crate::doubts::{Doubt, Doubts};
use crate::operator::TokenSigner;
use crate::output::{self, Table};
use crate::remote::{Remote, Targeted};

#[derive(clap::Subcommand)]
pub enum Action {
    /// List the keys
    List,
    /// Sign with a new key from now on. The old one's tokens work until it is removed
    Rotate,
    /// Trust a tenant's own key or its sign-in service's, for that tenant's users only
    Add {
        tenant: String,
        /// A public key as a JWK, with a "kid"
        #[arg(required_unless_present = "jwks")]
        file: Option<PathBuf>,
        /// The URL of a sign-in service's key set, which the nodes follow as its keys rotate
        #[arg(long, value_name = "URL", conflicts_with_all = ["file", "servers"])]
        jwks: Option<String>,
        /// Accept only tokens whose "aud" has this
        #[arg(long, default_value = DEFAULT_AUDIENCE)]
        audience: String,
        /// Accept only tokens with this "iss"
        #[arg(long)]
        issuer: Option<String>,
        // Off by default, since a sign-in service's own `role` claim would make its user a server. It
        // gains no speed. Give it if the tenant writes every claim. See journal/outside-keys.md.
        /// Let it sign for servers too, by the claim "role"
        #[arg(long)]
        servers: bool,
    },
    /// Change what a tenant's key signs for. Fails until every node has heard
    Set {
        id: String,
        /// Whether it signs for servers too
        #[arg(long, value_name = "yes|no", value_parser = BoolishValueParser::new(), hide_possible_values = true, required = true)]
        servers: Option<bool>,
    },
    /// Refuse every token that the key has signed. Fails until every node has heard
    Remove {
        /// A key's id, or a key set's URL
        id: String,
        /// Whose key set it is, if several tenants have that URL
        #[arg(long)]
        tenant: Option<String>,
    },
}

pub async fn run(args: Targeted<Action>, doubts: &Doubts) -> Result<()> {
    let mut remote = connect(args.target, matches!(args.action, Action::Remove { .. })).await?;
    match args.action {
        Action::List => {}
        Action::Rotate => {
            let (operator, signer) = (remote.operator()?, TokenSigner::generate()?);
            remote.propose(ConfigChange::AddTokenKey(signer.public_key())).await?;
            operator.set_token_signer(&signer)?;
        }
        Action::Add { tenant, jwks: Some(url), audience, issuer, .. } => {
            add_set(&mut remote, KeySet { tenant, url, audience, issuer }, doubts).await?;
        }
        Action::Add { tenant, file, audience, issuer, servers, jwks: None } => {
            let file = file.expect("it is required");
            let key = read_key(tenant, &file).with_context(|| format!("in {}", file.display()))?;
            let key = TokenKey { audience: Some(audience), issuer, users_only: !servers, ..key };
            TokenSource::of_key(&key)
                .iter()
                .try_for_each(|it| settle_names(&remote, it, doubts))?;
            remote.propose(ConfigChange::AddTokenKey(key)).await?;
        }
        Action::Set { id, servers } => limit(&mut remote, id, servers != Some(true)).await?,
        Action::Remove { id, tenant } if tenant.is_some() || has_had_set(&remote, &id) => {
            remove_set(&mut remote, tenant, id).await?;
        }
        Action::Remove { id, .. } => {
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
        let whom = if key.users_only { "users" } else { "users and servers" };
        let tenant = (tenant.as_ref())
            .map_or("any tenant, and admins".to_owned(), |it| format!("{it}: {whom}"));
        let [audience, issuer] = [audience, issuer.as_deref()].map(|it| it.unwrap_or("-"));
        table.row([id, &tenant, &audience, &issuer, &note]);
    }
    for KeySet { tenant, url, audience, issuer } in &remote.config.key_sets {
        let (whom, issuer) = (format!("{tenant}: users"), issuer.as_deref().unwrap_or("-"));
        table.row([url, &whom, audience, &issuer, &"key set"]);
    }
    output::print(&table)
}

async fn add_set(remote: &mut Remote, set: KeySet, doubts: &Doubts) -> Result<()> {
    if !remote.config.key_sets.contains(&set) {
        settle_names(remote, &TokenSource::of_set(&set), doubts)?;
        remote.propose(ConfigChange::AddKeySet(set)).await?;
    }
    Ok(())
}

/// Only the operator can know whether two services mean the same person by one `sub`.
fn settle_names(remote: &Remote, new: &TokenSource<'_>, doubts: &Doubts) -> Result<()> {
    if let Some(TokenSource { tenant, name, .. }) = remote.config.other_service_than(new) {
        let reason = format!(
            "`{tenant}` has had users from another sign-in service, {name}. Whoever has the same `sub` \
             at the new one is the same user, with their objects and keys"
        );
        doubts.raise(Doubt::SharedNames, reason);
    }
    doubts.settle()
}

/// The tenants that have ever had a key set at this URL.
fn holders_of<'a>(remote: &'a Remote, url: &str) -> impl Iterator<Item = &'a String> {
    remote.config.changes_after(0).iter().filter_map(move |change| match change {
        ConfigChange::AddKeySet(set) if set.url == url => Some(&set.tenant),
        _ => None,
    })
}

fn has_had_set(remote: &Remote, url: &str) -> bool {
    holders_of(remote, url).next().is_some()
}

async fn remove_set(remote: &mut Remote, tenant: Option<String>, url: String) -> Result<()> {
    // Past ones count too, or a second run would remove another tenant's.
    let holders = BTreeSet::from_iter(holders_of(remote, &url));
    ensure!(
        tenant.is_some() || holders.len() == 1,
        "several tenants have had that set: give --tenant"
    );
    let tenant = tenant.or(holders.first().copied().cloned()).expect("one of the two is there");
    let is_there = remote.config.key_sets.iter().any(|it| it.tenant == tenant && it.url == url);
    withdraw(remote, ConfigChange::RemoveKeySet { tenant, url }, is_there).await
}

async fn limit(remote: &mut Remote, id: String, users_only: bool) -> Result<()> {
    remote.propose(ConfigChange::LimitTokenKey { id, users_only }).await?;
    let heard = remote.tell_every_node().await;
    heard.context("the change is recorded, but is not in force everywhere; run it again")
}

fn own_key(remote: &Remote) -> Option<String> {
    Some(remote.operator().ok()?.token_signer().ok()?.public_key().id)
}

fn read_key(tenant: String, file: &Path) -> Result<TokenKey> {
    let jwk: Value = serde_json::from_str(&files::read_text(file)?)?;
    ensure!(jwk["keys"].is_null(), "that is a key set: give its URL with --jwks");
    let id = jwk["kid"].as_str().context("the key has no \"kid\"")?.to_owned();
    // Every node keeps the configuration in the clear.
    ensure!(jwk["d"].is_null() && jwk["k"].is_null(), "the key is secret; give only a public key");
    Ok(TokenKey { id, tenant: Some(tenant), jwk, ..TokenKey::default() })
}
