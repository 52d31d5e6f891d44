//! One WebSocket that carries many calls and watches.
//!
//! Nothing is read while the client is not taking what was written, and a watch is asked for its
//! next update only when that can be sent. Answers that wait count against their caller.
//! So a slow client costs a bounded amount of memory.

use std::borrow::Cow;
use std::future::poll_fn;
use std::ops::ControlFlow;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::poll_immediate;
use futures_util::{FutureExt, SinkExt, StreamExt};
use http::Method;
use hyper_util::rt::TokioIo;
use roost_core::ids::{ObjectKey, Version};
use roost_core::request::{self, Rank};
use roost_core::time::Timestamp;
use roost_core::trace::TraceId;
use roost_sdk::runtime::Call;
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::sync::watch;
use tokio::time::Interval;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::handshake::server::create_response_with_body;
use tokio_tungstenite::tungstenite::protocol::frame::Frame;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{Data, OpCode};
use tokio_tungstenite::tungstenite::protocol::{Role, WebSocketConfig};

use super::call::{self, Ended};
use super::closing::{self, Ending, Socket};
use super::half_close::HalfClose;
use super::inlet::Inlet;
use super::routes::Exchange;
use super::seldom::{Doze, Seldom};
use super::socket_calls::Calls;
use super::socket_frames::{FRAGMENT_BYTES, WatchFrame, error_frame};
use super::socket_meter::Meter;
use super::socket_watches::SocketWatches;
use super::upload::MAX_BODY_BYTES;
use super::watching::{self, VISITOR_SILENT_FOR, Watching};
use super::{access, events, objects, stamps, visitors};
use crate::clock;
use crate::front::Front;
use crate::front::client::token::Grant;
use crate::front::client::{Account, Place};
use crate::hub::client_threads::this_thread;
use crate::reply::{Problem, Response, parse, write_success};

/// How many frames are handled between two writes, at most.
const FRAMES_PER_WRITE: usize = 128;

pub fn open(exchange: &mut Exchange) -> Result<Response, Problem> {
    let grant = visitors::admit_with_others(exchange)?;
    exchange.require(Method::GET)?;
    let accepted = create_response_with_body(&exchange.head.to_request(()), Bytes::new);
    let accepted = accepted.map_err(|why| Problem::new(400, "not_a_websocket", why))?;
    let upgrade = exchange.head.upgrade.take();
    let upgrade =
        upgrade.ok_or_else(|| Problem::new(400, "not_a_websocket", "it needs HTTP/1.1"))?;
    let (node, place) = (exchange.node.clone(), exchange.place.clone());
    let account = exchange.account();
    // Not in each watch's frame, since an earlier release refuses members that it does not know.
    let query = exchange.head.query().unwrap_or_default();
    let takes_differences = query.split('&').any(|it| it == "differences=on");
    let conversation = async move {
        let parts = upgrade.await.ok()?.downcast::<TokioIo<Inlet<HalfClose>>>();
        let parts = parts.expect("that is what hyper was given");
        let mut io = parts.io.into_inner().under(Meter::new(account.open_charge()));
        io.source().give_back(&{ parts.read_buf });
        let mut socket = socket_over(io).await;
        let mut stopping = node.clients.stopping.subscribe();
        let mut keepalives = events::keepalives();
        let mut session = Session {
            calls: Calls::new(node.clients.calls.clone(), place.clone()),
            node,
            grant,
            account,
            place: place.clone(),
            watches: SocketWatches::default(),
            takes_differences,
            unsent: Bytes::new(),
            reading: Doze::default(),
            silent_for: Duration::ZERO,
        };
        loop {
            tokio::select! {
                biased;
                flow = session.run(&mut socket, &mut stopping, &mut keepalives) => flow.continue_value()?,
                () = Seldom::new(place.lost()) => {
                    closing::close_idle(&mut socket);
                    return Some(());
                }
            }
            let mut io = socket.into_inner();
            io.rule.renew();
            (socket, session.reading) = (socket_over(io).await, Doze::default());
        }
    };
    let thread = this_thread().unwrap_or(0);
    exchange.node.client_threads.serve(thread, Box::pin(conversation.map(drop)));
    Ok(accepted.into())
}

