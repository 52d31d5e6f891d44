//! When an object was last written, which is what its expiry counts from.
//!
//! The header's time is the object's clock, which much else moves too. A row holds the time of the
//! write once the two differ, and the writer's span if the nodes had not agreed on it. It names the
//! version that it is about, so a write by a build that does not keep the row makes it void. The
//! clock then stands in, which is never too early, and the span is unknown.
//!
//! The row's tail says since when writes have been turned away, if any has been.

use std::time::Duration;

use roost_api::runtime::Rows;
use roost_types::ids::Version;
use roost_types::time::Timestamp;

use super::header::Header;
use super::layout::{LAST_WRITE_ROW, decode_with_tail};

pub type LastWriteRow = (Version, Timestamp, Option<Duration>);

type RowAndTail = (LastWriteRow, Option<Timestamp>);

#[derive(Clone, Copy, Default)]
pub struct LastWrite {
    /// In the object's time.
    pub at: Timestamp,
    /// The writer's `expire_after`, if it is on record.
    pub span: Option<Duration>,
    /// When the owner first turned a later write away, in the object's time.
    pub refused_since: Option<Timestamp>,
    stored: Option<RowAndTail>,
}

impl LastWrite {
    pub fn of(header: &Header, space: &impl Rows) -> Self {
        let stored = space.get(LAST_WRITE_ROW).map(|it| decode_with_tail(&it));
        let (at, span, refused_since) = stored_write(stored, header);
        Self { at, span, refused_since, stored }
    }

    /// `Some` if `header` would be saved with a wrong time or span otherwise. The caller must write it.
    pub fn row_to_save(&mut self, header: &Header) -> Option<&RowAndTail> {
        if stored_write(self.stored, header) == (self.at, self.span, self.refused_since) {
            return None;
        }
        Some(self.stored.insert(((header.version, self.at, self.span), self.refused_since)))
    }
}

fn stored_write(
    row: Option<RowAndTail>,
    header: &Header,
) -> (Timestamp, Option<Duration>, Option<Timestamp>) {
    let row = row.filter(|&((version, ..), _)| version == header.version);
    row.map_or((header.time, None, None), |((_, at, span), refused)| (at, span, refused))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_by_a_build_that_does_not_keep_the_row_makes_it_void() {
        let span = Some(Duration::from_secs(3));
        let row = Some(((Version(4), Timestamp(10), span), None));
        let header = |version| Header { version, time: Timestamp(99), ..Header::default() };
        assert_eq!(stored_write(row, &header(Version(4))), (Timestamp(10), span, None));
        assert_eq!(stored_write(row, &header(Version(5))), (Timestamp(99), None, None));
        assert_eq!(stored_write(None, &header(Version(4))), (Timestamp(99), None, None));
    }
}
