//! Frames that an event loop writes itself. Where `io_uring` is forbidden, these test the log's thread.

use std::future::poll_fn;
use std::path::Path;
use std::task::Poll;

use roost_core::storage::{DiskEvent, DiskTask};
use tempfile::{tempdir, tempdir_in};
use tokio::sync::mpsc::{self, UnboundedReceiver};

use super::{append, open};
use crate::Disks;
use crate::ring::Ring;
use crate::sectors::SECTOR_BYTES;

fn start(folder: &Path) -> (Disks, UnboundedReceiver<DiskEvent>) {
    let (events, from_threads) = mpsc::unbounded_channel();
    let on_event =
        move |event| drop(matches!(event, DiskEvent::Synced).then(|| events.send(event)));
    (open(folder, on_event).unwrap().0.join_event_loop(), from_threads)
}

/// Returns whether the event loop wrote the frame.
async fn until_synced(disks: &mut Disks, from_threads: &mut UnboundedReceiver<DiskEvent>) -> bool {
    poll_fn(|cx| match disks.has_news(cx).then(|| disks.take_event()).flatten() {
        Some(_) => Poll::Ready(true),
        None => from_threads.poll_recv(cx).map(|_| false),
    })
    .await
}

/// Segments are made, grown and reused meanwhile, and some frames are too long for the ring.
async fn write_frames_and_restart(folder: &Path) {
    let (mut disks, mut from_threads) = start(folder);
    let (mut dice, mut expected) = (fastrand::Rng::with_seed(1), [Vec::new(), Vec::new()]);
    let mut by_event_loop = 0;
    for segment in [0, 1, 0] {
        let expected = &mut expected[segment];
        expected.clear();
        for n in 0..150 {
            let length = if n % 50 == 49 { 300_000 } else { dice.usize(1..20_000) };
            let bytes = vec![dice.u8(1..); length];
            disks.submit(DiskTask::Append(append(
                segment,
                expected.len() as u64,
                bytes.clone(),
                n,
            )));
            by_event_loop += usize::from(until_synced(&mut disks, &mut from_threads).await);
            expected.extend(bytes);
            expected.resize(expected.len().next_multiple_of(SECTOR_BYTES), 0);
        }
    }
    assert_eq!(disks.fsyncs(), 450);
    assert!(by_event_loop > 200 || Ring::new().is_err(), "only {by_event_loop} frames");
    drop(disks);
    let found = open(folder, drop).unwrap().1.segments;
    assert!(
        found[0].to_vec().starts_with(&expected[0]) && found[1].to_vec().starts_with(&expected[1])
    );
}

#[tokio::test]
async fn frames_are_there_after_a_restart() {
    write_frames_and_restart(tempdir().unwrap().path()).await;
}

#[tokio::test]
async fn frames_are_there_after_a_restart_on_tmpfs() {
    write_frames_and_restart(tempdir_in("/dev/shm").unwrap().path()).await;
}

#[tokio::test]
async fn closing_the_disk_waits_for_the_frame_in_flight() {
    let folder = tempdir().unwrap();
    let (mut disks, mut from_threads) = start(folder.path());
    disks.submit(DiskTask::Append(append(0, 0, "first", 1)));
    until_synced(&mut disks, &mut from_threads).await;
    disks.submit(DiskTask::Append(append(0, 4096, "second", 2)));
    drop(disks);
    assert!(
        open(folder.path(), drop).unwrap().1.segments[0].to_vec()[4096..].starts_with(b"second\0")
    );
}
