//! Which thread drives the node.
//!
//! Turns run on the driver's thread, outside the runtime and with nothing locked. If one does not
//! return, the watchdog starts a new driver on the same runtime, so a hung handler costs no lease.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;
use std::{io, thread};

use parking_lot::Mutex;
use tokio::runtime::Runtime;
use tokio::task::coop::unconstrained;

use super::{Driver, Pause, run_own_turns};
use crate::exec::turns::Seat;
use crate::front::{Front, watch};

/// How long a stopping node waits for its disk, which may have hung.
const DISK_CLOSES_WITHIN: Duration = Duration::from_secs(2);

struct Engine {
    runtime: Runtime,
    node: Front,
    /// Locked only while it is polled.
    driver: Mutex<Option<Driver>>,
}

/// Drives the node until it stops. The calling thread becomes the watchdog.
pub fn drive(runtime: Runtime, driver: Driver) -> io::Result<()> {
    let node = driver.node.clone();
    let engine = Arc::new(Engine { runtime, node: node.clone(), driver: Mutex::new(Some(driver)) });
    let (turns, driven) = (&node.exec.turns, Arc::clone(&engine));
    turns.start_thread("driver", move |seat| driven.run(seat))?;
    watch::thread::start(&node.exec, Arc::clone(&node.watches))?;
    turns.watch(&node.exec)?;
    let (closed, on_closed) = std::sync::mpsc::channel::<()>();
    thread::Builder::new().spawn(move || drop((engine.driver.lock().take(), closed)))?;
    let _ = on_closed.recv_timeout(DISK_CLOSES_WITHIN);
    Ok(())
}

impl Engine {
    fn run(&self, seat: Seat) {
        let (exec, mut backlog) = (&self.node.exec, None);
        let has_reader = self.node.client_threads.count() == 0;
        loop {
            let batches = poll_fn(|cx| match self.driver.lock().as_mut().map(|it| it.poll(cx)) {
                Some(Poll::Pending) if has_reader => {
                    exec.local_reads.poll(exec, 0, cx).map(|()| Pause::Reads)
                }
                polled => polled.unwrap_or(Poll::Ready(Pause::Stop)),
            });
            let keeps_seat = match self.runtime.block_on(unconstrained(batches)) {
                Pause::Turns(first) => run_own_turns(&self.node, seat, first, &mut backlog),
                Pause::Reads => exec.local_reads.answer_batch(exec, 0, seat),
                Pause::Stop => return exec.turns.stop(),
            };
            if !keeps_seat {
                return;
            }
        }
    }
}
