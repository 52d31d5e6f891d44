//! The two threads that carry out the core's tasks.

use std::sync::mpsc;
use std::thread;

use roost_core::storage::{Append, Checkpoint, DiskEvent, DiskTask};
use roost_sdk::runtime::{Direction, Rows};
use tempfile::tempdir;

use super::EVERYTHING;
use crate::disk::{SPELL_ENDS_AFTER, Worker, open};

#[test]
fn appends_are_there_after_a_restart() {
    let folder = tempdir().unwrap();
    let (events, synced) = mpsc::channel();
    let (disks, _) = open(folder.path(), move |event| events.send(event).unwrap()).unwrap();
    for (segment, offset, bytes) in [(0, 0, "old old"), (1, 0, "two"), (0, 0, "one"), (1, 3, "!")] {
        disks.submit(DiskTask::Append(Append { segment, offset, bytes: bytes.into() }));
        assert!(matches!(synced.recv(), Ok(DiskEvent::Synced)));
    }
    drop(disks);
    let (_, disk) = open(folder.path(), drop).unwrap();
    assert!(disk.segments[0].starts_with(b"one old\0") && disk.segments[1].starts_with(b"two!\0"));
}

#[test]
fn a_worker_takes_up_its_jobs_again_after_a_rest() {
    let (done, jobs) = mpsc::channel();
    let work = move |job| done.send((job, thread::current().id())).unwrap();
    let worker = Worker::spawn("worker", work).unwrap();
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
    let (disks, _) = open(folder.path(), move |event| events.send(event).unwrap()).unwrap();
    disks.submit(DiskTask::Checkpoint(Checkpoint::founding("first".into(), 1)));
    let (Ok(DiskEvent::Checkpointed(before)), Ok(DiskEvent::Merged(after))) =
        (heard.recv(), heard.recv())
    else {
        panic!("the first run moves to the last level, after it was reported");
    };
    let rows = |view: &dyn Rows| view.scan(EVERYTHING, Direction::Ascending, 9);
    assert!(rows(&*before).len() == 1 && rows(&*before) == rows(&*after));
}
