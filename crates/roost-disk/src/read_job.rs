//! The work of the thread that reads the rows for copies of shards, and puts a hot object's new rows in order.

use std::sync::Arc;

use roost_core::storage::{DiskEvent, ReadTask};
use roost_process::side_thread::exit_on_panic;

use super::worker::Job;

pub(super) struct ReadJob(pub Arc<dyn Fn(DiskEvent) + Send + Sync>);

impl Job for ReadJob {
    type Task = ReadTask;

    fn take(&mut self, task: ReadTask) {
        exit_on_panic(|| task.run());
        (self.0)(DiskEvent::Read);
    }
}
