//! A queue gives each buyer the next position, once, and admits from the front.

use foldhash::{HashMap, HashSet};

use super::{Model, Step, Verdict, require};
use crate::{Call, Reply};

#[derive(Default)]
pub struct Queue {
    positions: HashMap<u64, u64>,
    /// One more than the last position that is known to be taken.
    length: u64,
    length_certain_at: u64,
    /// Positions below `length` that suspects took.
    holes: HashSet<u64>,
    /// Buyers who may have joined, and whose position is not known.
    suspects: HashSet<u64>,
    /// At least this many are admitted.
    admitted: u64,
    /// How many more suspected calls may have admitted.
    suspected_admissions: u64,
}

impl Model for Queue {
    fn suspect(&mut self, call: &Call) {
        match call {
            Call::Join { buyer } if !self.positions.contains_key(buyer) => {
                self.suspects.insert(*buyer);
            }
            Call::Admit { count } => self.suspected_admissions += count,
            _ => {}
        }
    }

    fn step(&mut self, step: &Step<'_>) -> Verdict {
        match (step.call, step.reply) {
            (Call::Join { buyer }, Reply::Number(position)) => {
                self.stands_at(*buyer, *position, step.may_have_made_its_version(), step)
            }
            (Call::Position { buyer }, Reply::Null) => {
                require!(!self.positions.contains_key(buyer), "buyer {buyer} had joined");
                Ok(())
            }
            (Call::Position { buyer }, Reply::Place { position, admitted }) => {
                let may_be = *position < self.admitted + self.suspected_admissions;
                let must_be = *position < self.admitted;
                require!(if *admitted { may_be } else { !must_be }, "{} were in", self.admitted);
                if *admitted {
                    let more = (position + 1).saturating_sub(self.admitted);
                    self.admitted += more;
                    self.suspected_admissions -= more;
                }
                self.stands_at(*buyer, *position, false, step)
            }
            (Call::Admit { count }, Reply::Number(total)) => {
                let least = (self.admitted + count).min(self.length).max(self.admitted);
                let joined = self.length + (self.suspects.len() - self.holes.len()) as u64;
                let most = (self.admitted + count + self.suspected_admissions).min(joined);
                require!((least..=most).contains(total), "{least} to {most} should be admitted");
                self.admitted = *total;
                Ok(())
            }
            _ => step.misfit(),
        }
    }
}

impl Queue {
    fn stands_at(&mut self, buyer: u64, position: u64, joins: bool, step: &Step<'_>) -> Verdict {
        if let Some(known) = self.positions.insert(buyer, position) {
            require!(known == position, "buyer {buyer} stood at {known}");
            return Ok(());
        }
        let suspected = self.suspects.remove(&buyer);
        require!(suspected || joins, "buyer {buyer} had not joined");
        if position < self.length {
            require!(suspected && self.holes.remove(&position), "position {position} was taken");
            return Ok(());
        }
        // A join may change nothing, so even an answered one counts among the unseen turns.
        let skipped = position - self.length;
        require!(
            skipped < step.unseen - self.length_certain_at
                && skipped as usize + self.holes.len() <= self.suspects.len(),
            "no joins account for positions {}..={position}",
            self.length
        );
        self.holes.extend(self.length..position);
        self.length = position + 1;
        self.length_certain_at =
            if suspected { self.length_certain_at + skipped + 1 } else { step.unseen };
        Ok(())
    }
}
