//! Releases before 0.2.0 kept the errors of effects whole, so their rows may be too large for a record.

use bytes::Bytes;
use roost_api::failed::kept_error;
use roost_types::{codec, trace};

use crate::rows::{EFFECT, FAILED_EFFECTS_ROW, TASK};
use crate::tasks::{EffectRecord, Task, decode_task};

/// A shorter task cannot hold an error that is too long, so it is not decoded.
const LONGEST_PLAIN_TASK: usize = roost_api::limits::ERROR_BYTES;

/// The row's value, with no more of each error than this release keeps.
pub fn with_short_errors(row: &[u8], value: Bytes) -> Bytes {
    let shorten = |mut record: EffectRecord| {
        record.last_error = record.last_error.take().map(kept_error);
        record
    };
    let shortened = match row.get(..1).unwrap_or_default() {
        EFFECT => trace::decode_row(&value)
            .map(|(record, trace)| trace::encode_row(&shorten(record), trace.as_ref())),
        FAILED_EFFECTS_ROW => codec::decode::<Vec<EffectRecord>>(&value)
            .map(|failed| codec::encode(&Vec::from_iter(failed.into_iter().map(shorten)))),
        TASK if value.len() > LONGEST_PLAIN_TASK => return short_callback(&value).unwrap_or(value),
        _ => return value,
    };
    // An import refuses a row that does not decode.
    shortened.unwrap_or(value)
}

/// The row of a callback whose error had to be shortened. `None` for any other task.
fn short_callback(value: &Bytes) -> Option<Bytes> {
    codec::decode::<Task>(value).ok()?;
    let ((mut task, lineage), trace) = decode_task(value);
    let Task::Own { timer: None, call, .. } = &mut task else { return None };
    *call = call.with_error_within_limits()?;
    Some(trace::encode_row(&(task, lineage), trace.as_ref()))
}
