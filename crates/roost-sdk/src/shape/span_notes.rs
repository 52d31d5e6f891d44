//! Reads the notes in which 0.4.0 kept a lifespan that a rollback had cut short beside nodes of 0.3.0.
//!
//! Each note is a retired path that names no member.

use super::ShapeRecord;

/// No field of a tenant's has such a name.
const SEPARATOR: &str = ".~span ";

impl ShapeRecord {
    pub fn span_notes(&self) -> impl Iterator<Item = (&str, &str)> {
        self.retired.iter().filter_map(|path| path.split_once(SEPARATOR))
    }
}
