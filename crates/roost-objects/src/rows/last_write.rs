//! When an object was last written, which is what its expiry counts from.
//!
//! The header's time is the object's clock, which much else moves too. A row holds the time of the
//! write once the two differ, and the writer's span if the nodes had not agreed on it. It names the
//! version that it is about, so a write by a build that does not keep the row makes it void. The
//! clock then stands in, which is never too early, and the span is unknown.
//!
//! The row's tail says since when writes have been turned away, if any has been, and how much of the
//! time since the write does not count.

use std::time::Duration;

use roost_api::runtime::Rows;
use roost_types::ids::Version;
use roost_types::time::Timestamp;

use super::header::Header;
use super::layout::{LAST_WRITE_ROW, decode_with_tail};

pub type LastWriteRow = (Version, Timestamp, Option<Duration>);

type LastWriteTail = (Option<Timestamp>, Duration);
type RowAndTail = (LastWriteRow, LastWriteTail);

#[derive(Clone, Copy, Default)]
pub struct LastWrite {
    /// In the object's time.
    pub at: Timestamp,
    /// The writer's `expire_after`, if it is on record.
    pub span: Option<Duration>,
    /// When the owner first turned a later write away, in the object's time.
    pub refused_since: Option<Timestamp>,
    /// The outages since. They are kept apart from `at`, which also says whose span the object has.
    pub uncounted: Duration,
    stored: Option<RowAndTail>,
}

impl LastWrite {
    pub fn of(header: &Header, space: &impl Rows) -> Self {
        let stored = space.get(LAST_WRITE_ROW).map(|it| decode_with_tail(&it));
        let (at, span, (refused_since, uncounted)) = stored_write(stored, header);
        Self { at, span, refused_since, uncounted, stored }
    }

    /// Where its span begins.
    pub fn counts_from(&self) -> Timestamp {
        self.at + self.uncounted
    }

    pub fn renew(&mut self, at: Timestamp) {
        (self.at, self.uncounted) = (at, Duration::ZERO);
    }

    /// `Some` if `header` would be saved with a wrong time or span otherwise. The caller must write it.
    pub fn row_to_save(&mut self, header: &Header) -> Option<&RowAndTail> {
        let tail = (self.refused_since, self.uncounted);
        if stored_write(self.stored, header) == (self.at, self.span, tail) {
            return None;
        }
        Some(self.stored.insert(((header.version, self.at, self.span), tail)))
    }
}

fn stored_write(
    row: Option<RowAndTail>,
    header: &Header,
) -> (Timestamp, Option<Duration>, LastWriteTail) {
    let row = row.filter(|&((version, ..), _)| version == header.version);
    row.map_or((header.time, None, LastWriteTail::default()), |((_, at, span), tail)| {
        (at, span, tail)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_by_a_build_that_does_not_keep_the_row_makes_it_void() {
        let (span, tail) = (Some(Duration::from_secs(3)), LastWriteTail::default());
        let row = Some(((Version(4), Timestamp(10), span), tail));
        let header = |version| Header { version, time: Timestamp(99), ..Header::default() };
        assert_eq!(stored_write(row, &header(Version(4))), (Timestamp(10), span, tail));
        assert_eq!(stored_write(row, &header(Version(5))), (Timestamp(99), None, tail));
        assert_eq!(stored_write(None, &header(Version(4))), (Timestamp(99), None, tail));
    }
}
