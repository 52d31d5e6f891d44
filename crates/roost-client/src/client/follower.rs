//! The task that keeps one watch's mailbox filled, across broken connections and gateways.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use serde::de::IgnoredAny;
use serde_json::value::RawValue;
use tokio::time::{Instant, sleep, sleep_until};

use super::mailbox::{Answer, Mailbox};
use super::retry::Repeat;
use crate::call::{Call, Mode, ObjectKey, version_of};
use crate::gateways::Gateway;
use crate::transport::attempt_timeout_of;
use crate::transport::events::Events;
use crate::transport::http::Endpoint;
use crate::transport::proof::{self, Proofs};
use crate::transport::socket::Answers;
use crate::{Client, Error, Problem, Protocol};

/// The least time between two connections of one watch, before jitter.
const RECONNECT_GAP: Duration = Duration::from_millis(250);
/// A feed lags writes by less than this, so an answer that is behind is usually soon replaced.
const CATCH_UP_AFTER: Duration = Duration::from_millis(250);
/// A watch that has been behind its session for this long is as stale as a snapshot may be.
pub(super) const STALLED_AFTER: Duration = Duration::from_secs(2);
/// A gateway ends a visit's stream after three times as long.
const RENEW_AFTER: Duration = Duration::from_secs(15);

pub(super) struct Follower {
    pub client: Client,
    /// Class, id and method.
    pub names: [String; 3],
    pub args: Option<Box<RawValue>>,
    pub mailbox: Arc<Mailbox>,
    /// The session may have forgotten a version of the object that a stale feed lacks.
    pub lacks_floor: AtomicBool,
    /// It is a visit or a topic, for which a gap between two feeds is a leave or lost events.
    pub is_live: AtomicBool,
}

enum Feed {
    Events(Box<Events>),
    Socket(Answers),
}

impl Feed {
    async fn next(&mut self, gateway: &Endpoint) -> Answer {
        match self {
            Self::Events(events) => events.next(gateway).await,
            Self::Socket(answers) => answers.next(&gateway.url).await,
        }
    }

    fn proofs(&self) -> Proofs {
        match self {
            Self::Events(events) => events.proofs(),
            Self::Socket(answers) => answers.proofs.clone().expect("it is a watch"),
        }
    }
}

/// Marks the watch as stalled however its task ends.
struct Running<'a>(&'a Mailbox);

impl Drop for Running<'_> {
    fn drop(&mut self) {
        self.0.on_stopped();
    }
}

impl Follower {
    /// Runs until an error that no retry would mend.
    pub async fn run(self: Arc<Self>) -> Error {
        let _running = Running(&self.mailbox);
        tokio::select! {
            biased;
            error = self.follow() => error,
            never = self.keep_up() => match never {},
        }
    }

    async fn follow(&self) -> Error {
        let mut stalled_at = None;
        loop {
            let reconnect_at = Instant::now() + RECONNECT_GAP.mul_f64(1.0 + fastrand::f64());
            match Box::pin(self.connect(stalled_at.take())).await {
                Ok((mut gateway, feed)) => {
                    let error = self.drain_and_renew(&mut gateway, feed).await;
                    self.mailbox.on_feed_lost();
                    if !error.is_passing() {
                        return error;
                    }
                    let status = error.problem().map(|problem| problem.status);
                    stalled_at = (status == Some(Problem::UNAVAILABLE)).then_some(gateway.index);
                }
                Err(error) if error.is_passing() => self.mailbox.on_outage(error),
                Err(error) => return error,
            }
            sleep_until(reconnect_at).await;
        }
    }

    /// A live feed that has not failed is given up only once the next is open, so the visitor never leaves.
    /// A gateway that seems absent may be a balancer, with a frozen node beside this feed's.
    async fn drain_and_renew(&self, gateway: &mut Arc<Gateway>, mut feed: Feed) -> Error {
        loop {
            let needs_renewal = matches!(&feed, Feed::Events(it) if it.needs_renewal());
            let earliest = Instant::now() + RECONNECT_GAP;
            let renewed = async {
                loop {
                    tokio::select! {
                        () = sleep(RENEW_AFTER), if needs_renewal => {}
                        () = self.client.0.gateways.until_long_absent(gateway) => {
                            if !self.is_live.load(Relaxed) {
                                return Err(Error::lost(&gateway.endpoint.url, "it has fallen silent"));
                            }
                            sleep_until(earliest).await;
                        }
                    }
                    match Box::pin(self.connect(None)).await {
                        Ok(next) => return Ok(next),
                        Err(_) => sleep(RECONNECT_GAP).await,
                    }
                }
            };
            (*gateway, feed) = tokio::select! {
                biased;
                error = self.drain(gateway, feed) => return error,
                next = renewed => match next {
                    Ok(next) => next,
                    Err(error) => return error,
                },
            };
        }
    }

