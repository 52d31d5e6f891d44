//! A delete or a put-back makes an object forget who attends it, and gateways learn that only later.
//!
//! So a row that outlasts both says until when they may enter those visits again. Nobody leaves before
//! then. An empty object stays for as long, so the row need not outlast its retirement.

use roost_api::hidden::{LAPSE_TIMER, TIME_TO_ENTER};

use super::Tasks;
use super::queue::timer_row;
use crate::object::Object;
use crate::rows::{LOST_VISITS_ROW, RowsExt};

impl Tasks<'_, '_> {
    /// The object is about to lose its data, and still has its timers.
    pub fn note_lost_visits(&mut self, object: &Object) {
        if !self.txn.space(&object.space).under(&timer_row(LAPSE_TIMER), None, 1).is_empty() {
            let until = object.time(self.txn.cx.now.wall) + TIME_TO_ENTER;
            self.txn.put(&object.space, LOST_VISITS_ROW.into(), &until);
        }
    }
}
