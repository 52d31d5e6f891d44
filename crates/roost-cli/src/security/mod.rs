//! Who may call the cluster, and who may be part of it.

pub mod certificates;
pub mod keys;
pub mod tenants;
pub mod token;
mod withdrawal;
