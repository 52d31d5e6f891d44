//! The checks that need only versions and times, whatever the class.

use std::time::Duration;

use foldhash::{HashMap, HashMapExt};

use crate::keys::Answer;
use crate::report::Breach;
use crate::{Call, Micros, Mode, Promise};

/// One object's answers in the order of their turns.
pub struct Timeline<'a> {
    /// By version. Within a version, the turn that made it comes first and reads come last.
    pub answers: Vec<Answer<'a>>,
    /// For each answer, the earliest to arrive of those with its version or a later one.
    first_seen: Vec<usize>,
}

impl<'a> Timeline<'a> {
    pub fn new(answers: &[Answer<'a>]) -> Result<Self, Breach> {
        let mut answers = answers.to_vec();
        answers.sort_by_key(|answer| {
            let deletes = answer.operation.call == Call::Delete;
            let writes = answer.is_accepted_write();
            (answer.version, !answer.made_its_version(), !deletes, !writes, answer.sent)
        });
        for pair in answers.windows(2).filter(|pair| pair[0].version == pair[1].version) {
            let rival = pair[1].made_its_version() || pair[1].operation.call == Call::Delete;
            if pair[0].made_its_version() && rival {
                let witnesses = [pair[0].operation, pair[1].operation];
                return Err(Breach::new(
                    Promise::Durable,
                    "two writes share a version",
                    &witnesses,
                ));
            }
        }
        Ok(Self { first_seen: first_seen(&answers), answers })
    }

    /// A time by which the version of `answers[index]` surely existed.
    pub fn existed_by(&self, index: usize) -> Micros {
        self.answers[self.first_seen[index]].operation.ended
    }

    /// No request is answered from a version that had been outdated before it was sent.
    pub fn check_real_time(&self, staleness: Duration) -> Result<(), Breach> {
        let mut next_version = 0;
        for (index, answer) in self.answers.iter().enumerate() {
            let later = self.answers[next_version..].iter();
            next_version += later.take_while(|other| other.version <= answer.version).count();
            let must_follow = if answer.made_its_version() { index } else { next_version };
            let Some(newer) = self.first_seen.get(must_follow).map(|at| self.answers[*at]) else {
                continue;
            };
            let lag = Duration::from_micros(answer.sent.saturating_sub(newer.operation.ended));
            let promise = match answer.operation.mode {
                Mode::Linearizable if lag.is_zero() => continue,
                Mode::Linearizable if newer.is_accepted_write() => Promise::Durable,
                Mode::Linearizable => Promise::Linearizable,
                Mode::Snapshot if lag > staleness => Promise::Fresh,
                Mode::Snapshot | Mode::Watch => continue,
            };
            let detail = format!(
                "a request sent {lag:?} after version {} was seen got version {}",
                newer.version, answer.version
            );
            return Err(Breach::new(promise, detail, &[newer.operation, answer.operation]));
        }
        Ok(())
    }

    /// One version gives a read one answer, however little is known of the turns that made it.
    pub fn check_reads_agree(&self) -> Result<(), Breach> {
        for version in self.answers.chunk_by(|a, b| a.version == b.version) {
            let mut first_reads = HashMap::new();
            for read in version.iter().filter(|answer| answer.operation.call.is_read_only()) {
                let first = *first_reads.entry(&read.operation.call).or_insert(read);
                if first.reply != read.reply {
                    let detail = format!("version {} gave two answers", read.version);
                    let witnesses = [first.operation, read.operation];
                    return Err(Breach::new(Promise::Linearizable, detail, &witnesses));
                }
            }
        }
        Ok(())
    }

    pub fn unconfirmed_writes(&self) -> usize {
        let at_owner = self.answers.iter().filter(|it| it.operation.mode == Mode::Linearizable);
        let last_asked = at_owner.map(|answer| answer.sent).max().unwrap_or(0);
        let writes = self.answers.iter().filter(|answer| answer.is_accepted_write());
        writes.filter(|answer| answer.operation.ended > last_asked).count()
    }
}

fn first_seen(answers: &[Answer<'_>]) -> Vec<usize> {
    let mut first_seen = vec![0; answers.len()];
    let (mut end, mut earliest) = (answers.len(), answers.len().saturating_sub(1));
    for version in answers.chunk_by(|a, b| a.version == b.version).rev() {
        let start = end - version.len();
        let candidates = (start..end).chain([earliest]);
        earliest = candidates.min_by_key(|at| answers[*at].operation.ended).unwrap_or(earliest);
        first_seen[start..end].fill(earliest);
        end = start;
    }
    first_seen
}

/// No request of a session is answered from before what the session had been told.
pub fn check_sessions(answers: &[Answer<'_>]) -> Result<(), Breach> {
    let mut answers: Vec<_> = answers.iter().filter(|it| it.operation.session.is_some()).collect();
    answers.sort_by_key(|answer| (answer.operation.session, answer.version));
    for session in answers.chunk_by(|a, b| a.operation.session == b.operation.session) {
        let mut first_newer: Option<&Answer> = None;
        for version in session.chunk_by(|a, b| a.version == b.version).rev() {
            if let Some(newer) = first_newer
                && let Some(late) = version.iter().find(|it| it.sent > newer.operation.ended)
            {
                let detail = format!("version {} followed {}", late.version, newer.version);
                let witnesses = [newer.operation, late.operation];
                return Err(Breach::new(Promise::SessionOrder, detail, &witnesses));
            }
            let seen = version.iter().copied().chain(first_newer);
            first_newer = seen.min_by_key(|answer| answer.operation.ended);
        }
    }
    Ok(())
}
