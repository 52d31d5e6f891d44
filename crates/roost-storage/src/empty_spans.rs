//! Spans in which a scan through a layer found nothing.
//!
//! Without them, taking the head of a queue would step again over every row that was taken from it
//! since the last checkpoint. Rows that were removed before it are the store's to jump.

use std::sync::{Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use roost_sdk::runtime::Direction;
use roost_types::rows::Span;

/// A space has a few queues at most, and each needs one span.
const MAX_SPANS: usize = 8;

/// Oldest first.
#[derive(Default)]
pub(super) struct EmptySpans(Mutex<Vec<Span>>);

impl Clone for EmptySpans {
    fn clone(&self) -> Self {
        Self(Mutex::new(self.spans().clone()))
    }
}

impl EmptySpans {
    pub fn contains(&self, key: &[u8]) -> bool {
        self.spans().iter().any(|empty| empty.contains(key))
    }

    /// Drops the empty stretch, if one is known, at the end of `span` where a scan begins.
    pub fn skip(&self, mut span: Span, direction: Direction) -> Span {
        for empty in self.spans().iter() {
            let leads = match (direction, &span.end) {
                (Direction::Ascending, _) => empty.contains(&span.start),
                (Direction::Descending, None) => empty.end.is_none(),
                (Direction::Descending, Some(end)) => {
                    empty.end.as_ref().is_none_or(|own| end <= own)
                }
            };
            if leads {
                let Some(rest) = span.without(empty).next() else {
                    return span.below(&span.start);
                };
                span = rest;
            }
        }
        span
    }

    /// Joins it to those that it touches, so that reading in strides does not crowd others out.
    pub fn note(&self, mut empty: Span) {
        let mut spans = self.spans();
        spans.retain(|old| old.joined(&empty).map(|joined| empty = joined).is_none());
        let surplus = (spans.len() + 1).saturating_sub(MAX_SPANS);
        spans.drain(..surplus);
        spans.push(empty);
    }

    /// A row has been put at `key`.
    #[inline]
    pub fn split(&mut self, key: &[u8]) {
        let spans = self.0.get_mut().unwrap_or_else(PoisonError::into_inner);
        while let Some(position) = spans.iter().position(|empty| empty.contains(key)) {
            let parts =
                [spans[position].below(&Bytes::copy_from_slice(key)), spans[position].above(key)];
            let room = if spans.len() < MAX_SPANS { 2 } else { 1 };
            let parts = parts.into_iter().filter(|part| !part.is_empty()).take(room);
            spans.splice(position..=position, parts);
        }
    }

    fn spans(&self) -> MutexGuard<'_, Vec<Span>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
