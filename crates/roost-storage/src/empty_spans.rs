//! Spans in which a scan through a layer found nothing.
//!
//! Without them, taking the head of a queue would step again over every row that was taken from it
//! since the last checkpoint. Rows that were removed before it are the store's to jump.

use std::ops::Bound::{self, Included, Unbounded};

use bytes::Bytes;
use parking_lot::Mutex;
use roost_api::runtime::Direction;
use roost_types::rows::Span;

use super::cow_map::CowMap;

#[derive(Default)]
pub(super) struct EmptySpans(Mutex<NotedSpans>);

#[derive(Clone, Default)]
struct NotedSpans {
    /// The end of each by its start. An empty value is past every key. No two overlap or touch.
    ends: CowMap,
    /// Each removed row that a scan has stepped over pays for one split that keeps both parts. So puts
    /// cannot make more spans than there were such steps, and a part that is dropped pays for the next.
    paid_splits: usize,
}

impl Clone for EmptySpans {
    fn clone(&self) -> Self {
        Self(Mutex::new(self.0.lock().clone()))
    }
}

impl EmptySpans {
    pub fn contains(&self, key: &[u8]) -> bool {
        self.0.lock().around(key).is_some()
    }

    /// Drops the empty stretch, if one is known, at the end of `span` where a scan begins.
    pub fn skip(&self, span: Span, direction: Direction) -> Span {
        let leading = match direction {
            Direction::Ascending => self.0.lock().around(&span.start),
            Direction::Descending => self.0.lock().last(span.bounds().1, |own_end| {
                span.end.as_deref().is_some_and(|end| end <= own_end)
            }),
        };
        let Some(empty) = leading else { return span };
        span.without(&empty).next().unwrap_or_else(|| span.below(&span.start))
    }

    /// A scan has stepped over so many `removed` rows in it. It joins those that it touches.
    pub fn note(&self, mut empty: Span, removed: usize) {
        let mut spans = self.0.lock();
        while let Some(old) =
            spans.last(empty.end.as_deref().map_or(Unbounded, Included), |end| *empty.start <= *end)
        {
            spans.ends.remove(&old.start);
            empty = old.joined(&empty).expect("they touch");
        }
        spans.insert(&empty);
        spans.paid_splits += removed;
    }

    /// A row has been put at `key`.
    #[inline]
    pub fn split(&mut self, key: &[u8]) {
        let spans = self.0.get_mut();
        let Some(empty) = spans.around(key) else { return };
        spans.ends.remove(&empty.start);
        let parts = [empty.below(&Bytes::copy_from_slice(key)), empty.above(key)];
        let room = if spans.paid_splits > 0 { 2 } else { 1 };
        spans.paid_splits = spans.paid_splits.saturating_sub(1);
        parts.iter().filter(|part| !part.is_empty()).take(room).for_each(|it| spans.insert(it));
    }
}

impl NotedSpans {
    #[inline]
    fn around(&self, key: &[u8]) -> Option<Span> {
        if self.ends.is_empty() { None } else { self.last(Included(key), |end| key < end) }
    }

    /// The last span that starts within the bound, if its end `is_far_enough`.
    fn last(&self, bound: Bound<&[u8]>, is_far_enough: impl FnOnce(&[u8]) -> bool) -> Option<Span> {
        let row = self.ends.range((Unbounded, bound), Direction::Descending).next()?;
        let end = row.value().filter(|end| !end.is_empty());
        let span = || Span { start: row.owned_key(), end: end.map(Bytes::copy_from_slice) };
        end.is_none_or(is_far_enough).then(span)
    }

    fn insert(&mut self, span: &Span) {
        assert!(!span.is_empty(), "an empty end would read as no end");
        self.ends.insert(&span.start, span.end.as_deref().unwrap_or_default());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn filling_a_queue_that_was_emptied_does_not_leave_a_span_for_each_row() {
        let mut spans = EmptySpans::default();
        spans.note(Span::default(), 5);
        (0..1000_u32).for_each(|number| spans.split(&number.to_be_bytes()));
        assert_eq!(spans.0.lock().ends.len(), 6);
    }
}
