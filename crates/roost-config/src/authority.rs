//! The cluster's certificate authority, and the identities that it signs.
//!
//! A node's certificate names `node-<id>.<cluster>.roost`, so it is good for one node of one
//! cluster. The authority's key stays with the operator: no node can sign for another.

use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PublicKeyData, SubjectPublicKeyInfo,
};
use roost_core::ids::NodeId;
use roost_core::time::Timestamp;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use serde::{Deserialize, Serialize};
use x509_parser::extensions::GeneralName;
use x509_parser::parse_x509_certificate;

use super::{ClusterConfig, files};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
/// A certificate is good this long before it was issued, for machines whose clocks are behind.
const EARLY_BY: Duration = DAY;
const AUTHORITY_DAYS: u32 = 3650;
const NODE_DAYS: u32 = 730;

/// A certificate and its private key, as PEM.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub certificate: String,
    pub key: String,
}

impl Identity {
    /// Reads `<stem>.crt` and `<stem>.key`.
    pub fn load(folder: &Path, stem: &str) -> Result<Self> {
        Self::load_with(folder, stem, files::read_secret)
    }

    pub(super) fn load_with(
        folder: &Path,
        stem: &str,
        read_key: fn(&Path) -> Result<String>,
    ) -> Result<Self> {
        Ok(Self {
            certificate: files::read_text(&folder.join(format!("{stem}.crt")))?,
            key: read_key(&folder.join(format!("{stem}.key")))?,
        })
    }

    pub fn save(&self, folder: &Path, stem: &str) -> Result<()> {
        files::write_secret(&folder.join(format!("{stem}.key")), &self.key)?;
        files::write(&folder.join(format!("{stem}.crt")), &self.certificate)
    }
}

pub struct Authority(pub Identity);

impl Authority {
    pub fn generate(cluster_id: &str) -> Result<Self> {
        let key = new_key()?;
        // Authorities that overlap during a rotation must not share a name.
        let serial = xxhash_rust::xxh3::xxh3_64(key.der_bytes());
        let mut params = params(&format!("Roost {cluster_id} {serial:x}"), [], AUTHORITY_DAYS)?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let certificate = params.self_signed(&key)?.pem();
        Ok(Self(Identity { certificate, key: key.serialize_pem() }))
    }

    /// A new key for the node, and a certificate for it.
    pub fn issue(&self, config: &ClusterConfig, node: NodeId) -> Result<Identity> {
        let key = new_key()?;
        Ok(Identity { certificate: self.sign(config, node, &key)?, key: key.serialize_pem() })
    }

    /// A new certificate for the key in a node's present one, which must be in good standing.
    pub fn renew(&self, config: &ClusterConfig, node: NodeId, present: &str) -> Result<String> {
        let der = CertificateDer::from_pem_slice(present.as_bytes())?;
        super::tls::verify_node(config, node, &der)?;
        ensure!(!config.has_revoked(node, &der), "its key is revoked: use `roost certs reissue`");
        let key = parse_x509_certificate(&der)?.1.tbs_certificate.subject_pki;
        self.sign(config, node, &SubjectPublicKeyInfo::from_der(key.raw)?)
    }

    fn sign(
        &self,
        config: &ClusterConfig,
        node: NodeId,
        key: &impl PublicKeyData,
    ) -> Result<String> {
        let url: http::Uri = config.addresses_of(node).url.parse()?;
        let host = url.host().context("a node's URL has a host")?.trim_matches(['[', ']']);
        let names = [config.dns_name(node), host.to_owned()];
        let mut params = params(&config.map.node(node).name, names, NODE_DAYS)?;
        params.use_authority_key_identifier_extension = true;
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let issuer =
            Issuer::from_ca_cert_pem(&self.0.certificate, KeyPair::from_pem(&self.0.key)?)?;
        Ok(params.signed_by(key, &issuer)?.pem())
    }
}

/// P-256, which browsers take too. A handshake with the default, P-384, holds a node's thread for
/// milliseconds.
fn new_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?)
}

fn params(subject: &str, names: impl Into<Vec<String>>, days: u32) -> Result<CertificateParams> {
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name.push(DnType::CommonName, subject);
    params.not_before = (SystemTime::now() - EARLY_BY).into();
    params.not_after = (SystemTime::now() + DAY * days).into();
    Ok(params)
}

/// When a PEM certificate ends, in seconds since the Unix epoch.
pub fn expiry_of(certificate: &str) -> Result<i64> {
    let der = CertificateDer::from_pem_slice(certificate.as_bytes())?;
    Ok(parse_x509_certificate(&der)?.1.validity().not_after.timestamp())
}

impl ClusterConfig {
    pub fn trusts(&self, authority: &Authority) -> bool {
        self.authorities.contains(&authority.0.certificate)
    }

    /// The name that the node's certificate must bear.
    pub fn server_name(&self, node: NodeId) -> ServerName<'static> {
        self.dns_name(node).try_into().expect("numbers and hex make a valid name")
    }

    /// The node of this cluster that an already verified certificate names.
    pub fn node_of(&self, certificate: &CertificateDer<'_>) -> Option<NodeId> {
        let (_, certificate) = parse_x509_certificate(certificate).ok()?;
        let names = certificate.subject_alternative_name().ok()??;
        let GeneralName::DNSName(name) = names.value.general_names.first()? else {
            return None;
        };
        let node = NodeId(name.strip_prefix("node-")?.split_once('.')?.0.parse().ok()?);
        (*name == self.dns_name(node)).then_some(node)
    }

    /// Whether a verified certificate of the node's is from before its certificates were revoked.
    pub fn has_revoked(&self, node: NodeId, certificate: &CertificateDer<'_>) -> bool {
        self.certificates_void_before.get(&node).is_some_and(|&before| {
            let parsed = parse_x509_certificate(certificate).ok();
            let valid_from =
                parsed.and_then(|it| it.1.validity().not_before.timestamp().try_into().ok());
            valid_from.is_none_or(|it| Timestamp(0) + Duration::from_secs(it) + EARLY_BY <= before)
        })
    }

    pub(super) fn void_certificates(&mut self, nodes: &[NodeId], before: Timestamp) -> Result<()> {
        ensure!(nodes.iter().all(|&node| self.map.has_node(node)), "there is no such node");
        for &node in nodes {
            let known = self.certificates_void_before.entry(node).or_default();
            *known = before.max(*known);
        }
        Ok(())
    }

    fn dns_name(&self, node: NodeId) -> String {
        format!("node-{node}.{}.roost", self.id)
    }
}
