//! Logs the calls that were slow or failed, at a bounded rate.
//!
//! A call that has a trace id is logged with it, its object and its method. Any other is logged
//! with its class and its method.

use std::io::Write;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use roost_core::ids::{ObjectKey, SiteId, Version};
use roost_core::request::{Request, Timing};
use roost_core::time::Instant;
use roost_core::token_bucket::TokenBucket;
use roost_core::trace::TraceId;

use crate::clock;
use crate::reply::{Headers, Name, Problem};

/// Longer than the way to any object and back.
const SLOW: Duration = Duration::from_millis(500);
/// Ten lines a second, and fifty at once.
const LINE_COST: Duration = Duration::from_millis(100);
const BURST: Duration = Duration::from_secs(5);

pub fn trace_in(headers: &Headers) -> Option<TraceId> {
    headers.get(Name::Traceparent).or_else(|| headers.get(Name::RequestId)).map(TraceId::new)
}

pub struct Ended {
    pub result: Result<(Bytes, Version), Problem>,
    pub owner: Option<SiteId>,
    pub timing: Timing,
    pub took: Duration,
}

impl Ended {
    /// Refuses a read's answer from before `min_version`. Only the owner gives one, so the client
    /// has named a version that the object never had.
    pub fn no_older_than(mut self, min_version: Version) -> Self {
        let version = self.result.as_ref().map_or_else(|it| it.version, |it| Some(it.1));
        if let Some(version) = version.filter(|&version| version < min_version) {
            let detail = format!("the object is only at version {}", version.0);
            self.result = Err(Problem::new(422, "no_such_version", detail));
        }
        self
    }
}

/// What is kept of a call for its line.
pub enum CallName {
    Traced(Box<(TraceId, ObjectKey, Option<String>)>),
    /// The start of `class.method`, padded with zeros. Every call in flight has one, so it is not allocated.
    Plain([u8; 47]),
}

impl CallName {
    pub fn of(request: &Request) -> Self {
        let method = request.operation.call().map(|call| &call.method);
        if let Some(trace) = &request.trace {
            return Self::Traced(Box::new((**trace, request.object.clone(), method.cloned())));
        }
        Self::plain(request.object.class(), method.map_or("", |it| it))
    }

    pub fn plain(class: &str, method: &str) -> Self {
        let mut name = [0; _];
        let mut room = &mut name[..];
        for part in [class, ".", method] {
            _ = room.write(part.as_bytes());
        }
        Self::Plain(name)
    }
}

/// Overload, calls with a trace id and the rest have a rate each, so that none hides another.
#[derive(Default)]
pub struct CallLog([Mutex<Lines>; 3]);

#[derive(Default)]
struct Lines {
    bucket: TokenBucket,
    /// Since the last line.
    omitted: u64,
}

impl CallLog {
    pub fn on_ended(&self, name: &CallName, Ended { result, took, timing, .. }: &Ended) {
        let problem = result.as_ref().err().filter(|it| is_failure(it));
        if problem.is_some() || *took >= SLOW {
            self.write(name, problem, *took, *timing);
        }
    }

    pub fn on_refused(&self, name: &CallName, problem: &Problem) {
        self.write(name, Some(problem), Duration::ZERO, Timing::default());
    }

    fn write(
        &self,
        name: &CallName,
        problem: Option<&Problem>,
        took: Duration,
        Timing { queue, turn, commit, wait }: Timing,
    ) {
        let (traced, plain) = match name {
            CallName::Traced(traced) => (Some(&**traced), &[][..]),
            CallName::Plain(name) => (None, &name[..]),
        };
        let lines = match (problem, traced) {
            (Some(Problem { status: 429, .. }), _) => &self.0[0],
            (_, Some(_)) => &self.0[1],
            (_, None) => &self.0[2],
        };
        let Some(omitted) = lines.lock().take(clock::instant()) else { return };
        let _span = traced.map(|(trace, ..)| trace.span().entered());
        let plain = String::from_utf8_lossy(plain);
        let plain = plain.trim_end_matches('\0');
        let (class, method) = plain.rsplit_once('.').unwrap_or((plain, ""));
        let [class, method] = [class, method].map(|it| Some(it).filter(|it| !it.is_empty()));
        tracing::warn!(
            object = traced.map(|(_, object, _)| tracing::field::debug(object)),
            class,
            method = traced.and_then(|(.., method)| method.as_deref()).or(method),
            code = problem.map(|it| &*it.code),
            outcome = problem.map(|it| it.outcome),
            ?took,
            ?queue,
            ?turn,
            ?commit,
            wait = (!wait.is_zero()).then(|| tracing::field::debug(wait)),
            omitted,
            "a call {}",
            if problem.is_some() { "failed" } else { "was slow" }
        );
    }
}

/// A refusal or a caller's mistake is an answer like any other. To pass a limit is not.
fn is_failure(problem: &Problem) -> bool {
    matches!(problem.status, 413 | 429 | 500..)
}

impl Lines {
    /// If a line may be written: how many were omitted before it.
    fn take(&mut self, now: Instant) -> Option<u64> {
        if self.bucket.spend(now, LINE_COST, BURST) {
            return Some(std::mem::take(&mut self.omitted));
        }
        self.omitted += 1;
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_storm_of_failures_is_a_few_lines_that_count_the_rest() {
        let mut lines = Lines::default();
        assert_eq!((0..10_000).filter_map(|_| lines.take(Instant(0))).count(), 50);
        assert_eq!(lines.take(Instant(0) + LINE_COST), Some(9950));
    }
}
