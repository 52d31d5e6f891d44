//! Hands a round's answers to each client thread at once.
//!
//! The driver wakes one task on each thread, and that wakes the others. So it touches nothing of
//! theirs, and they all write their replies in one pass.

use futures_util::TryFutureExt;
use roost_config::MAX_CLIENT_THREADS;
use roost_core::collections::take_batch;
use roost_core::request::{Outcome, Problem, Response};
use roost_core::time::Instant;
use tokio::sync::oneshot;

use super::{ClientThreads, this_thread};

/// Whoever awaits the response to a request.
pub struct Asker {
    sender: oneshot::Sender<Response>,
    thread: Option<usize>,
    /// When the node had the request, from which its deadline counts.
    pub since: Instant,
}

impl Asker {
    pub fn on_this_thread(since: Instant) -> (Self, impl Future<Output = Response> + Unpin) {
        let (sender, response) = oneshot::channel();
        let dropped = |_| Response::failed(Problem::Unavailable, Outcome::Unknown);
        (Self { sender, thread: this_thread(), since }, response.unwrap_or_else(dropped))
    }

    pub fn answer(self, response: Response) {
        // It may have gone.
        let _ = self.sender.send(response);
    }
}

#[derive(Default)]
pub struct Answers([Vec<(Asker, Response)>; MAX_CLIENT_THREADS]);

impl Answers {
    /// Takes effect by the next [`deliver`](Self::deliver).
    pub fn add(&mut self, asker: Asker, response: Response) {
        match asker.thread {
            Some(thread) => self.0[thread].push((asker, response)),
            None => asker.answer(response),
        }
    }

    pub fn deliver(&mut self, threads: &ClientThreads) {
        for (thread, answers) in self.0.iter_mut().enumerate().filter(|(_, it)| !it.is_empty()) {
            let answers = take_batch(answers);
            threads.spawn_on(thread, async move {
                answers.into_iter().for_each(|(asker, response)| asker.answer(response));
            });
        }
    }
}
