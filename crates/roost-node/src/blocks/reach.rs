//! How much the crashes of one build block.
//!
//! A block widens as crashes add up, or varied calls could restart nodes for ever. But one user must
//! not shut a handler for others, so a user's crashes count only once beyond that user's own calls.
//! Here a server, and a visitor's address, each count as a user too.

use std::collections::BTreeSet;

use super::Scope;

/// Crashes with this many different arguments block the handler on that object.
const CALLS_TO_BLOCK_OBJECT: usize = 2;
/// Crashes on this many objects block the handler for their tenant.
const OBJECTS_TO_BLOCK_HANDLER: usize = 3;

#[derive(Default)]
pub struct Reach {
    all: Evidence,
    /// What counts against every caller. It names no users.
    shared: Evidence,
}

#[derive(Default)]
struct Evidence {
    calls: BTreeSet<Scope>,
    objects: BTreeSet<Scope>,
}

impl Reach {
    /// The oldest culprit must come first.
    pub fn of<'a>(culprits: impl Iterator<Item = &'a Scope>) -> Self {
        let (mut reach, mut counted_users) = (Self::default(), BTreeSet::new());
        for culprit in culprits {
            reach.all.add(culprit.clone());
            if culprit.user.is_none() || counted_users.insert(on_any_object(culprit)) {
                reach.shared.add(by_anyone(culprit));
            }
        }
        reach
    }

    /// What is blocked for the culprit's user, if it has one, and what for everyone.
    pub fn scopes_for(&self, culprit: &Scope) -> impl Iterator<Item = Scope> + use<> {
        let call = by_anyone(culprit);
        let shared = self.shared.widen(&call);
        let is_for_everyone =
            culprit.user.is_none() || shared != call || count_within(&self.all.calls, &call) > 1;
        let own = culprit.user.map(|_| self.all.widen(culprit));
        own.into_iter().chain(is_for_everyone.then_some(shared))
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

fn by_anyone(call: &Scope) -> Scope {
    Scope { user: None, ..call.clone() }
}

fn with_any_arguments(call: &Scope) -> Scope {
    Scope { arguments: None, ..call.clone() }
}

fn on_any_object(call: &Scope) -> Scope {
    Scope { id: None, ..with_any_arguments(call) }
}
