//! One client thread's requests, until the driver takes them.
//!
//! A round takes only so many, so rounds stay short under any load. The rest wait here, and are shed as
//! any queue is, by the client thread. That thread never waits for the driver, so it goes on answering
//! and reading snapshots.

use std::collections::VecDeque;
use std::time::Duration;

use roost_core::request::{Outcome, Problem, Rank, Request, Response};
use roost_core::time::Instant;
use roost_load::DoorShedder;

use super::client_threads::Asker;

/// What a round takes.
const ROOM: usize = 1024;
const SHED_EVERY: Duration = Duration::from_millis(10);
/// One request in this many is spared whatever its rank, so that no rank starves.
const SPARES_ONE_IN: u32 = 32;
/// As long as a spared request, or one of a high priority, may wait. One round can take most of it.
const LONGEST_WAIT: Duration = Duration::from_millis(700);

#[derive(Default)]
pub struct Tray {
    /// At most [`ROOM`]. They all came before the `surplus`.
    next: Vec<(Request, Asker)>,
    surplus: VecDeque<Surplus>,
    counted: u32,
    shedder: DoorShedder<Instant>,
    shed_at: Instant,
}

struct Surplus {
    request: Request,
    asker: Asker,
    since: Instant,
    may_wait: Duration,
}

impl Tray {
    pub fn is_empty(&self) -> bool {
        self.next.is_empty() && self.surplus.is_empty()
    }

    /// Whether it has lately refused requests.
    pub fn is_full(&self, now: Instant) -> bool {
        self.shedder.is_standing(now)
    }

    /// Reads the time only if the next round has no room for the request.
    pub fn push(&mut self, now: impl FnOnce() -> Instant, request: Request, asker: Asker) {
        if self.surplus.is_empty() && self.next.len() < ROOM {
            return self.next.push((request, asker));
        }
        let now = now();
        self.shed(now);
        self.counted = (self.counted + 1) % SPARES_ONE_IN;
        let is_spared = self.counted == 0 || request.rank >= Rank::High;
        let may_wait = if is_spared { LONGEST_WAIT } else { request.rank.allowed_wait() };
        self.surplus.push_back(Surplus { request, asker, since: now, may_wait });
    }

    /// One round's requests, oldest first.
    pub fn take(&mut self) -> impl Iterator<Item = (Request, Asker)> {
        let count = self.surplus.len().min(ROOM - self.next.len());
        if count == self.surplus.len() {
            self.shedder.on_empty();
        }
        self.next.drain(..).chain(self.surplus.drain(..count).map(|it| (it.request, it.asker)))
    }

    fn shed(&mut self, now: Instant) {
        let Some(oldest) = self.surplus.front().filter(|_| now >= self.shed_at) else { return };
        self.shed_at = now + SHED_EVERY;
        if !self.shedder.sheds_beyond(now, now - oldest.since, Rank::Low.allowed_wait()) {
            return;
        }
        for waiting in std::mem::take(&mut self.surplus) {
            if now - waiting.since <= waiting.may_wait {
                self.surplus.push_back(waiting);
                continue;
            }
            // The same key may have been sent before.
            let is_keyed = waiting.request.key.is_some() && waiting.request.operation.writes();
            let outcome = if is_keyed { Outcome::Unknown } else { Outcome::NotApplied };
            waiting.asker.answer(Response::failed(Problem::Overloaded, outcome));
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use futures_util::future::LocalBoxFuture;
    use roost_core::ids::ObjectKey;
    use roost_core::request::Operation;
    use roost_sdk::Caller;

    use super::*;

    const ROUND: Duration = Duration::from_millis(10);

    /// A driver that takes a round every 10 ms, unless it is held up.
    #[derive(Default)]
    struct Bed {
        tray: Tray,
        now: Instant,
        responses: Vec<LocalBoxFuture<'static, (Rank, Response)>>,
        taken: [usize; 5],
        longest_wait: Duration,
    }

    impl Bed {
        fn push(&mut self, rank: Rank, count: usize) {
            let object = ObjectKey::new("t", "hall", "h").unwrap();
            let request =
                Request { rank, ..Request::new(object, Operation::Delete, Caller::Itself) };
            for _ in 0..count {
                let (asker, response) = Asker::on_this_thread(self.now);
                self.tray.push(|| self.now, request.clone(), asker);
                self.responses.push(response.map(move |it| (rank, it)).boxed_local());
            }
        }

        fn round(&mut self) {
            self.now = self.now + ROUND;
            let round = Vec::from_iter(self.tray.take());
            assert!(round.len() <= ROOM);
            for (request, asker) in round {
                self.taken[request.rank as usize] += 1;
                self.longest_wait = self.longest_wait.max(self.now - asker.since);
            }
        }

        /// By rank, of the requests since this was last asked.
        fn refused(&mut self) -> [usize; 5] {
            let mut refused = [0; 5];
            for (rank, response) in self.responses.drain(..).filter_map(FutureExt::now_or_never) {
                let is_refused = matches!(response.answer, Err((Problem::Overloaded, _)));
                refused[rank as usize] += usize::from(is_refused);
            }
            refused
        }
    }

    #[test]
    fn a_burst_is_taken_a_round_at_a_time_and_none_of_it_is_refused() {
        let mut bed = Bed::default();
        for _ in 0..20 {
            bed.push(Rank::New, 2 * ROOM);
            bed.round();
        }
        (0..20).for_each(|_| bed.round());
        assert!(bed.tray.is_empty() && !bed.tray.is_full(bed.now));
        assert_eq!((bed.taken[Rank::New as usize], bed.refused()), (40 * ROOM, [0; 5]));
    }

    #[test]
    fn a_flood_is_shed_by_rank_fills_every_round_and_leaves_no_backlog() {
        let mut bed = Bed::default();
        for round in 0..150 {
            if round == 100 {
                (bed.taken, bed.longest_wait) = Default::default();
            }
            bed.push(Rank::Low, 33);
            bed.push(Rank::New, 2 * ROOM);
            bed.push(Rank::High, 10);
            bed.round();
        }
        assert!(bed.tray.is_full(bed.now) && bed.longest_wait < 10 * ROUND);
        assert!(bed.taken.iter().sum::<usize>() == 50 * ROOM && bed.taken[0] > 0);
        let [low, new, _, high, _] = bed.refused();
        assert!(low > 0 && new > 50 * ROOM && high == 0, "{low}, {new} and {high} were refused");
        (0..10).for_each(|_| bed.round());
        assert!(bed.tray.is_empty());
    }
}
