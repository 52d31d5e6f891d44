//! Decides, after each failed attempt of one call, whether, when and where to try again.

use std::future::pending;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use tokio::time::{Instant, sleep};

use super::Shared;
use crate::gateways::Gateway;
use crate::transport::{ATTEMPT_TIMEOUT, is_long_upload, time_to_upload};
use crate::{Error, Outcome, Problem};

/// A retry is only safe while the object remembers its key, which it does for 15 minutes.
pub(crate) const MAX_PATIENCE: Duration = Duration::from_mins(10);
/// A gateway may tell one time, and the owner go by another.
const PROMPT_RESTAMPS: u8 = 3;
const FIRST_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_secs(2);
/// After leaving one silent gateway, a call gives the next at least this long.
const FIRST_STAY: Duration = Duration::from_millis(50);
/// Reading a larger body can keep a healthy gateway from answering probes, and each copy would do
/// that to another. So it gets a whole attempt's time at each.
const HUGE_BYTES: usize = 2 << 20;
/// Beside a long upload a probe may need a new connection, and so lose its race by up to this much. A
/// smaller upload waits less, since a second copy of it costs less.
const UPLOAD_GRACE: Duration = Duration::from_secs(1);

/// Whether a request may be sent again when an earlier copy may have been applied.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Repeat {
    /// It changes nothing, or its object answers every copy as it did the first.
    Harmless,
    /// HTTP allows it, but an edge or admin route may refuse a copy because the first applied.
    Idempotent,
    OnlyIfNotApplied,
    Never,
}

pub(crate) struct Retries<'a> {
    client: &'a Shared,
    lane: usize,
    repeat: Repeat,
    pub deadline: Instant,
    /// By the wall clock, since the other stands still while a machine is suspended.
    began: SystemTime,
    /// By the cluster's time, which runs on while a hypervisor stops both of the others.
    first_stamp: Option<u64>,
    restamps: u8,
    /// How far along the lane's order of gateways the call has come.
    turn: usize,
    failures: usize,
    backoff: Duration,
    min_stay: Duration,
    upload_bytes: usize,
    /// An attempt outlasts the deadline for as long as its gateway is alive.
    pub is_held: bool,
    in_doubt: bool,
    /// A busy gateway has sent it on. Only one may, so that no call goes round.
    was_sent_on: bool,
}

impl<'a> Retries<'a> {
    pub fn new(client: &'a Shared, lane: usize, repeat: Repeat) -> Self {
        Self {
            client,
            lane,
            repeat: if client.retry { repeat } else { Repeat::Never },
            deadline: Instant::now() + client.patience,
            began: SystemTime::now(),
            first_stamp: client.http.time.now(),
            restamps: 0,
            turn: 0,
            failures: 0,
            backoff: FIRST_BACKOFF,
            min_stay: Duration::ZERO,
            upload_bytes: 0,
            is_held: false,
            in_doubt: false,
            was_sent_on: false,
        }
    }

    pub fn uploading(self, bytes: usize) -> Self {
        Self { upload_bytes: bytes, ..self }
    }

    /// For a request that its gateway holds for as long as the work advances.
    pub fn held(self) -> Self {
        Self { is_held: true, ..self }
    }

