//! Chooses the requests to record, and queues their OpenTelemetry spans for `control::span_export`.
//!
//! A request that is not chosen only reads what threads share. However many callers ask to be recorded,
//! a node begins only so many traces a second, and a span that finds the queue full is dropped.
//! No span has arguments, results, keys, tokens or an error's detail, which may quote any of those.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, UNIX_EPOCH};

use opentelemetry_proto::tonic::common::v1::any_value::Value;
use opentelemetry_proto::tonic::common::v1::{AnyValue, KeyValue};
pub use opentelemetry_proto::tonic::trace::v1::span::SpanKind;
use opentelemetry_proto::tonic::trace::v1::status::StatusCode;
use opentelemetry_proto::tonic::trace::v1::{self as otlp, Status};
use parking_lot::Mutex;
use roost_core::ids::ObjectKey;
use roost_core::time::Instant;
use roost_core::trace::{Recorded, TraceId, TraceParent};
use tracing::Instrument;

use super::methods::Fault;
use crate::clock;

/// A hundred traces a second, and as many at once.
const TRACE_COST: Duration = Duration::from_millis(10);
const BURST: Duration = Duration::from_secs(1);
const MAX_QUEUED: usize = 4096;
const MAX_TEXT_BYTES: usize = 256;

// A process has one node.
static IS_ON: AtomicBool = AtomicBool::new(false);
/// Of 2³² requests.
static DRAWN: AtomicU64 = AtomicU64::new(0);
/// Apart, so that callers cannot crowd out the node's own sample.
static ASKED_PACE: Pace = Pace(AtomicU64::new(0));
static DRAWN_PACE: Pace = Pace(AtomicU64::new(0));
static QUEUE: Mutex<VecDeque<otlp::Span>> = Mutex::new(VecDeque::new());
pub static SENT: AtomicU64 = AtomicU64::new(0);
pub static DROPPED: AtomicU64 = AtomicU64::new(0);

tokio::task_local! {
    /// Set during each step of an effect or a route.
    pub static HANDLERS_TRACE: Option<Box<TraceId>>;
}

/// `None` records nothing, and 0 only what callers ask for.
pub fn sample(one_in: Option<u32>) {
    IS_ON.store(one_in.is_some(), Relaxed);
    DRAWN.store(one_in.and_then(|it| (1_u64 << 32).checked_div(it.into())).unwrap_or(0), Relaxed);
}

/// The oldest that wait.
pub fn take(most: usize) -> Vec<otlp::Span> {
    let mut queue = QUEUE.lock();
    let count = most.min(queue.len());
    queue.drain(..count).collect()
}

/// Gives an effect's or a route's trace to its lines in the log, and to its `fetch`.
pub fn within<F: Future>(trace: Option<TraceId>, handler: F) -> impl Future<Output = F::Output> {
    let handler = handler.instrument(trace.map_or_else(tracing::Span::none, |it| it.span()));
    HANDLERS_TRACE.scope(trace.map(Box::new), handler)
}

/// When the traces so far will have been paid for. Unlike a locked bucket, it refuses by a read alone.
#[repr(align(128))]
struct Pace(AtomicU64);

impl Pace {
    fn admits(&self, now: Instant) -> bool {
        let spend =
            |paid| Some(Instant(paid).max(now) + TRACE_COST).filter(|&it| it <= now + BURST);
        self.0.fetch_update(Relaxed, Relaxed, |paid| spend(paid).map(|it| it.0)).is_ok()
    }
}

/// It is queued as it is dropped, so that its children have a parent even if its client has left.
pub struct Span(Box<OpenSpan>);

struct OpenSpan {
    own: Recorded,
    started: Instant,
    is_ended: bool,
    data: otlp::Span,
}

impl Span {
    /// For a request as it comes from a client, if that is to be recorded.
    #[inline]
    pub fn of_request(trace: Option<&TraceId>) -> Option<Self> {
        let drawn = DRAWN.load(Relaxed);
        let is_drawn = drawn != 0 && u64::from(fastrand::u32(..)) < drawn;
        if is_drawn || trace.is_some() { Self::if_chosen(trace, is_drawn) } else { None }
    }

    /// A caller's own choice holds, whichever it is.
    #[cold]
    fn if_chosen(trace: Option<&TraceId>, is_drawn: bool) -> Option<Self> {
        IS_ON.load(Relaxed).then_some(())?;
        let asked = trace.and_then(TraceId::header);
        let (is_wanted, pace) =
            asked.map_or((is_drawn, &DRAWN_PACE), |it| (it.is_sampled(), &ASKED_PACE));
        (is_wanted && pace.admits(clock::instant())).then_some(())?;
        let root = || TraceParent::root(roost_process::random::random());
        let parent = Recorded::of_caller(asked.unwrap_or_else(root));
        let span =
            Self::between(parent, parent.child(fastrand::u64(..)))?.of_kind(SpanKind::Server);
        // The logs of what follows will have the trace's id in its place.
        Some(match trace.filter(|_| asked.is_none()) {
            Some(id) => span.with("roost.request_id", id.as_str()),
            None => span,
        })
    }

