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
    /// A flattened option's struct requires no member.
    ReadsNoneAsSome,
}

impl Hazard {
    pub fn objection_at(self, path: &str) -> String {
        match self {
            Self::RoundsNumbers => format!(
                "`{path}` is stored as `Json`, and a `Value` would round its long numbers: keep \
                 `Json`, or run `roost retire {path}` first"
            ),
            Self::TakesFromCatchAll => format!(
                "`{path}` no longer denies unknown members, so it would take the values of a later \
                 variant and drop theirs: keep `deny_unknown_fields`, or run `roost retire {path}` first"
            ),
            Self::ReadsNoneAsSome => format!(
                "`{path}` has a flattened `Option` whose struct requires no member, so `None` would \
                 be read as `Some`: flatten the struct itself, or give it a required member"
            ),
        }
    }
}
