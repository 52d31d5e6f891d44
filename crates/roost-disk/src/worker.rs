//! A thread that takes tasks in order, and does its own work in steps while none waits.

use std::io;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

pub(super) const SPELL_ENDS_AFTER: Duration = Duration::from_secs(2);

pub(super) trait Job: Send + 'static {
    type Task: Send + 'static;

    fn take(&mut self, task: Self::Task);

    /// When to call [`Self::step`] if no task ever comes.
    fn first_step_at(&self) -> Option<Instant> {
        None
    }

    /// Called after tasks. Returns when to call it again, if no task comes first.
    fn step(&mut self) -> Option<Instant> {
        None
    }

    /// No more tasks will come.
    fn finish(&mut self) {}
}

/// The core bounds how many tasks can wait. Dropping it waits for those that were sent.
pub(super) struct Worker<T>(Option<(Sender<T>, JoinHandle<()>)>);

impl<T: Send + 'static> Worker<T> {
    pub fn spawn(name: &str, job: impl Job<Task = T>) -> io::Result<Self> {
        let (tasks, queue) = mpsc::channel();
        let mut spells = Spells { step_at: job.first_step_at(), job, queue };
        // The allocator keeps megabytes of what a thread has freed until that thread ends. So each
        // burst of work gets a thread of its own, which ends when there has been none for a while.
        let run = move || {
            while let Ok(first) = spells.wait(Duration::MAX) {
                thread::scope(|scope| drop(scope.spawn(|| spells.work(first))));
            }
            spells.job.finish();
        };
        Ok(Self(Some((tasks, thread::Builder::new().name(name.into()).spawn(run)?))))
    }

    pub fn send(&self, task: T) {
        let sent = self.0.as_ref().is_some_and(|(tasks, _)| tasks.send(task).is_ok());
        assert!(sent, "a disk thread has panicked");
    }
}

impl<T> Drop for Worker<T> {
    fn drop(&mut self) {
        if let Some((tasks, thread)) = self.0.take() {
            drop(tasks);
            // A panic of the thread has been printed already.
            drop(thread.join());
        }
    }
}

struct Spells<J: Job> {
    job: J,
    queue: Receiver<J::Task>,
    step_at: Option<Instant>,
}

impl<J: Job> Spells<J> {
    /// The next task, or `None` if a step is due and no task waits.
    fn wait(&self, patience: Duration) -> Result<Option<J::Task>, RecvTimeoutError> {
        let until_step = self.step_at.map(|due| due.saturating_duration_since(Instant::now()));
        match until_step.filter(|&until_step| until_step <= patience) {
            Some(until_step) => match self.queue.recv_timeout(until_step) {
                Err(RecvTimeoutError::Timeout) => Ok(None),
                received => received.map(Some),
            },
            None => self.queue.recv_timeout(patience).map(Some),
        }
    }

    fn work(&mut self, first: Option<J::Task>) {
        let mut next = Ok(first);
        while let Ok(task) = next {
            task.into_iter().chain(self.queue.try_iter()).for_each(|task| self.job.take(task));
            self.step_at = self.job.step();
            next = self.wait(SPELL_ENDS_AFTER);
        }
    }
}
