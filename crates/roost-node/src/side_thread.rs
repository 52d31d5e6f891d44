//! Runtimes beside the node's own.

use std::future::pending;
use std::thread;

use tokio::runtime::{Builder, Handle};

/// Starts a thread that runs tasks for as long as the process lasts.
pub fn start(name: &str, builder: &mut Builder) -> Handle {
    let runtime = builder.build().expect("the process can open an epoll instance");
    let handle = runtime.handle().clone();
    let thread = thread::Builder::new().name(name.into());
    thread.spawn(move || runtime.block_on(pending::<()>())).expect("a thread can start");
    handle
}
