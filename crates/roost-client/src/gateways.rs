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
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use crate::Error;
use crate::allowance::{Allowance, is_busy};
use crate::http::{Http, request};
use crate::http2::Http2;
use crate::line::Line;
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
    pub http2: Line<Http2>,
    pub socket: SocketSlot,
    pub allowance: Allowance,
    answers: AtomicU64,
    shunned: AtomicBool,
    /// When it was last asked whether it is back.
    asked: Mutex<Instant>,
}

impl Gateway {
    fn new(url: &str) -> Result<Self, Error> {
        let (http2, socket, allowance, answers, shunned) = Default::default();
        let asked = Mutex::new(Instant::now());
        Ok(Self { url: base_url(url)?, http2, socket, allowance, answers, shunned, asked })
    }

    /// Notes how an attempt ended. Even an error, if it is the gateway's own, shows it alive.
    pub fn note(&self, error: Option<&Error>) {
        match error {
            Some(Error::Unreachable { .. }) => self.shunned.store(true, Relaxed),
            // The client refuses calls in the same words, and most when nothing is answered.
            Some(error) if is_busy(error) => {}
            _ => drop(self.answers.fetch_add(1, Relaxed)),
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
        let request = request(http.head(Method::GET, self, "/healthz"), None).ok()?;
        let response = timeout(PROBE_TIMEOUT, http.send(self, request)).await.ok()?.ok()?;
        self.note(None);
        Some(response.status.is_success())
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

    /// Ends the wait for an attempt at its `deadline`. One that `may_leave` ends sooner if
    /// `gateway` is silent and there is another to turn to.
    pub async fn give_up(
        &self,
        gateway: &Gateway,
        http: &Http,
        deadline: Instant,
        may_leave: bool,
    ) -> Error {
        while let now = Instant::now()
            && now < deadline
        {
            let answers = gateway.answers.load(Relaxed);
            sleep_until(deadline.min(now + SILENCE)).await;
            if may_leave
                && Box::pin(timeout_at(deadline, self.is_lost(gateway, http, answers))).await
                    == Ok(true)
            {
                return Error::lost(&gateway.url, "it has fallen silent");
            }
        }
        Error::lost(&gateway.url, "timed out")
    }

    /// Whether `gateway` stays at its count of `answers` while another does answer.
    async fn is_lost(&self, gateway: &Gateway, http: &Http, answers: u64) -> bool {
        let silent = || gateway.answers.load(Relaxed) == answers;
        if !silent() || self.all.len() == 1 {
            return false;
        }
        // Of all the calls that wait on it, only the first needs to ask.
        let _alone = self.roll_call.lock().await;
        if silent() && !gateway.is_shunned() {
            Box::pin(self.call_the_roll(gateway, http)).await;
        }
        silent() && gateway.is_shunned() && self.all.iter().any(|it| !it.is_shunned())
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
