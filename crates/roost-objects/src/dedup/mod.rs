//! Applies each write once, however often it is sent.
//!
//! A gateway's retries share an attempt id, which the shard remembers for seconds (`attempts`). A
//! client's share an idempotency key, which is a row of the object (`keys`).

mod attempts;
mod keys;
mod log_ages;

pub use self::attempts::Attempts;
pub use self::keys::{
    KeyRecord, KeyRow, answer_key, expire_keys, export_key, file_key, import_key,
    note_ages_of_keys, prefetch_key, recall_key, record_log_age, version_of_exported_key,
};
pub use self::log_ages::LogAges;
