//! Folds the retries under each idempotency key into one request, which they must all agree on.

use foldhash::{HashMap, HashMapExt};

use crate::report::Breach;
use crate::{Micros, Operation, Outcome, Promise, Reply};

/// One object's requests, by what is known of them. Failed reads tell nothing and are left out.
#[derive(Default)]
pub struct Requests<'a> {
    pub answered: Vec<Answer<'a>>,
    /// Writes that may have applied, once, at any time after they were sent.
    pub unknown: Vec<&'a Operation>,
    pub not_applied: Vec<&'a Operation>,
}

#[derive(Clone, Copy)]
pub struct Answer<'a> {
    /// The first try to be answered.
    pub operation: &'a Operation,
    /// When the first try that may have applied was sent.
    pub sent: Micros,
    pub reply: &'a Reply,
    pub version: u64,
}

impl Answer<'_> {
    pub fn is_accepted_write(&self) -> bool {
        !self.operation.call.is_read_only() && !matches!(self.reply, Reply::Refused(_))
    }

    /// Whether this must be the very turn that made its version.
    pub fn made_its_version(&self) -> bool {
        self.is_accepted_write() && !self.operation.call.may_change_nothing()
    }
}

pub fn merge_retries(operations: &[Operation]) -> Result<Requests<'_>, Breach> {
    let mut requests = Requests::default();
    let mut by_key: HashMap<u64, Vec<&Operation>> = HashMap::new();
    for operation in operations {
        match operation.key {
            Some(key) if !operation.call.is_read_only() => {
                by_key.entry(key).or_default().push(operation);
            }
            _ => requests.add(&[operation])?,
        }
    }
    let mut keyed: Vec<_> = by_key.into_iter().collect();
    keyed.sort_unstable_by_key(|(key, _)| *key);
    keyed.iter().try_for_each(|(_, tries)| requests.add(tries))?;
    Ok(requests)
}

impl<'a> Requests<'a> {
    fn add(&mut self, tries: &[&'a Operation]) -> Result<(), Breach> {
        let live = || tries.iter().copied().filter(|each| each.outcome != Outcome::NotApplied);
        let Some(earliest) = live().min_by_key(|each| each.sent) else {
            self.not_applied.extend(tries.first().filter(|each| !each.call.is_read_only()));
            return Ok(());
        };
        let answers = || {
            live().filter_map(|operation| match &operation.outcome {
                Outcome::Answered { reply, version } => {
                    Some(Answer { operation, sent: earliest.sent, reply, version: *version })
                }
                _ => None,
            })
        };
        let Some(first) = answers().min_by_key(|answer| answer.operation.ended) else {
            self.unknown.extend(Some(earliest).filter(|each| !each.call.is_read_only()));
            return Ok(());
        };
        if let Some(other) = answers().find(|it| it.operation.outcome != first.operation.outcome) {
            let witnesses = [first.operation, other.operation];
            return Err(Breach::new(Promise::OnceOnly, "one key got two answers", &witnesses));
        }
        self.answered.push(first);
        Ok(())
    }
}
