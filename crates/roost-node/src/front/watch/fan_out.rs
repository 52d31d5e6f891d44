//! Wakes an update's watchers a few at a time, on the threads that serve them.
//!
//! Woken together, 10,000 watchers would stand in the run queue for a tenth of a second, ahead of
//! every call. So each thread wakes a slice of them, and then runs whatever else is ready. Updates
//! take turns by the slice, so a large audience does not hold up a small one either.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Waker;

use roost_config::MAX_CLIENT_THREADS;
use tokio::sync::Mutex;

use crate::hub::client_threads::{ClientThreads, this_thread};

/// Work is counted in the bytes that take as long to send. This is about a fifth of a millisecond.
const SLICE_BYTES: usize = 128 << 10;
/// A connection's watchers are woken one after the other, and share its system call.
const CONNECTION_BYTES: usize = 8 << 10;
const WATCHER_BYTES: usize = 1 << 10;

/// By the number of the connection, and then of the watcher.
pub type Wakers = BTreeMap<(u64, u64), Waker>;

/// The watchers of one watch that wait for news, by the thread that serves them.
#[derive(Default)]
pub struct Parked([Wakers; MAX_CLIENT_THREADS]);

/// Where one watcher is, if it is parked.
pub struct Seat {
    pub thread: usize,
    pub key: (u64, u64),
}

impl Seat {
    /// Called on the thread that serves the connection.
    pub fn new(connection: u64, watcher: u64) -> Self {
        Self { thread: this_thread().unwrap_or(0), key: (connection, watcher) }
    }

    pub fn connection(&self) -> u64 {
        self.key.0
    }
}

impl Parked {
    pub fn insert(&mut self, seat: &Seat, waker: &Waker) {
        self.0[seat.thread].insert(seat.key, waker.clone());
    }

    pub fn remove(&mut self, seat: &Seat) {
        self.0[seat.thread].remove(&seat.key);
    }
}

/// How much of a thread's present slice is used.
pub type Slice = Arc<Mutex<usize>>;

/// By thread.
#[derive(Default)]
pub struct FanOut([Slice; MAX_CLIENT_THREADS]);

impl FanOut {
    pub fn slice_of(&self, seat: &Seat) -> &Slice {
        &self.0[seat.thread]
    }

    /// Takes the same time however many are parked. Each is about to send `update_bytes`.
    pub fn wake(&self, workers: &ClientThreads, parked: &mut Parked, update_bytes: usize) {
        for (thread, wakers) in parked.0.iter_mut().enumerate().filter(|it| !it.1.is_empty()) {
            let slice = Arc::clone(&self.0[thread]);
            let waking = wake_in_slices(slice, std::mem::take(wakers), update_bytes);
            workers.spawn_on(thread, waking);
        }
    }
}

pub async fn wake_in_slices(slice: Slice, mut wakers: Wakers, update_bytes: usize) {
    while !wakers.is_empty() {
        let (mut used_bytes, mut last) = (slice.lock().await, None);
        while let Some(next) = wakers.first_entry() {
            let is_another = last.replace(next.key().0) != Some(next.key().0);
            // A slice ends between two connections, unless one has very many watchers.
            if *used_bytes >= if is_another { SLICE_BYTES } else { 2 * SLICE_BYTES } {
                break;
            }
            *used_bytes +=
                update_bytes + WATCHER_BYTES + usize::from(is_another) * CONNECTION_BYTES;
            next.remove().wake();
        }
        if *used_bytes >= SLICE_BYTES {
            *used_bytes = 0;
            tokio::task::yield_now().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::task::Wake;

    use super::*;

    /// Adds its name to the list when woken.
    struct Named(u64, Arc<parking_lot::Mutex<Vec<u64>>>);

    impl Wake for Named {
        fn wake(self: Arc<Self>) {
            self.1.lock().push(self.0);
        }
    }

    #[tokio::test]
    async fn a_large_audience_lets_other_tasks_and_a_small_audience_pass_and_is_woken_whole() {
        let (workers, fan_out) = (ClientThreads::start(0).unwrap(), FanOut::default());
        let woken = Arc::new(parking_lot::Mutex::new(Vec::new()));
        for audience in [0..10_000, 10_000..10_001] {
            let mut parked = Parked::default();
            for name in audience {
                let waker = Arc::new(Named(name, Arc::clone(&woken))).into();
                parked.insert(&Seat::new(name, name), &waker);
            }
            fan_out.wake(&workers, &mut parked, 100);
        }
        let mut before = 0;
        while before < 10_001 {
            tokio::spawn(async {}).await.unwrap();
            let now = woken.lock().len();
            assert!(now - before <= 64, "{} were woken ahead of one task", now - before);
            before = now;
        }
        assert!(woken.lock()[..64].contains(&10_000));
    }
}
