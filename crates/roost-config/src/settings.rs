//! `node.toml`: what an operator may set for one node.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use super::cluster_settings::check_origins;
use super::proxies::TrustedProxies;
use super::{Threads, files};

pub const SETTINGS_FILE: &str = "node.toml";

/// In the file, paths may be relative to the node's folder or begin with `~/`. They are resolved by
/// [`Settings::resolve`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    pub name: String,
    /// For clients.
    pub listen: SocketAddr,
    /// For other nodes.
    pub peer_listen: SocketAddr,
    #[serde(default = "default_data_dir")]
    pub data_dir: PathBuf,
    /// The web origins whose pages may call this node, unless the [cluster](super::ClusterSettings) has a list.
    // None by default, since a listed origin's pages can call it from any visitor's browser. It gains
    // no speed. List those of your own pages. See the row on CORS in journal/libraries.md.
    #[serde(default)]
    pub cors_origins: Vec<String>,
    /// Likewise.
    #[serde(default, skip_serializing_if = "TrustedProxies::is_empty")]
    pub trusted_proxies: TrustedProxies,
    /// Shown to clients in place of the node's own certificate.
    pub https: Option<Https>,
    #[serde(default)]
    pub limits: Limits,
    /// Left out unless set, since earlier releases refuse a file that has it.
    #[serde(default, skip_serializing_if = "Threads::is_default")]
    pub threads: Threads,
    /// The hosts that a deployed app's `fetch` may reach though their addresses are not public, unless
    /// the [cluster](super::ClusterSettings) has a list for its tenant.
    // None by default, since an app could then reach into the node's network. It gains no
    // speed. List a private service that effects must call. See journal/switches.md.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub private_hosts: Vec<String>,
}

/// PEM files.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Https {
    pub certificate: PathBuf,
    pub key: PathBuf,
}

fn default_data_dir() -> PathBuf {
    "data".into()
}

impl Settings {
    pub fn new(name: &str, listen: SocketAddr, peer_listen: SocketAddr) -> Self {
        Self {
            name: name.to_owned(),
            listen,
            peer_listen,
            data_dir: default_data_dir(),
            cors_origins: Vec::new(),
            trusted_proxies: TrustedProxies::default(),
            https: None,
            limits: Limits::default(),
            threads: Threads::default(),
            private_hosts: Vec::new(),
        }
    }

    pub fn load(folder: &Path) -> Result<Self> {
        let path = folder.join(SETTINGS_FILE);
        Self::parse(&files::read_text(&path)?).with_context(|| format!("in {}", path.display()))
    }

    pub fn save(&self, folder: &Path) -> Result<()> {
        files::write(&folder.join(SETTINGS_FILE), toml::to_string(self)?)
    }

    pub fn resolve(mut self, folder: &Path) -> Result<Self> {
        let home = std::env::home_dir();
        let https =
            self.https.iter_mut().flat_map(|https| [&mut https.certificate, &mut https.key]);
        for path in https.chain([&mut self.data_dir]) {
            *path = resolve_path(path, folder, home.as_deref())?;
        }
        Ok(self)
    }

    fn parse(text: &str) -> Result<Self> {
        let settings: Self = toml::from_str(text)?;
        let Self { listen, peer_listen, .. } = settings;
        ensure!(listen != peer_listen, "listen and peer_listen are both {listen}");
        let names_a_folder = settings.data_dir.file_name().is_some_and(|name| name != "~");
        ensure!(
            names_a_folder,
            "data_dir is {:?}, but needs a folder of its own",
            settings.data_dir
        );
        check_origins(&settings.cors_origins)?;
        settings.threads.check()?;
        Ok(settings)
    }
}

/// No shell reads the file, so `~` and `$HOME` would otherwise become the names of folders.
fn resolve_path(path: &Path, folder: &Path, home: Option<&Path>) -> Result<PathBuf> {
    let literal = folder.join(path);
    // Roost 0.1.0 did make such folders, and a node must not lose the data that it keeps in one.
    if !path.to_string_lossy().starts_with(['~', '$']) || literal.exists() {
        return Ok(literal);
    }
    let Ok(in_home) = path.strip_prefix("~") else {
        bail!(
            "{path:?} in {SETTINGS_FILE} is not expanded: only a leading ~/ is. Write the path in full"
        )
    };
    let home = home.filter(|home| home.is_absolute());
    Ok(home
        .with_context(|| format!("{path:?} in {SETTINGS_FILE} needs HOME to be set"))?
        .join(in_home))
}

