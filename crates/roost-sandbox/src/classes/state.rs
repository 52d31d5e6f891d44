//! The host's functions behind cells, tables and lists.

use std::cell::Cell;
use std::ops::Bound;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use roost_sdk::KeyRef;
use roost_sdk::guest::GuestField;
use wasmtime::error::Context;
use wasmtime::{Error, Result, ensure};

use super::run::TURN_CPU;
use super::{Rights, TurnScope};
use crate::description::{self, Layout};
use crate::program::place;
use crate::types::{Bounds, Data, Mismatch, Type};
use crate::vm::{Arguments, HostFunction, Js, Value};

pub const FUNCTIONS: &[HostFunction] = &[
    ("get", get),
    ("has", has),
    ("set", set),
    ("remove", remove),
    ("push", push),
    ("length", length),
    ("page", page),
    ("scan", scan),
    ("next", next),
];

/// A value of any kind costs about as much as so many bytes of text.
const VALUE_WEIGHT: usize = 32;
/// A page up to this takes a small part of a turn's time, even on a slow machine.
const HEAVY_PAGE_WEIGHT: usize = 64 << 10;
/// One entry may have taken a whole turn to leave the sandbox. To be read, it is also parsed, checked
/// and built again.
const HEAVY_PAGE_CPU: Duration = TURN_CPU.saturating_mul(5);

/// Once a migration has used this much, its next use of a row ends a step, and it has a turn's time again.
const MIGRATION_STEP_CPU: Duration = Duration::from_millis(5);
/// A few megabytes of garbage at most. Left to the engine, a collection would be long, and charged to one row.
const RENEWALS_PER_COLLECTION: u32 = 4;
/// The host keeps each until the run ends. No method has the time to open so many.
const MAX_SCANS: usize = 1 << 20;

fn get(js: &mut Js, [field, key, ..]: Arguments) -> Result<Value> {
    let field = Field::open(js, place(field))?;
    let (key, expected) = (field.key(js, key, Bounds::Ignored)?, &field.described.value);
    let stored = field.rows.get(&key, |json| expected.parse(json)).map_err(Error::msg)?;
    let data = match (stored, &field.described.layout) {
        (Some(data), _) => data,
        (None, Layout::Cell(initial)) => expected.check_value(initial.clone(), Bounds::Ignored)?,
        (None, _) => Data::Absent,
    };
    let TurnScope { program, stand_ins, .. } = &*field.scope;
    let value = program.give(js, &data)?;
    let Some(stand_ins) = stand_ins else { return Ok(value) };
    stand_ins.give(js, program.exports.stand_in_handler, (field.place, key), (value, expected))
}

fn has(js: &mut Js, [field, key, ..]: Arguments) -> Result<Value> {
    let field = Field::open(js, place(field))?;
    Ok(Value::bool(field.rows.contains(&field.key(js, key, Bounds::Ignored)?)))
}

fn set(js: &mut Js, [field, key, value, ..]: Arguments) -> Result<Value> {
    let mut field = Field::open_to_write(js, field)?;
    field.rows.set(&field.key(js, key, Bounds::Enforced)?, field.encode(js, value)?);
    Ok(Value::UNDEFINED)
}

fn remove(js: &mut Js, [field, key, ..]: Arguments) -> Result<Value> {
    let mut field = Field::open_to_write(js, field)?;
    field.rows.remove(&field.key(js, key, Bounds::Ignored)?);
    Ok(Value::UNDEFINED)
}

fn push(js: &mut Js, [field, item, ..]: Arguments) -> Result<Value> {
    let mut field = Field::open_to_write(js, field)?;
    let position = field.rows.push(field.encode(js, item)?);
    js.number(position as f64)
}

fn length(js: &mut Js, [field, ..]: Arguments) -> Result<Value> {
    let length = Field::open(js, place(field))?.rows.length();
    js.number(length as f64)
}

fn page(js: &mut Js, [field, from, ..]: Arguments) -> Result<Value> {
    let Field { scope, described, rows, .. } = Field::open(js, place(field))?;
    let from = scope.program.take(js, Type::ANY, from, "page")?;
    let from = from.read_as().context("`page` takes a whole number")?;
    let page_weight = Cell::new(0);
    let parse = |json: &[u8]| {
        page_weight.update(|sum| sum + weight(json));
        described.value.parse(json)
    };
    let page = rows.page(from, weight, parse).map_err(Error::msg)?;
    if page_weight.get() > HEAVY_PAGE_WEIGHT && matches!(scope.rights, Rights::Read) {
        js.allow_cpu(HEAVY_PAGE_CPU);
    }
    let object =
        |members: [(&str, Data); 3]| Data::Map(members.map(|(name, it)| (name.into(), it)).into());
    let entries = page.entries.into_iter().map(|entry| {
        let (position, mark) = (Data::Int(entry.position as i64), Data::Int(entry.mark.into()));
        object([("position", position), ("mark", mark), ("value", entry.value)])
    });
    let (length, previous) = (Data::Int(page.length as i64), Data::Int(page.previous.into()));
    let entries = Data::Array(entries.collect());
    scope
        .program
        .give(js, &object([("length", length), ("previous", previous), ("entries", entries)]))
}

