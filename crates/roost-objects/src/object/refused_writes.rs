//! No object expires for the lack of writes that its owner turned away.
//!
//! The first such write since the last real one is noted. If it came before the expiry, the object then
//! gets a whole span more. So it costs one log entry for each span, however many writes are turned away.

use roost_types::time::Timestamp;

use super::{Object, ObjectCode};

impl Object {
    /// For a reason that is not the caller's or the app's. Says whether there is something to save.
    pub fn on_write_refused(&mut self, wall: Timestamp) -> bool {
        // Only the build that has the class can tell whether it has a span.
        let lacks_class = matches!(self.code, ObjectCode::CompiledIn { schema: None });
        let may_expire = self.may_expire() || lacks_class && self.header.schema.is_some();
        let is_first = self.last_write.refused_since.is_none();
        if is_first && (may_expire || self.header.is_partly_imported()) {
            self.last_write.refused_since = Some(self.time(wall));
        }
        is_first && may_expire
    }

    /// Whether a write that it turned away could have put its expiry off.
    pub fn is_owed_a_span(&self) -> bool {
        let refused = self.last_write.refused_since;
        refused.is_some_and(|it| Some(self.header.convergence.cluster_time(it)) < self.expires_at())
    }

    /// It stays owed another if it `would_refuse_again`.
    pub fn begin_owed_span(&mut self, wall: Timestamp, would_refuse_again: bool) {
        // The new time would pass for that of a write under the latest build, whose span may be shorter.
        self.last_write.span = self.span();
        self.renew(self.time(wall));
        self.last_write.refused_since.take_if(|_| !would_refuse_again);
    }
}
