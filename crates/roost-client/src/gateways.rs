//! The gateways of one client, best first, and which of them are shunned for not answering.
//!
//! A gateway that is frozen or cut off closes no connection. So when one has answered nothing for
//! a moment it is asked directly, and soon the others too: a whole site may have gone, and finding
//! that out one timeout at a time would take half a minute.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::future::join_all;
use http::{Method, Uri};
use tokio::time::{Instant, sleep, timeout};

use crate::Error;
use crate::allowance::Allowance;
use crate::http::Http;
use crate::socket::SocketSlot;

/// A gateway that has answered no call for this long is probed.
const SILENCE: Duration = Duration::from_millis(500);
/// The time that a suspect has to answer before the others are probed too.
const HEAD_START: Duration = Duration::from_millis(250);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_PROBED: usize = 16;
/// How often a shunned gateway is asked whether it is back.
const PARDON_PERIOD: Duration = Duration::from_secs(2);

pub(crate) struct Gateway {
    /// Scheme and authority, with no slash at the end.
    pub url: String,
    pub socket: SocketSlot,
    pub allowance: Allowance,
    answers: AtomicU64,
    shunned: AtomicBool,
    /// When it was last asked whether it is back.
    asked: Mutex<Instant>,
}

impl Gateway {
    fn new(url: &str) -> Result<Self, Error> {
        let (socket, allowance, answers, shunned) = Default::default();
        let asked = Mutex::new(Instant::now());
        Ok(Self { url: base_url(url)?, socket, allowance, answers, shunned, asked })
    }

    /// Notes how an attempt ended. Even an error, if it is the gateway's own, shows it alive.
    pub fn note(&self, error: Option<&Error>) {
        if let Some(Error::Unreachable { .. }) = error {
            self.shunned.store(true, Relaxed);
        } else {
            self.answers.fetch_add(1, Relaxed);
        }
    }

    pub fn is_shunned(&self) -> bool {
        self.shunned.load(Relaxed)
    }

    /// Now and then asks a shunned gateway, in the background, whether it is healthy again.
    pub fn consider_pardon(self: &Arc<Self>, http: &Arc<Http>) {
        let mut asked = self.asked.lock().expect("nothing panics under this lock");
        if asked.elapsed() >= PARDON_PERIOD {
            *asked = Instant::now();
            let (gateway, http) = (self.clone(), http.clone());
            tokio::spawn(async move {
                if gateway.probe(&http).await == Some(true) {
                    gateway.shunned.store(false, Relaxed);
                }
            });
        }
    }

    /// Whether it is healthy, or `None` if it gives no answer at all.
    async fn probe(&self, http: &Http) -> Option<bool> {
        let request = http.request(Method::GET, &self.url, "/healthz");
        let response = timeout(PROBE_TIMEOUT, http.send(&self.url, request, None)).await.ok()?;
        if let Err(Error::Unreachable { .. }) = response {
            return None;
        }
        self.note(None);
        Some(response.is_ok())
    }
}

pub(crate) struct Gateways {
    /// Never empty.
    pub all: Vec<Arc<Gateway>>,
    roll_call: tokio::sync::Mutex<()>,
}

impl Gateways {
    pub fn new(urls: &[String]) -> Result<Self, Error> {
        if urls.is_empty() {
            return Err(Error::Invalid("a client needs at least one gateway".to_owned()));
        }
        let all = urls.iter().map(|url| Gateway::new(url).map(Arc::new));
        Ok(Self { all: all.collect::<Result<_, _>>()?, roll_call: Default::default() })
    }

    /// Returns once `gateway` is silent and there is another to turn to, which may be never.
    pub async fn given_up(&self, gateway: &Gateway, http: &Http) {
        loop {
            let answers = gateway.answers.load(Relaxed);
            let silent = || gateway.answers.load(Relaxed) == answers;
            sleep(SILENCE).await;
            if !silent() || self.all.len() == 1 {
                continue;
            }
            // Of all the calls that wait on it, only the first needs to ask.
            let _alone = self.roll_call.lock().await;
            if silent() && !gateway.is_shunned() {
                Box::pin(self.call_the_roll(gateway, http)).await;
            }
            if silent() && gateway.is_shunned() && self.all.iter().any(|it| !it.is_shunned()) {
                return;
            }
        }
    }

    /// Shuns the gateways that do not answer, unless none does: then the fault may be our own.
    async fn call_the_roll(&self, suspect: &Gateway, http: &Http) {
        if let Ok(Some(_)) = timeout(HEAD_START, suspect.probe(http)).await {
            return;
        }
        let in_use = self.all.iter().map(Arc::as_ref).filter(|it| !it.is_shunned());
        let others = in_use.filter(|other| other.url != suspect.url);
        let asked: Vec<_> = std::iter::once(suspect).chain(others).take(MAX_PROBED).collect();
        let answers = join_all(asked.iter().map(|gateway| gateway.probe(http))).await;
        if answers.iter().any(Option::is_some) {
            let absent = asked.iter().zip(answers).filter(|(_, answer)| answer.is_none());
            absent.for_each(|(gateway, _)| gateway.shunned.store(true, Relaxed));
        }
    }
}

fn base_url(text: &str) -> Result<String, Error> {
    let url = text.trim().trim_end_matches('/');
    match url.parse::<Uri>() {
        Ok(uri) if matches!(uri.scheme_str(), Some("http" | "https")) && uri.query().is_none() => {
            Ok(url.to_owned())
        }
        _ => Err(Error::Invalid(format!("{text:?} is not a URL like https://host:7100"))),
    }
}
