//! A folder or an S3 bucket, as a set of named files that appear whole or not at all.

use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;
use std::{env, fmt};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    ClientOptions, Error, ObjectStore, ObjectStoreExt, PutMode, PutPayload, RetryConfig,
};
use serde::{Deserialize, Serialize};

use crate::moment::Moment;

const S3: &str = "s3://";
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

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
            return Ok(Self::Folder(std::path::absolute(text)?));
        };
        let (name, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
        ensure!(!name.is_empty() && name.bytes().all(is_plain), EXPECTED);
        Ok(Self::Bucket { name: name.into(), prefix: Path::parse(prefix)?.to_string() })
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
}

impl Access {
    /// For a store in the `site` lon1, `AWS_REGION_LON1` comes before `AWS_REGION`, and so on.
    pub fn from_environment(address: &Address, site: Option<&str>, instance_keys: bool) -> Self {
        let is_bucket = matches!(address, Address::Bucket { .. });
        let variable = |name: &str| env::var(name).ok().filter(|it| is_bucket && !it.is_empty());
        Self { instance_keys, ..Self::from_variables(variable, site) }
    }

    fn from_variables(variable: impl Fn(&str) -> Option<String>, site: Option<&str>) -> Self {
        let read = |suffix: &str| {
            let variable = |name| variable(&format!("AWS_{name}{suffix}"));
            Self {
                endpoint: variable("ENDPOINT_URL_S3").or(variable("ENDPOINT_URL")),
                region: variable("REGION").or(variable("DEFAULT_REGION")),
                keys: variable("ACCESS_KEY_ID").zip(variable("SECRET_ACCESS_KEY")),
                session_token: variable("SESSION_TOKEN"),
                instance_keys: false,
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
            ..keys
        }
    }

    /// Nodes that are to use their machines' keys are not given the operator's.
    #[must_use]
    pub fn for_nodes(self) -> Self {
        if self.instance_keys { Self { keys: None, session_token: None, ..self } } else { self }
    }

    pub fn will_expire(&self) -> bool {
        self.session_token.is_some()
    }

    fn bucket(&self, name: &str) -> Result<impl ObjectStore> {
        // The client takes the process's provider. It is no error if there is one already.
        _ = Arc::unwrap_or_clone(roost_tls::provider()).install_default();
        let retry_timeout = Duration::from_secs(5);
        let options = ClientOptions::new().with_timeout(REQUEST_TIMEOUT).with_allow_http(true);
        let mut bucket = AmazonS3Builder::new()
            .with_bucket_name(name)
            .with_client_options(options)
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
        Ok(bucket.build()?)
    }
}

/// Several can be taken as one. That has the files of all, and each write goes to all.
#[derive(Clone)]
pub struct Store(Vec<Place>);

#[derive(Clone)]
struct Place {
    files: Arc<dyn ObjectStore>,
    prefix: Path,
    /// False in the simulator, which must not depend on the date.
    has_clock: bool,
}

/// What lies directly in a folder.
#[derive(Default)]
pub(crate) struct Folder {
    pub files: Vec<Listed>,
    pub folders: Vec<String>,
}

pub(crate) struct Listed {
    pub name: String,
    pub bytes: u64,
    /// By the store's clock.
    pub written: Moment,
}

impl Place {
    fn path(&self, name: &str) -> Path {
        self.prefix.parts().chain(Path::from(name).parts()).collect()
    }

