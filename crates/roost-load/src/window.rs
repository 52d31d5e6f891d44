//! How many calls a sender may have in flight to a receiver that is behind.
//!
//! By Little's law, calls in flight are their rate times their latency. So the window is the rate at
//! which calls are being answered, times the latency that they would have with a short queue. While
//! the queue is longer than that the window is smaller than what is in flight, and otherwise larger.
//!
//! No sender needs to know of another: their rates add up to the receiver's capacity, so their windows
//! add up to that queue and a little for each, whatever their number and their distances.

use std::ops::Sub;
use std::time::Duration;

/// The queue that is aimed at. It fills whole batches, and is half of what a shedder allows.
const QUEUE: Duration = Duration::from_millis(50);
/// Answers come in batches, so one count of them says little of their rate.
const SMOOTHED_OVER: u32 = 4;

pub struct Window<T> {
    size: f64,
    /// Up to [`SMOOTHED_OVER`].
    reviews: u32,
    /// What has been answered since `counted`, and the sums of those calls' times.
    answers: u32,
    latency: Duration,
    queued: Duration,
    counted: T,
    /// A call's latency without the queue, when last measured.
    round_trip: Duration,
}

impl<T: Copy + Sub<Output = Duration>> Window<T> {
    /// It starts at what is in flight, since that has made the receiver late.
    pub fn new(now: T, in_flight: u32) -> Self {
        let (latency, queued, round_trip) = Default::default();
        let size = f64::from(in_flight).max(1.0);
        Self { size, reviews: 0, answers: 0, latency, queued, counted: now, round_trip }
    }

    pub fn size(&self) -> u32 {
        self.size as u32
    }

    pub fn has_room(&self, in_flight: u32) -> bool {
        f64::from(in_flight + 1) <= self.size
    }

    /// The call spent `queued` of its `latency` in queues that fewer calls would shorten.
    pub fn on_answer(&mut self, latency: Duration, queued: Duration) {
        self.answers += 1;
        self.latency += latency;
        self.queued += queued.min(latency);
    }

    /// Called after each answer or refusal. Silence changes nothing, since the window is full then.
    pub fn review(&mut self, now: T, in_flight: u32) {
        if let Some(round_trip) = (self.latency - self.queued).checked_div(self.answers) {
            self.round_trip = round_trip;
        }
        // Answers come in bursts, which repeat once a round trip.
        let span = now - self.counted;
        if span < self.round_trip.max(QUEUE) {
            return;
        }
        let due = f64::from(self.answers) * (self.round_trip + QUEUE).div_duration_f64(span);
        // It lets a sender with no share begin, and evens the shares out.
        let spare = (due.sqrt() / 2.0).max(1.0);
        self.reviews = (self.reviews + 1).min(SMOOTHED_OVER);
        self.size += (due + spare - self.size) / f64::from(self.reviews);
        // A few quick answers may only have passed the queue.
        if self.queued < QUEUE / 4 * self.answers && self.answers >= in_flight / 2 {
            // Otherwise a far sender would take many round trips to use the room.
            self.size = self.size.max(2.0 * f64::from(in_flight));
        }
        (self.answers, self.latency, self.queued) = Default::default();
        self.counted = now;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const PER_MS: usize = 50;

    struct Sender {
        window: Window<Duration>,
        round_trip: Duration,
        in_flight: u32,
        /// When each answer arrives, when its call was sent and how long it queued.
        returning: VecDeque<(Duration, Duration, Duration)>,
        answered: usize,
    }

    /// Senders that always have calls share one queue for 20 s, after 100 ms at the rate `first_per_ms`.
    /// Returns what each was answered in the last 10 s, and the longest wait in the queue then.
    fn share(round_trips_ms: &[u32], first_per_ms: u32) -> (Vec<usize>, Duration) {
        let mut senders = Vec::from_iter(round_trips_ms.iter().map(|&millis| Sender {
            window: Window::new(Duration::ZERO, first_per_ms * (millis + 100)),
            round_trip: MS * millis,
            in_flight: 0,
            returning: VecDeque::new(),
            answered: 0,
        }));
        let (mut queue, mut longest) = (VecDeque::new(), Duration::ZERO);
        for now in (0..20_000).map(|millis| MS * millis) {
            let is_measured = now >= MS * 10_000;
            for (nth, it) in senders.iter_mut().enumerate() {
                while let Some((_, sent, queued)) = it.returning.pop_front_if(|it| it.0 <= now) {
                    it.in_flight -= 1;
                    it.answered += usize::from(is_measured);
                    it.window.on_answer(now - sent, queued);
                    it.window.review(now, it.in_flight);
                }
                while it.window.has_room(it.in_flight) {
                    it.in_flight += 1;
                    queue.push_back((nth, now));
                }
            }
            for (nth, sent) in queue.drain(..PER_MS.min(queue.len())) {
                let it = &mut senders[nth];
                it.returning.push_back((now + it.round_trip, sent, now - sent));
                longest = longest.max((now - sent) * u32::from(is_measured));
            }
        }
        (senders.iter().map(|it| it.answered).collect(), longest)
    }

    #[test]
    fn any_number_of_senders_keep_the_receiver_busy_and_its_queue_short() {
        for (senders, rate) in [(1, 0), (1, 500), (4, 60), (240, 0), (240, 1)] {
            let round_trips = Vec::from_iter((0..senders).map(|nth| 2 + nth % 7 * 40));
            let (answered, longest) = share(&round_trips, rate);
            assert!(answered.iter().sum::<usize>() >= PER_MS * 9900, "{senders}: {answered:?}");
            assert!(longest < 2 * QUEUE, "{senders} senders made a queue of {longest:?}");
        }
    }

    #[test]
    fn a_far_sender_is_not_squeezed_out_by_near_ones() {
        let (answered, _) = share(&[2, 2, 2, 300], 60);
        assert!(answered.iter().all(|&it| it > PER_MS * 10_000 / 4 / 3), "{answered:?}");
    }
}
