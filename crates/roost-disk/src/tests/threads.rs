//! The two threads that carry out the core's tasks.

use std::sync::{Arc, mpsc};
use std::thread;

use roost_core::storage::{Checkpoint, DiskEvent, DiskTask};
use roost_sdk::runtime::{Direction, Rows};
use tempfile::tempdir;

use super::{EVERYTHING, append, claim, open};
use crate::folder::Folder;
use crate::store_job::{StoreJob, StoreTask};
use crate::worker::{Job, SPELL_ENDS_AFTER, Worker};
use crate::{Store, load};

/// Those come whenever the log's thread has measured the disk.
fn all_but_measurements(events: mpsc::Sender<DiskEvent>) -> impl Fn(DiskEvent) {
    move |event| match event {
        DiskEvent::Measured(_) => {}
        event => events.send(event).unwrap(),
    }
}

#[test]
fn appends_are_there_after_a_restart() {
    let folder = tempdir().unwrap();
    let (events, synced) = mpsc::channel();
    let (mut disks, _) = open(folder.path(), all_but_measurements(events)).unwrap();
    for (segment, offset, bytes) in
        [(0, 0, "old old"), (1, 0, "two"), (0, 0, "one"), (1, 4096, "!")]
    {
        disks.submit(DiskTask::Append(append(segment, offset, bytes, 1)));
        assert!(matches!(synced.recv(), Ok(DiskEvent::Synced)));
    }
    drop(disks);
    let (_, disk) = open(folder.path(), drop).unwrap();
    assert!(
        disk.segments[0].to_vec().starts_with(b"one\0\0")
            && disk.segments[1].to_vec().starts_with(b"two\0")
    );
    assert!(disk.segments[1].to_vec()[4096..].starts_with(b"!\0"));
}

struct Reporter(mpsc::Sender<(u8, thread::ThreadId)>);

impl Job for Reporter {
    type Task = u8;

    fn take(&mut self, task: u8) {
        self.0.send((task, thread::current().id())).unwrap();
    }
}

#[test]
fn a_worker_takes_up_its_jobs_again_after_a_rest() {
    let (done, jobs) = mpsc::channel();
    let worker = Worker::spawn("worker", Reporter(done)).unwrap();
    worker.send(1);
    let (first, first_thread) = jobs.recv().unwrap();
    thread::sleep(2 * SPELL_ENDS_AFTER);
    worker.send(2);
    drop(worker);
    let (second, second_thread) = jobs.try_recv().unwrap();
    assert!((first, second) == (1, 2) && first_thread != second_thread);
}

#[test]
fn checkpoints_are_reported_at_once_and_merged_afterwards() {
    let folder = tempdir().unwrap();
    let (events, heard) = mpsc::channel();
    let (mut disks, _) = open(folder.path(), all_but_measurements(events)).unwrap();
    let mut checkpoint = |tag| {
        disks.submit(DiskTask::Checkpoint(Checkpoint::founding("preamble".into(), tag)));
        let Ok(DiskEvent::Checkpointed(view)) = heard.recv() else { panic!("a merge came first") };
        view
    };
    let before = (1..=4).map(&mut checkpoint).last().unwrap();
    let Ok(DiskEvent::Merged(after)) = heard.recv() else { panic!("four runs are merged") };
    let rows = |view: &dyn Rows| view.scan(EVERYTHING, Direction::Ascending, 9);
    assert!(rows(&*before).len() == 1 && rows(&*before) == rows(&*after));
}

/// The next checkpoint comes the moment that the last is reported, so no step is ever spare.
#[test]
fn runs_do_not_pile_up_although_there_is_never_time_to_merge() {
    let path = tempdir().unwrap();
    let folder = Arc::new(Folder::lock(path.path()).unwrap());
    let (segments, store, _) = load(&folder, &claim(), Ok).unwrap();
    let (events, heard) = mpsc::channel();
    let on_event = move |event| events.send(matches!(event, DiskEvent::Checkpointed(_))).unwrap();
    let mut job = StoreJob::new(folder.clone(), store, segments.trimmer(), Arc::new(on_event));
    for tag in 0..50 {
        job.take(StoreTask::Checkpoint(Checkpoint::founding("preamble".into(), tag)));
        while !heard.try_iter().any(|is_checkpointed| is_checkpointed) {
            job.step();
        }
    }
    drop(job);
    assert!(Store::open_intact(&folder.store()).run_count() <= 32);
}
