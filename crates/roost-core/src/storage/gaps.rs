//! Spans in which a scan through a layer found nothing.
//!
//! Without them, taking the head of a queue would step again over every row that was taken from it
//! since the last checkpoint.

use std::sync::{Mutex, MutexGuard, PoisonError};

use roost_sdk::runtime::Direction;

use super::compact::Compact;
use super::span::Span;

/// A space has a few queues at most, and each needs one gap.
const MAX_GAPS: usize = 8;

/// Oldest first.
#[derive(Default)]
pub(super) struct Gaps(Mutex<Vec<Span>>);

impl Clone for Gaps {
    fn clone(&self) -> Self {
        Self(Mutex::new(self.spans().clone()))
    }
}

impl Gaps {
    pub fn contains(&self, key: &[u8]) -> bool {
        self.spans().iter().any(|gap| gap.contains(key))
    }

    /// Drops the empty stretch, if one is known, at the end of `span` where a scan begins.
    pub fn skip(&self, mut span: Span, direction: Direction) -> Span {
        for gap in self.spans().iter() {
            let leads = match (direction, &span.end) {
                (Direction::Ascending, _) => gap.contains(&span.start),
                (Direction::Descending, None) => gap.end.is_none(),
                (Direction::Descending, Some(end)) => gap.end.as_ref().is_none_or(|own| end <= own),
            };
            if leads {
                let Some(rest) = span.without(gap).next() else {
                    return span.below(&span.start);
                };
                span = rest;
            }
        }
        span
    }

    /// Joins it to those that it touches, so that reading in strides does not crowd others out.
    pub fn note(&self, mut gap: Span) {
        let mut gaps = self.spans();
        gaps.retain(|old| old.joined(&gap).map(|joined| gap = joined).is_none());
        let surplus = (gaps.len() + 1).saturating_sub(MAX_GAPS);
        gaps.drain(..surplus);
        gaps.push(gap);
    }

    /// A row has been put at `key`.
    pub fn split(&mut self, key: &Compact) {
        let gaps = self.0.get_mut().unwrap_or_else(PoisonError::into_inner);
        while let Some(position) = gaps.iter().position(|gap| gap.contains(key)) {
            let parts = [gaps[position].below(&key.to_bytes()), gaps[position].above(key)];
            let room = if gaps.len() < MAX_GAPS { 2 } else { 1 };
            let parts = parts.into_iter().filter(|part| !part.is_empty()).take(room);
            gaps.splice(position..=position, parts);
        }
    }

    fn spans(&self) -> MutexGuard<'_, Vec<Span>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
