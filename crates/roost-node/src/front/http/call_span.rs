//! The spans that a gateway records for a call. Its owner records the turn.

use std::time::Duration;

use roost_core::request::{Request, Timing};

use crate::front::client::call_log::Ended;
use crate::hub::spans::Span;

/// If the call is recorded, its trace id then names this span. A route's call is recorded with its route.
#[inline]
pub fn begin(request: &mut Request, is_from_client: bool) -> Option<Span> {
    let trace = request.trace.as_deref();
    let span = if is_from_client { Span::of_request(trace) } else { Span::under(trace) };
    span.map(|span| describe(span, request))
}

#[cold]
fn describe(span: Span, request: &mut Request) -> Span {
    request.trace = Some(span.id().into());
    let method = request.operation.call().map_or("(delete)", |call| &call.method);
    span.named(&format!("call {}.{method}", request.object.class())).about(&request.object)
}

#[cold]
pub fn end(span: Span, ended: &Ended) {
    let Timing { queue, turn, commit, wait } = ended.timing;
    if !commit.is_zero() {
        // Only lengths are known, so the two ways are taken to be equal.
        let way_out = ended.took.saturating_sub(queue + turn + wait + commit) / 2;
        span.add_part("commit", way_out + queue + turn + wait, commit);
    }
    let micros = |span: Duration| span.as_micros() as i64;
    span.with_number("roost.queue_us", micros(queue)).end(ended.fault());
}
