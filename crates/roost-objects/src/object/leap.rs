//! Remembers when the cluster's time last leapt forward.
//!
//! To an object that is ahead, a leap looks like time that has passed, and would be added to its
//! lead. It should use the lead up, and the object may sleep through it, so the shard keeps a note.

use bytes::Bytes;
use roost_raft::Leader;
use roost_types::time::{MAX_STEERING, Timestamp};

use crate::rows::{Header, LAST_ALARM_SET, RowsExt};
use crate::txn::Txn;

/// Beside the shard's other note of the time, where earlier releases carry it along unread.
const ROW: &[u8] = b"leap";

/// The time that it leapt to, as stored.
pub struct LastLeap(Timestamp);

impl LastLeap {
    pub fn load(log: &Leader<'_>) -> Self {
        Self(log.space(&LAST_ALARM_SET).read(ROW).unwrap_or_default())
    }

    pub fn review(&mut self, txn: &mut Txn<'_>) {
        let was_undone = self.0 > txn.cx.now.wall + MAX_STEERING;
        let stored = if was_undone { Timestamp::default() } else { self.0 };
        let last = stored.max(txn.cx.clock.leapt_to().unwrap_or_default());
        if last != std::mem::replace(&mut self.0, last) {
            txn.put(&LAST_ALARM_SET, Bytes::from_static(ROW), &last);
        }
    }

    pub fn time(&self) -> Timestamp {
        self.0
    }

    pub fn apply(&self, header: &mut Header, now: Timestamp) {
        header.convergence = header.convergence.after_leap(header.time, self.0.min(now));
    }
}
