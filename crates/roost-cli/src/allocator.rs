//! The memory allocator.
//!
//! A node that sleeps between requests pays mostly for cache misses, so it wants the block that it
//! freed last. jemalloc hands that one out, where mimalloc works its way through a whole page.

use anyhow::{Result, anyhow};
use roost_node::StackChecked;
use tikv_jemalloc_ctl::{background_thread, max_background_threads};
use tikv_jemallocator::Jemalloc;

#[global_allocator]
static ALLOCATOR: StackChecked<Jemalloc> = StackChecked(Jemalloc);

/// Leaves it to one thread to give unused memory back to the kernel. That can take milliseconds,
/// which no request should wait for, and it must also happen when nothing else does.
pub fn purge_in_background() -> Result<()> {
    let started = max_background_threads::write(1).and_then(|()| background_thread::write(true));
    started.map_err(|why| anyhow!("cannot start the allocator's thread: {why}"))
}
