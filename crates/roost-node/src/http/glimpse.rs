//! Turns a call away for overload before its token, its arguments or its object is looked at.
//!
//! A full node's refusals take time from its answers, so they must cost far less. Only what is surely
//! a small call is turned away here. Any other request goes on, and may be refused once it is understood.

use http::request::Parts;

use super::intake::PORTION_BYTES;
use super::objects::CALLS;
use crate::client::admission::RetryAfter;
use crate::client::{Clients, Place};
use crate::{Handle, clock};

/// All that a refusal depends on, so requests with equal glimpses can be given the same one.
#[derive(Clone, Default, PartialEq)]
pub struct Glimpse {
    is_read: bool,
    is_post: bool,
    names_a_method: bool,
    has_key: bool,
    has_length: bool,
    /// It may be a watch, or have a large body.
    needs_a_closer_look: bool,
    /// The fields that decide whether a page may read the answer.
    origin: Vec<u8>,
}

impl Glimpse {
    /// Whether any call of this connection might be turned away now.
    pub fn is_worth_taking(node: &Handle, from: &Place) -> bool {
        from.is_late() || node.shared().clients.admission.here().is_behind()
    }

    pub fn of(head: &Parts) -> Self {
        let mut glimpse = Self::default();
        glimpse.add(b":method", head.method.as_str().as_bytes());
        glimpse.add(b":path", head.uri.path_and_query().map_or("", |it| it.as_str()).as_bytes());
        head.headers.iter().for_each(|(name, value)| glimpse.add(name.as_ref(), value.as_bytes()));
        glimpse
    }

    /// Keeps its memory for the next request.
    pub fn clear(&mut self) {
        self.origin.clear();
        *self = Self { origin: std::mem::take(&mut self.origin), ..Self::default() };
    }

    /// Takes a field as HTTP/2 has it.
    pub fn add(&mut self, name: &[u8], value: &[u8]) {
        let text = || str::from_utf8(value).unwrap_or_default();
        match name {
            b":method" => (self.is_read, self.is_post) = (value == b"GET", value == b"POST"),
            b":path" => {
                let (path, query) = text().split_once('?').unwrap_or_else(|| (text(), ""));
                self.names_a_method = path.strip_prefix(CALLS).is_some_and(|it| it.contains('/'));
                self.has_key |= query.split('&').any(|it| it.starts_with("roost-key="));
            }
            b"idempotency-key" => self.has_key = true,
            b"accept" => {
                let names_events = |part: &[u8]| part.eq_ignore_ascii_case(b"event-stream");
                self.needs_a_closer_look |= value.windows("event-stream".len()).any(names_events);
            }
            b"content-length" => {
                self.needs_a_closer_look |=
                    !text().parse().is_ok_and(|it: usize| it <= PORTION_BYTES);
                self.has_length = true;
            }
            b"origin" | b"host" | b":authority" => {
                [name, value, b"\n"].iter().for_each(|part| self.origin.extend_from_slice(part));
            }
            _ => {}
        }
    }

    fn is_a_small_call(&self) -> bool {
        (self.is_read || self.is_post && self.has_length)
            && self.names_a_method
            && !self.needs_a_closer_look
    }

    /// When to come back, if the request is to be refused. It is then counted as refused.
    pub fn turn_away(&self, node: &Handle, from: &Place) -> Option<RetryAfter> {
        self.is_a_small_call().then_some(())?;
        let (Clients { admission, log, .. }, now) = (&node.shared().clients, clock::instant());
        let wait = admission.here().turn_away(now, from.is_late())?;
        log.omits_refusal(now).then_some(())?;
        node.shared().metrics.calls_refused.add(1);
        Some(wait)
    }
}
