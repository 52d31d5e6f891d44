//! TLS settings from an identity and a configuration. Links are mutual TLS 1.3 under the cluster's
//! own authorities, and nothing else.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use roost_core::ids::NodeId;
use roost_tls::provider;
use rustls::client::danger::ServerCertVerifier;
use rustls::client::{Resumption, WebPkiServerVerifier};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use super::tickets::Tickets;
use super::{ClusterConfig, Identity};

pub struct Tls {
    pub peer_client: Arc<ClientConfig>,
    pub peer_server: Arc<ServerConfig>,
    /// `None` serves clients plain HTTP.
    pub https: Option<Arc<ServerConfig>>,
}

impl Tls {
    pub(super) fn new(
        config: &ClusterConfig,
        node: &Identity,
        https: Option<&Identity>,
    ) -> Result<Self> {
        let roots = roots(&config.authorities)?;
        let (chain, key) = parse(node)?;
        let mut peer_client = ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(chain.clone(), key.clone_key())?;
        let mut peer_server = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(
                WebPkiClientVerifier::builder_with_provider(roots, provider()).build()?,
            )
            .with_single_cert(chain, key)?;
        // A resumed session would skip the check of certificates, and links are long-lived anyway.
        peer_client.resumption = Resumption::disabled();
        peer_server.send_tls13_tickets = 0;
        Ok(Self {
            peer_client: peer_client.into(),
            peer_server: peer_server.into(),
            https: https.map(https_server).transpose().context("cannot set up HTTPS")?,
        })
    }
}

fn https_server(identity: &Identity) -> Result<Arc<ServerConfig>> {
    let (chain, key) = parse(identity)?;
    let tickets = Tickets::new(&chain, &key)?;
    let mut config = ServerConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)?;
    config.ticketer = Arc::new(tickets);
    config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    Ok(config.into())
}

fn parse(identity: &Identity) -> Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>)> {
    let chain = CertificateDer::pem_slice_iter(identity.certificate.as_bytes());
    let chain = chain.collect::<Result<_, _>>().context("the certificate is not PEM")?;
    // The parser's own message may quote a line of the key.
    let key = PrivateKeyDer::from_pem_slice(identity.key.as_bytes()).ok();
    Ok((chain, key.context("the private key is not PEM")?))
}

pub(super) fn roots(authorities: &[String]) -> Result<Arc<RootCertStore>> {
    ensure!(!authorities.is_empty(), "a cluster needs a certificate authority");
    let mut roots = RootCertStore::empty();
    for authority in authorities {
        roots.add(CertificateDer::from_pem_slice(authority.as_bytes())?)?;
    }
    Ok(roots.into())
}

/// Checks a certificate as the node's peers would.
pub(super) fn verify_node(
    config: &ClusterConfig,
    node: NodeId,
    der: &CertificateDer<'_>,
) -> Result<()> {
    let name = &config.map.node(node).name;
    WebPkiServerVerifier::builder_with_provider(roots(&config.authorities)?, provider())
        .build()?
        .verify_server_cert(der, &[], &config.server_name(node), &[], UnixTime::now())
        .with_context(|| {
            format!("the certificate is not a valid one for {name} of this cluster")
        })?;
    Ok(())
}
