//! A second thread for clients' connections, while the first is busy with other nodes' calls.
//!
//! The owner of a hot object cannot share its turns out, but it can hand over its own clients. On
//! any other node the hand-offs would cost more than they save, so connections move only then.

use std::future::poll_fn;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::Duration;

use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use roost_core::time::Instant;
use tokio::runtime;

use crate::side_thread;

/// Turns a second beyond the node's own clients' calls. The annex closes at half as many.
const OPENS_AT: f64 = 40_000.0;
const REVIEW_EVERY: Duration = Duration::from_millis(100);

pub struct Annex {
    is_open: AtomicBool,
    tally: Mutex<Tally>,
    home: runtime::Handle,
    /// Started on first use, since most nodes never need it.
    runtime: OnceLock<runtime::Handle>,
}

/// Since the last review.
#[derive(Default)]
struct Tally {
    began: Instant,
    turns_before: u64,
    calls: u64,
}

impl Annex {
    /// Called inside the node's runtime.
    pub fn new() -> Self {
        let (is_open, tally, runtime) = Default::default();
        Self { is_open, tally, home: runtime::Handle::current(), runtime }
    }

    /// Counts a client's call. `turns` gives the number that the node has ever run.
    pub fn count_call(&self, now: Instant, turns: impl FnOnce() -> u64) {
        let mut tally = self.tally.lock();
        tally.calls += 1;
        if now - tally.began >= REVIEW_EVERY {
            let turns = turns();
            let for_others = (turns - tally.turns_before).saturating_sub(tally.calls);
            let per_second = for_others as f64 / (now - tally.began).as_secs_f64();
            let least = if self.is_open() { OPENS_AT / 2.0 } else { OPENS_AT };
            self.is_open.store(per_second >= least, Relaxed);
            *tally = Tally { began: now, turns_before: turns, calls: 0 };
        }
    }

    /// Runs a connection as a task, which changes threads as the annex opens and closes.
    pub fn spawn(self: &Arc<Self>, mut connection: BoxFuture<'static, ()>) {
        let (annex, is_inside) = (Arc::clone(self), self.is_open());
        let runtime = if is_inside { self.runtime() } else { &self.home };
        runtime.spawn(async move {
            let must_move = poll_fn(|cx| match annex.is_open() == is_inside {
                true => connection.as_mut().poll(cx).map(|()| false),
                false => Poll::Ready(true),
            });
            if must_move.await {
                annex.spawn(connection);
            }
        });
    }

    fn is_open(&self) -> bool {
        self.is_open.load(Relaxed)
    }

    /// It cannot open sockets, and those that it serves stay registered at home. With I/O of its
    /// own, every answer would cost the driver a system call to wake it.
    fn runtime(&self) -> &runtime::Handle {
        self.runtime.get_or_init(|| {
            let mut builder = runtime::Builder::new_current_thread();
            side_thread::start("annex", builder.enable_time().max_blocking_threads(2))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use tokio::sync::{mpsc, oneshot};

    use super::*;

    #[tokio::test]
    async fn a_connection_is_in_the_annex_only_while_the_node_works_for_other_gateways() {
        let annex = Arc::new(Annex::new());
        let (questions, mut asked) = mpsc::unbounded_channel::<oneshot::Sender<_>>();
        // One question for each poll, since a connection moves only between polls.
        annex.spawn(Box::pin(poll_fn(move |cx| {
            if let Poll::Ready(Some(answer)) = asked.poll_recv(cx) {
                assert!(asked.poll_recv(cx).is_pending());
                answer.send(thread::current().id()).unwrap();
            }
            Poll::Pending
        })));
        let (mut now, mut all_turns) = (Instant(0), 0);
        let mut is_home_after_a_second_of = async |calls, turns| {
            (1..calls).for_each(|_| annex.count_call(now, || unreachable!()));
            (now, all_turns) = (now + Duration::from_secs(1), all_turns + turns);
            annex.count_call(now, || all_turns);
            let (answer, thread) = oneshot::channel();
            questions.send(answer).unwrap();
            thread.await.unwrap() == thread::current().id()
        };
        assert!(is_home_after_a_second_of(90_000, 100_000).await);
        assert!(!is_home_after_a_second_of(20_000, 100_000).await);
        assert!(!is_home_after_a_second_of(20_000, 50_000).await);
        assert!(is_home_after_a_second_of(20_000, 30_000).await);
    }
}
