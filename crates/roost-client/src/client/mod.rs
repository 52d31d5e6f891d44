//! The client: one session with a cluster, through whichever of its gateways answers.

mod builder;
mod entries;
mod follower;
mod keys;
mod list;
mod live;
mod mailbox;
mod object;
mod requests;
mod retry;
mod route_versions;
mod session;
mod status;
mod watch;

use std::borrow::Cow;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use http::Method;
use serde::Deserialize;
use tokio::time::{Instant, sleep_until, timeout_at};

pub use self::builder::Builder;
pub use self::entries::Entries;
use self::keys::Keys;
pub use self::list::{IdPage, ListOptions};
pub use self::live::{Attendance, Listener};
pub use self::object::{Object, Placement};
use self::retry::{Repeat, Retries};
use self::session::Session;
pub use self::status::{StatusReceiver, StatusRef, WatchStatus};
pub use self::watch::Watch;
use crate::call::{Call, Mode, ObjectKey, RawReply};
use crate::gateways::lanes::Lanes;
use crate::gateways::{Gateway, Gateways, upgrade};
use crate::transport::http::Http;
use crate::transport::provenance::Form;
use crate::transport::{ATTEMPT_TIMEOUT, attempt_timeout_of};
use crate::{Error, Protocol};

/// A session with a cluster. Clones are cheap, and share its connections and its session.
#[derive(Clone)]
pub struct Client(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub gateways: Arc<Gateways>,
    pub lanes: Lanes,
    pub http: Arc<Http>,
    pub keys: Keys,
    pub protocol: Protocol,
    pub patience: Duration,
    retry: bool,
    session: Mutex<Session>,
}

impl Client {
    /// Starts a client of the gateways at these URLs, best first.
    pub fn builder(gateways: impl IntoIterator<Item: Into<String>>) -> Builder {
        Builder::new(gateways.into_iter().map(Into::into).collect())
    }

    /// For the `roost` command, whose single attempts are shorter than a slow lookup.
    #[doc(hidden)]
    pub async fn look_up_gateways(&self) {
        for gateway in &self.0.gateways.all {
            if let Ok(url) = gateway.endpoint.url.parse() {
                roost_dns::SERVERS.prepare(&roost_dns::host_and_port(&url)).await;
            }
        }
    }

    pub(crate) fn new(
        gateways: Gateways,
        lanes: Lanes,
        http: Http,
        protocol: Protocol,
        patience: Duration,
        retry: bool,
    ) -> Self {
        let session = Mutex::new(Session::new(Instant::now().into_std()));
        let (keys, gateways, http) = (Keys::new(), Arc::new(gateways), Arc::new(http));
        Self(Arc::new(Shared { gateways, lanes, http, keys, protocol, patience, retry, session }))
    }

