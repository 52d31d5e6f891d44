//! The runtimes that have handlers' sockets and timers, and run the tasks that they spawn.
//!
//! Tokio does not say who spawned a task. So each handler has a runtime of its own, and a crash on any
//! of its threads, or on one that they have started, blocks the whole handler.

use std::io;

use roost_process::side_thread;
use tokio::runtime::{Builder, Handle};

use crate::exec::blocks::Work;
use crate::exec::crash;

const BLOCKING_THREADS: usize = 16;

/// Any task of the handler with this name.
struct Spawned(String);

impl Work for Spawned {
    fn handler(&self) -> [&str; 3] {
        [&self.0, "", ""]
    }

    fn tenant(&self) -> &str {
        ""
    }

    fn id(&self) -> &str {
        ""
    }

    fn digest_of_arguments(&self) -> u64 {
        0
    }
}

/// What all runs of one handler share.
#[derive(Clone)]
pub struct Home {
    pub runtime: Handle,
    pub thread_name: String,
}

impl Home {
    /// For several handlers, so it blames none.
    pub fn shared(runtime: Handle) -> Self {
        Self { runtime, thread_name: crash::name_for_threads_of(None) }
    }
}

/// It lasts as long as the process. With no `handler` it is for several, and blames none.
pub fn start_runtime(handler: Option<&str>) -> io::Result<Home> {
    let work = handler.map(|name| &*Box::leak(Box::new(Spawned(name.into()))));
    let take_blame = move || work.into_iter().for_each(|work| crash::from_now_on(work));
    let thread_name = crash::name_for_threads_of(work.map(|it| it as _));
    let mut builder = Builder::new_current_thread();
    // Tokio calls this only on the threads that it starts for blocking work.
    builder.enable_all().max_blocking_threads(BLOCKING_THREADS).on_thread_start(take_blame);
    let runtime = side_thread::start(&thread_name, builder.thread_name(&thread_name))?;
    runtime.spawn(async move { take_blame() });
    Ok(Home { runtime, thread_name })
}
