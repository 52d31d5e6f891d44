//! Keeps one request's handler from storing a value without a member that its build lacks.
//!
//! Where a type has dropped such a member, no write may follow. Where no type says what a member is, it
//! may be another of the same name, so only the writes that could have carried it are refused.

use std::collections::BTreeSet;
use std::sync::{Mutex, MutexGuard};

use bytes::Bytes;
use serde_json::Value;

use super::lacking::{self, Kept};
use super::{ObjectCall, Problem};
use crate::runtime::Call;
use crate::shape::Gaps;

pub struct WriteGuard(Mutex<Inputs>);

#[derive(Default)]
struct Inputs {
    /// The request's body, until the handler has read it with a type.
    untyped_body: Bytes,
    /// The names of lacking members that the handler was given as JSON of any kind.
    untyped: BTreeSet<String>,
    /// Those that it was given by a type which has a member of that name.
    listed: BTreeSet<String>,
    /// Why the handler makes no more writes.
    barred: Option<String>,
}

impl WriteGuard {
    pub fn new(body: Bytes) -> Self {
        Self(Mutex::new(Inputs { untyped_body: body, ..Inputs::default() }))
    }

    pub fn on_body_typed(&self) {
        self.inputs().untyped_body.clear();
    }

    pub fn add(&self, Kept { listed, untyped }: Kept) {
        if !listed.is_empty() || !untyped.is_empty() {
            let mut inputs = self.inputs();
            inputs.listed.extend(listed);
            inputs.untyped.extend(untyped);
        }
    }

    /// Bars writes if a listed member was among the arguments as `given`, and the call's own types
    /// have dropped it. Arguments that cannot be read as JSON count as having had it.
    pub fn check_trimmed(
        &self,
        (class, call): (&str, &Call),
        given: impl FnOnce() -> Option<Value>,
        gaps: &Gaps,
    ) {
        let Some(lacks) = gaps.carried_by(class, &call.method) else { return };
        let names = Vec::from_iter(self.inputs().listed.iter().filter(|it| lacks.has(it)).cloned());
        if names.is_empty() {
            return;
        }
        let both = given().zip(serde_json::from_slice::<Value>(&call.args).ok());
        let is_trimmed = |name: &&String| {
            both.as_ref().is_none_or(|(given, sent)| lacking::was_trimmed(name, given, sent))
        };
        if let Some(path) = names.iter().find(is_trimmed).and_then(|it| lacks.path_of(it)) {
            self.bar(Gaps::failure_at(path));
        }
    }

    pub fn bar(&self, why: impl ToString) {
        self.inputs().barred.get_or_insert_with(|| why.to_string());
    }

    /// For a call, in case it writes.
    pub fn objection_to(&self, call: &ObjectCall, gaps: &Gaps) -> Option<Problem> {
        let (inputs, class) = (self.inputs(), &call.to.class);
        if let Some(why) = &inputs.barred {
            return Some(Problem::old_build(why));
        }
        let of_method = gaps.carried_by(class, &call.call.method);
        let in_body = of_method.and_then(|it| lacking::find_in_untyped(it, &inputs.untyped_body));
        let mut lacks = of_method.into_iter().chain(gaps.stored_in(class));
        let elsewhere =
            || lacks.find_map(|it| inputs.untyped.iter().find_map(|name| it.path_of(name)));
        in_body.or_else(elsewhere).map(|path| Problem::old_build(Gaps::failure_at(path)))
    }

    fn inputs(&self) -> MutexGuard<'_, Inputs> {
        self.0.lock().expect("nothing panics under the lock")
    }
}
