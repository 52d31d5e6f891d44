//! Keeps heavy connections from holding up a driver that shares their thread, and so its heartbeats.
//!
//! The runtime counts tasks between the driver's rounds, and one task may read a call or a hundred.
//! So those that read much also share a stretch of time, after which they wait for the next round.

use std::cell::Cell;
use std::time::Duration;

use tokio::task::{JoinHandle, yield_now};
use tokio::time::Instant;

use crate::hub::client_threads::this_thread;

/// About a dozen small calls.
pub const HEAVY_READ_BYTES: usize = 2 << 10;
const STRETCH: Duration = Duration::from_millis(20);

thread_local! {
    static STRETCH_BEGAN: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// What a connection whose last read was heavy must await before it reads again.
pub fn pause() -> Option<JoinHandle<()>> {
    if this_thread().is_some() {
        return None;
    }
    let now = Instant::now();
    let began = STRETCH_BEGAN.get().unwrap_or(now);
    STRETCH_BEGAN.set(Some(began));
    (now - began >= STRETCH).then(|| {
        tokio::spawn(async move {
            // The runtime polls its sockets and its main future before it goes on with this.
            yield_now().await;
            STRETCH_BEGAN.set(STRETCH_BEGAN.get().filter(|&it| it != began));
        })
    })
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::sync::Arc;
    use std::sync::atomic::AtomicU32;
    use std::sync::atomic::Ordering::Relaxed;
    use std::task::Poll;

    use super::*;

    #[test]
    fn the_main_future_waits_for_one_stretch_however_many_connections_are_heavy() {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.event_interval(1024).build().unwrap();
        let reads = Arc::new(AtomicU32::new(0));
        for _ in 0..100 {
            let reads = Arc::clone(&reads);
            runtime.spawn(async move {
                loop {
                    while let Some(pause) = pause() {
                        pause.await.unwrap();
                    }
                    std::thread::sleep(STRETCH / 4);
                    reads.fetch_add(1, Relaxed);
                }
            });
        }
        let mut rounds_after_reads = 0;
        runtime.block_on(poll_fn(|cx| {
            let reads = reads.swap(0, Relaxed);
            assert!(reads <= 4, "{reads} reads came between two rounds");
            rounds_after_reads += u32::from(reads > 0);
            cx.waker().wake_by_ref();
            if rounds_after_reads < 5 { Poll::Pending } else { Poll::Ready(()) }
        }));
    }
}
