//! What a sandbox needs, beside the macros' glue, to run classes that are not written in Rust.
//!
//! A guest's class is a `ClassDefinition` like any other, and its turn writes to the same draft. So
//! every rule about rights, limits, migrations and shapes holds for it, and is written once.

use std::rc::Rc;
use std::sync::Arc;

pub use roost_api::json_text::to_json;

pub use crate::class::EncodedResult;
pub use crate::effect::{
    DEFAULT_MAX_ATTEMPTS, VALID_TIMEOUT, encode_output, is_valid_timeout, panic_message,
};
pub use crate::limits::DEFAULT_EFFECT_TIMEOUT;
use crate::runtime::{Call, Effect, Event, Invocation, Message, Rows, Timer};
pub use crate::shape::{Declared, writes_back};
use crate::state::Draft;
pub use crate::state::{BRANCHES_FIELD, CELL_LAYOUT, GuestField, LIST_LAYOUT, Scan, table_layout};
use crate::{Caller, Claims, Timestamp, Turn};

/// Ends the turn with [`Failure::TooLarge`](crate::Failure::TooLarge) if `used` is over `limit`.
pub fn enforce_limit(used: usize, limit: usize, what: &str) {
    crate::limits::enforce(used, limit, what);
}

/// A [`Turn`] that borrows nothing, so that a sandbox can keep it where its host functions find it.
pub struct GuestTurn {
    draft: Rc<Draft>,
    class: &'static str,
    id: String,
    call: Call,
    caller: Caller,
    claims: Option<Claims>,
    time: Timestamp,
    version: u64,
    schema: Option<u32>,
    rows: Arc<dyn Rows>,
}

impl GuestTurn {
    pub fn new(class: &'static str, invocation: &Invocation<'_>, draft: &Rc<Draft>) -> Self {
        let Invocation { id, call, caller, time, version, schema, ref rows, .. } = *invocation;
        let (id, call, caller, rows) = (id.into(), call.clone(), caller.clone(), Arc::clone(rows));
        let claims = invocation.claims.cloned();
        Self {
            draft: Rc::clone(draft),
            class,
            id,
            call,
            caller,
            claims,
            time,
            version,
            schema,
            rows,
        }
    }

    /// For all of a turn that needs no Rust types.
    pub fn with<T>(&self, work: impl FnOnce(&mut Turn<'_, ()>) -> T) -> T {
        let Self { class, ref id, ref call, ref caller, time, version, schema, .. } = *self;
        let (claims, rows) = (self.claims.as_ref(), Arc::clone(&self.rows));
        let invocation =
            Invocation { class, id, call, caller, claims, time, version, schema, rows };
        work(&mut Turn::new(&invocation, &self.draft))
    }

    pub fn set_timer(&self, name: &str, timer: Timer) {
        self.draft.set_timer(name, Some(timer));
    }

    pub fn broadcast(&self, event: Event) {
        self.draft.push_event(event);
    }

    /// `answers` says whether its callback answers the turn's caller.
    pub fn send(&self, message: Message, answers: bool) {
        self.with(|turn| turn.post_untyped(message));
        if answers {
            self.draft.answer_by_last_message();
        }
    }

    pub fn run(&self, effect: Effect, answers: bool) {
        self.draft.push_effect(effect);
        if answers {
            self.draft.answer_by_last_effect();
        }
    }
}
