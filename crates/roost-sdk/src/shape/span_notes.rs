//! Keeps, for a class, word of a lifespan that a rollback has cut short while nodes may run 0.3.0.
//!
//! That release drops any member of the configuration that it does not know. But it keeps and exports any
//! retired path, and does nothing with one that names no member. So each note is such a path.

use super::ShapeRecord;

/// No field of a tenant's has such a name.
const SEPARATOR: &str = ".~span ";

impl ShapeRecord {
    /// A record whose import adds these notes, each with its class, and does nothing else.
    pub fn of_span_notes<'a>(notes: impl Iterator<Item = (&'a str, String)>) -> Self {
        Self::of_retired(notes.map(|(class, note)| format!("{class}{SEPARATOR}{note}")).collect())
    }

    pub fn span_notes(&self) -> impl Iterator<Item = (&str, &str)> {
        self.retired.iter().filter_map(|path| path.split_once(SEPARATOR))
    }

    /// Whether it is a result of [`Self::of_span_notes`], and not the record of an export.
    pub fn has_only_span_notes(&self) -> bool {
        self.classes.is_empty() && self.span_notes().count() == self.retired.len()
    }
}
