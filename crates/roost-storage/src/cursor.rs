//! Runs of rows in the order of a scan, and how one is laid over another.

use bytes::Bytes;
use roost_api::runtime::Direction;
use roost_types::rows::Span;
use smallvec::smallvec_inline;

pub(super) type Cursor<'a> = Box<dyn Iterator<Item = (Bytes, Bytes)> + 'a>;

/// The parts of `span` that lie under none of the prefixes, which come in order.
pub(super) fn uncleared<'a>(
    span: Span,
    prefixes: impl Iterator<Item = &'a [u8]>,
    direction: Direction,
) -> impl Iterator<Item = Span> {
    let mut parts = smallvec_inline![span];
    for prefix in prefixes {
        // Each can only cut the last part.
        let Some(last) = parts.pop() else { break };
        parts.extend(last.without(&Span::of_prefix(&Bytes::copy_from_slice(prefix))));
    }
    directed(parts.into_iter(), direction)
}

pub(super) fn directed<I: DoubleEndedIterator>(
    mut items: I,
    direction: Direction,
) -> impl Iterator<Item = I::Item> {
    std::iter::from_fn(move || match direction {
        Direction::Ascending => items.next(),
        Direction::Descending => items.next_back(),
    })
}

/// Merges two runs of rows that both go in `direction`. Where both have a key, `top` wins.
pub(super) fn overlay<V: Into<Option<Bytes>>>(
    top: impl Iterator<Item = (Bytes, Option<Bytes>)>,
    bottom: impl Iterator<Item = (Bytes, V)>,
    direction: Direction,
) -> impl Iterator<Item = (Bytes, Option<Bytes>)> {
    overlay_by(top, bottom.map(|(key, value)| (key, value.into())), direction, |(key, _)| key)
}

/// As [`overlay`], for rows of any type.
pub(super) fn overlay_by<R>(
    top: impl Iterator<Item = R>,
    bottom: impl Iterator<Item = R>,
    direction: Direction,
    key: impl Fn(&R) -> &[u8],
) -> impl Iterator<Item = R> {
    let (mut top, mut bottom) = (top.peekable(), bottom.peekable());
    std::iter::from_fn(move || {
        let comes_first = |row: &R| {
            top.peek().is_none_or(|rival| match direction {
                Direction::Ascending => key(row) < key(rival),
                Direction::Descending => key(row) > key(rival),
            })
        };
        if let Some(row) = bottom.next_if(comes_first) {
            return Some(row);
        }
        let row = top.next()?;
        bottom.next_if(|hidden| key(hidden) == key(&row));
        Some(row)
    })
}
