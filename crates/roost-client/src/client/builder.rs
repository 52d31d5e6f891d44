//! The settings of a client. Every one is checked when the client is built.

use std::path::PathBuf;
use std::time::Duration;

use http::HeaderValue;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use super::retry::MAX_PATIENCE;
use crate::gateways::Gateways;
use crate::gateways::lanes::Lanes;
use crate::transport::http::Http;
use crate::{Client, Error, Protocol};

/// Builds a [`Client`].
#[derive(Clone)]
pub struct Builder {
    gateways: Vec<String>,
    token: Option<String>,
    authority_file: Option<PathBuf>,
    protocol: Protocol,
    patience: Duration,
    retry: bool,
    holds_back: bool,
    lanes: Lanes,
}

impl Builder {
    pub(crate) fn new(gateways: Vec<String>) -> Self {
        Self {
            gateways,
            token: None,
            authority_file: None,
            protocol: Protocol::default(),
            patience: Duration::from_secs(30),
            retry: true,
            holds_back: true,
            lanes: Lanes { count: 1, tenant: String::new() },
        }
    }

    /// Sends a server's token or a user's JWT with every call.
    pub fn token(mut self, token: impl Into<String>) -> Self {
        self.token = Some(token.into());
        self
    }

    /// Trusts the certificate authorities in a PEM file instead of the public ones.
    pub fn authority_file(mut self, path: impl Into<PathBuf>) -> Self {
        self.authority_file = Some(path.into());
        self
    }

    /// Keeps to one protocol. The default is [`Protocol::Auto`].
    // No other is the default, since a small write takes 3.8 µs of CPU by `Auto`, and 14 to 16 by HTTP.
    // Choose one for a proxy that needs it, or to time it. See journal/call-cost.md.
    pub fn protocol(mut self, protocol: Protocol) -> Self {
        self.protocol = protocol;
        self
    }

    /// The longest that a call may take, retries included. The default is 30 s, and the limit ten
    /// minutes.
    pub fn patience(mut self, patience: Duration) -> Self {
        self.patience = patience;
        self
    }

    /// Says that the first `nodes` gateways are all the nodes of one site, in the order of their
    /// lanes. Each call then goes to the one that handles its object, which saves a hop. Objects'
    /// lanes differ by `tenant`, which is `default` unless the token names another. Further sites
    /// are expected to follow in the same way.
    // Off by default, since only the caller knows which gateways make up a site. On thirty machines
    // at 240,000 requests/s, it took near writes' p99 from 136 to 33 ms on an early build. Turn it
    // on for a server whose site has several nodes. See journal/separate-machines.md.
    pub fn by_lane(self, nodes: usize, tenant: impl Into<String>) -> Self {
        let count = nodes.min(self.gateways.len());
        Self { lanes: Lanes { count, tenant: tenant.into() }, ..self }
    }

    /// Returns the first error of each call instead of trying again.
    // Off by default, since a failover then shows as an error. It gains a quick failure, which was
    // not measured. Turn it on to ask one node, or to retry by yourself. See
    // journal/client-sessions.md.
    pub fn without_retries(mut self) -> Self {
        self.retry = false;
        self
    }

    /// Sends every call however busy the gateway is, as a browser does. This is for load tests.
    // Off by default, since such clients lengthen an overload. It gains only a harsher test, so turn
    // it on only to play browsers. journal/one-rule-for-load.md has the figures of both kinds.
    pub fn without_holding_back(mut self) -> Self {
        self.holds_back = false;
        self
    }

    /// Connections open on first use, on the Tokio runtime that makes the call.
    pub fn build(self) -> Result<Client, Error> {
        if self.patience > MAX_PATIENCE {
            let why = format!("a patience of over {MAX_PATIENCE:?} could outlast a write's key");
            return Err(Error::Invalid(why));
        }
        let http = Http::new(self.tls()?, self.protocol, self.authorization()?);
        let gateways = Gateways::new(&self.gateways, self.lanes.count)?;
        if !self.holds_back {
            gateways.all.iter().for_each(|gateway| gateway.allowance.waive());
        }
        Ok(Client::new(gateways, self.lanes, http, self.protocol, self.patience, self.retry))
    }

    fn authorization(&self) -> Result<Option<HeaderValue>, Error> {
        let Some(token) = &self.token else { return Ok(None) };
        let mut value = HeaderValue::try_from(format!("Bearer {}", token.trim()))
            .map_err(|_| Error::Invalid("the token holds a control character".to_owned()))?;
        value.set_sensitive(true);
        Ok(Some(value))
    }

    fn tls(&self) -> Result<rustls::ClientConfig, Error> {
        Ok(rustls::ClientConfig::builder_with_provider(roost_tls::provider_for_any_server())
            .with_safe_default_protocol_versions()
            .expect("the provider supports its own default versions")
            .with_root_certificates(self.authorities()?)
            .with_no_client_auth())
    }

    fn authorities(&self) -> Result<rustls::RootCertStore, Error> {
        let Some(path) = &self.authority_file else {
            return Ok(webpki_roots::TLS_SERVER_ROOTS.iter().cloned().collect());
        };
        let unusable = |cause: &dyn std::fmt::Display| {
            Error::Invalid(format!("cannot trust {}: {cause}", path.display()))
        };
        let mut roots = rustls::RootCertStore::empty();
        for certificate in CertificateDer::pem_file_iter(path).map_err(|error| unusable(&error))? {
            let certificate = certificate.map_err(|error| unusable(&error))?;
            roots.add(certificate).map_err(|error| unusable(&error))?;
        }
        if roots.is_empty() {
            return Err(unusable(&"it holds no PEM certificate"));
        }
        Ok(roots)
    }
}
