//! Many calls and watches over one WebSocket. When it breaks, each of them fails with an unknown
//! outcome, and the next attempt opens a new one.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use futures_util::{SinkExt, StreamExt};
use http::header::AUTHORIZATION;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::client::IntoClientRequest;
use tokio_tungstenite::tungstenite::protocol::frame::coding::CloseCode;
use tokio_tungstenite::tungstenite::protocol::{CloseFrame, WebSocketConfig};
use tokio_tungstenite::tungstenite::{self, Message};

use super::KEEP_ALIVE;
use super::cluster_time::{ClusterTime, Correction};
use super::differences::LastBody;
use super::elsewhere::Elsewhere;
use super::head::Head;
use super::http::{Endpoint, Http};
use super::line::{Connection, Line};
use super::metered::Metered;
use super::proof::{LATE_AFTER, PROVE_EVERY, Proofs};
use super::trickle::{Trickle, is_long_upload, time_to_upload};
use crate::call::{Call, Mode, RawReply};
use crate::moment::Moment;
use crate::{Error, Outcome, Problem};

const PATH: &str = "/v1/socket";
const READ_BUFFER_BYTES: usize = 16 << 10;
/// What a node's `Retry-After` says. A frame has no headers.
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// Requests are numbered from 1.
const PING_ID: u64 = 0;

type Stream = WebSocketStream<Metered>;
/// Holds only the latest answer, which merges the updates of a watcher that is slow.
type Latest = Option<Result<RawReply, Error>>;

/// The socket to one gateway, if one is open.
#[derive(Default)]
pub(crate) struct SocketSlot {
    last_id: AtomicU64,
    line: Line<Commands>,
}

/// A handle to the task that runs a socket.
#[derive(Clone)]
pub(crate) struct Commands {
    sender: mpsc::UnboundedSender<Command>,
    time: Arc<ClusterTime>,
}

impl Connection for Commands {
    fn is_usable(&mut self) -> bool {
        !self.sender.is_closed()
    }
}

/// What a socket does after a while with no request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum WhenIdle {
    Stay,
    Close,
}

pub(crate) enum Command {
    Send { id: u64, frame: String, waiter: Waiter },
    Forget { id: u64 },
}

pub(crate) struct Waiter {
    answers: watch::Sender<Latest>,
    /// Only a watch has them.
    proofs: Option<watch::Sender<Moment>>,
    last: LastBody,
}

impl Waiter {
    fn is_watch(&self) -> bool {
        self.proofs.is_some()
    }
}

/// A message that waits for room in the socket.
struct Unsent {
    message: Message,
    /// Where its answers go, if it is a request.
    answers: Option<watch::Sender<Latest>>,
}

impl From<Message> for Unsent {
    fn from(message: Message) -> Self {
        Self { message, answers: None }
    }
}

/// The answers to one request: one for a call, many for a watch. Dropping it cancels the request.
pub(crate) struct Answers {
    id: u64,
    latest: watch::Receiver<Latest>,
    commands: mpsc::UnboundedSender<Command>,
    /// Only a watch has them.
    pub proofs: Option<Proofs>,
}

impl SocketSlot {
    pub async fn send(
        &self,
        http: &Http,
        gateway: &Endpoint,
        call: &Call<'_>,
    ) -> Result<Answers, Error> {
        let commands = self.open(http, gateway, WhenIdle::Stay).await?;
        let closed = || Error::lost(&gateway.url, "the WebSocket closed");
        self.send_on(commands, call).ok_or_else(closed)
    }

    /// After `None`, nothing was sent.
    pub fn send_if_open(&self, call: &Call<'_>) -> Option<Answers> {
        self.send_on(self.line.usable()?, call)
    }

    pub async fn open(
        &self,
        http: &Http,
        gateway: &Endpoint,
        when_idle: WhenIdle,
    ) -> Result<Commands, Error> {
        let open = || async {
            let (sender, inbox) = mpsc::unbounded_channel();
            let (socket, time) = connect(http, gateway).await?;
            time.inspect(|&time| http.time.hear(time));
            tokio::spawn(serve(
                socket,
                (gateway.trickle.clone(), gateway.elsewhere.clone()),
                http.time.clone(),
                inbox,
                when_idle,
            ));
            Ok(Commands { sender, time: http.time.clone() })
        };
        self.line.get(open).await
    }

    fn send_on(&self, commands: Commands, call: &Call<'_>) -> Option<Answers> {
        let id = self.last_id.fetch_add(1, Relaxed) + 1;
        let Commands { sender: commands, time } = commands;
        let frame =
            serde_json::to_string(&RequestFrame::new(id, call, &time)).expect("frames are JSON");
        let (answers, latest) = watch::channel(None);
        let is_watch = matches!(call.mode, Mode::Watch);
        let (prover, proofs) = is_watch.then(|| watch::channel(Moment::now())).unzip();
        let waiter = Waiter { answers, proofs: prover, last: LastBody::default() };
        commands.send(Command::Send { id, frame, waiter }).ok()?;
        Some(Answers { id, latest, commands, proofs })
    }
}

