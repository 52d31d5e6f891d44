//! Whether an object's committed rows are behind the time, as they are after a flood of timers.
//!
//! A call runs what is due before it sees the rows. A snapshot cannot, so it must not be served
//! from rows that are too far behind.

use std::time::Duration;

use roost_api::runtime::{Classes, Rows};
use roost_types::ids::ObjectKey;
use roost_types::time::Timestamp;
use roost_types::{Code, Context};

use crate::rows::{Header, LastWrite, RowsExt, TIMER, TaskId, decode};

/// An object with this many timers is behind whenever any of its tasks is.
const TIMERS_SEARCHED: usize = 128;

/// No timer of the object is due before this, nor its expiry.
pub fn first_due(
    cx: &Context,
    (object, header): (&ObjectKey, &Header),
    space: &impl Rows,
) -> Option<Timestamp> {
    let task = header.next_task.map(|task| header.convergence.cluster_time(task.due));
    task.into_iter().chain(armed_expiry(&*cx.classes, (object, header), space)).min()
}

/// Whether a timer or the expiry has been due for `span` and has yet to run. Messages that wait do not
/// count: nobody is promised when they arrive, and a busy object always has some.
pub fn has_overdue_work(
    (classes, now): (&dyn Classes, Timestamp),
    (object, header): (&ObjectKey, &Header),
    space: &impl Rows,
    span: Duration,
) -> bool {
    let is_past = |at: Timestamp| at + span <= now;
    let is_due = |task: TaskId| is_past(header.convergence.cluster_time(task.due));
    let has_due_timer = || {
        let timers = space.under(TIMER, None, TIMERS_SEARCHED);
        timers.len() == TIMERS_SEARCHED || timers.iter().any(|(_, task)| is_due(decode(task)))
    };
    armed_expiry(classes, (object, header), space).is_some_and(is_past)
        || (header.next_task.is_some_and(is_due) && has_due_timer())
}

/// The owner may keep an object past this build's span, and then its alarm is later too.
fn armed_expiry(
    classes: &dyn Classes,
    (object, header): (&ObjectKey, &Header),
    space: &impl Rows,
) -> Option<Timestamp> {
    Some(expiry(classes, (object, header), space)?.max(header.alarm?))
}

/// By this build's span.
pub(crate) fn expiry(
    classes: &dyn Classes,
    (object, header): (&ObjectKey, &Header),
    space: &impl Rows,
) -> Option<Timestamp> {
    let span = Code::of(classes, object).class()?.expire_after?;
    header.expires_at(LastWrite::of(header, space).counts_from(), span)
}
