use std::collections::BTreeMap;

use bytes::Bytes;

use super::*;

const ACK_WAIT: Duration = Duration::from_millis(500);

fn at(millis: u64) -> Instant {
    Instant::default() + Duration::from_millis(millis)
}

/// Sends numbered pieces of a full page each.
struct Stream {
    copier: Copier<u32>,
    read: u32,
    length: u32,
}

impl Stream {
    fn of(length: u32) -> Self {
        Self { copier: Copier::new(at(0), ACK_WAIT), read: 0, length }
    }

    fn poll(&mut self, now: Instant, scheduler: &mut Scheduler) -> Option<(Pass, u32)> {
        let read = (self.read < self.length).then_some(|limits: Limits| {
            self.read += 1;
            (self.read, Weight { change_bytes: 0, page_cost: limits.page_bytes })
        });
        self.copier.poll(now, scheduler, read)
    }

    fn sent_during(&mut self, millis: std::ops::Range<u64>, scheduler: &mut Scheduler) -> Vec<u32> {
        let mut sent = Vec::new();
        for now in millis.map(at) {
            sent.extend(std::iter::from_fn(|| self.poll(now, scheduler)).map(|(_, piece)| piece));
        }
        sent
    }
}

#[test]
fn a_slow_receiver_gets_one_window_and_then_only_probes() {
    let (mut stream, mut scheduler) = (Stream::of(1000), Scheduler::default());
    let sent = stream.sent_during(0..4000, &mut scheduler);
    assert!(sent.into_iter().eq((1..=128).chain([128; 3])));
}

#[test]
fn the_many_reports_of_one_gap_send_the_stream_back_once() {
    let (mut stream, mut scheduler) = (Stream::of(5), Scheduler::default());
    stream.sent_during(0..10, &mut scheduler);
    stream.copier.acknowledge(at(10), |&piece| piece <= 2);
    stream.copier.go_back(Pass::default());
    assert_eq!(stream.sent_during(10..20, &mut scheduler), [3, 4, 5]);

    stream.copier.go_back(Pass::default());
    assert_eq!(stream.sent_during(20..30, &mut scheduler), [0; 0]);
}

#[test]
fn streams_share_the_pace_evenly_whichever_is_polled_first() {
    let (mut streams, mut scheduler) = ([(); 4].map(|()| Stream::of(10_000)), Scheduler::default());
    for millis in 0..1000 {
        for stream in &mut streams {
            stream.sent_during(millis..millis + 1, &mut scheduler);
            stream.copier.acknowledge(at(millis), |_| true);
        }
    }
    assert!(streams.iter().all(|stream| (254..=258).contains(&stream.read)));
}

#[test]
fn writers_get_half_of_what_the_receiver_takes() {
    let (limits, mut backpressure, mut written) =
        (Limits::default(), Backpressure::default(), 0usize);
    for now in (0..10_000).map(at) {
        while backpressure.closed_until(now, limits).is_none() {
            backpressure.on_written(now, limits, 1000);
            written += 1000;
        }
        backpressure.on_taken(now, 20_000);
    }
    let allowed = limits.debt_bytes() + 10 * (10_000_000 + limits.least_bytes_per_second);
    assert!(written.abs_diff(allowed) < 100_000, "{written} of {allowed}");
}

#[test]
fn writers_do_not_wait_long_for_a_receiver_that_takes_nothing() {
    let (limits, mut backpressure) = (Limits::default(), Backpressure::default());
    backpressure.on_written(at(0), limits, limits.debt_bytes() + limits.least_bytes_per_second);
    assert_eq!(backpressure.closed_until(at(0), limits), Some(at(1000)));

    backpressure.on_written(at(10_000), limits, limits.backlog_bytes);
    assert_eq!(backpressure.closed_until(at(10_000), limits), None);
    backpressure.on_taken(at(10_001), 1);
    assert_eq!(backpressure.closed_until(at(10_001), limits), None);
}

fn key(number: u16) -> Bytes {
    Bytes::copy_from_slice(&number.to_be_bytes())
}

#[test]
fn large_rows_after_many_small_ones_make_no_large_page() {
    let (large, budget) = (Bytes::from(vec![0; 2 << 20]), Limits::default().page_bytes);
    let row = |n| (key(n), if n < 600 { Bytes::new() } else { large.clone() });
    let source: BTreeMap<_, _> = (0..700).map(row).collect();
    let (mut next, mut keys) = (Some(Bytes::new()), Vec::new());
    while let Some(start) = next {
        let page = Page::read(&source, &start, budget);
        assert!(page.bytes <= budget + large.len());
        keys.extend(page.rows.into_iter().map(|(key, _)| key));
        next = page.next;
    }
    assert!(keys.iter().eq(source.keys()));
}

#[test]
fn pages_do_not_chase_the_end_of_a_growing_list() {
    let rows = |count| (0..count).chain([u16::MAX]).map(|n| (key(n), Bytes::new()));
    let (outline, grown): (BTreeMap<_, _>, BTreeMap<_, _>) =
        (rows(10).collect(), rows(5000).collect());
    let page = Page::read(&grown, b"", 1000).skipping_newer_than(&outline);
    assert_eq!(page.next, Some(key(u16::MAX)));
}

// The node is starved of CPU, so that each of its batches takes 50 ms.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_copy_keeps_half_of_its_pace_however_long_a_batch_takes() {
    let (mut stream, mut scheduler) = (Stream::of(10_000), Scheduler::default());
    for millis in (50..=1000).step_by(50) {
        stream.sent_during(millis..millis + 1, &mut scheduler);
        stream.copier.acknowledge(at(millis), |_| true);
    }
    assert!(stream.read >= 512, "KNOWN BUG: it sent {} pages of 1,024 in a second", stream.read);
}
