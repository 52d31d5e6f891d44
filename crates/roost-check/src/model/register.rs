//! A register holds the last value that was put or swapped in.

use foldhash::HashMap;

use super::{Model, Step, Verdict, require};
use crate::{Call, Reply};

#[derive(Default)]
pub struct Register {
    value: Option<u64>,
    certain_at: u64,
    /// By the value that each would write.
    suspects: HashMap<u64, Call>,
}

impl Model for Register {
    fn suspect(&mut self, call: &Call) {
        if let Call::Put { value } | Call::Cas { value, .. } = call {
            self.suspects.insert(*value, call.clone());
        }
    }

    fn step(&mut self, step: &Step<'_>) -> Verdict {
        let value = match (step.call, step.reply) {
            (Call::Put { value }, Reply::Null) => Some(*value),
            (Call::Get, Reply::Null) => self.reach(None, step).map(|()| None)?,
            (Call::Get, Reply::Number(seen)) => {
                self.reach(Some(*seen), step).map(|()| Some(*seen))?
            }
            (Call::Cas { expect, value }, Reply::Null) => {
                self.reach(*expect, step).map(|()| Some(*value))?
            }
            (Call::Cas { expect, .. }, Reply::Refused(code)) if code == "mismatch" => {
                let may_differ = step.unseen > self.certain_at && !self.suspects.is_empty();
                require!(self.value != *expect || may_differ, "it did hold {expect:?}");
                return Ok(());
            }
            _ => return step.misfit(),
        };
        (self.value, self.certain_at) = (value, step.unseen);
        Ok(())
    }
}

impl Register {
    /// Follows suspected writes back from `wanted` to the known value, using them up.
    fn reach(&mut self, mut wanted: Option<u64>, step: &Step<'_>) -> Verdict {
        let mut turns = step.unseen - self.certain_at;
        while wanted != self.value {
            match wanted.and_then(|value| self.suspects.remove(&value)).filter(|_| turns > 0) {
                Some(Call::Cas { expect, .. }) => (wanted, turns) = (expect, turns - 1),
                Some(_) => break,
                None => return Err(format!("it held {:?}, not {wanted:?}", self.value)),
            }
        }
        Ok(())
    }
}
