//! Keys for the writes to which the handler of a `PUT` or a `DELETE` gives none.
//!
//! Clients repeat those methods by themselves, under one `Idempotency-Key`. All of a request's writes to
//! one object share a key, with a rising sequence. So a repeat gets a write's first answer only if the
//! request has not written that object since, which might have undone it. Otherwise it is refused.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use roost_core::ids::ObjectKey;
use roost_core::request::IdempotencyKey;
use roost_sdk::Caller;
use roost_sdk::edge::has_random_id;
use tokio::sync::{Mutex as AsyncMutex, OwnedMutexGuard};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

pub struct ImpliedKeys {
    text: String,
    /// The sequence of the last write to each object.
    sequences: Mutex<HashMap<ObjectKey, Arc<AsyncMutex<u64>>>>,
}

impl ImpliedKeys {
    /// `None` unless the request can be told from all others, other visitors' too.
    pub fn of(request: &http::Request<Bytes>, asker: Option<&Caller>) -> Option<Self> {
        let (method, target) = (request.method(), request.uri().path_and_query()?);
        if method.is_safe() || !method.is_idempotent() {
            return None;
        }
        let header = str::from_utf8(request.headers().get("idempotency-key")?.as_bytes()).ok()?;
        let key = IdempotencyKey { text: header.into(), sequence: 0 };
        let key = key.trimmed_name();
        if key.is_empty() || asker.is_none() && !has_random_id(&key) {
            return None;
        }
        let sequence = request.headers().get("idempotency-sequence").map(|it| it.as_bytes());
        let head = format!("{method} {target}\n{key}\n");
        let head = [head.as_bytes(), sequence.unwrap_or_default()].concat();
        let digest = xxh3_128_with_seed(&head, xxh3_64(request.body()));
        Some(Self { text: format!("route-{digest:032x}"), sequences: Mutex::default() })
    }

    /// It has yet to be given its sequence.
    pub fn key(&self) -> IdempotencyKey {
        IdempotencyKey { text: self.text.clone(), sequence: 0 }
    }

    /// The sequence of the object's next write. Keep it until that has ended, since a key takes one at a time.
    pub fn next_sequence(
        &self,
        object: &ObjectKey,
    ) -> impl Future<Output = OwnedMutexGuard<u64>> + use<> {
        let last = Arc::clone(self.sequences.lock().entry(object.clone()).or_default());
        async move {
            let mut sequence = last.lock_owned().await;
            *sequence += 1;
            sequence
        }
    }
}