    /// The gateway for the next attempt: the next that is not shunned, or just the next if all are.
    /// The first attempt passes over one that limps, for a neighbour that it has named.
    pub fn gateway(&mut self) -> &'a Arc<Gateway> {
        let Shared { gateways, lanes, http, .. } = self.client;
        let (lane, count) = (self.lane, gateways.all.len());
        let at = |turn| &gateways.all[lanes.gateway(lane, turn, count)];
        for _ in 0..count {
            if !at(self.turn).is_shunned() {
                break;
            }
            at(self.turn).consider_pardon(http);
            self.turn += 1;
        }
        if self.failures == 0
            && let Some(turn) = at(self.turn).endpoint.elsewhere.choose(|url| self.turn_of(url))
        {
            at(self.turn).consider_pardon(http);
            self.turn = turn;
        }
        at(self.turn)
    }

    /// Ends if the call should leave its attempt because `gateway` is absent. It stays longer each
    /// time, so that it makes few copies, and a long upload that silences every gateway gets through.
    pub async fn until_deserting(&mut self, gateway: &Arc<Gateway>) {
        let Shared { gateways, http, .. } = self.client;
        if !matches!(self.repeat, Repeat::Harmless | Repeat::Idempotent) || gateways.all.len() == 1
        {
            return pending().await;
        }
        let stay = if self.upload_bytes > HUGE_BYTES { ATTEMPT_TIMEOUT } else { self.min_stay };
        if !stay.is_zero() {
            Box::pin(sleep(stay)).await;
        }
        let trickle = &gateway.endpoint.trickle;
        gateways.until_absent(gateway, http).await;
        while is_long_upload(self.upload_bytes) {
            let answers = gateway.answers();
            Box::pin(sleep(UPLOAD_GRACE.min(time_to_upload(self.upload_bytes) / 4))).await;
            if gateway.answers() == answers {
                break;
            }
            gateways.until_absent(gateway, http).await;
        }
        while trickle.is_flowing() {
            trickle.until_paused().await;
            gateways.until_absent(gateway, http).await;
        }
        self.min_stay = FIRST_STAY.max(self.min_stay * 4);
    }

    /// Waits until the next attempt is due, or returns the call's final error.
    pub async fn pause_after(&mut self, error: Error) -> Result<(), Error> {
        self.first_stamp = self.first_stamp.or_else(|| self.client.http.time.now());
        if error.is_stale_stamp()
            && self.restamps < PROMPT_RESTAMPS
            && self.has_time_after(Duration::ZERO)
        {
            self.restamps += 1;
            return Ok(());
        }
        self.failures += 1;
        let was_in_doubt = self.in_doubt;
        self.in_doubt |= error.outcome() == Outcome::Unknown;
        let safe = match self.repeat {
            Repeat::Harmless | Repeat::Idempotent => true,
            Repeat::OnlyIfNotApplied => !self.in_doubt,
            Repeat::Never => false,
        };
        if let Some(pause) = self.choose_next(&error).filter(|it| safe && self.has_time_after(*it))
        {
            if !pause.is_zero() {
                sleep(pause).await;
            }
            // The process may have been stopped meanwhile, for longer than a key lasts.
            if self.has_time_after(Duration::ZERO) {
                return Ok(());
            }
        }
        Err(match self.repeat {
            _ if !was_in_doubt => error,
            Repeat::Harmless => error.among_keyed_attempts(),
            _ => error.after_doubt(),
        })
    }

    fn has_time_after(&self, pause: Duration) -> bool {
        Instant::now() + pause < self.deadline
            && self.began.elapsed().unwrap_or_default() <= MAX_PATIENCE
            && !(self.in_doubt && self.may_key_have_expired())
    }

    fn may_key_have_expired(&self) -> bool {
        let stamps = self.first_stamp.zip(self.client.http.time.now());
        stamps.is_some_and(|(first, now)| {
            Duration::from_millis(now.saturating_sub(first)) > MAX_PATIENCE
        })
    }

    fn choose_next(&mut self, error: &Error) -> Option<Duration> {
        match error {
            Error::Unreachable { .. } => {
                self.turn += 1;
                let untried_gateway = self.failures < self.client.gateways.all.len();
                Some(if untried_gateway { Duration::ZERO } else { self.back_off(None) })
            }
            Error::Problem(problem) if problem.retryable => {
                let neighbour = problem.elsewhere.as_ref().filter(|_| !self.was_sent_on);
                if let Some(turn) = neighbour.and_then(|url| self.turn_of(url)) {
                    (self.turn, self.was_sent_on) = (turn, true);
                    return Some(Duration::ZERO);
                }
                // Another gateway may have a path to the owner, but cannot make it less busy.
                if problem.status != Problem::OVERLOADED {
                    self.turn += 1;
                }
                Some(self.back_off(problem.retry_after))
            }
            _ => None,
        }
    }

    /// Only among the client's own gateways, so that no answer can send a token elsewhere.
    fn turn_of(&self, neighbour: &str) -> Option<usize> {
        let url = neighbour.trim_end_matches('/');
        let Shared { gateways, lanes, .. } = self.client;
        let count = gateways.all.len();
        (self.turn + 1..self.turn + count).find(|&turn| {
            let gateway = &gateways.all[lanes.gateway(self.lane, turn, count)];
            gateway.endpoint.url == url && !gateway.is_shunned()
        })
    }

    /// Jitter keeps callers that were turned away together from coming back together.
    fn back_off(&mut self, asked: Option<Duration>) -> Duration {
        let least = asked.unwrap_or_default().max(self.backoff);
        self.backoff = (self.backoff * 2).min(MAX_BACKOFF);
        least.mul_f64(1.0 + fastrand::f64() / 2.0)
    }
}
