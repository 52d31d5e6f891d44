//! Threads and runtimes beside the driver's own.

use std::future::pending;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::{io, process, thread};

use tokio::runtime::{Builder, Handle};

/// The exit code after a panic in the core: `EX_SOFTWARE`.
const PANICKED: i32 = 70;

/// For each runtime's files and exports. They start as needed. Lookups have their own, since they can hang.
pub const BLOCKING_THREADS: usize = 16;

/// Starts a thread that runs tasks for as long as the process lasts.
pub fn start(name: &str, builder: &mut Builder) -> io::Result<Handle> {
    let runtime = builder.build()?;
    let handle = runtime.handle().clone();
    spawn(name, move || runtime.block_on(pending::<()>()))?;
    Ok(handle)
}

pub fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    thread::Builder::new().name(name.into()).spawn(work)?;
    Ok(())
}

/// A core or its links may be in any state after a panic, so the node must not answer or vote again.
pub fn exit_on_panic<T>(work: impl FnOnce() -> T) -> T {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| {
        crate::log_queue::flush();
        process::exit(PANICKED)
    })
}
