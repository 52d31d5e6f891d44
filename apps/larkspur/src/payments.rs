//! The effects that move money, and the client of the payment server that performs them.
//!
//! The server must give every repeat of an `Idempotency-Key` the first answer. It must decline a new
//! charge whose reference has been refunded, since a slow charge can arrive after its refund.
//!
//! A charge goes out under its effect's key, so its approval is never one that another order got.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use roost_dns::HttpDialer;
use roost_sdk::http::header::CONTENT_TYPE;
use roost_sdk::http::{Request, StatusCode};
use roost_sdk::{App, Effect, EffectError, data, serde_json};

/// The environment variable that holds the payment server's base URL.
pub const URL_SETTING: &str = "LARKSPUR_PAYMENT_URL";
const TIMEOUT: Duration = Duration::from_secs(3);

/// `POST /charges`, answered with 200 or, for a declined card, 402.
#[data]
pub struct Charge {
    pub reference: String,
    pub card: String,
    pub amount_cents: u64,
}

#[data]
pub enum Verdict {
    Approved,
    Declined,
}

impl Effect for Charge {
    const NAME: &'static str = "charge";
    /// Few, because a buyer is waiting and their seats are off sale.
    const MAX_ATTEMPTS: u32 = 4;
    type Output = Verdict;
}

/// `POST /refunds`, answered with 200 whether or not anything was charged.
#[data]
pub struct Refund {
    pub reference: String,
}

impl Effect for Refund {
    const NAME: &'static str = "refund";
    /// The order then starts another, so the waits between attempts never grow past seconds.
    const MAX_ATTEMPTS: u32 = 6;
    type Output = ();
}

pub(crate) struct PaymentServer {
    url: Option<String>,
    /// Made on first use, so that a node that takes no payments keeps no root certificates.
    client: OnceLock<Client<HttpsConnector<HttpDialer>, String>>,
}

impl PaymentServer {
    pub fn new(url: Option<String>) -> Self {
        let url = url.map(|url| url.trim().trim_end_matches('/').to_owned());
        Self { url: url.filter(|url| !url.is_empty()), client: OnceLock::new() }
    }

    pub fn is_set(&self) -> bool {
        self.url.is_some()
    }

    pub fn with_effects(self, app: App) -> App {
        let for_charges = Arc::new(self);
        let for_refunds = Arc::clone(&for_charges);
        app.with_effect(move |key, charge| Arc::clone(&for_charges).charge(key, charge))
            .with_effect(move |key, refund| Arc::clone(&for_refunds).refund(key, refund))
    }

    async fn charge(self: Arc<Self>, key: String, charge: Charge) -> Result<Verdict, EffectError> {
        match self.post("charges", &key, serde_json::to_string(&charge)?).await? {
            StatusCode::PAYMENT_REQUIRED => Ok(Verdict::Declined),
            status => expect_ok(status).map(|()| Verdict::Approved),
        }
    }

    async fn refund(self: Arc<Self>, key: String, refund: Refund) -> Result<(), EffectError> {
        expect_ok(self.post("refunds", &key, serde_json::to_string(&refund)?).await?)
    }

    async fn post(&self, path: &str, key: &str, json: String) -> Result<StatusCode, EffectError> {
        let url = self.url.as_ref().ok_or_else(|| format!("{URL_SETTING} is not set"))?;
        let request = Request::post(format!("{url}/{path}"))
            .header(CONTENT_TYPE, "application/json")
            .header("idempotency-key", key)
            .body(json)?;
        Ok(tokio::time::timeout(TIMEOUT, self.client().request(request)).await??.status())
    }

    fn client(&self) -> &Client<HttpsConnector<HttpDialer>, String> {
        self.client.get_or_init(|| {
            #[allow(
                deprecated,
                reason = "ring has no post-quantum key exchange, but builds anywhere"
            )]
            let provider = rustls::crypto::ring::default_provider();
            let tls = HttpsConnectorBuilder::new()
                .with_provider_and_webpki_roots(provider)
                .expect("ring supports the default TLS versions");
            let dialer = HttpDialer { patience: TIMEOUT, keep_alive: None };
            // On a reused connection, a second answer to one charge would pass for the next one's.
            Client::builder(TokioExecutor::new())
                .pool_max_idle_per_host(0)
                .build(tls.https_or_http().enable_http1().wrap_connector(dialer))
        })
    }
}

fn expect_ok(status: StatusCode) -> Result<(), EffectError> {
    match status {
        StatusCode::OK => Ok(()),
        status => Err(format!("the payment server answered {status}").into()),
    }
}
