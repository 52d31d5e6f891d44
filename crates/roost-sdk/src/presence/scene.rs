//! What a user's join met, so that their later tokens can be judged though newcomers are now refused.

use bytes::Bytes;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Timestamp;
use crate::runtime::RowValue;
use crate::state::Draft;

/// Each attendee's row holds this much of other rows at most.
const MAX_BYTES: usize = 1 << 10;
/// Each doubles the rehearsals that a refusal costs.
const MAX_MIXED_ROWS: usize = 4;

#[derive(Serialize, Deserialize, JsonSchema)]
pub(super) struct Scene {
    time: u64,
    /// Rows have other types under another.
    schema: u32,
    /// Those that the method read by their keys, as many as fit.
    rows: Vec<(Vec<u8>, Option<String>)>,
}

impl Scene {
    pub fn new(time: Timestamp, schema: u32, read: Vec<(Bytes, Option<Bytes>)>) -> Self {
        let (mut rows, mut room) = (Vec::<(Vec<u8>, _)>::new(), MAX_BYTES);
        for (key, row) in read {
            let bytes = key.len() + row.as_ref().map_or(0, Bytes::len);
            if bytes <= room && rows.iter().all(|(known, _)| *known != key) {
                room -= bytes;
                rows.push((key.into(), row.map(|it| String::from_utf8_lossy(&it).into_owned())));
            }
        }
        Self { time: time.0, schema, rows }
    }

    pub fn is_of(&self, schema: u32) -> bool {
        self.schema == schema
    }

    /// The scenes between this and the present, in which some rows or the time have moved on.
    pub fn mixed_with(&self, draft: &Draft, now: Timestamp) -> impl Iterator<Item = Self> {
        let has_changed = |(key, row): &&(Vec<u8>, Option<String>)| {
            draft.stored(key).as_deref() != row.as_ref().map(String::as_bytes)
        };
        let changed = Vec::from_iter(self.rows.iter().filter(has_changed).take(MAX_MIXED_ROWS));
        // The lowest bit stands for the time, and each other for one of those rows.
        (1..2_u32 << changed.len()).map(move |moved_on| {
            let stays = |row: &&_| {
                changed.iter().position(|it| it == row).is_none_or(|nth| moved_on & 2 << nth == 0)
            };
            let time = if moved_on & 1 == 0 { self.time } else { now.0 };
            Self {
                time,
                schema: self.schema,
                rows: self.rows.iter().filter(stays).cloned().collect(),
            }
        })
    }

    /// Only within a rehearsal. Gives the time of the join.
    pub fn put_back(&self, draft: &Draft) -> Timestamp {
        for (key, row) in &self.rows {
            draft.set_row(key, row.as_ref().map(|it| RowValue::Lent(it.as_bytes())));
        }
        Timestamp(self.time)
    }
}
