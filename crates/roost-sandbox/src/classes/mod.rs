//! A bundle's classes, as `roost-sdk` runs them.
//!
//! Rights, limits, rollback, migrations and the rules for stored shapes are that crate's, and are the
//! same as for a Rust class. This folder only moves values between a turn's draft and the sandbox.

mod answered;
mod definition;
mod run;
mod stand_ins;
mod state;
mod turn;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use roost_sdk::glue::{Draft, FieldType};
use roost_sdk::guest::{GuestTurn, Scan};

use self::answered::Answered;
pub use self::definition::add_classes;
pub use self::stand_ins::HANDLER as STAND_IN_HANDLER;
use self::stand_ins::StandIns;
use crate::description::Method;
use crate::program::Program;
use crate::vm::HostFunction;

pub fn functions() -> Vec<HostFunction> {
    [stand_ins::FUNCTIONS, state::FUNCTIONS, turn::FUNCTIONS].concat()
}

/// One class of a program.
#[derive(Clone, Copy)]
struct Class {
    name: &'static str,
    place: usize,
    /// The place in the description of its first field. The others follow it.
    first_field: usize,
    fields: &'static [FieldType],
}

/// What the host's functions work on while a method or a migration runs.
pub struct TurnScope {
    pub program: Arc<Program>,
    class: Class,
    draft: Rc<Draft>,
    rights: Rights,
    /// Each with the place of its field.
    scans: RefCell<Vec<(usize, Scan)>>,
    /// How often a migration has had a turn's time again.
    renewals: Cell<u32>,
    /// Only for a watch.
    stand_ins: Option<StandIns>,
}

#[allow(clippy::large_enum_variant, reason = "a turn has one, and its scope is on the heap")]
enum Rights {
    Read,
    /// It may write rows and do nothing else, since it also runs ahead of read-only methods.
    Migrate,
    /// With the method that is running, and those on whose behalf it answers.
    Write(GuestTurn, &'static Method, Answered),
}