/// What an entry costs to bring into the sandbox and out again, in bytes of text. The count of its
/// values errs on the high side, since it looks inside strings too.
fn weight(json: &[u8]) -> usize {
    let values = 1 + json.iter().filter(|byte| matches!(byte, b',' | b'[' | b'{')).count();
    json.len().max(values * VALUE_WEIGHT)
}

/// Opens a range, and returns the number by which [`next`] knows it.
fn scan(js: &mut Js, [field, start, skips_start, end, has_end]: Arguments) -> Result<Value> {
    let field = Field::open(js, place(field))?;
    let start = field.bound(js, start, skips_start != Value::bool(true))?;
    let end = field.bound(js, end, has_end == Value::bool(true))?;
    let mut scans = field.scope.scans.borrow_mut();
    ensure!(scans.len() < MAX_SCANS, "a migration may open at most {MAX_SCANS} ranges");
    scans.push((field.place, field.rows.scan(start.as_ref(), end.as_ref())));
    js.number((scans.len() - 1) as f64)
}

/// The next key and value of a range, or undefined.
fn next(js: &mut Js, [scan, is_reversed, ..]: Arguments) -> Result<Value> {
    let scope = turn_scope(js)?;
    let mut scans = scope.scans.borrow_mut();
    let (field, scan) = place(scan).and_then(|it| scans.get_mut(it)).context("no such range")?;
    let row = if is_reversed == Value::bool(true) { scan.next_back() } else { scan.next() };
    let Some(row) = row else { return Ok(Value::UNDEFINED) };
    let field = Field::open(js, Some(*field))?;
    let decode_key = |bytes: &mut &[u8]| field.key_type()?.decode_key(bytes);
    let entry = field.rows.entry(row, decode_key, |json| field.described.value.parse(json));
    let (key, value) = entry.map_err(Error::msg)?;
    scope.program.give(js, &Data::Array(vec![key, value]))
}

fn turn_scope(js: &Js) -> Result<Rc<TurnScope>> {
    js.scope().context("stored fields can be used only in a method of their class")
}

/// One field of the object whose turn is running.
struct Field {
    scope: Rc<TurnScope>,
    place: usize,
    described: &'static description::Field,
    rows: GuestField,
}

/// A key or the start of one, with its type. A cell has none.
pub struct Key(Option<(&'static Type, Data)>);

impl KeyRef for Key {
    fn encode(&self, bytes: &mut Vec<u8>) {
        if let Some((key_type, key)) = &self.0 {
            key_type.encode_key(key, bytes);
        }
    }
}

impl Field {
    fn open(js: &mut Js, place: Option<usize>) -> Result<Self> {
        let scope = turn_scope(js)?;
        if matches!(scope.rights, Rights::Migrate) && js.has_used_cpu(MIGRATION_STEP_CPU) {
            scope.draft.end_migration_step();
            js.renew_cpu();
            scope.renewals.update(|it| (it + 1) % RENEWALS_PER_COLLECTION);
            if scope.renewals.get() == 0 {
                js.collect_garbage()?;
            }
        }
        let own =
            |place: usize| scope.class.fields.get(place.checked_sub(scope.class.first_field)?);
        let found = place.zip(place.and_then(own));
        let (place, field_type) =
            found.context("this field is not a property of the running class")?;
        let described = &scope.program.description.fields[place];
        let rows = GuestField::new(&scope.draft, field_type);
        Ok(Self { scope, place, described, rows })
    }

    fn open_to_write(js: &mut Js, field: Value) -> Result<Self> {
        let field = Self::open(js, place(field))?;
        let (may_write, name) =
            (!matches!(field.scope.rights, Rights::Read), &field.described.name);
        ensure!(may_write, "a read-only method may not change `{name}`: declare it with `write`");
        Ok(field)
    }

    fn key_type(&self) -> Option<&'static Type> {
        match &self.described.layout {
            Layout::Cell(_) => None,
            Layout::Table(key) => Some(key),
            Layout::List => Some(Type::UNSIGNED),
        }
    }

    fn key(&self, js: &mut Js, key: Value, bounds: Bounds) -> Result<Key> {
        self.key_by(|key_type| key_type.take(js, &[], key, bounds))
    }

    fn bound(&self, js: &mut Js, key: Value, is_included: bool) -> Result<Bound<Key>> {
        if key == Value::UNDEFINED {
            return Ok(Bound::Unbounded);
        }
        let key = self.key_by(|key_type| key_type.take_key_start(js, key))?;
        Ok(if is_included { Bound::Included(key) } else { Bound::Excluded(key) })
    }

    fn key_by(&self, take: impl FnOnce(&'static Type) -> Result<Data>) -> Result<Key> {
        let Some(key_type) = self.key_type() else { return Ok(Key(None)) };
        let problem =
            || format!("`{}` was given a key that does not fit its type", self.described.name);
        Ok(Key(Some((key_type, Mismatch::explain(take(key_type), problem)?))))
    }

    fn encode(&self, js: &mut Js, value: Value) -> Result<Bytes> {
        let description::Field { name, value: expected, .. } = self.described;
        let taken = match self.scope.rights {
            // To drop properties is its job.
            Rights::Migrate => self.scope.program.take(js, expected, value, name),
            _ => self.scope.program.take_row(js, expected, value, name),
        };
        Ok(taken?.to_json())
    }
}
