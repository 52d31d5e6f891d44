//! Counts the turn of a timer, a message or a callback, and gives any recorded turn its span. A call is
//! counted by its gateway.

use roost_core::time::Instant;
use roost_core::turn::Handler;
use roost_sdk::failed::Kind as TaskKind;
use roost_sdk::runtime::{Classes, Completion, Ending, Failure};

use crate::clock;
use crate::exec::Exec;
use crate::hub::methods::{Fault, Kind, Series};
use crate::hub::spans::Span;

pub struct Observed {
    series: Option<Series>,
    span: Option<Span>,
    started: Instant,
}

impl Observed {
    /// `None` for most calls.
    #[inline]
    pub fn begin(node: &Exec, handler: &Handler) -> Option<Self> {
        (handler.task().is_some() || handler.trace().is_some()).then(|| Self::of(node, handler))
    }

    #[cold]
    fn of(node: &Exec, handler: &Handler) -> Self {
        let (class, method) = (handler.object().class(), &*handler.call().method);
        let is_declared = || {
            let classes = handler.release().map_or(node.app() as &dyn Classes, |it| &*it.classes);
            classes.class(class).is_some_and(|it| it.method(method).is_some())
        };
        let series = handler.task().map(|_| Series::of(Kind::Task, class, method, is_declared));
        let span = handler.spans().and_then(|(parent, own)| Span::between(parent, own));
        let cause = match handler.task() {
            None => "turn",
            Some(TaskKind::Message) => "message",
            Some(TaskKind::Timer) => "timer",
            Some(_) => "callback",
        };
        let span =
            span.map(|it| it.named(&format!("{cause} {class}.{method}")).about(handler.object()));
        Self { series, span, started: clock::instant() }
    }

    #[cold]
    pub fn end(self, result: &Result<Completion, Failure>) {
        let failure = match result {
            Ok(Completion { ending: Ending::Refusal(refusal), .. }) => Some(&**refusal),
            result => result.as_ref().err(),
        };
        let fault = failure.map(fault_of);
        self.series.inspect(|it| it.count(clock::instant() - self.started, fault.map(|it| it.0)));
        self.span.into_iter().for_each(|span| span.end(fault));
    }
}

/// With its code.
fn fault_of(failure: &Failure) -> (Fault, &str) {
    match failure {
        Failure::Refused { code, .. } => (Fault::Refusal, code),
        Failure::BadArguments(_) => (Fault::Refusal, "bad_arguments"),
        Failure::Forbidden(_) => (Fault::Refusal, "forbidden"),
        Failure::NoSuchMethod => (Fault::Error, "no_such_method"),
        Failure::TooLarge(_) => (Fault::Error, "too_large"),
        Failure::Panicked(_) => (Fault::Error, "handler_failed"),
    }
}
