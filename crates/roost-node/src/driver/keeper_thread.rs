//! The thread that keeps snapshot copies current, so that no request waits for other sites' writes.

use std::io;
use std::sync::mpsc::{Sender, channel};

use roost_core::snapshot::KeeperJob;
use roost_process::side_thread;
use roost_process::side_thread::exit_on_panic;

use crate::front::Front;
use crate::hub::inbox::Event;

/// The thread ends when this is dropped.
pub struct KeeperThread(Sender<KeeperJob>);

impl KeeperThread {
    /// A node that does all else on its driver does this there too.
    pub fn start(node: &Front) -> io::Result<Option<Self>> {
        if !node.folder().settings.threads.has_background() {
            return Ok(None);
        }
        node.core.lock().lend_keeper();
        let ((sender, jobs), node) = (channel::<KeeperJob>(), node.clone());
        let run = move |job: KeeperJob| node.inbox.push(Event::Keeper(job.run().into()));
        side_thread::spawn("copies", || exit_on_panic(|| jobs.into_iter().for_each(run)))?;
        Ok(Some(Self(sender)))
    }

    pub fn submit(&self, job: KeeperJob) {
        assert!(self.0.send(job).is_ok(), "the thread outlasts its sender");
    }
}
