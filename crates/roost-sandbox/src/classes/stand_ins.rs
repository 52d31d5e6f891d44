//! Finds which members of its rows a watched method uses, so that a write of the others need not wake it.
//!
//! The method gets a proxy in place of each object that it reads by key. To get a member of that is noted. After
//! any other use, such as listing its members or setting one, all the run's rows count whole.

use std::cell::{Cell, RefCell};

use wasmtime::Result;
use wasmtime::error::Context;

use super::TurnScope;
use super::state::Key;
use crate::types::Type;
use crate::vm::{Arguments, HostFunction, Js, Tag, Value};

pub const FUNCTIONS: &[HostFunction] =
    &[("useMember", use_member), ("useWholeRows", use_whole_rows)];

pub const HANDLER: &str = include_str!("stand-in.js");

/// Each use searches them.
const MAX_STAND_INS: usize = 16;

#[derive(Default)]
pub struct StandIns {
    rows: RefCell<Vec<StandIn>>,
    are_whole: Cell<bool>,
}

struct StandIn {
    object: Value,
    field: usize,
    key: Key,
    declared: &'static Type,
    used: Vec<&'static str>,
}

impl StandIns {
    /// What the method is to get for `object`, which is of that type and has just been read.
    pub fn give(
        &self,
        js: &mut Js,
        handler: Value,
        (field, key): (usize, Key),
        (object, declared): (Value, &'static Type),
    ) -> Result<Value> {
        let (declared, mut rows) = (declared.when_present(), self.rows.borrow_mut());
        if object.tag() != Tag::Object
            || declared.members().len() < 2
            || rows.len() == MAX_STAND_INS
        {
            return Ok(object);
        }
        rows.push(StandIn { object, field, key, declared, used: Vec::new() });
        js.stand_in(object, handler)
    }

    pub fn is_empty(&self) -> bool {
        self.rows.borrow().is_empty()
    }

    /// Gives `note` the field, the key and the used members of each row.
    pub fn report(&self, note: impl Fn(usize, &Key, &[&str])) {
        if !self.are_whole.get() {
            self.rows.borrow().iter().for_each(|it| note(it.field, &it.key, &it.used));
        }
    }
}

fn use_member(js: &mut Js, [object, name, ..]: Arguments) -> Result<Value> {
    let (scope, name) = (js.scope::<TurnScope>(), js.atom_of(name)?);
    let (scope, stand_ins) =
        scope.as_ref().and_then(|it| Some((it, it.stand_ins.as_ref()?))).context(UNWATCHED)?;
    let mut rows = stand_ins.rows.borrow_mut();
    let row = rows.iter_mut().find(|it| it.object == object).context(UNWATCHED)?;
    match row.declared.member_named(&scope.program.exports.atoms, name) {
        Some(member) if row.used.contains(&member) => {}
        Some(member) => row.used.push(member),
        // It may inherit a getter, which would see the object itself.
        None => stand_ins.are_whole.set(true),
    }
    drop(rows);
    js.get(object, name)
}

fn use_whole_rows(js: &mut Js, _: Arguments) -> Result<Value> {
    let scope = js.scope::<TurnScope>();
    scope.as_ref().and_then(|it| it.stand_ins.as_ref()).context(UNWATCHED)?.are_whole.set(true);
    Ok(Value::UNDEFINED)
}

const UNWATCHED: &str = "this is no row of a watched method";
