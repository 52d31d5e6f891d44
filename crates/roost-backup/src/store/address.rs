//! Where a store is, and the keys that reach it.

use std::os::unix::fs::MetadataExt;
use std::path::{Component, PathBuf};
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;
use std::{env, fmt};

use anyhow::{Context, Result, anyhow, bail, ensure};
use object_store::aws::AmazonS3Builder;
use object_store::path::Path;
use object_store::{Certificate, ClientOptions, ObjectStore, RetryConfig};
use serde::{Deserialize, Serialize};

use super::answers::CheckingConnector;
use super::signing::Signer;

const S3: &str = "s3://";
const BUNDLE_BYTES: usize = 6 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Address {
    /// Absolute, and the same folder on every machine.
    Folder(PathBuf),
    Bucket {
        name: String,
        prefix: String,
    },
}

impl FromStr for Address {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        const EXPECTED: &str = "a store is s3://BUCKET/PREFIX or a folder";
        let Some(rest) = text.strip_prefix(S3) else {
            ensure!(!text.is_empty() && !text.contains(":/"), EXPECTED);
            return Ok(Self::Folder(without_detours(&std::path::absolute(text)?)));
        };
        let (name, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
        ensure!(!name.is_empty() && name.bytes().all(is_plain), EXPECTED);
        Ok(Self::Bucket { name: name.into(), prefix: Path::parse(prefix)?.to_string() })
    }
}

/// With a `..`, each node would need the folder that the command was run in. Other links stay, since
/// each machine may have its own.
fn without_detours(path: &std::path::Path) -> PathBuf {
    let mut direct = PathBuf::new();
    for part in path.components() {
        if part == Component::ParentDir {
            if direct.is_symlink() {
                direct = direct.canonicalize().unwrap_or(direct);
            }
            direct.pop();
        } else {
            direct.push(part);
        }
    }
    direct
}

impl Address {
    /// Also if they are two paths to one folder of this machine.
    pub fn is_same_place(&self, other: &Self) -> bool {
        let identity = |address: &Self| match address {
            Self::Folder(path) => path.metadata().ok().map(|it| (it.dev(), it.ino())),
            Self::Bucket { .. } => None,
        };
        self == other || identity(self).is_some_and(|it| Some(it) == identity(other))
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Folder(path) => path.display().fmt(f),
            Self::Bucket { name, prefix } => write!(f, "{S3}{name}/{prefix}"),
        }
    }
}

/// How to reach a bucket. A folder needs none of it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Access {
    endpoint: Option<String>,
    region: Option<String>,
    /// The key's id, and its secret.
    keys: Option<(String, String)>,
    session_token: Option<String>,
    /// With no keys, the cloud's metadata address may be asked for some.
    instance_keys: bool,
    /// The contents of `AWS_CA_BUNDLE`, or why it cannot be read. Nodes may lack the file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    authorities: Option<Result<String, String>>,
}

impl Access {
    /// For a store in the `site` lon1, `AWS_REGION_LON1` comes before `AWS_REGION`, and so on.
    pub fn from_environment(address: &Address, site: Option<&str>, instance_keys: bool) -> Self {
        let is_bucket = matches!(address, Address::Bucket { .. });
        let variable = |name: &str| env::var(name).ok().filter(|it| is_bucket && !it.is_empty());
        Self { instance_keys, ..Self::from_variables(variable, site) }
    }

    pub(super) fn from_variables(
        variable: impl Fn(&str) -> Option<String>,
        site: Option<&str>,
    ) -> Self {
        let read = |suffix: &str| {
            let variable = |name| variable(&format!("AWS_{name}{suffix}"));
            Self {
                endpoint: variable("ENDPOINT_URL_S3").or(variable("ENDPOINT_URL")),
                region: variable("REGION").or(variable("DEFAULT_REGION")),
                keys: variable("ACCESS_KEY_ID").zip(variable("SECRET_ACCESS_KEY")),
                session_token: variable("SESSION_TOKEN"),
                instance_keys: false,
                authorities: variable("CA_BUNDLE").map(|file| {
                    std::fs::read_to_string(&file).map_err(|why| format!("{file}: {why}"))
                }),
            }
        };
        let Some(site) = site else { return read("") };
        let suffix = site.to_ascii_uppercase().replace(|it: char| !it.is_ascii_alphanumeric(), "_");
        let (own, common) = (read(&format!("_{suffix}")), read(""));
        // A token goes with its keys.
        let keys = if own.keys.is_some() { own.clone() } else { common.clone() };
        Self {
            endpoint: own.endpoint.or(common.endpoint),
            region: own.region.or(common.region),
            authorities: own.authorities.or(common.authorities),
            ..keys
        }
    }

