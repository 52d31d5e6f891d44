//! Copying objects to a file and back, in bounded memory, while the cluster serves.

mod claims;
mod cut;
mod endings;
pub mod export;
mod format;
pub mod import;
mod output;
mod progress;
mod shards;
mod unfinished;

use std::path::Path;

/// How many calls a copy keeps in flight, each for a batch of objects.
const BATCHES_AT_ONCE: usize = 32;

/// Whether the path stands for standard input or output.
fn is_pipe(path: &Path) -> bool {
    path == Path::new("-")
}
