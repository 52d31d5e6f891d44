//! Reading or ordering many rows, which is done on a thread that no request waits for.

use std::sync::Arc;

use parking_lot::Mutex;

/// The driver's half. It may use only views that it owns.
pub struct ReadTask(Box<dyn FnOnce() + Send>);

/// Those that came up on any thread, until the driver takes them.
pub(super) type ReadTasks = Mutex<Vec<ReadTask>>;

impl ReadTask {
    pub(super) fn new(work: impl FnOnce() + Send + 'static) -> Self {
        Self(Box::new(work))
    }

    pub fn run(self) {
        (self.0)();
    }
}

/// Where a [`ReadTask`] leaves its result.
pub struct PendingRead<T>(Arc<Mutex<Option<T>>>);

impl<T: Send + 'static> PendingRead<T> {
    /// Nothing is read until the task is given to [`Storage::read_aside`](super::Storage::read_aside).
    pub fn of(read: impl FnOnce() -> T + Send + 'static) -> (Self, ReadTask) {
        let result = Arc::new(Mutex::new(None));
        let reading = Self(result.clone());
        let run = move || {
            let read = read();
            *result.lock() = Some(read);
        };
        (reading, ReadTask::new(run))
    }

    /// `None` until the task has run.
    pub fn take(&self) -> Option<T> {
        self.0.lock().take()
    }
}
