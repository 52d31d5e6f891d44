//! A node's folder, while the node runs. A change is on disk before anything acts on it.

use std::borrow::Cow;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, anyhow, ensure};
use arc_swap::{ArcSwap, Guard};
use parking_lot::Mutex;
use roost_core::ids::NodeId;
use roost_process::startup::Barred;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tokio::sync::watch;

use super::{ClusterConfig, Https, Identity, Settings, Tls, expiry_of, files, tls};

pub const CONFIG_FILE: &str = "charter.json";
pub const FAULTS_FILE: &str = "faults.json";

pub struct NodeFolder {
    pub settings: Settings,
    pub me: NodeId,
    path: PathBuf,
    config: ArcSwap<ClusterConfig>,
    /// Is given each `config` just after it has taken effect.
    configs: watch::Sender<Arc<ClusterConfig>>,
    /// Never held while a file is read or written, since every new connection needs it.
    credentials: Mutex<Credentials>,
    /// Held while the configuration or the credentials change, so that changes take turns.
    changing: Mutex<()>,
    /// Every peer passes each change on, mostly in the same words.
    last_news: Mutex<Vec<u8>>,
    /// The node has left, and every configuration that it still saves must say so.
    is_closed: AtomicBool,
    _lock: File,
}

struct Credentials {
    identity: Identity,
    /// What clients are shown in place of `identity`, as it was last read whole.
    public: Option<Identity>,
    tls: Arc<Tls>,
}

impl NodeFolder {
    /// The stem of the certificate's and the key's file names.
    pub const IDENTITY: &str = "node";

    /// Checks all that the folder holds, and keeps a second node from opening it.
    pub fn open(path: impl AsRef<Path>) -> Result<Self> {
        let path = std::path::absolute(path)?;
        let settings = Settings::load(&path)?.resolve(&path)?;
        let lock = files::lock_folder(&path)?;
        let config = ClusterConfig::load(&path.join(CONFIG_FILE))?;
        let name = &settings.name;
        let me = config.map.node_named(name);
        let me = me.with_context(|| format!("node.toml names {name:?}, a node that is unknown"))?;
        ensure!(
            config.admits(me),
            Barred(anyhow!("{name} was removed or declared lost; add a new node instead"))
        );
        let public = settings.https.as_ref().map(read_public).transpose()?;
        let credentials = Credentials::new(
            Identity::load_with(&path, Self::IDENTITY, files::read_node_secret)?,
            public,
            &config,
            me,
        )?;
        let config = Arc::new(config);
        Ok(Self {
            settings,
            me,
            path,
            config: Arc::clone(&config).into(),
            configs: watch::Sender::new(config),
            credentials: credentials.into(),
            changing: Mutex::default(),
            last_news: Mutex::default(),
            is_closed: AtomicBool::new(false),
            _lock: lock,
        })
    }

    pub fn config(&self) -> Arc<ClusterConfig> {
        self.config.load_full()
    }

    /// The same, for a moment. It writes to no memory that threads share, so each request can ask.
    pub fn glance(&self) -> Guard<Arc<ClusterConfig>> {
        self.config.load()
    }

    pub fn configs(&self) -> watch::Receiver<Arc<ClusterConfig>> {
        self.configs.subscribe()
    }

    /// Ask for each connection, since certificates and authorities are replaced while serving.
    pub fn tls(&self) -> Arc<Tls> {
        self.credentials.lock().tls.clone()
    }

    /// The node's own, as PEM.
    pub fn certificate(&self) -> String {
        self.credentials.lock().identity.certificate.clone()
    }

    /// When each kind of certificate ends, in seconds since the Unix epoch.
    pub fn expiries(&self) -> Vec<(&'static str, i64)> {
        let end_of = |pem: &String| expiry_of(pem).ok();
        let Credentials { identity, public, .. } = &*self.credentials.lock();
        let ends = [
            ("node", end_of(&identity.certificate)),
            ("https", public.as_ref().and_then(|public| end_of(&public.certificate))),
            ("authority", self.config().authorities.iter().filter_map(end_of).min()),
        ];
        ends.into_iter().filter_map(|(kind, end)| Some((kind, end?))).collect()
    }

