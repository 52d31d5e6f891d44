//! A seat is held by one buyer at a time, until its time is up, and is sold once and for good.

use std::collections::BTreeSet;

use foldhash::HashMap;

use super::{Model, Step, Verdict, require};
use crate::{Call, Counts, Micros, Reply, Seat};

#[derive(Default)]
pub struct SeatMap {
    size: Option<u32>,
    suspected_sizes: Vec<u32>,
    /// Only those that some request has named.
    seats: HashMap<u32, Known>,
    /// How many seats were held and sold when last known.
    held: u32,
    sold: u32,
    /// The exact counts, with the number of unseen turns at which they held.
    counted: Option<(Counts, u64)>,
    /// What the last count showed, and the purchases since.
    least_sold: u32,
    /// Held seats that no suspect names, by the time before which they cannot lapse.
    firm_holds: BTreeSet<(Micros, u32)>,
    /// The seats named by all suspected holds, and by all suspected purchases.
    suspected_held: u32,
    suspected_sold: u32,
}

struct Known {
    seat: Seat,
    certain_at: u64,
    /// If it is held, it cannot lapse before this.
    held_until: Micros,
    suspects: Vec<Call>,
}

impl Model for SeatMap {
    fn suspect(&mut self, call: &Call) {
        let named = match call {
            Call::Create { seats } => return self.suspected_sizes.push(*seats),
            Call::Hold { seats, .. } => {
                self.suspected_held += seats.len() as u32;
                seats
            }
            Call::Buy { seats, .. } => {
                self.suspected_sold += seats.len() as u32;
                seats
            }
            Call::Release { seats, .. } => seats,
            _ => return,
        };
        for &number in named {
            let known = self.known(number);
            known.suspects.push(call.clone());
            let hold = (known.held_until, number);
            self.firm_holds.remove(&hold);
        }
    }

    fn step(&mut self, step: &Step<'_>) -> Verdict {
        match (step.call, step.reply) {
            (Call::Create { seats }, Reply::Null) => {
                require!(self.size.replace(*seats).is_none(), "it existed");
                self.counted = Some((Counts { free: *seats, held: 0, sold: 0 }, step.unseen));
                Ok(())
            }
            (Call::Hold { buyer, seats, ttl_ms }, Reply::Null) => {
                self.change(seats, Seat::Free, Seat::Held { buyer: *buyer }, step)?;
                let error = step.limits.clock_error.as_micros() as Micros;
                self.hold_until(seats, (step.sent + ttl_ms * 1000).saturating_sub(error));
                Ok(())
            }
            (Call::Release { buyer, seats }, Reply::Null) => {
                self.change(seats, Seat::Held { buyer: *buyer }, Seat::Free, step)
            }
            (Call::Buy { buyer, seats }, Reply::Null) => {
                let buyer = *buyer;
                self.change(seats, Seat::Held { buyer }, Seat::Sold { buyer }, step)
            }
            (Call::Seat { seat }, Reply::Seat(seen)) => self.change(&[*seat], *seen, *seen, step),
            (Call::Counts, Reply::Counts(seen)) => self.counts(*seen, step),
            (_, Reply::Refused(code)) => {
                require!(self.may_refuse(code, step), "there was no ground for `{code}`");
                Ok(())
            }
            _ => step.misfit(),
        }
    }
}

impl SeatMap {
    fn known(&mut self, seat: u32) -> &mut Known {
        let free = Known { seat: Seat::Free, certain_at: 0, held_until: 0, suspects: Vec::new() };
        self.seats.entry(seat).or_insert(free)
    }

    fn possible_sizes(&self) -> impl Iterator<Item = u32> {
        let suspected = self.suspected_sizes.iter().copied().filter(|_| self.size.is_none());
        suspected.chain([self.size.unwrap_or(0)])
    }

    /// Each of `seats` was `from`, and is now `to`.
    fn change(&mut self, seats: &[u32], from: Seat, to: Seat, step: &Step<'_>) -> Verdict {
        for &number in BTreeSet::from_iter(seats) {
            require!(self.possible_sizes().any(|size| number < size), "there is no seat {number}");
            let known = self.known(number);
            let possible = known.possible(step);
            require!(possible.contains(&from), "seat {number} was {possible:?}");
            let before = std::mem::replace(&mut known.seat, to);
            known.certain_at = step.unseen;
            if before != to || from != to {
                let hold = (std::mem::take(&mut known.held_until), number);
                self.firm_holds.remove(&hold);
            }
            self.least_sold += tally(to).sold - tally(from).sold;
            let (was, is) = (tally(before), tally(to));
            self.held = self.held + is.held - was.held;
            self.sold = self.sold + is.sold - was.sold;
            self.counted = self.counted.filter(|_| possible.len() == 1).and_then(|(sum, at)| {
                let free = (sum.free + is.free).checked_sub(was.free)?;
                let held = (sum.held + is.held).checked_sub(was.held)?;
                let sold = (sum.sold + is.sold).checked_sub(was.sold)?;
                Some((Counts { free, held, sold }, at))
            });
        }
        Ok(())
    }

