//! Tells the watches at an older node, whose event streams have no heartbeats, whether it can still
//! be heard.
//!
//! While it has such watches it is asked for a sign of life every few seconds, once for them all.
//! That is weaker than a heartbeat: a proxy may answer in its place, or by a path with no queue.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use http::{Method, StatusCode};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use super::Gateway;
use crate::transport::ATTEMPT_TIMEOUT;
use crate::transport::http::{Http, request};
use crate::transport::proof::{LATE_AFTER, PROVE_EVERY};

/// After a request that failed, which may be the fault of its own connection.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Beat {
    #[default]
    Prompt,
    Late,
    /// The watches should leave.
    Missing,
}

#[derive(Default)]
pub(crate) struct Pulse {
    beats: watch::Sender<Beat>,
    taker: Mutex<Option<JoinHandle<()>>>,
}

impl Pulse {
    fn taker(&self) -> MutexGuard<'_, Option<JoinHandle<()>>> {
        self.taker.lock().expect("nothing panics under this lock")
    }
}

/// The gateway's pulse is taken for as long as any such receiver lasts.
pub(crate) fn follow(gateway: &Arc<Gateway>, http: &Arc<Http>) -> watch::Receiver<Beat> {
    let mut taker = gateway.pulse.taker();
    let mut beats = gateway.pulse.beats.subscribe();
    // The task ends with its runtime, which the client may outlive.
    if taker.as_ref().is_none_or(JoinHandle::is_finished) {
        // The last beat is of watches that ended, perhaps long ago.
        gateway.pulse.beats.send_replace(Beat::Prompt);
        beats.mark_unchanged();
        *taker = Some(tokio::spawn(take_while_followed(gateway.clone(), http.clone())));
    }
    beats
}

async fn take_while_followed(gateway: Arc<Gateway>, http: Arc<Http>) {
    let pulse = &gateway.pulse;
    loop {
        tokio::select! {
            () = take_once(&gateway, &http) => {}
            () = pulse.beats.closed() => {}
        }
        let mut taker = pulse.taker();
        if pulse.beats.is_closed() {
            *taker = None;
            return;
        }
    }
}

async fn take_once(gateway: &Gateway, http: &Http) {
    let Gateway { endpoint, pulse: Pulse { beats, .. }, .. } = gateway;
    // Only a prompt answer ends a stall, so a late one is followed up at once.
    if *beats.borrow() != Beat::Late {
        sleep(PROVE_EVERY).await;
    }
    let asked_at = Instant::now();
    let answered = async {
        while !is_answered(gateway, http).await {
            sleep(ASK_AGAIN_AFTER).await;
        }
        if asked_at.elapsed() < LATE_AFTER { Beat::Prompt } else { Beat::Late }
    };
    let missing = async {
        sleep(LATE_AFTER).await;
        beats.send_replace(Beat::Late);
        sleep(ATTEMPT_TIMEOUT - LATE_AFTER).await;
        endpoint.trickle.until_dry_for(ATTEMPT_TIMEOUT).await;
    };
    let beat = tokio::select! { biased; beat = answered => beat, () = missing => Beat::Missing };
    beats.send_if_modified(|last| std::mem::replace(last, beat) != beat);
}

/// An unhealthy node will do, since it says for itself which of its watches are stalled.
async fn is_answered(gateway: &Gateway, http: &Http) -> bool {
    match status_of("/healthz", gateway, http).await {
        Some(StatusCode::OK | StatusCode::SERVICE_UNAVAILABLE) => true,
        // That was a proxy, which must at least pass the API. This path comes second because a
        // node counts its 404 among the failed requests.
        // A proxy that has lost the node answers it with a 5xx.
        Some(_) => status_of("/v1/", gateway, http).await.is_some_and(|it| !it.is_server_error()),
        None => false,
    }
}

async fn status_of(path: &str, gateway: &Gateway, http: &Http) -> Option<StatusCode> {
    let endpoint = &gateway.endpoint;
    let probe = request(http.head(Method::HEAD, endpoint, path), None).ok()?;
    // On the watches' own connection, it also shows if that alone is dead or backed up.
    Some(http.send_among_watches(endpoint, probe).await.ok()?.status)
}