    /// Names an object, which need not exist yet.
    pub fn object<'a>(&'a self, class: &'a str, id: &'a str) -> Object<'a> {
        Object::new(self, class, id)
    }

    /// A fresh id whose object will be born in the gateway's site.
    pub async fn mint_id(&self) -> Result<String, Error> {
        #[derive(Deserialize)]
        struct Minted {
            id: String,
        }
        let http = &self.0.http;
        let attempt = |gateway| async move {
            let Gateway { endpoint, .. }: &Gateway = gateway;
            let head = http.head(Method::POST, endpoint, "/v1/ids");
            http.exchange(endpoint, head.finish(None)?, Form::Api).await
        };
        // An id that nobody receives costs nothing.
        let reply = self.retrying(0, Repeat::Harmless, ATTEMPT_TIMEOUT, attempt).await?;
        Ok(serde_json::from_slice::<Minted>(&reply.body).map_err(Error::bad_reply)?.id)
    }

    pub(crate) async fn call(&self, call: &Call<'_>) -> Result<RawReply, Error> {
        let attempt = |gateway| async move {
            let Gateway { allowance, .. }: &Gateway = gateway;
            allowance.take((call.class, call.method))?;
            let reply = self.call_at(gateway, call).await;
            allowance.settle((call.class, call.method), reply.as_ref().err());
            reply
        };
        let lane = self.0.lanes.of(call.class, call.id);
        let bytes = call.args.map_or(0, |it| it.get().len());
        let retries = Retries::new(&self.0, lane, Repeat::Harmless).uploading(bytes);
        self.retrying_by(retries, attempt_timeout_of(call), attempt).await
    }

    async fn call_at(&self, gateway: &Gateway, call: &Call<'_>) -> Result<RawReply, Error> {
        let (Gateway { index, endpoint, socket, upgrade, .. }, http) = (gateway, &self.0.http);
        let url = &endpoint.url;
        if matches!(call.mode, Mode::Write { .. }) {
            http.ask_time_before(endpoint, call.args).await?;
        }
        match self.0.protocol {
            Protocol::WebSocket if call.fits_a_frame() => {
                return socket.send(http, endpoint, call).await?.next(url).await;
            }
            Protocol::Auto if call.fits_a_frame() => match socket.send_if_open(call) {
                Some(mut answers) => {
                    return answers.next(url).await.inspect(|_| upgrade.on_answer());
                }
                None => upgrade::consider(&self.0.gateways.all[*index], http),
            },
            _ => {}
        }
        http.exchange(endpoint, http.request_for(endpoint, call)?, Form::Call).await
    }

    /// Makes attempts until one succeeds, an error is final, or the client's patience runs out.
    pub(crate) fn retrying<'a, T, F: Future<Output = Result<T, Error>>>(
        &'a self,
        lane: usize,
        repeat: Repeat,
        attempt_timeout: Duration,
        attempt: impl Fn(&'a Gateway) -> F,
    ) -> impl Future<Output = Result<T, Error>> {
        self.retrying_by(Retries::new(&self.0, lane, repeat), attempt_timeout, attempt)
    }

    async fn retrying_by<'a, T, F: Future<Output = Result<T, Error>>>(
        &'a self,
        mut retries: Retries<'a>,
        attempt_timeout: Duration,
        attempt: impl Fn(&'a Gateway) -> F,
    ) -> Result<T, Error> {
        // The deadline may cut the last attempt short, which must not hide why the others failed.
        let mut timeout_cause = Cow::Borrowed("timed out");
        loop {
            let gateway = retries.gateway();
            let (deadline, limit) = (retries.deadline, Instant::now() + attempt_timeout);
            let is_held = retries.is_held;
            let timed_out = async {
                if is_held {
                    Box::pin(gateway.until_silent_for(ATTEMPT_TIMEOUT, &self.0.http)).await;
                }
                sleep_until(deadline.min(limit)).await;
                let dry = gateway.endpoint.trickle.until_dry_for(ATTEMPT_TIMEOUT);
                let _ = Box::pin(timeout_at(deadline, dry)).await;
            };
            let ended = tokio::select! {
                biased;
                result = attempt(gateway) => {
                    if let Err(Error::Unreachable { cause, .. }) = &result {
                        timeout_cause = format!("timed out, after this failure: {cause}").into();
                    }
                    Some(result)
                }
                () = timed_out => Some(Err(Error::lost(&gateway.endpoint.url, &timeout_cause))),
                () = retries.until_deserting(gateway) => None,
            };
            let result = ended
                .inspect(|result| gateway.note(result.as_ref().err()))
                .unwrap_or_else(|| Err(Error::lost(&gateway.endpoint.url, "it has fallen silent")));
            match result {
                Ok(answer) => return Ok(answer),
                Err(error) => retries.pause_after(error).await?,
            }
        }
    }

    pub(crate) fn session(&self) -> MutexGuard<'_, Session> {
        self.0.session.lock().expect("nothing panics under this lock")
    }

    pub(crate) fn observe(&self, object: ObjectKey, version: u64) {
        self.session().observe(object, version, Instant::now().into_std());
    }

    /// Whether a watch may show this version, which then counts as seen.
    pub(crate) fn show(&self, object: ObjectKey, version: u64) -> bool {
        let mut session = self.session();
        let may_show = session.may_watch_show(object, version);
        if may_show {
            session.observe(object, version, Instant::now().into_std());
        }
        may_show
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_last_attempt_that_is_cut_short_does_not_hide_why_the_first_failed() {
        let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", silent.local_addr().unwrap());
        let client = Client::builder([url]).build().unwrap();
        let has_failed = Cell::new(false);
        let attempt = |_| async {
            if has_failed.replace(true) {
                std::future::pending::<()>().await;
            }
            Err::<(), _>(Error::lost("a gateway", "a bad certificate"))
        };
        let error = client.retrying(0, Repeat::Harmless, retry::MAX_PATIENCE, attempt).await;
        let text = error.unwrap_err().to_string();
        assert!(text.contains("timed out") && text.contains("a bad certificate"), "{text}");
    }
}
