//! When an object was last written, which is what its expiry counts from.
//!
//! The header's time is the object's clock, which much else moves too. A row holds the time of the
//! write once the two differ. It names the version that it is about, so a write by a build that
//! does not keep the row makes it void. The clock then stands in, and that is never too early.

use roost_sdk::runtime::Rows;
use roost_storage::Patch;
use roost_types::ids::Version;
use roost_types::time::Timestamp;

use super::header::Header;
use super::layout::{LAST_WRITE_ROW, PatchExt, RowsExt};

#[derive(Clone, Copy, Default)]
pub struct LastWrite {
    /// In the object's time.
    pub at: Timestamp,
    stored: Option<(Version, Timestamp)>,
}

impl LastWrite {
    pub fn of(header: &Header, space: &impl Rows) -> Self {
        let stored = space.read(LAST_WRITE_ROW);
        Self { at: stored_time(stored, header), stored }
    }

    /// Adds the row to `patch`, if `header` would be saved with a wrong time otherwise.
    pub fn save(&mut self, header: &Header, patch: Patch) -> Patch {
        if stored_time(self.stored, header) == self.at {
            return patch;
        }
        patch.with(LAST_WRITE_ROW.into(), self.stored.insert((header.version, self.at)))
    }
}

fn stored_time(row: Option<(Version, Timestamp)>, header: &Header) -> Timestamp {
    row.filter(|&(version, _)| version == header.version).map_or(header.time, |(_, at)| at)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_by_a_build_that_does_not_keep_the_row_makes_it_void() {
        let row = Some((Version(4), Timestamp(10)));
        let header = |version| Header { version, time: Timestamp(99), ..Header::default() };
        assert_eq!(stored_time(row, &header(Version(4))), Timestamp(10));
        assert_eq!(stored_time(row, &header(Version(5))), Timestamp(99));
        assert_eq!(stored_time(None, &header(Version(4))), Timestamp(99));
    }
}