    fn hold_until(&mut self, seats: &[u32], until: Micros) {
        for &number in seats {
            let known = self.known(number);
            known.held_until = until;
            if known.suspects.is_empty() {
                self.firm_holds.insert((until, number));
            }
        }
    }

    fn counts(&mut self, seen: Counts, step: &Step<'_>) -> Verdict {
        let total = u64::from(seen.free) + u64::from(seen.held) + u64::from(seen.sold);
        require!(
            self.possible_sizes().any(|size| total == u64::from(size)),
            "they add up to {total}"
        );
        if let Some((exact, _)) = self.counted.filter(|(_, at)| *at == step.unseen) {
            require!(seen == exact, "the counts were {exact:?}");
        }
        let sold = self.sold.max(self.least_sold)..=self.sold + self.suspected_sold;
        require!(sold.contains(&seen.sold), "{sold:?} were sold");
        let taken = self.held + self.sold + self.suspected_held;
        require!(seen.held + seen.sold <= taken, "at most {taken} were held or sold");
        while self.firm_holds.first().is_some_and(|(until, _)| *until <= step.existed_by) {
            self.firm_holds.pop_first();
        }
        let firm = self.firm_holds.len();
        require!(seen.held as usize >= firm, "at least {firm} were held");
        (self.counted, self.least_sold) = (Some((seen, step.unseen)), seen.sold);
        Ok(())
    }

    fn may_refuse(&mut self, code: &str, step: &Step<'_>) -> bool {
        let (buyer, seats) = match step.call {
            Call::Create { .. } => {
                return code == "exists" && self.possible_sizes().any(|size| size > 0);
            }
            Call::Seat { seat } => (0, std::slice::from_ref(seat)),
            Call::Hold { buyer, seats, .. }
            | Call::Release { buyer, seats }
            | Call::Buy { buyer, seats } => (*buyer, seats.as_slice()),
            _ => return false,
        };
        let needed = match (code, step.call) {
            ("no_such_seat", _) => {
                return seats.iter().any(|seat| *seat >= self.size.unwrap_or(0));
            }
            ("taken", Call::Hold { .. }) => Seat::Free,
            ("not_held", Call::Release { .. } | Call::Buy { .. }) => Seat::Held { buyer },
            _ => return false,
        };
        seats.iter().any(|seat| self.known(*seat).possible(step) != [needed])
    }
}

impl Known {
    /// Every state that lapses and suspected writes can have led to.
    fn possible(&self, step: &Step<'_>) -> Vec<Seat> {
        let mut states = vec![self.seat];
        let mut next = 0;
        while step.unseen > self.certain_at && next < states.len() {
            let state = states[next];
            // Only the known hold's lapse matters: any other was made when the seat was free.
            let due = self.held_until <= step.existed_by;
            let lapsed = (due && matches!(state, Seat::Held { .. })).then_some(Seat::Free);
            for after in self.suspects.iter().filter_map(|call| apply(call, state)).chain(lapsed) {
                if !states.contains(&after) {
                    states.push(after);
                }
            }
            next += 1;
        }
        states
    }
}

fn apply(call: &Call, seat: Seat) -> Option<Seat> {
    match *call {
        Call::Hold { buyer, .. } if seat == Seat::Free => Some(Seat::Held { buyer }),
        Call::Release { buyer, .. } if seat == (Seat::Held { buyer }) => Some(Seat::Free),
        Call::Buy { buyer, .. } if seat == (Seat::Held { buyer }) => Some(Seat::Sold { buyer }),
        _ => None,
    }
}

fn tally(seat: Seat) -> Counts {
    match seat {
        Seat::Free => Counts { free: 1, ..Counts::default() },
        Seat::Held { .. } => Counts { held: 1, ..Counts::default() },
        Seat::Sold { .. } => Counts { sold: 1, ..Counts::default() },
    }
}
