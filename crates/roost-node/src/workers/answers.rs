//! Hands a round's answers to each worker at once.
//!
//! Tokio makes a system call for every task that is woken from another thread, even if its runtime
//! is awake. So the driver wakes one task on each worker, and that wakes the others.

use roost_core::request::Response;
use tokio::sync::oneshot;

use super::{MAX_WORKERS, WORKER, Workers};

/// Whoever awaits the response to a request.
pub struct Asker {
    sender: oneshot::Sender<Response>,
    /// Where it asked. If it has moved since, its answer only takes a little longer.
    worker: Option<usize>,
}

impl Asker {
    pub fn on_this_thread() -> (Self, oneshot::Receiver<Response>) {
        let (sender, response) = oneshot::channel();
        (Self { sender, worker: WORKER.get() }, response)
    }

    fn answer(self, response: Response) {
        // It may have gone.
        let _ = self.sender.send(response);
    }
}

#[derive(Default)]
pub struct Answers([Vec<(Asker, Response)>; MAX_WORKERS]);

impl Answers {
    /// Takes effect by the next [`deliver`](Self::deliver).
    pub fn add(&mut self, asker: Asker, response: Response) {
        match asker.worker {
            Some(worker) => self.0[worker].push((asker, response)),
            None => asker.answer(response),
        }
    }

    pub fn deliver(&mut self, workers: &Workers) {
        for (worker, answers) in self.0.iter_mut().enumerate().filter(|(_, it)| !it.is_empty()) {
            let answers = std::mem::replace(answers, Vec::with_capacity(answers.len()));
            workers.started(worker).runtime.spawn(async move {
                answers.into_iter().for_each(|(asker, response)| asker.answer(response));
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use roost_core::request::{Outcome, Problem};

    use super::*;

    #[tokio::test]
    async fn an_asker_is_answered_even_if_its_worker_has_gone_out_of_use() {
        let (workers, mut answers) = (Workers::new(2), Answers::default());
        workers.resize(2).unwrap();
        let ask = |worker| workers.started(worker).runtime.spawn(async { Asker::on_this_thread() });
        let asked = [Asker::on_this_thread(), ask(0).await.unwrap(), ask(1).await.unwrap()];
        assert_eq!(asked.each_ref().map(|(asker, _)| asker.worker), [None, Some(0), Some(1)]);
        workers.resize(0).unwrap();

        let responses = asked.map(|(asker, response)| {
            answers.add(asker, Response::failed(Problem::Overloaded, Outcome::NotApplied));
            response
        });
        answers.deliver(&workers);
        for response in responses {
            assert!(response.await.is_ok());
        }
    }
}
