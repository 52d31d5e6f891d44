//! How much the crashes of one build block.
//!
//! A block widens as crashes add up, or varied calls could restart nodes for ever. But one caller must
//! not shut a handler for others, so a caller's crashes count only once beyond that caller's own calls.
//! Those of a user or a visitor count only against the same [crowd](super::asker).

use std::collections::BTreeSet;

use super::asker::crowd_of;
use super::{Fault, Scope};

/// Crashes with this many different arguments block the handler on that object.
const CALLS_TO_BLOCK_OBJECT: usize = 2;
/// Crashes on this many objects block the handler for their tenant.
const OBJECTS_TO_BLOCK_HANDLER: usize = 3;
/// The first so many of a crowd count against nobody else, as long as their nodes can serve on.
const CALLERS_EXCUSED: usize = 6;

#[derive(Default)]
pub struct Reach {
    all: Evidence,
    /// The culprits that are not excused.
    weighed: BTreeSet<Scope>,
    /// What counts against a crowd, or against every caller. It names no single one.
    shared: Evidence,
}

#[derive(Default)]
struct Evidence {
    calls: BTreeSet<Scope>,
    objects: BTreeSet<Scope>,
}

impl Reach {
    /// The oldest culprit must come first.
    pub fn of<'a>(crashes: impl Iterator<Item = (&'a Scope, Fault)>) -> Self {
        let (mut reach, mut counted, mut excused) =
            (Self::default(), BTreeSet::new(), BTreeSet::new());
        for (culprit, fault) in crashes {
            reach.all.add(culprit.clone());
            let caller = on_any_object(culprit);
            let crowd = by_its_like(&caller);
            if crowd.user.is_some()
                && fault.lets_node_serve_on()
                && (excused.contains(&caller) || count_within(&excused, &crowd) < CALLERS_EXCUSED)
            {
                excused.insert(caller);
                continue;
            }
            reach.weighed.insert(culprit.clone());
            if culprit.user.is_none() || counted.insert(caller) {
                reach.shared.add(by_its_like(culprit));
            }
        }
        reach
    }

    /// What is blocked for the culprit's caller, if it has one, and what for others.
    pub fn scopes_for(&self, culprit: &Scope) -> impl Iterator<Item = Scope> + use<> {
        let call = by_its_like(culprit);
        let shared = self.shared.widen(&call);
        let is_for_others =
            culprit.user.is_none() || shared != call || count_within(&self.weighed, &call) > 1;
        let own = culprit.user.map(|_| self.all.widen(culprit));
        own.into_iter().chain(is_for_others.then_some(shared))
    }
}

impl Evidence {
    fn add(&mut self, call: Scope) {
        self.objects.insert(with_any_arguments(&call));
        self.calls.insert(call);
    }

    fn widen(&self, call: &Scope) -> Scope {
        let (object, handler) = (with_any_arguments(call), on_any_object(call));
        if count_within(&self.objects, &handler) >= OBJECTS_TO_BLOCK_HANDLER {
            handler
        } else if count_within(&self.calls, &object) >= CALLS_TO_BLOCK_OBJECT {
            object
        } else {
            call.clone()
        }
    }
}

fn count_within(scopes: &BTreeSet<Scope>, wider: &Scope) -> usize {
    scopes.iter().filter(|it| wider.contains(it)).count()
}

/// By anyone in its caller's crowd. With no crowd, by anyone at all.
fn by_its_like(call: &Scope) -> Scope {
    Scope { user: call.user.and_then(crowd_of), ..call.clone() }
}

fn with_any_arguments(call: &Scope) -> Scope {
    Scope { arguments: None, ..call.clone() }
}

fn on_any_object(call: &Scope) -> Scope {
    Scope { id: None, ..with_any_arguments(call) }
}
