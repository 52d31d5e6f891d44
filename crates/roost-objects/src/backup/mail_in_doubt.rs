//! Finds the messages of a partial export that an earlier export's objects may have had already.
//!
//! A message that was under way to a missing shard is delivered again. But the earlier cut may be
//! later than its first delivery, since a metro that is cut off goes on working. That cut shows it to
//! be undelivered if its sender still had it, or awaited nothing from the receiver.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use roost_types::codec;
use roost_types::ids::ObjectKey;

use super::partial::Doubt;
use crate::rows::{AWAITED, UNSENT};
use crate::tasks::doubtful_row;

/// By sender, and then by receiver.
#[derive(Default)]
pub struct MailInDoubt(BTreeMap<ObjectKey, BTreeMap<ObjectKey, BatchUnderWay>>);

#[derive(Default)]
struct BatchUnderWay {
    marks: BTreeSet<Bytes>,
    was_awaited_earlier: bool,
}

fn mark(sender: &ObjectKey, item: &[u8]) -> Option<Bytes> {
    Some(doubtful_row(sender, &codec::decode(item).ok()?))
}

/// With the number that follows it, which only an unsent item's row has.
fn receiver_in(row: &Bytes) -> Option<(ObjectKey, &[u8])> {
    let name = row.strip_prefix(UNSENT).or_else(|| row.strip_prefix(AWAITED))?;
    let mut parts = name.splitn(2, |&byte| byte == 0);
    Some((row.slice_ref(parts.next()?).try_into().ok()?, parts.next().unwrap_or_default()))
}

impl MailInDoubt {
    pub fn may_be_in(row: &[u8]) -> bool {
        row.starts_with(UNSENT) || row.starts_with(AWAITED)
    }

    /// Takes each row of the partial file. One that is damaged is left for the import to refuse.
    pub fn add_later(&mut self, sender: &ObjectKey, row: &Bytes, value: &[u8]) {
        // An export gives what had left its sender a longer number than a serial.
        if let Some((receiver, number)) = receiver_in(row)
            && row.starts_with(UNSENT)
            && number.len() > size_of::<u64>()
        {
            let batch = self.0.entry(sender.clone()).or_default().entry(receiver).or_default();
            batch.marks.extend(mark(sender, value));
        }
    }

    /// Then takes each row of the earlier file.
    pub fn add_earlier(&mut self, sender: &ObjectKey, row: &Bytes, value: &[u8]) {
        let Some(batches) = self.0.get_mut(sender) else { return };
        let Some(batch) = receiver_in(row).and_then(|(it, _)| batches.get_mut(&it)) else { return };
        if row.starts_with(AWAITED) {
            batch.was_awaited_earlier = true;
        } else if let Some(mark) = mark(sender, value) {
            batch.marks.remove(&mark);
        }
    }

    /// By receiver, the rows to import with it, and what to tell the operator. The earlier file says
    /// nothing of a sender that it `may_lack`.
    pub fn into_marks(
        self,
        may_lack: impl Fn(&ObjectKey) -> bool,
    ) -> BTreeMap<ObjectKey, (Vec<Bytes>, Vec<Doubt>)> {
        let mut receivers = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
        for (sender, batches) in self.0 {
            for (receiver, BatchUnderWay { marks, was_awaited_earlier }) in batches {
                if !marks.is_empty() && (was_awaited_earlier || may_lack(&sender)) {
                    let (rows, doubts) = receivers.entry(receiver.clone()).or_default();
                    rows.extend(marks);
                    doubts.push(Doubt::MayRepeat { sender: sender.clone(), receiver });
                }
            }
        }
        receivers
    }
}
