//! The rest that a shard takes after its lead has changed beside a slow link, before it looks for a better place.
//!
//! Members judge by their own counts, and by reports that keep changing, so each may find another better
//! placed. They all see the terms go by, and the rest doubles with each. So they soon stop passing the lead round.

use std::time::Duration;

use roost_types::Context;
use roost_types::ids::Term;
use roost_types::time::{Instant, backoff};

/// Long enough for the other slow links of a site to be reported.
const FIRST_REST: Duration = Duration::from_millis(250);
const LONGEST_REST: Duration = Duration::from_secs(4);
/// Once the lead has stayed this long beyond its rest, earlier changes are not held against it.
const SETTLED_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Rest {
    term: Term,
    /// Of the lead, since it last settled.
    changes: u32,
    until: Instant,
}

impl Rest {
    pub fn note_term(&mut self, cx: &Context, term: Term) {
        if std::mem::replace(&mut self.term, term) == term || cx.distances.is_calm() {
            return;
        }
        let now = cx.now.instant;
        let earlier = if now < self.until + SETTLED_AFTER { self.changes } else { 0 };
        self.changes = earlier + 1;
        self.until = now + backoff(FIRST_REST, earlier, LONGEST_REST);
    }

    /// With no slow link left, all agree on who should lead.
    pub fn is_over(&self, cx: &Context) -> bool {
        cx.now.instant >= self.until || cx.distances.is_calm()
    }
}
