//! Refuses a flood of calls with one answer, and without building their heads.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::FutureExt;
use http_body_util::{Either, Full};
use roost_http2::Malformed;

use super::request_head::RequestHead;
use crate::Handle;
use crate::client::Place;
use crate::client::admission::RetryAfter;
use crate::http::glimpse::Glimpse;
use crate::http::routes;
use crate::http::upload::Upload;

/// A larger head is built as usual, which enforces the limits.
const MAX_KEPT_BYTES: usize = 4 << 10;
const MAX_KEPT_FIELDS: usize = 64;
const MAX_KEPT_REFUSALS: usize = 16;

pub type Refusal = Arc<http::Response<Full<Bytes>>>;

#[derive(Default)]
pub struct Flood {
    /// Of the head that is arriving.
    glimpse: Glimpse,
    /// Its names and values, end to end, and their lengths.
    fields: Vec<u8>,
    lengths: Vec<(usize, usize)>,
    refusals: Vec<(Glimpse, RetryAfter, Refusal)>,
}

impl Flood {
    /// Each tells the time, so it is good for one pass of its connection.
    pub fn forget_refusals(&mut self) {
        self.refusals.clear();
    }

    pub fn begin_head(&mut self) {
        self.glimpse.clear();
        self.fields.clear();
        self.lengths.clear();
    }

    /// Returns false if the head is too large to be kept.
    pub fn keep(&mut self, name: &[u8], value: &[u8]) -> bool {
        let fits = self.fields.len() + name.len() + value.len() <= MAX_KEPT_BYTES
            && self.lengths.len() < MAX_KEPT_FIELDS;
        if fits {
            self.glimpse.add(name, value);
            self.fields.extend_from_slice(name);
            self.fields.extend_from_slice(value);
            self.lengths.push((name.len(), value.len()));
        }
        fits
    }

    pub fn hand_over(&self, head: &mut RequestHead) -> Result<(), Malformed> {
        let mut rest = &self.fields[..];
        let mut next = |bytes| rest.split_off(..bytes).expect("each length is of a kept part");
        self.lengths.iter().try_for_each(|&(name, value)| head.add(next(name), next(value)))
    }

    /// The answer to the head that has just ended, if that is turned away.
    pub fn refusal(&mut self, node: &Handle, place: &Place) -> Option<Refusal> {
        let wait = self.glimpse.turn_away(node, place)?;
        let known = self.refusals.iter().rfind(|it| it.1 == wait && it.0 == self.glimpse);
        if let Some((.., refusal)) = known {
            node.shared().metrics.count_response(refusal.status().as_u16());
            return Some(Arc::clone(refusal));
        }
        let mut head = RequestHead::default();
        let head = self.hand_over(&mut head).and_then(|()| head.finish()).ok()?;
        let answer = routes::respond(
            node.clone(),
            place.clone(),
            head,
            Upload::over_http2(None),
            Some(wait),
        );
        let (head, Either::Left(body)) = answer.now_or_never()?.into_parts() else { return None };
        let refusal = Arc::new(http::Response::from_parts(head, body));
        if self.refusals.len() == MAX_KEPT_REFUSALS {
            self.forget_refusals();
        }
        self.refusals.push((self.glimpse.clone(), wait, Arc::clone(&refusal)));
        Some(refusal)
    }
}