/// What clients may ask of one node. Servers have none under `roost dev`, and nobody has on a test bed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    pub connections: usize,
    pub user_requests_per_second: u32,
    pub server_requests_per_second: u32,
    pub user_watches: usize,
    pub server_watches: usize,
    /// For each address that calls methods with no token. This and the next are a user's unless set, and
    /// are then left out, since earlier releases refuse a file that has them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub visitor_requests_per_second: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub visitor_watches: Option<usize>,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            connections: 100_000,
            user_requests_per_second: 100,
            server_requests_per_second: 200_000,
            user_watches: 100,
            server_watches: 100_000,
            visitor_requests_per_second: None,
            visitor_watches: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLEAN: &str =
        "name = \"nyc1-0\"\nlisten = \"0.0.0.0:7100\"\npeer_listen = \"[::]:7101\"\n";

    fn load(bytes: impl AsRef<[u8]>) -> Result<Settings, String> {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join(SETTINGS_FILE), bytes).unwrap();
        Settings::load(folder.path()).map_err(|error| format!("{error:#}"))
    }

    #[test]
    fn settings_load_the_same_however_an_editor_saved_them() {
        let clean = load(CLEAN).unwrap();
        let windows = format!("\u{feff}{}", CLEAN.replace('\n', "\r\n"));
        let utf16: Vec<u8> = windows.encode_utf16().flat_map(u16::to_le_bytes).collect();
        assert_eq!(load(windows).unwrap(), clean);
        assert_eq!(load(utf16).unwrap(), clean);
    }

    #[test]
    fn a_tilde_in_any_path_is_the_home_folder() {
        let paths = "data_dir = '~/roost'\nhttps = { certificate = '~/a.crt', key = '~/a.key' }";
        let settings = load(format!("{CLEAN}{paths}")).unwrap().resolve("/node".as_ref()).unwrap();
        let (home, https) = (std::env::home_dir().unwrap(), settings.https.unwrap());
        let expected = ["roost", "a.crt", "a.key"].map(|name| home.join(name));
        assert_eq!([settings.data_dir, https.certificate, https.key], expected);
    }

    #[test]
    fn a_path_that_only_a_shell_could_expand_is_refused_unless_data_is_already_there() {
        let folder = tempfile::tempdir().unwrap();
        for path in ["~ann/roost", "$HOME/roost", "~/roost"].map(Path::new) {
            let refusal = resolve_path(path, folder.path(), None).unwrap_err().to_string();
            assert!(refusal.contains(path.to_str().unwrap()), "{refusal}");
            std::fs::create_dir_all(folder.path().join(path)).unwrap();
            assert_eq!(resolve_path(path, folder.path(), None).unwrap(), folder.path().join(path));
        }
    }

    #[test]
    fn a_slip_is_named_with_its_place() {
        let misspelt = load(format!("{CLEAN}datadir = 'd'\n")).unwrap_err();
        assert!(misspelt.contains("line 4") && misspelt.contains("datadir"), "{misspelt}");
        let portless = load(CLEAN.replace(":7100", "")).unwrap_err();
        assert!(portless.contains("line 2") && portless.contains("address"), "{portless}");
    }

    #[test]
    fn an_origin_that_no_browser_would_send_is_refused() {
        let with = |origin| load(format!("{CLEAN}cors_origins = [{origin:?}]"));
        for origin in ["https://a.example/", "https://A.example", "https://a:443", "https://*.a"] {
            assert!(with(origin).unwrap_err().contains(origin));
        }
        for origin in ["*", "https://a.example:8443", "http://a:443", "http://[::1]:3000"] {
            assert_eq!(with(origin).unwrap().cors_origins, [origin]);
        }
    }
}
