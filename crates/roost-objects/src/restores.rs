//! Serves the requests of an import, which reach across an object's tasks, rows and place.

use roost_storage::Patch;
use roost_types::request::{Operation, Placement, Problem, Verdict};

use super::backup::{
    ReplacementOutcome, discard_import, import, is_at_first_page, move_staged_rows, replace,
};
use super::leader::Owner;
use super::migration::ClaimPlaced;
use super::object::{Applied, Object};
use super::requests::{NULL, Serving};

/// An import tries again if there are more.
const CANCELLED_TIMERS_DROPPED_AT_ONCE: usize = 1024;

impl Owner<'_> {
    pub fn serve_import(&mut self, object: &mut Object, serving: Serving) {
        let Operation::Import(page, number, file) = &serving.delivery.request.operation else {
            unreachable!("only an import is served here")
        };
        if !self.drop_cancelled_timers(object) {
            return self.ask_to_repeat(&serving);
        }
        let (result, applied) = import(&mut self.tasks(), object, page, *number, *file);
        // Before it can leave for its site.
        self.tasks().open_held_mail(object);
        self.conclude(object, &serving, result.map(|()| NULL), applied);
    }

    pub fn serve_replacement(&mut self, object: &mut Object, mut serving: Serving) {
        let Operation::Replace(step) = &serving.delivery.request.operation else {
            unreachable!("only a replacement is served here")
        };
        let (result, applied) = match replace(&mut self.tasks(), object, step) {
            ReplacementOutcome::Now(result, applied) => (result, applied),
            ReplacementOutcome::Earlier(version) => {
                serving.reads_version = version;
                (Ok(()), None)
            }
        };
        self.conclude(object, &serving, result.map(|()| NULL), applied);
    }

    pub fn continue_replacement(&mut self, object: &mut Object) {
        let moved = move_staged_rows(&mut self.tasks(), object);
        if let Some(conversion) = &mut object.conversion {
            conversion.rows += moved as u64;
        }
        self.save(object, Patch::default());
    }

    pub fn serve_claim_order(&mut self, object: &mut Object, serving: Serving, order: &Placement) {
        // It is a repeat or a late copy, since the next page is sent only once it has been served.
        if !is_at_first_page(&self.txn, object) {
            return self.conclude(object, &serving, Ok(NULL), None);
        }
        let result = match self.migrations().place_claim(object, order) {
            ClaimPlaced::Done => Ok(NULL),
            ClaimPlaced::Moving => {
                self.save(object, Patch::default());
                return self.migrations().park(*serving.delivery);
            }
            ClaimPlaced::NotYet => {
                self.save(object, Patch::default());
                return self.ask_to_repeat(&serving);
            }
            // No page will follow, so the id would be unavailable for good.
            ClaimPlaced::Never(failure) => {
                discard_import(&mut self.txn, object);
                Err(failure)
            }
        };
        self.conclude(object, &serving, result, Some(Applied::default()));
    }

    /// What a delete left of its timers would pass for work. Says whether all of that has gone.
    fn drop_cancelled_timers(&mut self, object: &mut Object) -> bool {
        if object.header.schema.is_some() || object.header.importing {
            return true;
        }
        let mut dropped = 0;
        while dropped < CANCELLED_TIMERS_DROPPED_AT_ONCE
            && let Some(count) = self.tasks().drop_first_if_cancelled(object)
        {
            dropped += count;
        }
        if dropped > 0 {
            self.save(object, Patch::default());
        }
        dropped < CANCELLED_TIMERS_DROPPED_AT_ONCE
    }

    fn ask_to_repeat(&mut self, serving: &Serving) {
        self.decline(serving.delivery.reply_to, Verdict::Declined(Problem::Unavailable));
    }
}
