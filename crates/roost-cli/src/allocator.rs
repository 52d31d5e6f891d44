//! The memory allocator.
//!
//! A node that sleeps between requests pays mostly for cache misses, so it wants the block that it
//! freed last. jemalloc hands that one out, where mimalloc works its way through a whole page.

use anyhow::{Result, anyhow};
use roost_node::StackChecked;
use tikv_jemalloc_ctl::{background_thread, max_background_threads, raw};
use tikv_jemallocator::Jemalloc;

#[global_allocator]
static ALLOCATOR: StackChecked<Jemalloc> = StackChecked(Jemalloc);

/// Freed memory goes back to the kernel over this long. It is longer than the time between two
/// checkpoints, so each generation of rows reuses the last one's pages. See journal/quiet-checkpoints.md.
const KEEP_FREED_MS: isize = 60_000;

/// Leaves it to one thread to give unused memory back to the kernel. That can take milliseconds,
/// which no request should wait for, and it must also happen when nothing else does.
///
/// To be called before any other thread has allocated, while there is only the first arena.
pub fn purge_in_background() -> Result<()> {
    let start = || {
        for option in [c"arenas.dirty_decay_ms", c"arena.0.dirty_decay_ms"] {
            // SAFETY: both options take an `ssize_t`.
            #[expect(unsafe_code, reason = "the crate has no typed form of these options")]
            unsafe {
                raw::write(option.to_bytes_with_nul(), KEEP_FREED_MS)?;
            }
        }
        max_background_threads::write(1)?;
        background_thread::write(true)
    };
    start().map_err(|why| anyhow!("cannot start the allocator's thread: {why}"))
}
