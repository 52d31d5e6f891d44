//! A log or a chat: each value takes the next position and keeps it.

use foldhash::{HashMap, HashSet};

use super::{Model, Step, Verdict, require};
use crate::{Call, Reply};

#[derive(Default)]
pub struct Sequence {
    /// `None` where a suspected write has landed, but no read has yet shown which.
    values: Vec<Option<u64>>,
    positions: HashMap<u64, usize>,
    length_certain_at: u64,
    /// Those not yet placed.
    suspects: HashSet<u64>,
    /// The `None`s in `values`. Never more than the suspects.
    holes: usize,
}

impl Model for Sequence {
    fn suspect(&mut self, call: &Call) {
        if let Call::Append { value } | Call::Post { text: value, .. } = call {
            self.suspects.insert(*value);
        }
    }

    fn step(&mut self, step: &Step<'_>) -> Verdict {
        match (step.call, step.reply) {
            (Call::Append { value } | Call::Post { text: value, .. }, Reply::Number(position)) => {
                self.has_length(*position as usize, step)?;
                self.positions.insert(*value, self.values.len());
                self.values.push(Some(*value));
                Ok(())
            }
            (Call::Read { from, limit }, Reply::Values(seen)) if seen.len() as u64 <= *limit => {
                self.read(*from as usize, *limit as usize, seen, step)
            }
            (Call::Recent { limit }, Reply::Values(seen)) if seen.len() as u64 <= *limit => {
                self.recent(*limit as usize, seen, step)
            }
            _ => step.misfit(),
        }
    }
}

impl Sequence {
    fn read(&mut self, from: usize, limit: usize, seen: &[u64], step: &Step<'_>) -> Verdict {
        if seen.is_empty() && from > 0 || limit == 0 {
            require!(limit == 0 || self.values.len() <= from, "it had {}", self.values.len());
            return Ok(());
        }
        let end = from + seen.len();
        if seen.len() < limit {
            self.has_length(end, step)?;
        } else {
            self.grow_to(end, step)?;
        }
        self.holds(from, seen)
    }

    fn recent(&mut self, limit: usize, seen: &[u64], step: &Step<'_>) -> Verdict {
        let anchored = || {
            let mut known = seen.iter().enumerate();
            known.find_map(|(offset, value)| self.positions.get(value)?.checked_sub(offset))
        };
        let Some(from) = (if seen.len() < limit { Some(0) } else { anchored() }) else {
            let stray = seen.iter().find(|value| !self.suspects.contains(value));
            require!(stray.is_none(), "{stray:?} does not belong there");
            let known = self.values.iter().rposition(Option::is_some).map_or(0, |last| last + 1);
            return self.grow_to(known + seen.len(), step);
        };
        self.has_length(from + seen.len(), step)?;
        self.holds(from, seen)
    }

    fn has_length(&mut self, length: usize, step: &Step<'_>) -> Verdict {
        require!(length >= self.values.len(), "it had {}, not {length}", self.values.len());
        self.grow_to(length, step)?;
        self.length_certain_at = step.unseen;
        Ok(())
    }

    fn grow_to(&mut self, length: usize, step: &Step<'_>) -> Verdict {
        let added = length.saturating_sub(self.values.len());
        let room = (step.unseen - self.length_certain_at) as usize;
        require!(
            added <= room.min(self.suspects.len() - self.holes),
            "no writes account for positions {}..{length}",
            self.values.len()
        );
        self.values.resize(self.values.len() + added, None);
        self.holes += added;
        self.length_certain_at += added as u64;
        Ok(())
    }

    fn holds(&mut self, from: usize, seen: &[u64]) -> Verdict {
        for (position, value) in (from..).zip(seen) {
            if let Some(known) = self.values[position] {
                require!(known == *value, "position {position} held {known}, not {value}");
            } else {
                require!(self.suspects.remove(value), "{value} does not belong at {position}");
                self.values[position] = Some(*value);
                self.positions.insert(*value, position);
                self.holes -= 1;
            }
        }
        Ok(())
    }
}