    async fn list(&self, folder: &str) -> Result<Folder> {
        let found = self.files.list_with_delimiter(Some(&self.path(folder))).await.map_err(flat)?;
        let name = |path: &Path| path.filename().unwrap_or_default().to_owned();
        let files = found.objects.iter().map(|file| Listed {
            name: name(&file.location),
            bytes: file.size,
            written: match self.has_clock {
                true => Moment(file.last_modified.timestamp_micros().try_into().unwrap_or(0)),
                false => Moment::END,
            },
        });
        let folders = found.common_prefixes.iter().map(name).collect();
        Ok(Folder { files: files.collect(), folders })
    }
}

impl Store {
    pub fn open(address: &Address, access: &Access) -> Result<Self> {
        Ok(Self(vec![match address {
            Address::Folder(path) => {
                ensure!(path.is_dir(), "there is no folder {}", path.display());
                let folder = LocalFileSystem::new_with_prefix(path)?;
                let files = Arc::new(folder.with_fsync(true).with_automatic_cleanup(true));
                Place { files, prefix: Path::default(), has_clock: true }
            }
            Address::Bucket { name, prefix } => Place {
                files: Arc::new(access.bucket(name)?),
                prefix: Path::parse(prefix)?,
                has_clock: true,
            },
        }]))
    }

    /// For the simulator. Its futures are ready at once, and need no runtime.
    pub fn in_memory() -> Self {
        let files = Arc::new(InMemory::new());
        Self(vec![Place { files, prefix: Path::default(), has_clock: false }])
    }

    pub(crate) fn include(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    pub async fn get(&self, name: &str) -> Result<Option<Vec<u8>>> {
        for place in &self.0 {
            match place.files.get(&place.path(name)).await {
                Err(Error::NotFound { .. }) => {}
                found => return Ok(Some(found.map_err(flat)?.bytes().await.map_err(flat)?.into())),
            }
        }
        Ok(None)
    }

    pub async fn put(&self, name: &str, contents: Vec<u8>) -> Result<()> {
        self.put_as(PutMode::Overwrite, name, contents).await.map_err(flat)
    }

    /// False if there is such a file already.
    pub(crate) async fn create(&self, name: &str, contents: Vec<u8>) -> Result<bool> {
        match self.put_as(PutMode::Create, name, contents).await {
            Err(Error::AlreadyExists { .. }) => Ok(false),
            put => put.map(|()| true).map_err(flat),
        }
    }

    async fn put_as(&self, mode: PutMode, name: &str, contents: Vec<u8>) -> Result<(), Error> {
        let contents = PutPayload::from(contents);
        for place in &self.0 {
            place.files.put_opts(&place.path(name), contents.clone(), mode.clone().into()).await?;
        }
        Ok(())
    }

    pub async fn delete(&self, names: Vec<String>) -> Result<()> {
        for place in &self.0 {
            let paths = Vec::from_iter(names.iter().map(|name| Ok(place.path(name))));
            let mut outcomes = place.files.delete_stream(stream::iter(paths).boxed());
            while let Some(outcome) = outcomes.next().await {
                if !matches!(outcome, Err(Error::NotFound { .. })) {
                    outcome.map_err(flat)?;
                }
            }
        }
        Ok(())
    }

    pub(crate) async fn list(&self, folder: &str) -> Result<Folder> {
        let mut all = Folder::default();
        for found in try_join_all(self.0.iter().map(|place| place.list(folder))).await? {
            all.files.extend(found.files);
            all.folders.extend(found.folders);
        }
        all.files.sort_by(|a, b| a.name.cmp(&b.name));
        all.files.dedup_by(|a, b| a.name == b.name);
        all.folders.sort();
        all.folders.dedup();
        Ok(all)
    }

    /// The full name of every file at any depth, in order.
    pub async fn all_under(&self, folder: &str) -> Result<Vec<String>> {
        let (mut names, mut unlisted) = (Vec::new(), vec![folder.to_owned()]);
        while let Some(folder) = unlisted.pop() {
            let Folder { files, folders } = self.list(&folder).await?;
            names.extend(files.iter().map(|file| format!("{folder}/{}", file.name)));
            unlisted.extend(folders.iter().map(|name| format!("{folder}/{name}")));
        }
        names.sort();
        Ok(names)
    }
}

/// The library's errors spell out their causes but for the last, so a chain would repeat itself.
fn flat(error: Error) -> anyhow::Error {
    let (text, root) = (error.to_string(), anyhow::Error::new(error).root_cause().to_string());
    anyhow::Error::msg(if text.contains(&root) { text } else { format!("{text}: {root}") })
}

#[cfg(test)]
mod tests {
    use super::*;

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
