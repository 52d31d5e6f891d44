//! The gateways of one client, best first, and which of them are shunned.
//!
//! One that has failed is shunned until it is healthy again. One that a round of probes found
//! absent is shunned only until its next answer, so a false alarm lasts no longer than the stall
//! behind it.

mod allowance;
pub mod lanes;
mod probe;
mod silence;
pub mod upgrade;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use http::Uri;
use tokio::sync::Notify;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use self::allowance::{Allowance, is_busy};
use self::probe::probe_while_silent;
use self::silence::Silence;
use self::upgrade::Upgrade;
use crate::Error;
use crate::transport::http::{Endpoint, Http};
use crate::transport::socket::SocketSlot;

const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// How often a shunned gateway is asked whether it is back.
const PARDON_PERIOD: Duration = Duration::from_secs(2);
/// Calls come back after a mere stall and watches do not, so they wait this much longer.
const WATCH_GRACE: Duration = Duration::from_millis(250);

pub(crate) struct Gateway {
    /// In [`Gateways::all`].
    pub index: usize,
    pub endpoint: Endpoint,
    pub socket: SocketSlot,
    pub upgrade: Upgrade,
    pub allowance: Allowance,
    failed: AtomicBool,
    /// Changes only under the lock of `liveness`.
    absent: AtomicBool,
    found_absent: Notify,
    liveness: Mutex<Liveness>,
}

struct Liveness {
    silence: Silence,
    sentry: Option<JoinHandle<()>>,
    /// When it was last asked whether it is back.
    asked: Instant,
    /// When it last became absent.
    absent_since: Instant,
}

impl Gateway {
    fn new(index: usize, url: &str) -> Result<Self, Error> {
        let (socket, upgrade, allowance, failed, absent, found_absent) = Default::default();
        let (url, now) = (base_url(url)?, Instant::now());
        let liveness = Mutex::new(Liveness {
            silence: Silence::new(now),
            sentry: None,
            asked: now,
            absent_since: now,
        });
        Ok(Self {
            index,
            endpoint: Endpoint::new(url),
            socket,
            upgrade,
            allowance,
            failed,
            absent,
            found_absent,
            liveness,
        })
    }

    /// Notes how an attempt ended. Even an error, if it is the gateway's own, shows it alive.
    pub fn note(&self, error: Option<&Error>) {
        match error {
            Some(Error::Unreachable { .. }) => self.failed.store(true, Relaxed),
            Some(Error::Invalid(_)) => {}
            // The client refuses calls in the same words, and most when nothing is answered.
            Some(error) if is_busy(error) => {}
            _ => {
                let mut liveness = self.liveness();
                liveness.silence.on_answer(Instant::now());
                self.absent.store(false, Relaxed);
            }
        }
    }

    pub fn is_shunned(&self) -> bool {
        self.failed.load(Relaxed) || self.absent.load(Relaxed)
    }

    pub fn answers(&self) -> u64 {
        self.liveness().silence.answers()
    }

    pub fn usual_silence(&self) -> Duration {
        self.liveness().silence.usual()
    }

    /// When its sentry should look again. After `None` the next call starts another sentry.
    pub fn next_check(&self) -> Option<Instant> {
        let Liveness { silence, sentry, .. } = &mut *self.liveness();
        sentry.take_if(|_| silence.suspect_at().is_none());
        silence.suspect_at()
    }

    /// Turns its calls away, unless it has added to this count of `answers`.
    pub fn mark_absent(&self, answers: u64) {
        let mut liveness = self.liveness();
        if liveness.silence.answers() == answers {
            if !self.absent.swap(true, Relaxed) {
                liveness.absent_since = Instant::now();
            }
            self.found_absent.notify_waiters();
        }
    }

    /// Now and then asks a shunned gateway, in the background, whether it is healthy again.
    pub fn consider_pardon(self: &Arc<Self>, http: &Arc<Http>) {
        let asked = &mut self.liveness().asked;
        if asked.elapsed() >= PARDON_PERIOD {
            *asked = Instant::now();
            self.probe(http);
        }
    }

    /// Asks for its health in a task of its own, so that an answer counts even if nobody waits.
    pub fn probe(self: &Arc<Self>, http: &Arc<Http>) -> JoinHandle<Option<()>> {
        let (gateway, http) = (self.clone(), http.clone());
        tokio::spawn(async move {
            let is_healthy =
                timeout(PROBE_TIMEOUT, http.is_healthy(&gateway.endpoint)).await.ok()??;
            gateway.note(None);
            is_healthy.then(|| gateway.failed.store(false, Relaxed))
        })
    }

    /// Probes it now and then, and ends once it has answered nothing for `span`.
    pub async fn until_silent_for(self: &Arc<Self>, span: Duration, http: &Arc<Http>) {
        let mut heard = None;
        while heard.replace(self.answers()) != heard {
            for _ in 0..2 {
                sleep(span / 3).await;
                self.probe(http);
            }
            sleep(span / 3).await;
        }
    }

    fn liveness(&self) -> MutexGuard<'_, Liveness> {
        self.liveness.lock().expect("nothing panics under this lock")
    }
}

pub(crate) struct Gateways {
    /// Never empty.
    pub all: Vec<Arc<Gateway>>,
    /// As far as the client was told, and at least one.
    pub per_site: usize,
}

impl Gateways {
    pub fn new(urls: &[String], per_site: usize) -> Result<Self, Error> {
        if urls.is_empty() {
            return Err(Error::Invalid("a client needs at least one gateway".to_owned()));
        }
        let all =
            urls.iter().enumerate().map(|(index, url)| Gateway::new(index, url).map(Arc::new));
        Ok(Self { all: all.collect::<Result<_, _>>()?, per_site: per_site.max(1) })
    }

    /// Waits beside an attempt, and ends if `gateway` is absent and there is another to turn to.
    pub async fn until_absent(self: &Arc<Self>, gateway: &Arc<Gateway>, http: &Arc<Http>) {
        let _waiting = Waiting::at(gateway, || {
            tokio::spawn(probe_while_silent(gateway.clone(), self.clone(), http.clone()))
        });
        self.until_replaceable(gateway).await;
    }

    /// The same beside an open watch, which leaves sooner by what calls find out than by its own silence.
    pub async fn until_long_absent(&self, gateway: &Gateway) {
        loop {
            self.until_replaceable(gateway).await;
            let due = gateway.liveness().absent_since + WATCH_GRACE;
            if Instant::now() >= due {
                return;
            }
            sleep_until(due).await;
        }
    }

    async fn until_replaceable(&self, gateway: &Gateway) {
        loop {
            let found_absent = gateway.found_absent.notified();
            if gateway.absent.load(Relaxed) && self.all.iter().any(|it| !it.is_shunned()) {
                return;
            }
            found_absent.await;
        }
    }
}

/// Counts a call as waiting for its gateway, which has a sentry as long as any does.
struct Waiting<'a>(&'a Gateway);

impl<'a> Waiting<'a> {
    fn at(gateway: &'a Gateway, start_sentry: impl FnOnce() -> JoinHandle<()>) -> Self {
        let Liveness { silence, sentry, .. } = &mut *gateway.liveness();
        silence.on_sent(Instant::now());
        // A sentry ends with its runtime, which the client may outlive.
        if sentry.as_ref().is_none_or(JoinHandle::is_finished) {
            *sentry = Some(start_sentry());
        }
        Self(gateway)
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.liveness().silence.on_ended();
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
