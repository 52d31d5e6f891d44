//! Clients' idempotency keys. Each is a row of its object, so it travels, and costs no memory.

use std::cmp::Ordering;
use std::time::Duration;

use bytes::Bytes;
use roost_sdk::runtime::Rows;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::fingerprint::{fingerprint, rounded_fingerprint};
use super::layout::{Edit, KEY, Typed, decode};
use super::object::Object;
use super::tenure::Owner;
use crate::codec;
use crate::request::{Answer, Operation, Problem, Request};
use crate::storage::Patch;
use crate::time::{Timestamp, earliest};

/// Whatever a method says and whatever the wall clocks do, a key is kept at least this long.
pub(super) const MIN_LIFETIME: Duration = Duration::from_secs(15 * 60);

/// Covers the difference between two owners' clocks.
const MARGIN: Duration = Duration::from_secs(60);

const KEYS_PER_STEP: usize = 64;

#[derive(Serialize, Deserialize)]
pub(super) struct KeyRecord {
    /// First, so that a session's next write need decode no more.
    sequence: u64,
    fingerprint: u64,
    expires: Timestamp,
    answer: Answer,
}

/// Where a write's answer is kept.
pub(super) struct KeyRow {
    row: Bytes,
    /// Where release 0.1.0 kept it, if the key came in quotes.
    quoted_row: Option<Bytes>,
    sequence: u64,
}

impl KeyRow {
    /// A key belongs to its caller, so nobody can guess their way to another's answer.
    pub fn of(request: &Request) -> Option<Self> {
        let key = request.key.as_ref()?;
        let row_of = |name: &str| {
            let name = (&request.caller, name);
            let mut row = Vec::with_capacity(KEY.len() + codec::encoded_len(&name));
            row.extend_from_slice(KEY);
            codec::encode_into(&name, &mut row);
            Bytes::from(row)
        };
        let name = key.name();
        let quoted_row = (name != key.text).then(|| row_of(&key.text));
        Some(Self { row: row_of(&name), quoted_row, sequence: key.sequence })
    }
}

fn fingerprint_of(request: &Request) -> u64 {
    match &request.operation {
        Operation::Place(placement) => xxh3_64(&codec::encode(placement)),
        operation => operation.call().map_or(0, fingerprint),
    }
}

/// The answer in a key's record, or `None` if the record is of an earlier write.
fn recall(stored: &[u8], request: &Request, sequence: u64) -> Result<Option<Answer>, Problem> {
    match decode::<u64>(stored).cmp(&sequence) {
        Ordering::Less => Ok(None),
        Ordering::Greater => Err(Problem::KeySuperseded),
        Ordering::Equal => {
            let KeyRecord { fingerprint, answer, .. } = decode(stored);
            let is_repeat = fingerprint == fingerprint_of(request)
                || Some(fingerprint) == request.operation.call().map(rounded_fingerprint);
            is_repeat.then_some(Some(answer)).ok_or(Problem::KeyReused)
        }
    }
}

impl Owner<'_> {
    /// The first answer under this key, or `None` if the write is new.
    pub fn recall_key(
        &self,
        object: &Object,
        request: &Request,
        key: &KeyRow,
    ) -> Result<Option<Answer>, Problem> {
        let has_keys = object.header.sweep_at.is_some();
        for row in key.quoted_row.iter().chain([&key.row]).filter(|_| has_keys) {
            if let Some(stored) = self.log.space(&object.space).get(row)
                && let Some(answer) = recall(&stored, request, key.sequence)?
            {
                return Ok(Some(answer));
            }
        }
        Ok(None)
    }

    pub fn record_key(
        &self,
        object: &mut Object,
        request: &Request,
        key: KeyRow,
        answer: &Answer,
        patch: Patch,
    ) -> Patch {
        let class = self.cx.classes.class(object.key.class());
        let method = class
            .zip(request.operation.call())
            .and_then(|(class, call)| class.method(&call.method));
        let lifetime = method.map_or(MIN_LIFETIME, |method| method.key_lifetime.max(MIN_LIFETIME));
        let expires = object.header.time + lifetime + MARGIN;
        object.header.sweep_at = earliest(object.header.sweep_at, expires);
        if let Some((_, kept)) = &mut object.sweep {
            *kept = earliest(*kept, expires);
        }
        let record = KeyRecord {
            sequence: key.sequence,
            fingerprint: fingerprint_of(request),
            expires,
            answer: answer.clone(),
        };
        patch.with(key.row, &record)
    }

    /// Removes some expired keys. The sweep is over when `object.sweep` is `None` again.
    pub fn sweep_keys(&mut self, object: &mut Object) {
        let now = self.cx.now;
        // A new leader's clock, or one that was just set, may be far ahead of the one that
        // stamped the keys. Only time that this leader has seen pass is sure.
        let unsure = MIN_LIFETIME.saturating_sub(now.instant - self.tenure.clock_steady_since);
        if !unsure.is_zero() {
            (object.sweep, object.header.sweep_at) = (None, Some(now.wall + unsure + MARGIN));
            return;
        }
        let (after, mut kept) =
            object.sweep.take().map_or((None, None), |(after, kept)| (Some(after), kept));
        let rows = self.log.space(&object.space).under(KEY, after.as_deref(), KEYS_PER_STEP);
        let mut patch = Patch::default();
        for (row, value) in &rows {
            match decode::<KeyRecord>(value).expires {
                expires if expires <= now.wall => patch = patch.remove(row.clone()),
                expires => kept = earliest(kept, expires),
            }
        }
        self.write(object, patch);
        match rows.get(KEYS_PER_STEP - 1) {
            Some((last, _)) => object.sweep = Some((last.clone(), kept)),
            // Each sweep reads every key, so they are spaced to read each only a few times.
            None => object.header.sweep_at = kept.map(|kept| kept.max(now.wall + MIN_LIFETIME / 2)),
        }
    }
}
