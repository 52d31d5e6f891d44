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

use super::{Driver, Pause, rest, run_turns};
use crate::Handle;
use crate::side_thread::exit_on_panic;

/// How long a stopping node waits for its disk, which may have hung.
const DISK_CLOSES_WITHIN: Duration = Duration::from_secs(2);

struct Engine {
    runtime: Runtime,
    node: Handle,
    /// Locked only while it is polled.
    driver: Mutex<Option<Driver>>,
}

/// Drives the node until it stops. The calling thread becomes the watchdog.
pub fn drive(runtime: Runtime, driver: Driver) -> io::Result<()> {
    let node = driver.node.clone();
    let engine = Arc::new(Engine { runtime, node, driver: Mutex::new(Some(driver)) });
    loop {
        let driven = Arc::clone(&engine);
        thread::Builder::new()
            .name("driver".into())
            .spawn(move || exit_on_panic(|| driven.run()))?;
        if !engine.node.shared().turns.wait_for_hang(&engine.node) {
            break;
        }
    }
    let (closed, on_closed) = std::sync::mpsc::channel::<()>();
    thread::Builder::new().spawn(move || drop((engine.driver.lock().take(), closed)))?;
    let _ = on_closed.recv_timeout(DISK_CLOSES_WITHIN);
    Ok(())
}

impl Engine {
    fn run(&self) {
        rest::sleep_precisely();
        let mut backlog = None;
        loop {
            let batches = poll_fn(|cx| match self.driver.lock().as_mut() {
                Some(driver) => driver.poll(cx),
                None => Poll::Ready(Pause::Stop),
            });
            let Pause::Turn(turn) = self.runtime.block_on(unconstrained(batches)) else {
                return self.node.shared().turns.stop();
            };
            if !run_turns(&self.node, turn, &mut backlog) {
                return;
            }
        }
    }
}
