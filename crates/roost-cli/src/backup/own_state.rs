//! Reaches what a cluster keeps about a tenant that is being restored, outside that tenant's objects.

use anyhow::{Context, Result};
use roost_client::{Client, Method};
use roost_config::{SYSTEM_TENANT, TenantSetup};
use roost_node::admin::restoring;
use roost_node::control::bookmarks::{Bookmark, Order};
use roost_node::control::catalog::Name;
use serde::{Deserialize, Serialize};

use crate::remote::Remote;

/// What `roost resume` holds the new cluster to. The import leaves it in a bookmark.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Needs {
    pub setup: TenantSetup,
    /// What the export could not read.
    pub unknown: Vec<String>,
    /// It was exported before an import into it had ended.
    pub is_unfinished: bool,
}

impl Needs {
    /// For a file that says nothing, or an import that has not come so far.
    pub fn unknown() -> Self {
        let all = "blocks, settings, keys, secrets, backup and places of `roost each`";
        Self { unknown: vec![all.into()], ..Self::default() }
    }

    /// Those of two files. Where only one value can hold, it is this one's.
    pub fn with(mut self, other: Self) -> Self {
        fn add<T: PartialEq>(all: &mut Vec<T>, mut more: Vec<T>) {
            more.retain(|it| !all.contains(it));
            all.extend(more);
        }
        let TenantSetup {
            quota,
            uses_compiled_in,
            live,
            trial,
            has_backup,
            mut token_keys,
            key_sets,
            cors_origins,
            trusted_proxies,
            private_hosts,
            secrets,
            tokens_void_before,
        } = other.setup;
        let setup = &mut self.setup;
        setup.quota.requests_per_second =
            setup.quota.requests_per_second.or(quota.requests_per_second);
        setup.quota.cpu_percent = setup.quota.cpu_percent.or(quota.cpu_percent);
        setup.uses_compiled_in = setup.uses_compiled_in.or(uses_compiled_in);
        if setup.trial.is_none() && (trial.is_some() || setup.live.is_none()) {
            (setup.live, setup.trial) = (live, trial);
        }
        setup.has_backup |= has_backup;
        token_keys.retain(|key| setup.token_keys.iter().all(|it| it.id != key.id));
        setup.token_keys.extend(token_keys);
        add(&mut setup.key_sets, key_sets);
        setup.cors_origins.extend(cors_origins);
        setup.trusted_proxies.extend(trusted_proxies);
        setup.private_hosts.extend(private_hosts);
        setup.secrets.extend(secrets);
        setup.tokens_void_before = setup.tokens_void_before.max(tokens_void_before);
        add(&mut self.unknown, other.unknown);
        self.is_unfinished |= other.is_unfinished;
        self
    }

    /// Of its bookmark, which is in Roost's own tenant.
    pub fn name_for(tenant: &str) -> String {
        format!("restore.{tenant}")
    }
}

pub struct OwnState {
    /// Of nodes that run this release.
    pub client: Client,
}

impl OwnState {
    pub async fn of(remote: &Remote) -> Result<Self> {
        Ok(Self { client: remote.client_of_upgraded().await? })
    }

    /// Deletes an object of a shut tenant, unless an import has restored it.
    pub async fn clear(&self, name: &Name) -> Result<()> {
        let cleared = self.client.request(Method::PUT, restoring::CLEAR, name).await;
        cleared.with_context(|| format!("cannot delete {name}"))
    }

    pub async fn needs(&self, tenant: &str) -> Result<Option<Needs>> {
        let Bookmark { number, text } =
            self.bookmark(SYSTEM_TENANT, &Needs::name_for(tenant), None).await?;
        Ok((number > 0).then(|| serde_json::from_str(&text)).transpose()?)
    }

    pub async fn set_needs(&self, tenant: &str, needs: &Needs) -> Result<()> {
        let text = serde_json::to_string(needs)?;
        self.set_bookmark(SYSTEM_TENANT, &Needs::name_for(tenant), &text).await
    }

    /// The objects on which `roost resume` has called the tenant's `after_restore`.
    pub async fn hook_objects(&self, tenant: &str) -> Result<Vec<Name>> {
        let Bookmark { number, text } =
            self.bookmark(SYSTEM_TENANT, &format!("hooks.{tenant}"), None).await?;
        Ok(if number > 0 { serde_json::from_str(&text)? } else { Vec::new() })
    }

    pub async fn set_hook_objects(&self, tenant: &str, all: &[Name]) -> Result<()> {
        self.set_bookmark(SYSTEM_TENANT, &format!("hooks.{tenant}"), &serde_json::to_string(all)?)
            .await
    }

    pub async fn set_bookmark(&self, tenant: &str, name: &str, text: &str) -> Result<()> {
        let last = self.bookmark(tenant, name, None).await?;
        if last.text != text {
            let new = Bookmark { number: last.number + 1, text: text.into() };
            self.bookmark(tenant, name, Some(new)).await?;
        }
        Ok(())
    }

    async fn bookmark(&self, tenant: &str, name: &str, new: Option<Bookmark>) -> Result<Bookmark> {
        let order = (tenant, Order { name: name.into(), new });
        let bookmark = self.client.request(Method::PUT, restoring::BOOKMARK, &order).await;
        bookmark.with_context(|| format!("cannot reach the bookmark {name} of `{tenant}`"))
    }
}