impl Answers {
    pub async fn next(&mut self, gateway: &str) -> Result<RawReply, Error> {
        let closed = |_| Error::lost(gateway, "the WebSocket closed");
        self.latest.changed().await.map_err(closed)?;
        self.latest.borrow_and_update().clone().expect("only answers are sent")
    }

    /// Waits until a watch has begun, and leaves its first answer to be read.
    pub async fn begun(mut self, gateway: &str) -> Result<Self, Error> {
        match self.next(gateway).await {
            Err(error) if error.refusal().is_none() => Err(error),
            _ => {
                self.latest.mark_changed();
                Ok(self)
            }
        }
    }
}

impl Drop for Answers {
    fn drop(&mut self) {
        let still_awaited = self.latest.has_changed().is_ok();
        if still_awaited {
            let _ = self.commands.send(Command::Forget { id: self.id });
        }
    }
}

/// Also gives the time that the node told, if any.
async fn connect(http: &Http, endpoint: &Endpoint) -> Result<(Stream, Option<u64>), Error> {
    let gateway = &endpoint.url;
    let not_sent = |error: &(dyn std::error::Error + 'static)| {
        Error::unreachable(gateway, error, Outcome::NotApplied)
    };
    let transport = Metered::new(http.connect_for_socket(gateway).await?, endpoint.trickle.clone());
    let url = format!("{}{PATH}?differences=on", gateway.replacen("http", "ws", 1));
    let mut request = url.into_client_request().map_err(|error| not_sent(&error))?;
    request.headers_mut().extend(http.authorization.clone().map(|token| (AUTHORIZATION, token)));
    let config = Some(WebSocketConfig::default().read_buffer_size(READ_BUFFER_BYTES));
    match tokio_tungstenite::client_async_with_config(request, transport, config).await {
        Ok((socket, response)) => Ok((socket, Head::of(&response).time)),
        Err(tungstenite::Error::Http(response)) => {
            let (status, body) =
                (response.status(), response.body().as_deref().unwrap_or_default());
            let problem = match Problem::of_node(status, body) {
                // The library gives only what came with the head, in whatever encoding.
                None => http
                    .problem_at(endpoint, PATH)
                    .await
                    .filter(|it| it.status == status && it.code != "not_a_websocket"),
                whole => whole,
            };
            let foreign = || Error::foreign(gateway, status, body).before_sending();
            Err(problem.map_or_else(foreign, Error::from))
        }
        Err(error) => Err(not_sent(&error)),
    }
}

