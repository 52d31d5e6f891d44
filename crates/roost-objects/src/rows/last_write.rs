//! When an object was last written, which is what its expiry counts from.
//!
//! The header's time is the object's clock, which much else moves too. A row holds the time of the
//! write once the two differ, and the writer's span if the nodes had not agreed on it. It names the
//! version that it is about, so a write by a build that does not keep the row makes it void. The
//! clock then stands in, which is never too early, and the span is unknown.

use std::time::Duration;

use roost_api::runtime::Rows;
use roost_types::ids::Version;
use roost_types::time::Timestamp;

use super::header::Header;
use super::layout::{LAST_WRITE_ROW, RowsExt};

pub type LastWriteRow = (Version, Timestamp, Option<Duration>);

#[derive(Clone, Copy, Default)]
pub struct LastWrite {
    /// In the object's time.
    pub at: Timestamp,
    /// The writer's `expire_after`, if it is on record.
    pub span: Option<Duration>,
    stored: Option<LastWriteRow>,
}

impl LastWrite {
    pub fn of(header: &Header, space: &impl Rows) -> Self {
        let stored = space.read(LAST_WRITE_ROW);
        let (at, span) = stored_write(stored, header);
        Self { at, span, stored }
    }

    /// `Some` if `header` would be saved with a wrong time or span otherwise. The caller must write it.
    pub fn row_to_save(&mut self, header: &Header) -> Option<&LastWriteRow> {
        if stored_write(self.stored, header) == (self.at, self.span) {
            return None;
        }
        Some(self.stored.insert((header.version, self.at, self.span)))
    }
}

fn stored_write(row: Option<LastWriteRow>, header: &Header) -> (Timestamp, Option<Duration>) {
    let row = row.filter(|&(version, ..)| version == header.version);
    row.map_or((header.time, None), |(_, at, span)| (at, span))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_by_a_build_that_does_not_keep_the_row_makes_it_void() {
        let span = Some(Duration::from_secs(3));
        let row = Some((Version(4), Timestamp(10), span));
        let header = |version| Header { version, time: Timestamp(99), ..Header::default() };
        assert_eq!(stored_write(row, &header(Version(4))), (Timestamp(10), span));
        assert_eq!(stored_write(row, &header(Version(5))), (Timestamp(99), None));
        assert_eq!(stored_write(None, &header(Version(4))), (Timestamp(99), None));
    }
}
