//! What the listings of all classes share.

/// How many entries a paged read returns unless it is told otherwise.
pub const DEFAULT_PAGE: usize = 10_000;
