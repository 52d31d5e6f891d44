//! The words that a table's keys may be. They are stored as any text is, so the layout does not show them.

use std::collections::BTreeSet;
use std::fmt;

/// One part of a key that is text.
pub enum KeyText {
    Any,
    OneOf(BTreeSet<String>),
}

impl fmt::Display for KeyText {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Any => write!(f, "a table with any text in its keys"),
            Self::OneOf(words) => {
                write!(f, "a table with one of {} in its keys", serde_json::json!(words))
            }
        }
    }
}
