//! Ways in which a stored Rust type loses data, and which its facts do not show.
//!
//! A build may have one from the start. It may not gain one, whatever its schema, since a migration need
//! not touch every row. Retiring the place lets the next build do so.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Hazard {
    /// Any JSON is read as a `Value`, and not as `Json`.
    RoundsNumbers,
    /// A struct passes over unknown members, in a variant before an untagged enum's catch-all.
    TakesFromCatchAll,
    /// Only a record of 0.4.0 has this. Such a build now fails [`crate::App::check_types`].
    ReadsNoneAsSome,
}

impl Hazard {
    pub fn objection_at(self, path: &str) -> Option<String> {
        Some(match self {
            Self::RoundsNumbers => format!(
                "`{path}` is stored as `Json`, and a `Value` would round its long numbers: keep \
                 `Json`, or run `roost retire {path}` first"
            ),
            Self::TakesFromCatchAll => format!(
                "`{path}` no longer denies unknown properties, so it would take the values of a later \
                 variant and drop theirs: keep `deny_unknown_fields`, or run `roost retire {path}` first"
            ),
            Self::ReadsNoneAsSome => return None,
        })
    }
}
