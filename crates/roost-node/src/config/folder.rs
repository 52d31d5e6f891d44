//! A node's folder, while the node runs. A change is on disk before anything acts on it.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use roost_core::ids::NodeId;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tokio::sync::watch;

use super::{Charter, Https, Identity, Settings, Tls, expiry_of, files, tls};

pub const CHARTER_FILE: &str = "charter.json";
pub const FAULTS_FILE: &str = "faults.json";

pub struct NodeFolder {
    pub settings: Settings,
    pub me: NodeId,
    path: PathBuf,
    charter: watch::Sender<Arc<Charter>>,
    /// Never held while a file is read or written, since every new connection needs it.
    credentials: Mutex<Credentials>,
    /// Held while the charter or the credentials change, so that changes take turns.
    changing: Mutex<()>,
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
        let charter = Charter::load(&path.join(CHARTER_FILE))?;
        let name = &settings.name;
        let me = charter.map.node_named(name);
        let me = me.with_context(|| format!("node.toml names {name:?}, a node that is unknown"))?;
        ensure!(charter.admits(me), "{name} was removed or declared lost; add a new node instead");
        let public = settings.https.as_ref().map(read_public).transpose()?;
        let credentials =
            Credentials::new(Identity::load(&path, Self::IDENTITY)?, public, &charter, me)?;
        Ok(Self {
            settings,
            me,
            path,
            charter: watch::Sender::new(charter.into()),
            credentials: credentials.into(),
            changing: Mutex::default(),
            _lock: lock,
        })
    }

    pub fn charter(&self) -> Arc<Charter> {
        self.charter.borrow().clone()
    }

    pub fn charters(&self) -> watch::Receiver<Arc<Charter>> {
        self.charter.subscribe()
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
            ("authority", self.charter().authorities.iter().filter_map(end_of).min()),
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
            credentials.tls = configure(identity, public.as_ref(), &self.charter(), self.me)?;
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

    /// Takes in the result of a peer's [`Charter::news_since`].
    pub fn learn(&self, news: &[u8]) -> Result<()> {
        self.revise(|charter| charter.learn(news))
    }

    /// Changes the charter, or on any error leaves it as it was.
    pub fn revise(&self, change: impl FnOnce(&mut Charter) -> Result<()>) -> Result<()> {
        let _turn = self.changing.lock();
        let old = self.charter();
        let mut new = Charter::clone(&old);
        change(&mut new)?;
        if new.edition() == old.edition() {
            return Ok(());
        }
        new.save(&self.path.join(CHARTER_FILE))?;
        if new.authorities != old.authorities {
            let mut credentials = self.credentials.lock();
            let Credentials { identity, public, .. } = &*credentials;
            credentials.tls = configure(identity, public.as_ref(), &new, self.me)?;
        }
        tracing::info!(amendments = new.amendment_count(), "the charter has changed");
        self.charter.send_replace(new.into());
        Ok(())
    }

    /// Keeps the node from ever starting again. The running node is not told, so it can still
    /// finish its requests.
    pub fn close_for_good(&self) -> Result<()> {
        let _turn = self.changing.lock();
        let mut last = Charter::clone(&self.charter());
        last.declare_lost(self.me)?;
        last.save(&self.path.join(CHARTER_FILE))
    }

    /// Takes a new certificate for the same key, if peers would accept it.
    pub fn replace_certificate(&self, certificate: String) -> Result<()> {
        let _turn = self.changing.lock();
        let (key, public) = {
            let credentials = self.credentials.lock();
            (credentials.identity.key.clone(), credentials.public.clone())
        };
        let identity = Identity { certificate, key };
        let renewed = Credentials::new(identity, public, &self.charter(), self.me)?;
        renewed.identity.save(&self.path, Self::IDENTITY)?;
        *self.credentials.lock() = renewed;
        Ok(())
    }
}

impl Credentials {
    fn new(
        identity: Identity,
        public: Option<Identity>,
        charter: &Charter,
        me: NodeId,
    ) -> Result<Self> {
        let der = CertificateDer::from_pem_slice(identity.certificate.as_bytes());
        tls::verify_node(charter, me, &der.context("the node's certificate is not PEM")?)?;
        Ok(Self { tls: configure(&identity, public.as_ref(), charter, me)?, identity, public })
    }
}

fn read_public(Https { certificate, key }: &Https) -> Result<Identity> {
    Ok(Identity { certificate: files::read_text(certificate)?, key: files::read_secret(key)? })
}

fn configure(
    own: &Identity,
    public: Option<&Identity>,
    charter: &Charter,
    me: NodeId,
) -> Result<Arc<Tls>> {
    let is_https = charter.addresses_of(me).url.starts_with("https:");
    Tls::new(charter, own, public.or(is_https.then_some(own))).map(Arc::new)
}