    /// For a part of a request's work, if that request is recorded.
    #[inline]
    pub fn under(trace: Option<&TraceId>) -> Option<Self> {
        let parent = trace?.recorded()?;
        Self::between(parent, parent.child(fastrand::u64(..)))
    }

    #[cold]
    pub fn between(parent: Recorded, own: Recorded) -> Option<Self> {
        IS_ON.load(Relaxed).then_some(())?;
        let parent = Some(parent.header.span).filter(|&span| span != 0);
        let data = otlp::Span {
            trace_id: own.header.trace.to_be_bytes().into(),
            span_id: own.header.span.to_be_bytes().into(),
            parent_span_id: parent.map(|it| it.to_be_bytes().into()).unwrap_or_default(),
            kind: SpanKind::Internal.into(),
            start_time_unix_nano: UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64,
            ..otlp::Span::default()
        };
        Some(Self(OpenSpan { own, started: clock::instant(), is_ended: false, data }.into()))
    }

    /// For its children.
    pub fn id(&self) -> TraceId {
        self.0.own.into()
    }

    pub fn named(mut self, name: &str) -> Self {
        self.0.data.name = shortened(name);
        self
    }

    pub fn of_kind(mut self, kind: SpanKind) -> Self {
        self.0.data.kind = kind.into();
        self
    }

    pub fn with(mut self, key: &str, text: &str) -> Self {
        self.0.data.attributes.push(text_attribute(key, text));
        self
    }

    pub fn with_number(mut self, key: &str, number: i64) -> Self {
        self.0.data.attributes.push(attribute(key, Value::IntValue(number)));
        self
    }

    pub fn with_status(self, status: u16) -> Self {
        self.with_number("http.response.status_code", status.into())
    }

    pub fn about(self, object: &ObjectKey) -> Self {
        let (class, id) = object.class_and_id();
        self.with("roost.tenant", object.tenant()).with("roost.object", &format!("{class}/{id}"))
    }

    /// Adds a child whose length another node has measured. It begins so long `after` this span.
    pub fn add_part(&self, name: &str, after: Duration, took: Duration) {
        let Some(mut part) = Self::under(Some(&self.id())) else { return };
        let start = self.0.data.start_time_unix_nano + after.as_nanos() as u64;
        part.0.data.start_time_unix_nano = start;
        part.0.data.end_time_unix_nano = start.saturating_add(took.as_nanos() as u64);
        part.named(name).end(None);
    }

    /// A fault comes with its code.
    pub fn end(mut self, fault: Option<(Fault, &str)>) {
        self.0.is_ended = true;
        fault.into_iter().for_each(|(fault, code)| self.note(fault, code));
    }

    fn note(&mut self, fault: Fault, code: &str) {
        let data = &mut self.0.data;
        let key = if fault == Fault::Error { "error.type" } else { "roost.refusal" };
        data.attributes.push(text_attribute(key, code));
        let status = Status { code: StatusCode::Error.into(), ..Status::default() };
        data.status = (fault == Fault::Error).then_some(status);
    }
}

impl Drop for Span {
    #[cold]
    fn drop(&mut self) {
        if !self.0.is_ended {
            self.note(Fault::Error, "abandoned");
        }
        let mut data = std::mem::take(&mut self.0.data);
        if data.end_time_unix_nano == 0 {
            let took = clock::instant() - self.0.started;
            data.end_time_unix_nano = data.start_time_unix_nano + took.as_nanos() as u64;
        }
        let mut queue = QUEUE.lock();
        match queue.len() < MAX_QUEUED {
            true => queue.push_back(data),
            false => _ = DROPPED.fetch_add(1, Relaxed),
        }
    }
}

pub fn text_attribute(key: &str, text: &str) -> KeyValue {
    attribute(key, Value::StringValue(shortened(text)))
}

fn attribute(key: &str, value: Value) -> KeyValue {
    KeyValue {
        key: key.into(),
        value: Some(AnyValue { value: Some(value) }),
        ..KeyValue::default()
    }
}

fn shortened(text: &str) -> String {
    text[..text.floor_char_boundary(MAX_TEXT_BYTES)].into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_sampled_requests_begins_a_hundred_traces_a_second() {
        let pace = Pace(AtomicU64::new(0));
        let admitted = |ms| {
            (0..10_000).filter(|_| pace.admits(Instant(0) + Duration::from_millis(ms))).count()
        };
        assert_eq!([0, 500, 60_000].map(admitted), [100, 50, 100]);
    }
}
