//! The effects that move money, and the client of the payment server that performs them.
//!
//! The server must give every repeat of an `Idempotency-Key` the first answer. It must decline a new
//! charge whose reference has been refunded, since a slow charge can arrive after its refund.
//!
//! A charge goes out under its effect's key, so its approval is never one that another order got.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use http_body_util::{BodyExt, Limited};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use roost_dns::HttpDialer;
use roost_sdk::http::header::CONTENT_TYPE;
use roost_sdk::http::request::Builder;
use roost_sdk::http::{Request, StatusCode};
use roost_sdk::{App, Effect, EffectError, data, serde_json};
use rustls::crypto::CryptoProvider;
use rustls::{ClientConfig, RootCertStore};

/// The environment variable that holds the payment server's base URL.
pub const URL_SETTING: &str = "LARKSPUR_PAYMENT_URL";
/// Why nothing is listed if that is not set.
pub(crate) const NO_SERVER: &str = "LARKSPUR_PAYMENT_URL is not set";
const TIMEOUT: Duration = Duration::from_secs(3);
/// One turn handles a page, and may refund all of it.
const PAGE_CHARGES: usize = 1_000;
const PAGE_BYTES: usize = 3 << 20;

/// `POST /charges`, answered with 200 or, for a declined card, 402.
#[data]
pub struct Charge {
    pub reference: String,
    pub card: String,
    pub amount_cents: u64,
    /// Sent as the header `Charge-Label`, which a server that lists no charges will ignore.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub label: Option<String>,
}

#[data]
pub enum Verdict {
    Approved,
    Declined,
}

impl Effect for Charge {
    const NAME: &'static str = "charge";
    /// They outlast an outage of 15 s. More would keep a buyer waiting, and their seats off sale.
    const MAX_ATTEMPTS: u32 = 7;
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

/// `GET /charges`, answered with a page of those that were approved.
#[data]
pub struct ListCharges {
    pub label_prefix: String,
    pub since_ms: u64,
    /// The `next` of the page before.
    pub after: Option<String>,
}

#[data]
pub enum ChargePage {
    Listed {
        charges: Vec<ListedCharge>,
        next: Option<String>,
    },
    /// What the server answered in place of a page. Asking again would not help.
    Unsupported(String),
}

#[data]
pub struct ListedCharge {
    pub reference: String,
    pub label: Option<String>,
}

impl Effect for ListCharges {
    const NAME: &'static str = "list_charges";
    /// The audit asks again, at its own pace.
    const MAX_ATTEMPTS: u32 = 1;
    type Output = ChargePage;
}

/// The same request, for an answer that also says which charges are refunded. It is another effect
/// because a node of release 0.3 would lack a new member of the first one's output.
#[data]
pub struct ListMarkedCharges(pub ListCharges);

#[data]
pub struct MarkedPage {
    pub page: ChargePage,
    /// The references of those that the server marks with `refunded: true`.
    pub refunded: BTreeSet<String>,
}

impl From<ChargePage> for MarkedPage {
    fn from(page: ChargePage) -> Self {
        Self { page, refunded: BTreeSet::new() }
    }
}

impl Effect for ListMarkedCharges {
    const NAME: &'static str = "list_marked_charges";
    const MAX_ATTEMPTS: u32 = ListCharges::MAX_ATTEMPTS;
    type Output = MarkedPage;
}

type HttpsClient = Client<HttpsConnector<HttpDialer>, String>;

pub(crate) struct PaymentServer {
    url: Option<String>,
    /// Made on first use, so that a node that takes no payments keeps no root certificates.
    client: OnceLock<HttpsClient>,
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
        let [for_charges, for_refunds, for_lists, for_marks] = std::array::repeat(Arc::new(self));
        app.with_effect(move |key, charge| Arc::clone(&for_charges).charge(key, charge))
            .with_effect(move |key, refund| Arc::clone(&for_refunds).refund(key, refund))
            .with_effect(move |_, ListMarkedCharges(query)| Arc::clone(&for_marks).list(query))
            .with_effect(move |_, query| {
                let listing = Arc::clone(&for_lists).list(query);
                async { Ok(listing.await?.page) }
            })
    }

    async fn charge(
        self: Arc<Self>,
        key: String,
        mut charge: Charge,
    ) -> Result<Verdict, EffectError> {
        let mut request = Request::post(self.url("charges")?);
        if let Some(label) = charge.label.take() {
            request = request.header("charge-label", label);
        }
        match self.post(request, &key, serde_json::to_string(&charge)?).await? {
            StatusCode::PAYMENT_REQUIRED => Ok(Verdict::Declined),
            status => expect_ok(status).map(|()| Verdict::Approved),
        }
    }

