//! Copying objects to a file and back, in bounded memory, while the cluster serves.

mod apps;
pub mod changes;
mod contents;
pub mod continuous;
mod cut;
mod draft;
mod erased_names;
pub mod export;
mod export_past;
mod export_set_aside;
mod format;
pub mod import;
mod occupancy;
mod output;
mod own_state;
mod places;
mod plain;
pub mod progress;
mod put_back;
mod readiness;
pub mod resume;
mod running_releases;
mod shapes;
mod shards;
mod since;
mod spool;
mod surroundings;

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

/// How many calls a copy keeps in flight, each for a batch of objects.
const BATCHES_AT_ONCE: usize = 32;

/// Whether the path stands for standard input or output.
fn is_pipe(path: &Path) -> bool {
    path == Path::new("-")
}

fn open_input(path: &Path) -> io::Result<Box<dyn Read>> {
    Ok(if is_pipe(path) { Box::new(io::stdin()) } else { Box::new(File::open(path)?) })
}