/// Runs until the socket fails or falls silent, or can get no more commands and owes no answer.
async fn serve(
    socket: Stream,
    (trickle, elsewhere): (Arc<Trickle>, Arc<Elsewhere>),
    time: Arc<ClusterTime>,
    mut commands: mpsc::UnboundedReceiver<Command>,
    when_idle: WhenIdle,
) -> Option<()> {
    let is_between_messages = socket.get_ref().is_between_messages.clone();
    is_between_messages.store(true, Relaxed);
    let (mut sink, mut source) = socket.split();
    let (outbox, mut frames) = mpsc::unbounded_channel();
    // Writing is a future of its own so that a full socket cannot stop answers from being read.
    let mut writing = std::pin::pin!(async move {
        let mut batch = Vec::new();
        while frames.recv_many(&mut batch, usize::MAX).await > 0 {
            for Unsent { message, answers } in batch.drain(..) {
                // A gateway that has fallen behind must not be given work that nobody waits for.
                if !answers.is_some_and(|answers| answers.is_closed()) {
                    sink.feed(message).await.ok()?;
                }
            }
            sink.flush().await.ok()?;
        }
        Some(())
    });
    let mut waiters = HashMap::<u64, Waiter>::default();
    let (mut check, mut pings) = (every(KEEP_ALIVE), every(PROVE_EVERY));
    // Of the one ping that is unanswered.
    let mut pinged_at = None::<Moment>;
    // A proxy may answer a WebSocket's own ping.
    let ping = || {
        let frame = format!(r#"{{"id":{PING_ID},"op":"ping"}}"#);
        outbox.send(Message::text(frame).into()).ok().map(|()| Moment::now())
    };
    let (mut heard, mut used, mut takes_commands) = (true, true, true);
    // Until then a ping may be queued behind the frames that were sent.
    let mut uploaded_by = None::<Instant>;
    while takes_commands || !waiters.is_empty() {
        tokio::select! {
            biased;
            command = commands.recv(), if takes_commands => match command {
                None => takes_commands = false,
                Some(Command::Send { id, frame, waiter }) => {
                    used = true;
                    if is_long_upload(frame.len()) {
                        uploaded_by = uploaded_by.max(Some(Instant::now() + time_to_upload(frame.len())));
                    }
                    let answers = Some(waiter.answers.clone());
                    waiters.insert(id, waiter);
                    outbox.send(Unsent { message: Message::text(frame), answers }).ok()?;
                }
                Some(Command::Forget { id }) => {
                    if waiters.remove(&id).is_some_and(|waiter| waiter.is_watch()) {
                        let cancel = format!(r#"{{"id":{id},"op":"cancel"}}"#);
                        outbox.send(Message::text(cancel).into()).ok()?;
                    }
                }
            },
            _ = &mut writing => return None,
            message = source.next() => {
                heard = true;
                is_between_messages.store(true, Relaxed);
                if let Message::Text(text) = message?.ok()?
                    && deliver(&mut waiters, &time, &elsewhere, text.into())? == PING_ID
                    && let Some(at) = pinged_at.take()
                {
                    for proofs in waiters.values().filter_map(|waiter| waiter.proofs.as_ref()) {
                        // A watch that was asked for after the ping knows of a later moment.
                        if proofs.borrow().instant <= at.instant {
                            proofs.send_replace(at);
                        }
                    }
                    // Only a prompt answer ends a stall.
                    if at.age() >= LATE_AFTER {
                        pings.reset_immediately();
                    }
                }
            }
            _ = pings.tick() => {
                if pinged_at.is_none() && waiters.values().any(Waiter::is_watch) {
                    pinged_at = Some(ping()?);
                }
            }
            _ = check.tick() => {
                let is_slow = trickle.came_within(KEEP_ALIVE)
                    || uploaded_by.is_some_and(|at| at.elapsed() < KEEP_ALIVE);
                (std::mem::take(&mut heard) || is_slow).then_some(())?;
                if !std::mem::take(&mut used) && waiters.is_empty() && when_idle == WhenIdle::Close {
                    // Commands that are already queued are still received, and answered.
                    commands.close();
                }
                outbox.send(Message::Ping(Bytes::new()).into()).ok()?;
            }
        }
    }
    let close = CloseFrame { code: CloseCode::Normal, reason: "".into() };
    outbox.send(Message::Close(Some(close)).into()).ok()?;
    drop(outbox);
    tokio::time::timeout(KEEP_ALIVE, writing).await.ok()?
}

fn every(period: Duration) -> Interval {
    let mut ticks = interval_at(Instant::now() + period, period);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    ticks
}

/// Returns the frame's id, or `None` if it is not a node's.
fn deliver(
    waiters: &mut HashMap<u64, Waiter>,
    time: &ClusterTime,
    elsewhere: &Elsewhere,
    body: Bytes,
) -> Option<u64> {
    let AnswerFrame { id, version, time: told, error, edits, elsewhere: named } =
        serde_json::from_slice(&body).ok()?;
    (id == PING_ID || version.is_some() || error.is_some()).then_some(())?;
    told.inspect(|&it| time.hear(it));
    elsewhere.hear(named.as_deref());
    if error.as_ref().is_some_and(|problem| problem.status == Problem::STALE_STAMP)
        && let Ok(StaleFrame { error }) = serde_json::from_slice(&body)
    {
        time.correct(error);
    }
    // An answer that nobody awaits belongs to a request that was cancelled.
    if let Some(waiter) = waiters.get_mut(&id) {
        // Here, since answers are merged from now on.
        let body = match edits {
            Some(IgnoredAny) => waiter.last.on_difference(&body)?,
            None if error.is_none() && waiter.is_watch() => waiter.last.on_whole(body),
            None => body,
        };
        let answer = error.map_or(Ok(RawReply { body, owner: None }), |problem| {
            let wait = problem.retry_after.unwrap_or(RETRY_AFTER);
            let retry_after = (problem.retryable && !waiter.is_watch()).then_some(wait);
            Err(Problem { retry_after, ..problem }.into())
        });
        waiter.answers.send_replace(Some(answer));
        // A watch may go on after an error, so it stays until it is cancelled.
        if !waiter.is_watch() {
            waiters.remove(&id);
        }
    }
    Some(id)
}

#[derive(Deserialize)]
struct AnswerFrame {
    id: u64,
    version: Option<u64>,
    time: Option<u64>,
    error: Option<Problem>,
    edits: Option<IgnoredAny>,
    elsewhere: Option<String>,
}

#[derive(Deserialize)]
struct StaleFrame {
    error: Correction,
}

#[derive(Default, Serialize)]
struct RequestFrame<'a> {
    id: u64,
    op: &'static str,
    class: &'a str,
    object: &'a str,
    method: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    args: Option<&'a RawValue>,
    #[serde(skip_serializing_if = "Option::is_none")]
    key: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    sequence: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    stamp: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    read: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    min_version: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    trace: Option<&'a str>,
}

impl<'a> RequestFrame<'a> {
    fn new(id: u64, call: &Call<'a>, time: &ClusterTime) -> Self {
        let Call { class, id: object, method, args, mode, trace } = *call;
        let frame = Self { id, op: "call", class, object, method, args, trace, ..Self::default() };
        match mode {
            Mode::Write { key, sequence, .. } => {
                Self { key: Some(key), sequence, stamp: Some(time.stamp()), ..frame }
            }
            Mode::Read => Self { read: Some("linearizable"), ..frame },
            Mode::Snapshot { min_version } => Self { read: Some("snapshot"), min_version, ..frame },
            Mode::Watch => Self { op: "watch", ..frame },
        }
    }
}
