//! Lets a walk through many small spaces read the store in long strides.
//!
//! A scan of the store seeks in each of its runs, which costs as much as reading a hundred rows.

use bytes::Bytes;
use parking_lot::Mutex;
use roost_api::runtime::{Direction, KeyRange, Rows, Stride};
use roost_types::rows::Span;

use crate::store::{self, Paging, StoreView};

const ROWS_AHEAD: usize = 2048;

/// The rows of `store` that lie within `span`.
pub(super) struct ReadAhead {
    store: StoreView,
    span: Span,
    /// The last stride, and the key from which it was read.
    ahead: Mutex<Option<(Bytes, Stride)>>,
}

impl ReadAhead {
    pub fn new(store: StoreView, span: Span) -> Self {
        Self { store, span, ahead: Mutex::default() }
    }
}

impl Rows for ReadAhead {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        self.store.get(key)
    }

    fn scan(&self, range: KeyRange<'_>, direction: Direction, limit: usize) -> Vec<(Bytes, Bytes)> {
        if direction == Direction::Descending {
            return self.store.scan(range, direction, limit);
        }
        store::scan(self, Span::of(range), direction, Paging::Strides(limit)).take(limit).collect()
    }

    fn stride(&self, range: KeyRange<'_>, limit: usize) -> Stride {
        let (wanted, mut ahead) = (Span::of(range), self.ahead.lock());
        ahead.take_if(|(from, stride)| {
            wanted.start < *from || stride.more_after.as_ref().is_some_and(|it| wanted.start > *it)
        });
        let (_, Stride { rows, more_after }) = ahead.get_or_insert_with(|| {
            let rest = Span { start: wanted.start.clone(), end: self.span.end.clone() };
            (wanted.start.clone(), self.store.stride(rest.bounds(), ROWS_AHEAD))
        });
        let rows = &rows[rows.partition_point(|(key, _)| *key < wanted.start)..];
        let rows = rows.iter().take_while(|(key, _)| wanted.contains(key)).take(limit);
        let stride = Stride::of(rows.cloned().collect(), limit);
        let read_ends = || more_after.clone().filter(|last| wanted.contains(last));
        Stride { more_after: stride.more_after.or_else(read_ends), ..stride }
    }
}