    /// Nodes that are to use their machines' keys are not given the operator's. Nor do they get a bundle
    /// that is too long for a secret, as a copy of a system's is. `SSL_CERT_FILE` can give them that.
    #[must_use]
    pub fn for_nodes(mut self) -> Self {
        self.authorities.take_if(|it| it.as_ref().is_ok_and(|pem| pem.len() > BUNDLE_BYTES));
        if self.instance_keys { Self { keys: None, session_token: None, ..self } } else { self }
    }

    pub fn will_expire(&self) -> bool {
        self.session_token.is_some()
    }

    /// Beside the system's, of which a slim container has none.
    fn authorities(&self) -> Result<Vec<Certificate>> {
        let built_in = webpki_root_certs::TLS_SERVER_ROOT_CERTS.iter();
        let mut all: Vec<_> =
            built_in.map(|it| Certificate::from_der(it)).collect::<Result<_, _>>()?;
        if let Some(bundle) = &self.authorities {
            let pem = bundle.as_ref().map_err(|why| anyhow!("cannot read AWS_CA_BUNDLE, {why}"))?;
            let own = Certificate::from_pem_bundle(pem.as_bytes()).ok().filter(|it| !it.is_empty());
            all.extend(own.context("AWS_CA_BUNDLE has no certificates in PEM")?);
        }
        Ok(all)
    }

    pub(super) fn client(
        &self,
        name: &str,
        options: ClientOptions,
        signer: &Arc<Signer>,
    ) -> Result<Arc<dyn ObjectStore>> {
        // The client takes the process's provider. It is no error if there is one already.
        _ = Arc::unwrap_or_clone(roost_tls::provider_for_any_server()).install_default();
        let options =
            self.authorities()?.into_iter().fold(options, ClientOptions::with_root_certificate);
        let retry_timeout = Duration::from_secs(5);
        let mut bucket = AmazonS3Builder::new()
            .with_bucket_name(name)
            .with_http_connector(CheckingConnector(signer.clone()))
            .with_client_options(options.with_allow_http(true))
            .with_retry(RetryConfig { max_retries: 3, retry_timeout, ..RetryConfig::default() });
        // The client panics at what it cannot put in a URL or a header.
        let in_headers = self.keys.iter().map(|(id, _)| id).chain(&self.session_token);
        let mut texts = in_headers.chain(&self.endpoint).chain(&self.region);
        ensure!(
            texts.all(|text| text.bytes().all(|byte| byte.is_ascii_graphic())),
            "an AWS_ variable has a space or an unusual character"
        );
        if let Some(endpoint) = &self.endpoint {
            let url = reqwest::Url::parse(endpoint).ok();
            let url = url.filter(|url| matches!(url.scheme(), "http" | "https"));
            bucket = bucket.with_endpoint(url.context("AWS_ENDPOINT_URL is not an HTTP URL")?);
        }
        if let Some(region) = &self.region {
            bucket = bucket.with_region(region);
        }
        if let Some(token) = &self.session_token {
            bucket = bucket.with_token(token);
        }
        match &self.keys {
            Some((id, key)) => bucket = bucket.with_access_key_id(id).with_secret_access_key(key),
            None if self.instance_keys => {}
            None => bail!(
                "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or add --instance-keys to ask the \
                 cloud's metadata address for keys"
            ),
        }
        let bucket = bucket.build()?;
        signer.use_keys(bucket.credentials());
        Ok(Arc::new(bucket))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Store;

    #[test]
    fn a_mistyped_bucket_is_not_taken_for_a_folder() {
        for text in ["", "s3:/bucket", "gs://bucket", "s3://", "s3://a b", "s3://bucket/../x"] {
            assert!(text.parse::<Address>().is_err(), "{text}");
        }
        assert_eq!("s3://b/p/q/".parse::<Address>().unwrap().to_string(), "s3://b/p/q");
    }

    #[test]
    fn a_sites_own_variables_come_first_and_its_keys_take_no_others_token() {
        let variable = |name: &str| {
            let is_own =
                name.ends_with("_EU_1") && name.contains("KEY") || name == "AWS_REGION_EU_1";
            (is_own || !name.ends_with("_1")).then(|| name.to_owned())
        };
        let own = Access::from_variables(variable, Some("eu-1"));
        assert_eq!(own.region.unwrap(), "AWS_REGION_EU_1");
        assert_eq!(own.endpoint.unwrap(), "AWS_ENDPOINT_URL_S3");
        assert_eq!((&*own.keys.unwrap().0, own.session_token), ("AWS_ACCESS_KEY_ID_EU_1", None));
        assert!(Access::from_variables(variable, Some("us-1")).will_expire());
    }

    #[test]
    fn a_bucket_with_no_keys_is_refused_before_any_request() {
        let refusal = Store::open(&"s3://b".parse().unwrap(), &Access::default()).err().unwrap();
        assert!(refusal.to_string().contains("AWS_ACCESS_KEY_ID"));
    }
}
