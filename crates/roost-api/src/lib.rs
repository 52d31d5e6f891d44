//! The contract between apps and whatever hosts them. The core needs nothing else of an app, so it
//! knows nothing of the SDK's types and shapes. Apps reach this through `roost-sdk`.

pub mod claims;
pub mod closing;
pub mod decimal;
pub mod failed;
pub mod fingerprint;
pub mod hidden;
pub mod json_parts;
pub mod json_text;
pub mod limits;
mod row_changes;
pub mod runtime;
pub mod unordered;