    /// Takes all that the feed brings, and returns why it has ended.
    async fn drain(&self, gateway: &Arc<Gateway>, mut feed: Feed) -> Error {
        let url = &gateway.endpoint.url;
        let proofs = feed.proofs();
        let mut last_version = None;
        let answers = async {
            loop {
                let answer = feed.next(&gateway.endpoint).await;
                match version_of(&answer) {
                    Some(version) => {
                        let repeats = last_version.replace(version) == Some(version);
                        self.mailbox.on_fed(version, answer, repeats);
                    }
                    None => {
                        return answer
                            .err()
                            .unwrap_or_else(|| Error::lost(url, "an update is not a node's"));
                    }
                }
            }
        };
        let judging = async {
            proof::judge(proofs, |proof| self.mailbox.set_proof(proof)).await;
            // The feed has ended too, and says why.
            std::future::pending::<Infallible>().await
        };
        let error = tokio::select! {
            biased;
            // First, so that no answer is called current before its lateness is known.
            never = judging => match never {},
            error = answers => error,
        };
        // The next connection would wait for a frozen gateway, or meet a proxy's stream, all over again.
        if !self.mailbox.is_proved() || last_version.is_none() {
            gateway.note(Some(&error));
        }
        error
    }

    /// Passes over the gateway `stalled_at` once, since it would take seconds to say so again.
    async fn connect(&self, stalled_at: Option<usize>) -> Result<(Arc<Gateway>, Feed), Error> {
        self.learn_floor().await?;
        let (shared, call) = (&*self.client.0, &self.call(Mode::Watch));
        let is_passed_over = &AtomicBool::new(false);
        let attempt = |gateway| async move {
            let Gateway { index, endpoint, socket, .. }: &Gateway = gateway;
            let http = &shared.http;
            if stalled_at == Some(*index) && !is_passed_over.swap(true, Relaxed) {
                return Err(Error::stalled());
            }
            let feed = if shared.protocol == Protocol::WebSocket && call.fits_a_frame() {
                Feed::Socket(socket.send(http, endpoint, call).await?.begun(&endpoint.url).await?)
            } else {
                let (asked_at, response) =
                    http.send_among_watches(endpoint, http.request_for(endpoint, call)?).await?;
                Feed::Events(Box::new(Events::of(response, asked_at, http, endpoint).await?))
            };
            Ok((shared.gateways.all[*index].clone(), feed))
        };
        let (lane, limit) = (shared.lanes.of(call.class, call.id), attempt_timeout_of(call));
        self.client.retrying(lane, Repeat::Harmless, limit, attempt).await
    }

    /// A snapshot holds all that the session has forgotten, and puts its version into the session.
    async fn learn_floor(&self) -> Result<(), Error> {
        if self.lacks_floor.load(Relaxed) {
            let [class, id, method] = &self.names;
            match self.client.object(class, id).snapshot::<IgnoredAny>(method, &self.args).await {
                Err(error) if error.problem().is_none_or(|it| it.version.is_none()) => {
                    return Err(error);
                }
                _ => self.lacks_floor.store(false, Relaxed),
            }
        }
        Ok(())
    }

    /// A session that writes without a pause is always ahead of its feed, so this asks the owner.
    async fn keep_up(&self) -> Infallible {
        loop {
            self.mailbox.overtaken().await;
            let Some(since) = self.mailbox.behind_since() else { continue };
            let long_behind = async {
                sleep_until(since + STALLED_AFTER).await;
                self.mailbox.on_long_behind(since);
                std::future::pending().await
            };
            let raced = async {
                tokio::select! { biased; () = long_behind => {}, () = self.catch_up(since) => {} }
            };
            Box::pin(raced).await;
        }
    }

    async fn catch_up(&self, since: Instant) {
        if since.elapsed() < CATCH_UP_AFTER {
            sleep_until(since + CATCH_UP_AFTER).await;
        }
        while self.mailbox.behind_since() == Some(since) {
            let (era, call) = (self.client.session().era(), self.call(Mode::Read));
            let answer = self.client.call(&call).await;
            if let Some(version) = version_of(&answer) {
                let object = ObjectKey::new(call.class, call.id);
                self.client.session().on_owner_read(object, version, era);
                return self.mailbox.on_read(version, answer);
            }
            sleep(CATCH_UP_AFTER).await;
        }
    }

    fn call(&self, mode: Mode<'static>) -> Call<'_> {
        let [class, id, method] = &self.names;
        Call { class, id, method, args: self.args.as_deref(), mode, trace: None }
    }
}
