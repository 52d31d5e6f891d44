//! Checks a [`History`] of what clients sent and got against Roost's promises.
//!
//! Every answer carries the object's version, so the order of writes is read off the answers
//! instead of being searched for, and a check takes about as long as sorting the history.
//!
//! A reported [`Violation`] is always real, provided that the history holds every write to its
//! objects since they were empty, and that no value is written twice to one register, log or
//! chat. Writes with unknown outcomes get the benefit of the doubt.

mod api;
mod history;
mod keys;
mod limits;
mod model;
mod order;
mod replay;
mod report;

pub use history::{Call, Class, Counts, History, Micros, Mode, Operation, Outcome, Reply, Seat};
pub use limits::Limits;
pub use report::{Promise, Report, Violation};

/// Checks every object, and reports the first violation in each.
pub fn check(history: &History, limits: Limits) -> Report {
    let mut report = Report::default();
    for (class, id, operations) in history.objects() {
        report.check_object(class, id, operations, limits);
    }
    report
}

impl Report {
    /// Checks one more object, for a history too long to hold in memory whole.
    pub fn check_object(&mut self, class: Class, id: &str, all: &[Operation], limits: Limits) {
        self.objects += 1;
        self.operations += all.len();
        match unconfirmed_writes(class, all, limits) {
            Ok(count) => self.unconfirmed_writes += count,
            Err(breach) => self.violations.push(breach.in_object(class, id)),
        }
    }
}

/// Runs every check, and counts the acknowledged writes that no later request confirmed.
fn unconfirmed_writes(
    class: Class,
    operations: &[Operation],
    limits: Limits,
) -> Result<usize, report::Breach> {
    let requests = keys::merge_retries(operations)?;
    let timeline = order::Timeline::new(&requests.answered)?;
    timeline.check_real_time(limits.staleness)?;
    order::check_sessions(&requests.answered)?;
    replay::check(class, &timeline, &requests, limits)?;
    timeline.check_reads_agree()?;
    Ok(timeline.unconfirmed_writes())
}
