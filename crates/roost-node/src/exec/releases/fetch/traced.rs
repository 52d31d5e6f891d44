//! Passes the trace of an effect or a route on to the server that it calls.

use anyhow::Result;
use bytes::Bytes;
use http::{Request, Response};

use crate::hub::methods::Fault;
use crate::hub::spans::{HANDLERS_TRACE, Span, SpanKind};

/// It must be called in the handler's step. A `traceparent` of the app's own stays. The span has no path
/// or query, which may hold a secret.
pub fn begin(request: &mut Request<Bytes>) -> Option<Span> {
    let trace = HANDLERS_TRACE.try_with(|it| it.as_deref().copied()).ok()??;
    let span = Span::under(Some(&trace));
    let header = span.as_ref().map_or(trace, Span::id).header()?.to_string();
    request.headers_mut().entry("traceparent").or_insert(header.parse().expect("it is ASCII"));
    let method = request.method().as_str();
    let span = span?.named(&format!("fetch {method}")).of_kind(SpanKind::Client);
    let host = request.uri().host().unwrap_or_default();
    Some(span.with("http.request.method", method).with("server.address", host))
}

pub fn end(span: Span, answer: &Result<Response<Bytes>>) {
    match answer.as_ref().map(Response::status) {
        Ok(status) => {
            let fault = (status.as_u16() >= 400).then(|| (Fault::Error, status.as_str()));
            span.with_status(status.as_u16()).end(fault);
        }
        Err(_) => span.end(Some((Fault::Error, "no_answer"))),
    }
}
