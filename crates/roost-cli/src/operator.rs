//! The operator's keys, in `DIR/operator`. They sign certificates and tokens, and no node has them.

use std::cmp::Reverse;
use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use rcgen::{KeyPair, SigningKey};
use ring::digest::{SHA256, digest};
use ring::rand::{SecureRandom, SystemRandom};
use roost_config::{Authority, Identity, TokenKey, expiry_of, files};
use serde::Serialize;
use serde_json::{Map, Value, json};

/// Every authority that the cluster trusts now: what its HTTPS clients should trust.
const TRUSTED_FILE: &str = "trusted.pem";
const TOKEN_KEY_FILE: &str = "token.key";
const AUTHORITY: &str = "authority";
/// Replaced authorities. A node that was down since may trust no other.
const EARLIER_AUTHORITIES: &str = "earlier-authorities";

pub struct Operator {
    folder: PathBuf,
}

impl Operator {
    pub fn of(cluster_dir: &Path) -> Self {
        Self { folder: cluster_dir.join("operator") }
    }

    pub fn exists(&self) -> bool {
        self.folder.exists()
    }

    /// Fails if the folder is there already, so that no cluster's keys are ever overwritten.
    pub fn create(&self, authority: &Authority, signer: &TokenSigner) -> Result<()> {
        let created = DirBuilder::new().mode(0o700).create(&self.folder);
        created.with_context(|| format!("cannot create {}", self.folder.display()))?;
        self.set_authority(authority)?;
        self.set_trusted(std::slice::from_ref(&authority.0.certificate))?;
        self.set_token_signer(signer)
    }

    /// Keeps other commands from changing the authority until the returned file is dropped.
    pub fn lock(&self) -> Result<File> {
        files::lock_folder(&self.folder)
    }

    /// Keeps the present authority until [`Self::forget_earlier_authorities`].
    pub fn replace_authority(&self, authority: &Authority) -> Result<()> {
        // An operator who has lost the present one must still be able to replace it.
        if let Ok(Authority(present)) = self.authority() {
            let folder = self.folder.join(EARLIER_AUTHORITIES);
            DirBuilder::new().mode(0o700).recursive(true).create(&folder)?;
            let stem = hex(&digest(&SHA256, present.certificate.as_bytes()).as_ref()[..8]);
            // A run that stopped halfway may have left the next key beside this certificate.
            if Identity::load(&folder, &stem).is_err() {
                present.save(&folder, &stem)?;
            }
        }
        self.set_authority(authority)
    }

    /// The newest first.
    pub fn earlier_authorities(&self) -> Vec<Authority> {
        let folder = self.folder.join(EARLIER_AUTHORITIES);
        let paths = fs::read_dir(&folder).into_iter().flatten().flatten().map(|it| it.path());
        let certificates = paths.filter(|path| path.extension().is_some_and(|it| it == "crt"));
        let load = |path: PathBuf| Identity::load(&folder, path.file_stem()?.to_str()?).ok();
        let mut authorities: Vec<_> = certificates.filter_map(load).map(Authority).collect();
        authorities.sort_by_cached_key(|it| Reverse(expiry_of(&it.0.certificate).ok()));
        authorities
    }

    pub fn forget_earlier_authorities(&self) -> Result<()> {
        let folder = self.folder.join(EARLIER_AUTHORITIES);
        if folder.try_exists()? {
            fs::remove_dir_all(&folder)
                .with_context(|| format!("cannot delete {}", folder.display()))?;
        }
        Ok(())
    }

    fn set_authority(&self, authority: &Authority) -> Result<()> {
        authority.0.save(&self.folder, AUTHORITY)
    }

    pub fn authority(&self) -> Result<Authority> {
        Identity::load(&self.folder, AUTHORITY).map(Authority)
    }

    pub fn trusted_file(&self) -> PathBuf {
        self.folder.join(TRUSTED_FILE)
    }

    pub fn backup_key_file(&self) -> PathBuf {
        self.folder.join("backup.key")
    }

    pub fn set_trusted(&self, authorities: &[String]) -> Result<()> {
        files::write(&self.trusted_file(), authorities.concat())
    }

    pub fn token_signer(&self) -> Result<TokenSigner> {
        let path = self.folder.join(TOKEN_KEY_FILE);
        let key = KeyPair::from_pem(&files::read_secret(&path)?).ok();
        key.map(TokenSigner).with_context(|| format!("{} is not a private key", path.display()))
    }

    pub fn set_token_signer(&self, signer: &TokenSigner) -> Result<()> {
        files::write_secret(&self.folder.join(TOKEN_KEY_FILE), signer.0.serialize_pem())
    }
}

#[derive(Clone, Copy, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// May make any call, admin calls too
    Admin,
    /// May do what a server may, and change its tenant's app and secrets
    Deployer,
    /// May call any method of its tenant's objects
    Server,
    /// May call only the methods that are open to users, as its subject
    User,
}

/// The private half of one of the cluster's own token keys.
pub struct TokenSigner(KeyPair);

impl TokenSigner {
    pub fn generate() -> Result<Self> {
        Ok(Self(KeyPair::generate_for(&rcgen::PKCS_ED25519)?))
    }

    pub fn public_key(&self) -> TokenKey {
        let public = self.0.public_key_raw();
        TokenKey {
            id: hex(&public[..6]),
            tenant: None,
            jwk: json!({"kty": "OKP", "crv": "Ed25519", "x": URL_SAFE_NO_PAD.encode(public)}),
            ..TokenKey::default()
        }
    }

    /// A JWT.
    pub fn mint(&self, role: Role, tenant: &str, subject: &str, life: Duration) -> Result<String> {
        self.mint_with(Map::new(), role, (tenant, subject), life)
    }

    pub fn mint_with(
        &self,
        mut claims: Map<String, Value>,
        role: Role,
        (tenant, subject): (&str, &str),
        life: Duration,
    ) -> Result<String> {
        let now = SystemTime::UNIX_EPOCH.elapsed()?;
        let (issued, expiry) = (now.as_secs_f64(), now.saturating_add(life).as_secs());
        let header = json!({"alg": "EdDSA", "typ": "JWT", "kid": self.public_key().id});
        let own =
            json!({"sub": subject, "tenant": tenant, "role": role, "iat": issued, "exp": expiry});
        for (name, value) in own.as_object().into_iter().flatten() {
            let given = claims.insert(name.clone(), value.clone());
            anyhow::ensure!(given.is_none(), "the claim `{name}` is Roost's own in this token");
        }
        let signed =
            [header, claims.into()].map(|part| URL_SAFE_NO_PAD.encode(part.to_string())).join(".");
        let signature = URL_SAFE_NO_PAD.encode(self.0.sign(signed.as_bytes())?);
        Ok(format!("{signed}.{signature}"))
    }
}

pub fn random_bytes<const N: usize>() -> Result<[u8; N]> {
    let mut bytes = [0; N];
    SystemRandom::new().fill(&mut bytes).ok().context("the system gave no random numbers")?;
    Ok(bytes)
}

pub fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}
