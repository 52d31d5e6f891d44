//! What tenant code sees of Roost.

pub mod runtime;
