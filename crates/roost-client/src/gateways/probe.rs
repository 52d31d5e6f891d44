//! Finds out that a gateway is frozen or cut off, which closes no connection.
//!
//! One that is silent for longer than usual is asked directly, and then the others, a few at a time:
//! a whole site may have gone. It counts as absent only once another has answered first. So a client
//! that is itself stalled or cut off leaves nothing, and a distant stand-in needs a longer silence.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{Gateway, Gateways};
use crate::transport::http::Http;

/// Each one that is asked may cost a new connection.
const ASKED_AT_ONCE: usize = 4;
const MAX_WAVES: usize = 4;
/// Between rounds of probes for one silence.
const PAUSE: Duration = Duration::from_millis(100);

/// The gateway's sentry, which runs for as long as calls wait for it.
pub(crate) async fn probe_while_silent(
    gateway: Arc<Gateway>,
    gateways: Arc<Gateways>,
    http: Arc<Http>,
) {
    while let Some(suspect_at) = gateway.next_check() {
        if Instant::now() < suspect_at {
            sleep_until(suspect_at).await;
            continue;
        }
        let suspect = Asked::new(&gateway);
        gateway.probe(&http);
        sleep(gateway.usual_silence()).await;
        if suspect.is_silent() {
            call_the_roll(&suspect, &gateways, &http).await;
        }
        if suspect.is_silent() {
            sleep(PAUSE).await;
        }
    }
}

async fn call_the_roll(suspect: &Asked<'_>, gateways: &Gateways, http: &Arc<Http>) {
    // Whole sites, since calls may turn to any node of the one that answers.
    let at_once = ASKED_AT_ONCE.next_multiple_of(gateways.per_site);
    let mut waves: Vec<_> = gateways.all.chunks(at_once).collect();
    waves.sort_by_cached_key(|wave| wave.iter().all(|gateway| gateway.is_shunned()));
    let mut waves = waves.into_iter().take(MAX_WAVES);
    let (mut asked, mut probes) = (Vec::new(), FuturesUnordered::new());
    while suspect.is_silent() {
        if asked.iter().any(Asked::can_stand_in) {
            asked.iter().chain([suspect]).for_each(Asked::mark_absent_if_silent);
            return;
        }
        let wave = waves.next().unwrap_or_default().iter();
        for other in wave.filter(|other| !Arc::ptr_eq(other, suspect.gateway)) {
            asked.push(Asked::new(other));
            probes.push(other.probe(http));
        }
        if probes.is_empty() && waves.len() == 0 {
            return;
        }
        // Probes that fail end at once, and the next wave need not wait for them.
        let _ = timeout(suspect.gateway.usual_silence(), probes.next()).await;
    }
}

/// A gateway, and its count of answers when it was asked.
struct Asked<'a> {
    gateway: &'a Arc<Gateway>,
    answers: u64,
}

impl<'a> Asked<'a> {
    fn new(gateway: &'a Arc<Gateway>) -> Self {
        Self { gateway, answers: gateway.answers() }
    }

    fn is_silent(&self) -> bool {
        self.gateway.answers() == self.answers
    }

    fn can_stand_in(&self) -> bool {
        !self.is_silent() && !self.gateway.is_shunned()
    }

    fn mark_absent_if_silent(&self) {
        self.gateway.mark_absent(self.answers);
    }
}