    /// Takes up the files of `[https]` if they have changed. On any error the old ones stay in use.
    pub fn reload_https(&self) -> Result<()> {
        let public = self.settings.https.as_ref().map(read_public).transpose()?;
        let _turn = self.changing.lock();
        let mut credentials = self.credentials.lock();
        if public != credentials.public {
            let Credentials { identity, .. } = &*credentials;
            credentials.tls = configure(identity, public.as_ref(), &self.config(), self.me)?;
            credentials.public = public;
            tracing::info!("the HTTPS certificate has changed");
        }
        Ok(())
    }

    pub fn path_of(&self, file: &str) -> PathBuf {
        self.path.join(file)
    }

    pub fn faults_path(&self) -> PathBuf {
        self.path.join(FAULTS_FILE)
    }

    /// Takes in the result of a peer's [`ClusterConfig::news_since`].
    pub fn learn(&self, news: &[u8]) -> Result<()> {
        let mut last = self.last_news.lock();
        if news != *last {
            self.revise(|config| config.learn(news))?;
            *last = news.into();
        }
        Ok(())
    }

    /// Changes the configuration, or on any error leaves it as it was.
    pub fn revise(&self, change: impl FnOnce(&mut ClusterConfig) -> Result<()>) -> Result<()> {
        let _turn = self.changing.lock();
        let old = self.config();
        let mut new = ClusterConfig::clone(&old);
        change(&mut new)?;
        if new.config_version() == old.config_version() && new.map.version == old.map.version {
            return Ok(());
        }
        self.save(&new)?;
        if new.authorities != old.authorities {
            let mut credentials = self.credentials.lock();
            let Credentials { identity, public, .. } = &*credentials;
            credentials.tls = configure(identity, public.as_ref(), &new, self.me)?;
        }
        tracing::info!(changes = new.change_count(), "the configuration has changed");
        self.config.store(new.into());
        self.configs.send_replace(self.config());
        Ok(())
    }

    /// Keeps the node from ever starting again. The running node is not told, so it can still
    /// finish its requests.
    pub fn close_for_good(&self) -> Result<()> {
        let _turn = self.changing.lock();
        self.is_closed.store(true, Ordering::Relaxed);
        self.save(&self.config())
    }

    fn save(&self, config: &ClusterConfig) -> Result<()> {
        let mut config = Cow::Borrowed(config);
        if self.is_closed.load(Ordering::Relaxed) {
            config.to_mut().declare_lost(self.me)?;
        }
        config.save(&self.path.join(CONFIG_FILE))
    }

    /// Takes a new certificate for the same key, if peers would accept it.
    pub fn replace_certificate(&self, certificate: String) -> Result<()> {
        let _turn = self.changing.lock();
        let (key, public) = {
            let credentials = self.credentials.lock();
            (credentials.identity.key.clone(), credentials.public.clone())
        };
        let identity = Identity { certificate, key };
        let renewed = Credentials::new(identity, public, &self.config(), self.me)?;
        renewed.identity.save(&self.path, Self::IDENTITY)?;
        *self.credentials.lock() = renewed;
        Ok(())
    }
}

impl Credentials {
    fn new(
        identity: Identity,
        public: Option<Identity>,
        config: &ClusterConfig,
        me: NodeId,
    ) -> Result<Self> {
        let der = CertificateDer::from_pem_slice(identity.certificate.as_bytes());
        tls::verify_node(config, me, &der.context("the node's certificate is not PEM")?)?;
        Ok(Self { tls: configure(&identity, public.as_ref(), config, me)?, identity, public })
    }
}

fn read_public(Https { certificate, key }: &Https) -> Result<Identity> {
    Ok(Identity { certificate: files::read_text(certificate)?, key: files::read_node_secret(key)? })
}

fn configure(
    own: &Identity,
    public: Option<&Identity>,
    config: &ClusterConfig,
    me: NodeId,
) -> Result<Arc<Tls>> {
    let is_https = config.addresses_of(me).url.starts_with("https:");
    Tls::new(config, own, public.or(is_https.then_some(own))).map(Arc::new)
}
