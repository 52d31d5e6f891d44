//! What `roost set` says for every node. Where it has said nothing, a node's own `node.toml` holds.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use http::uri::Authority;
use serde::{Deserialize, Serialize};

use super::{ClusterConfig, Settings, TrustedProxies};

/// In one list. Every node keeps every list that was ever set, and searches it for each request.
const MAX_ENTRIES: usize = 256;
const MAX_ENTRY_BYTES: usize = 300;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClusterSettings {
    pub cors_origins: Option<Vec<String>>,
    pub trusted_proxies: Option<TrustedProxies>,
    /// By tenant.
    pub private_hosts: BTreeMap<String, Vec<String>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Setting {
    CorsOrigins(Vec<String>),
    TrustedProxies(TrustedProxies),
    PrivateHosts { tenant: String, hosts: Vec<String> },
}

/// The same settings, as one node's file has them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OwnSettings {
    pub cors_origins: Vec<String>,
    pub trusted_proxies: TrustedProxies,
    pub private_hosts: Vec<String>,
}

impl From<&Settings> for OwnSettings {
    fn from(file: &Settings) -> Self {
        Self {
            cors_origins: file.cors_origins.clone(),
            trusted_proxies: file.trusted_proxies.clone(),
            private_hosts: file.private_hosts.clone(),
        }
    }
}

impl ClusterSettings {
    pub fn is_unset(&self) -> bool {
        *self == Self::default()
    }

    pub fn cors_origins<'a>(&'a self, own: &'a Settings) -> &'a [String] {
        self.cors_origins.as_ref().unwrap_or(&own.cors_origins)
    }

    pub fn trusted_proxies<'a>(&'a self, own: &'a Settings) -> &'a TrustedProxies {
        self.trusted_proxies.as_ref().unwrap_or(&own.trusted_proxies)
    }

    pub fn private_hosts<'a>(&'a self, tenant: &str, own: &'a Settings) -> &'a [String] {
        self.private_hosts.get(tenant).unwrap_or(&own.private_hosts)
    }
}

impl ClusterConfig {
    pub(super) fn set(&mut self, setting: &Setting) -> Result<()> {
        match setting.clone() {
            Setting::CorsOrigins(origins) => self.settings.cors_origins = Some(origins),
            Setting::TrustedProxies(proxies) => self.settings.trusted_proxies = Some(proxies),
            Setting::PrivateHosts { tenant, hosts } => {
                self.require_tenant_ever(&tenant)?;
                self.settings.private_hosts.insert(tenant, hosts);
            }
        }
        Ok(())
    }

    /// The hosts in a node's file, and those of a removed tenant of its name, were listed for others.
    pub(super) fn close_private_hosts_to_new(&mut self, tenant: &str) {
        if !self.map.has_skipped_0_5() {
            self.settings.private_hosts.insert(tenant.to_owned(), Vec::new());
        }
    }
}

impl Setting {
    /// Refuses an entry that would silently never match.
    pub fn check(&self) -> Result<()> {
        let entries = match self {
            Self::CorsOrigins(entries) | Self::PrivateHosts { hosts: entries, .. } => entries,
            Self::TrustedProxies(proxies) => &proxies.clone().into(),
        };
        ensure!(
            entries.len() <= MAX_ENTRIES && entries.iter().all(|it| it.len() <= MAX_ENTRY_BYTES),
            "a setting has up to {MAX_ENTRIES} entries, of up to {MAX_ENTRY_BYTES} bytes each"
        );
        match self {
            Self::CorsOrigins(origins) => check_origins(origins),
            Self::TrustedProxies(_) => Ok(()),
            Self::PrivateHosts { hosts, .. } => hosts.iter().try_for_each(|host| check_host(host)),
        }
    }
}

fn check_host(host: &str) -> Result<()> {
    ensure!(
        !host.contains(['*', ',']) && host.parse::<Authority>().is_ok_and(|it| it.host() == host),
        "private_hosts has {host:?}, but a host looks like \"bank.internal\", \"10.0.0.7\" or \
         \"[fd00::7]\": with no scheme, port, path or wildcard"
    );
    Ok(())
}

pub(super) fn check_origins(origins: &[String]) -> Result<()> {
    for origin in origins {
        ensure!(
            origin == "*" || is_as_browsers_send_it(origin),
            "cors_origins has {origin:?}, but an origin looks like \"https://shop.example\": \
             in lower case, with no path, wildcard or default port"
        );
    }
    Ok(())
}

/// An origin in any other form would silently never match.
fn is_as_browsers_send_it(origin: &str) -> bool {
    let (host, default_port) = match origin.split_once("://") {
        Some(("https", host)) => (host, ":443"),
        Some(("http", host)) => (host, ":80"),
        _ => return false,
    };
    let is_plain = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9') || b"-_.:[]".contains(&byte);
    !host.is_empty() && host.bytes().all(is_plain) && !host.ends_with(default_port)
}