    async fn refund(self: Arc<Self>, key: String, refund: Refund) -> Result<(), EffectError> {
        let request = Request::post(self.url("refunds")?);
        expect_ok(self.post(request, &key, serde_json::to_string(&refund)?).await?)
    }

    /// A page may be long, so it has all the time that any effect has.
    async fn list(self: Arc<Self>, list: ListCharges) -> Result<MarkedPage, EffectError> {
        if !self.is_set() {
            return Ok(ChargePage::Unsupported(NO_SERVER.into()).into());
        }
        let query = form_urlencoded::Serializer::new(String::new())
            .append_pair("label_prefix", &list.label_prefix)
            .append_pair("since_ms", &list.since_ms.to_string())
            .append_pair("limit", &PAGE_CHARGES.to_string())
            .extend_pairs(list.after.as_ref().map(|after| ("after", after)))
            .finish();
        let request = Request::get(self.url(&format!("charges?{query}"))?).body(String::new())?;
        let (head, body) = self.client().request(request).await?.into_parts();
        if let Err(error) = expect_ok(head.status) {
            let may_pass = matches!(head.status.as_u16(), 408 | 429 | 500 | 502..);
            return if may_pass {
                Err(error)
            } else {
                Ok(ChargePage::Unsupported(error.to_string()).into())
            };
        }
        Ok(read_page(&Limited::new(body, PAGE_BYTES).collect().await?.to_bytes(), list.after))
    }

    async fn post(
        &self,
        request: Builder,
        key: &str,
        json: String,
    ) -> Result<StatusCode, EffectError> {
        let request = request
            .header(CONTENT_TYPE, "application/json")
            .header("idempotency-key", key)
            .body(json)?;
        Ok(tokio::time::timeout(TIMEOUT, self.client().request(request)).await??.status())
    }

    fn url(&self, path: &str) -> Result<String, EffectError> {
        let base = self.url.as_ref().ok_or(NO_SERVER)?;
        Ok(format!("{base}/{path}"))
    }

    fn client(&self) -> &HttpsClient {
        let public = || RootCertStore { roots: webpki_roots::TLS_SERVER_ROOTS.into() };
        self.client.get_or_init(|| client_that_trusts(public()))
    }
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds anywhere")]
fn cryptography() -> Arc<CryptoProvider> {
    rustls::crypto::ring::default_provider().into()
}

fn client_that_trusts(authorities: RootCertStore) -> HttpsClient {
    let config = ClientConfig::builder_with_provider(cryptography())
        .with_safe_default_protocol_versions()
        .expect("ring supports the default TLS versions")
        .with_root_certificates(authorities)
        .with_no_client_auth();
    let tls = HttpsConnectorBuilder::new().with_tls_config(config);
    let dialer = HttpDialer { patience: TIMEOUT, keep_alive: None };
    // On a reused connection, a second answer to one charge would pass for the next one's.
    Client::builder(TokioExecutor::new())
        .pool_max_idle_per_host(0)
        .build(tls.https_or_http().enable_http1().wrap_connector(dialer))
}

fn read_page(json: &[u8], after: Option<String>) -> MarkedPage {
    #[data]
    struct Page {
        charges: Vec<Line>,
        next: Option<String>,
    }

    #[data]
    struct Line {
        reference: String,
        label: Option<String>,
        /// A server may use the name for something else, such as an amount.
        refunded: Option<serde_json::Value>,
    }

    let fault = match serde_json::from_slice(json) {
        Ok(Page { next, .. }) if next.is_some() && next == after => "it leads to itself".into(),
        Ok(Page { charges: lines, next }) if lines.len() <= PAGE_CHARGES => {
            let marked = lines.iter().filter(|line| line.refunded == Some(true.into()));
            let refunded = marked.map(|line| line.reference.clone()).collect();
            let charge = |Line { reference, label, .. }| ListedCharge { reference, label };
            let charges = lines.into_iter().map(charge).collect();
            let page = ChargePage::Listed { charges, next: next.filter(|next| !next.is_empty()) };
            return MarkedPage { page, refunded };
        }
        Ok(_) => format!("it has over {PAGE_CHARGES}"),
        Err(error) => error.to_string(),
    };
    let why = format!("the payment server's answer is no page of charges: {fault}");
    ChargePage::Unsupported(why).into()
}

fn expect_ok(status: StatusCode) -> Result<(), EffectError> {
    match status {
        StatusCode::OK => Ok(()),
        status => Err(format!("the payment server answered {status}").into()),
    }
}
