//! The effects that move money, and the client of the payment server that performs them.
//!
//! The server must give every repeat of an `Idempotency-Key` the first answer. It must decline a new
//! charge whose reference has been refunded, since a slow charge can arrive after its refund.
//!
//! A charge goes out under its effect's key, so its approval is never one that another order got.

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

/// The environment variable that holds the payment server's base URL.
pub const URL_SETTING: &str = "LARKSPUR_PAYMENT_URL";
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
        let [for_charges, for_refunds, for_lists] = std::array::repeat(Arc::new(self));
        app.with_effect(move |key, charge| Arc::clone(&for_charges).charge(key, charge))
            .with_effect(move |key, refund| Arc::clone(&for_refunds).refund(key, refund))
            .with_effect(move |_, query| Arc::clone(&for_lists).list(query))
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

    /// No buyer waits for it, so it has all the time that any effect has.
    async fn list(self: Arc<Self>, list: ListCharges) -> Result<ChargePage, EffectError> {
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
                Ok(ChargePage::Unsupported(error.to_string()))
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
        let base = self.url.as_ref().ok_or_else(|| format!("{URL_SETTING} is not set"))?;
        Ok(format!("{base}/{path}"))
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

fn read_page(json: &[u8], after: Option<String>) -> ChargePage {
    #[data]
    struct Page {
        charges: Vec<ListedCharge>,
        next: Option<String>,
    }

    let fault = match serde_json::from_slice(json) {
        Ok(Page { next, .. }) if next.is_some() && next == after => "it leads to itself".into(),
        Ok(Page { charges, next }) if charges.len() <= PAGE_CHARGES => {
            return ChargePage::Listed { charges, next: next.filter(|next| !next.is_empty()) };
        }
        Ok(_) => format!("it has over {PAGE_CHARGES}"),
        Err(error) => error.to_string(),
    };
    ChargePage::Unsupported(format!("the payment server's answer is no page of charges: {fault}"))
}

fn expect_ok(status: StatusCode) -> Result<(), EffectError> {
    match status {
        StatusCode::OK => Ok(()),
        status => Err(format!("the payment server answered {status}").into()),
    }
}
