//! A cart holds, for each item, the sum of what was added since it was last removed.

use std::collections::BTreeMap;

use super::{Model, Step, Verdict, require};
use crate::{Call, Reply};

#[derive(Default)]
pub struct Cart {
    lines: BTreeMap<u64, Line>,
}

#[derive(Default)]
struct Line {
    qty: u64,
    certain_at: u64,
    /// What no suspected removal can have taken, with the number of unseen turns before it came.
    newest: (u64, u64),
    /// The part of the suspected additions that no read has shown yet.
    suspected_qty: u64,
    suspected_removals: u32,
}

impl Model for Cart {
    fn suspect(&mut self, call: &Call) {
        match call {
            Call::Add { item, qty } => self.line(*item).suspected_qty += qty,
            Call::Remove { item } => self.line(*item).suspected_removals += 1,
            _ => {}
        }
    }

    fn step(&mut self, step: &Step<'_>) -> Verdict {
        match (step.call, step.reply) {
            (Call::Add { item, qty }, Reply::Null) => {
                let line = self.line(*item);
                line.qty += qty;
                line.newest = (line.least(step) + qty, step.unseen);
            }
            (Call::Remove { item }, Reply::Null) => {
                let line = self.line(*item);
                let had_remover = step.may_have_made_its_version() || line.suspected_removals > 0;
                let removed = had_remover && step.unseen > line.certain_at;
                require!(line.qty == 0 || removed, "no turn removed {item}");
                (line.qty, line.certain_at) = (0, step.unseen);
            }
            (Call::Items, Reply::Items(seen)) => {
                let stray = seen.keys().find(|item| !self.lines.contains_key(item));
                require!(stray.is_none(), "nobody added {stray:?}");
                for (item, line) in &mut self.lines {
                    let qty = seen.get(item).copied().unwrap_or(0);
                    require!(line.reach(qty, step), "it had {} of {item}, not {qty}", line.qty);
                }
            }
            _ => return step.misfit(),
        }
        Ok(())
    }
}

impl Cart {
    fn line(&mut self, item: u64) -> &mut Line {
        self.lines.entry(item).or_default()
    }
}

impl Line {
    /// What was added since the last unseen turn.
    fn least(&self, step: &Step<'_>) -> u64 {
        let (qty, unseen) = self.newest;
        if unseen == step.unseen { qty } else { 0 }
    }

    /// Whether the suspects can have brought it to `qty`, which uses them up.
    fn reach(&mut self, qty: u64, step: &Step<'_>) -> bool {
        let surplus = qty.saturating_sub(self.qty);
        let removals = u32::from(qty < self.qty);
        let possible = (qty == self.qty || step.unseen > self.certain_at)
            && qty >= self.least(step)
            && surplus <= self.suspected_qty
            && removals <= self.suspected_removals;
        if possible {
            self.suspected_qty -= surplus;
            self.suspected_removals -= removals;
            (self.qty, self.certain_at) = (qty, step.unseen);
        }
        possible
    }
}