async fn socket_over(io: Inlet<Meter>) -> Socket {
    let config = WebSocketConfig::default()
        .read_buffer_size(4 << 10)
        .write_buffer_size(16 << 10)
        .max_frame_size(Some(MAX_BODY_BYTES))
        .max_message_size(Some(MAX_BODY_BYTES));
    WebSocketStream::from_raw_socket(io, Role::Server, Some(config)).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Command<'a> {
    id: u64,
    op: Op,
    #[serde(default, borrow)]
    class: Cow<'a, str>,
    #[serde(default, borrow)]
    object: Cow<'a, str>,
    #[serde(default)]
    method: String,
    #[serde(borrow)]
    args: Option<&'a RawValue>,
    key: Option<String>,
    sequence: Option<u64>,
    stamp: Option<Timestamp>,
    read: Option<String>,
    #[serde(default)]
    min_version: Version,
    after: Option<Version>,
    trace: Option<Box<TraceId>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Op {
    Call,
    Watch,
    Cancel,
    /// A page cannot send a WebSocket's own ping.
    Ping,
}

struct Session {
    node: Front,
    grant: Grant,
    place: Place,
    account: Account,
    calls: Calls,
    watches: SocketWatches,
    takes_differences: bool,
    /// The rest of the message that is being sent. No other message may come between its fragments.
    unsent: Bytes,
    /// The library clears its whole buffer each time that it looks for a message.
    reading: Doze,
    /// Counted in keepalives, so that a pause of this node is not held against the client.
    silent_for: Duration,
}

impl Session {
    /// Continues if the socket must be renewed. All that was written to it has then been flushed.
    async fn run(
        &mut self,
        socket: &mut Socket,
        stopping: &mut watch::Receiver<bool>,
        keepalives: &mut Interval,
    ) -> ControlFlow<()> {
        let mut stops = Seldom::new(stopping.wait_for(|&stopping| stopping).map(drop));
        let ending = loop {
            let first = tokio::select! {
                biased;
                () = &mut stops => Err(Ending::stopping()),
                _ = keepalives.tick() => self.keep_alive(socket, keepalives.period()),
                next = self.next_to_send(socket) => next,
            };
            if let Err(ending) = self.send_batch(socket, first).await {
                break ending;
            }
            if socket.get_ref().rule.is_spent() {
                return ControlFlow::Continue(());
            }
        };
        self.watches = SocketWatches::default();
        // An update may have been refused after it was split.
        self.unsent = Bytes::new();
        // Nothing may follow a client's Close but its echo.
        while matches!(ending, Ending::ByNode(..))
            && let Some(answer) = self.calls.next().await
            && let first = self.begin_answer(answer)
            && self.feed(socket, first).await.is_ok()
            && self.calls.during(socket.flush()).await.is_ok()
        {}
        Box::pin(closing::close(socket, ending)).await;
        ControlFlow::Break(())
    }

    fn keep_alive(&mut self, socket: &Socket, period: Duration) -> Result<Message, Ending> {
        self.silent_for += period;
        if socket.get_ref().rule.is_overdue() {
            Err(Ending::slow_message())
        } else if self.silent_for >= VISITOR_SILENT_FOR && self.watches.has_visit() {
            Err(Ending::silent_visitor())
        } else {
            self.while_authorized(Message::Ping(Bytes::new()))
        }
    }

    /// Sends `next` and whatever else is ready in one write.
    async fn send_batch(
        &mut self,
        socket: &mut Socket,
        mut next: Result<Message, Ending>,
    ) -> Result<(), Ending> {
        for sent in 1.. {
            self.feed(socket, next?).await?;
            // Updates come first here, since to look for a command costs more than one of them.
            let more = match sent < FRAMES_PER_WRITE {
                false => None,
                true => match self.watches.next().now_or_never() {
                    Some(frame) => Some(self.begin_update(frame)),
                    None => poll_immediate(self.next_to_send(socket)).await,
                },
            };
            let Some(more) = more else { break };
            next = more;
        }
        Ok(self.calls.during(socket.flush()).await?)
    }

    /// Writes `first`, and the rest of its message if it is a fragment.
    async fn feed(&mut self, socket: &mut Socket, first: Message) -> Result<(), Ending> {
        self.calls.during(socket.feed(first)).await?;
        while !self.unsent.is_empty() {
            let rest = self.unsent.slice(self.unsent.len().min(FRAGMENT_BYTES)..);
            let mut part = std::mem::replace(&mut self.unsent, rest);
            part.truncate(FRAGMENT_BYTES);
            let next = fragment(part, Data::Continue, self.unsent.is_empty());
            self.calls.during(socket.feed(next)).await?;
        }
        Ok(())
    }

    fn begin_answer(&mut self, mut answer: Bytes) -> Message {
        if answer.len() <= FRAGMENT_BYTES {
            return text(answer);
        }
        self.unsent = answer.split_off(FRAGMENT_BYTES);
        fragment(answer, Data::Text, false)
    }

    /// Takes the client's commands until there is something to send.
    async fn next_to_send(&mut self, socket: &mut Socket) -> Result<Message, Ending> {
        loop {
            tokio::select! {
                biased;
                Some(answer) = self.calls.next() => return Ok(self.begin_answer(answer)),
                message = poll_fn(|cx| self.reading.poll(cx, |cx| socket.poll_next_unpin(cx))),
                    if self.watches.takes_pings() => match message.ok_or(Ending::ByClient)?? {
                    message @ (Message::Text(_) | Message::Binary(_)) => {
                        self.silent_for = Duration::ZERO;
                        socket.get_mut().rule.on_message();
                        if let Err(refusal) = self.on_frame(&message.into_data()) {
                            return Ok(refusal);
                        }
                        if socket.get_ref().rule.is_spent() {
                            // A socket is renewed after a write, and this one says nothing.
                            return Ok(Message::Ping(Bytes::new()));
                        }
                    }
                    Message::Close(_) => return Err(Ending::ByClient),
                    Message::Ping(_) | Message::Pong(_) | Message::Frame(_) => self.silent_for = Duration::ZERO,
                },
                frame = self.watches.next() => return self.begin_update(frame),
            }
        }
    }

    fn begin_update(&mut self, frame: WatchFrame) -> Result<Message, Ending> {
        match frame {
            WatchFrame::Update(update) => self.while_authorized(text(update)),
            WatchFrame::LargeUpdate(first, rest) => {
                self.unsent = rest;
                self.while_authorized(fragment(first, Data::Text, false))
            }
            WatchFrame::Pong(id) => Ok(text(format!("{{\"id\":{id}}}").into())),
            WatchFrame::Failed(id, problem) => Ok(self.error(Some(id), &problem)),
        }
    }

    fn while_authorized(&self, message: Message) -> Result<Message, Ending> {
        self.check_token()?;
        Ok(message)
    }

    fn check_token(&self) -> Result<(), Problem> {
        self.grant.check(&self.node.folder().glance(), clock::wall())
    }

    fn error(&self, id: Option<u64>, problem: &Problem) -> Message {
        self.node.metrics.count_response(problem.status);
        text(error_frame(id, problem))
    }

    fn on_frame(&mut self, frame: &[u8]) -> Result<(), Message> {
        #[derive(Deserialize)]
        struct OnlyId {
            id: u64,
        }

        let command: Command<'_> = parse(frame)
            .map_err(|problem| self.error(parse(frame).ok().map(|OnlyId { id }| id), &problem))?;
        let id = command.id;
        let done = match command.op {
            Op::Call if command.key.is_some() => {
                self.call(command).map_err(Problem::for_keyed_write)
            }
            Op::Call => self.call(command),
            Op::Watch => self.watch(command),
            Op::Cancel => {
                self.watches.cancel(id);
                Ok(())
            }
            Op::Ping => {
                self.watches.ping(id);
                Ok(())
            }
        };
        done.map_err(|problem| self.error(Some(id), &problem))
    }

    /// Makes the checks of an HTTP request, and says whether the method is read-only.
    fn admit(&self, command: &mut Command<'_>) -> Result<(ObjectKey, Call, bool, Rank), Problem> {
        let (node, identity) = (&self.node, &self.grant.identity);
        self.check_token()?;
        access::charge(node, identity)?;
        if identity.caller.is_visitor() {
            let names = (&*command.class, &*command.object, &*command.method);
            visitors::require_public(node, &identity.tenant, names)?;
            // No send of it can have written.
            (command.key, command.sequence) = (None, None);
        }
        access::require_open(node, &identity.tenant)?;
        let object = call::object_key(node, &identity.tenant, &command.class, &command.object)?;
        let (asked, bytes) =
            ((&object, &*command.method), command.args.map_or(0, |it| it.get().len()));
        let rank = match command.op {
            Op::Call => call::ask(node, &self.place, &self.grant, asked, bytes)?,
            _ => Rank::New,
        };
        let args = match command.args {
            Some(args) => self.account.hold(Vec::from(args.get()))?,
            None => objects::NO_ARGUMENTS,
        };
        let call = Call { method: std::mem::take(&mut command.method), args };
        let is_keyed = command.key.is_some() && matches!(command.op, Op::Call);
        let read_only = call::admit(node, &object, &call, self.grant.asker(), is_keyed)?;
        Ok((object, call, read_only, rank))
    }

    fn call(&mut self, mut command: Command<'_>) -> Result<(), Problem> {
        let (object, call, read_only, rank) = self.admit(&mut command)?;
        if command.read.is_some() && !read_only {
            return Err(Problem::not_read_only());
        }
        if !read_only {
            self.account.admit_write()?;
        }
        let snapshot =
            call::wants_snapshot(command.read.as_deref())?.then_some(command.min_version);
        let (identity, is_keyed) = (&self.grant.identity, command.key.is_some());
        let sent = match read_only {
            true => stamps::of_read(command.stamp, is_keyed),
            false => {
                Some(stamps::sent(&self.node, &self.place, identity, command.stamp, is_keyed)?)
            }
        };
        let request = request::Request {
            object,
            operation: call::operation(call, read_only, snapshot),
            caller: self.grant.identity.caller.clone(),
            claims: self.grant.users_claims(),
            key: call::idempotency_key(command.key, command.sequence)?,
            route: None,
            birth_site: None,
            trace: command.trace,
            sent,
            client_stamp: command.stamp,
            rank,
        };
        let sent = call::send(&self.node, Some(&self.place), request)?;
        let (node, account, id) = (self.node.clone(), self.account.clone(), command.id);
        let min_version = if read_only { command.min_version } else { Version(0) };
        self.calls.push(Box::pin(sent.map(move |ended| {
            let frame = answer_frame(&node, id, ended.no_older_than(min_version));
            let (status, frame) = match frame {
                Ok(frame) => (200, frame),
                Err(problem) => (problem.status, error_frame(Some(id), &problem)),
            };
            let held = account.hold_answer(frame, !read_only);
            node.metrics.count_response(held.as_ref().map_or_else(|it| it.status, |_| status));
            held.unwrap_or_else(|problem| error_frame(Some(id), &problem))
        })));
        Ok(())
    }

    fn watch(&mut self, mut command: Command<'_>) -> Result<(), Problem> {
        let (object, call, read_only, _) = self.admit(&mut command)?;
        if !read_only && !watching::is_join(&self.node, &object, &call.method) {
            return Err(Problem::not_read_only());
        }
        let (id, after) = (command.id, watching::floor(command.after, command.min_version));
        let (node, grant, busy) = (self.node.clone(), self.grant.clone(), self.place.busy());
        let place = self.place.clone();
        let takes_differences = self.takes_differences;
        let start = async move {
            let watching = Watching::start(&node, &grant, &place, object, call, after).await?;
            Ok((watching.with_differences(takes_differences), busy))
        };
        self.watches.add(id, command.after.is_some(), start.boxed());
        Ok(())
    }
}

fn text(frame: Bytes) -> Message {
    Message::Text(frame.try_into().expect("JSON is UTF-8"))
}

fn answer_frame(node: &Front, id: u64, ended: Ended) -> Result<Bytes, Problem> {
    let (result, version) = ended.result?;
    let mut frame = Vec::with_capacity(result.len() + 96);
    frame.extend_from_slice(b"{\"id\":");
    frame.extend_from_slice(itoa::Buffer::new().format(id).as_bytes());
    frame.push(b',');
    write_success(&mut frame, &result, version);
    if let Some(owner) = ended.owner {
        frame.extend_from_slice(b",\"owner\":");
        serde_json::to_writer(&mut frame, &node.folder().glance().map.site(owner).name)
            .expect("it is a string");
    }
    // Only a backup needs it, to keep the order of a client that goes on at another gateway.
    if let Some(time) = node.clients.time.is_backed_up().then(|| node.clients.time.told()).flatten()
    {
        frame.extend_from_slice(b",\"time\":");
        frame.extend_from_slice(itoa::Buffer::new().format(time.0).as_bytes());
    }
    node.clients.elsewhere.tell(|urls| {
        frame.extend_from_slice(b",\"elsewhere\":");
        serde_json::to_writer(&mut frame, urls).expect("it is a string");
    });
    frame.push(b'}');
    Ok(frame.into())
}

fn fragment(part: Bytes, kind: Data, is_last: bool) -> Message {
    Message::Frame(Frame::message(part, OpCode::Data(kind), is_last))
}
