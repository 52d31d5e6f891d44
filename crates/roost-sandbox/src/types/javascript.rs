//! Moves values into and out of the sandbox. The host builds and reads them member by member, so the
//! app's code cannot change how that is done, and JSON never has to be parsed or written in there.

use roost_sdk::limits::RESULT_BYTES;
use wasmtime::Result;

use super::check::{Checker, Seen, Source};
use super::{Bounds, Data, Member, Mismatch, Name, Type};
use crate::vm::{Atom, Js, ObjectClass, Tag, Value};

/// Keeping the shapes of an object takes the square of their number.
const MAX_KEPT_MEMBERS: usize = 16;

impl Type {
    /// `atoms` has the engine's form of each [`Name`] of the app.
    pub fn take(
        &'static self,
        js: &mut Js,
        atoms: &[Atom],
        value: Value,
        bounds: Bounds,
    ) -> Result<Data> {
        Reader::read(js, atoms, bounds, |checker| checker.check(self, value))
    }

    /// As [`Self::take`], but a property that the type does not list is a mismatch.
    pub fn take_whole(&'static self, js: &mut Js, atoms: &[Atom], value: Value) -> Result<Data> {
        Reader::read(js, atoms, Bounds::Enforced, |checker| {
            checker.source.takes_whole = true;
            checker.check(self, value)
        })
    }

    /// Any variant's member counts, since code changes a value's variant by spreading it.
    fn lists(&self, atoms: &[Atom], atom: Atom) -> bool {
        let has = |members: &[Member]| members.iter().any(|it| atoms[it.name.place] == atom);
        match self {
            Self::Union { tag, variants } => {
                atoms[tag.place] == atom || variants.iter().any(|it| has(&it.members))
            }
            other => has(other.members()),
        }
    }

    pub fn member_named(&self, atoms: &[Atom], atom: Atom) -> Option<&str> {
        let mut names = self.members().iter().map(|it| &it.name);
        names.find(|name| atoms[name.place] == atom).map(|name| &*name.text)
    }

    /// Leaves objects in the image with each start of the members of each object in the type. The engine then
    /// finds those shapes as it adds a member, where it would build and drop them in every run.
    pub fn keep_shapes(&self, js: &mut Js, atoms: &[Atom]) -> Result<()> {
        let members = match self.when_present() {
            Self::Array { item, .. } => return item.keep_shapes(js, atoms),
            other => other.members(),
        };
        for (last, member) in members.iter().enumerate().take(MAX_KEPT_MEMBERS) {
            let object = js.object()?;
            for member in &members[..=last] {
                js.define(object, atoms[member.name.place], Value::UNDEFINED)?;
            }
            member.value.keep_shapes(js, atoms)?;
        }
        Ok(())
    }

    /// A bound of a range: a key, or the first parts of a tuple.
    pub fn take_key_start(&'static self, js: &mut Js, value: Value) -> Result<Data> {
        Reader::read(js, &[], Bounds::Ignored, |checker| {
            match (self, checker.source.open(value)?) {
                (Self::Tuple { items }, Seen::Array(given)) if given.len() < items.len() => {
                    checker.items(items.iter(), given)
                }
                _ => checker.check(self, value),
            }
        })
    }
}

impl Data {
    pub fn give(&self, js: &mut Js, atoms: &[Atom]) -> Result<Value> {
        match self {
            Self::Absent | Self::Cleared => Ok(Value::UNDEFINED),
            Self::Null => Ok(Value::NULL),
            Self::Bool(truth) => Ok(Value::bool(*truth)),
            Self::Int(number) => js.number(*number as f64),
            Self::Float(number) => js.number(*number),
            Self::Text(text) => js.string(text),
            Self::Bytes(bytes) => js.bytes(bytes),
            Self::Array(items) => {
                let items =
                    items.iter().map(|it| it.give(js, atoms)).collect::<Result<Vec<_>>>()?;
                js.array(&items)
            }
            Self::Map(entries) => {
                let object = js.object()?;
                for (name, value) in entries {
                    let name = js.atom(name)?;
                    if !value.give_as_member(js, atoms, object, name)? {
                        js.free_atom(name)?;
                    }
                }
                Ok(object)
            }
            Self::Object(members) => {
                let object = js.object()?;
                for (name, value) in members {
                    if !matches!(value, Self::Absent) {
                        value.give_as_member(js, atoms, object, atoms[name.place])?;
                    } else if name.is_built_in() {
                        // With it left out, code would see what the object inherits.
                        js.define(object, atoms[name.place], Value::UNDEFINED)?;
                    }
                }
                Ok(object)
            }
        }
    }

    /// Says whether the name has been kept among those of nulls.
    fn give_as_member(
        &self,
        js: &mut Js,
        atoms: &[Atom],
        object: Value,
        name: Atom,
    ) -> Result<bool> {
        let value = self.give(js, atoms)?;
        let is_kept = value == Value::UNDEFINED && js.names_of_nulls().insert(name);
        js.define(object, name, value).map(|()| is_kept)
    }
}

struct Reader<'a, 'js> {
    js: &'a mut Js<'js>,
    atoms: &'a [Atom],
    /// The references that reading has taken.
    held: Vec<Value>,
    /// No more than the length of the value's JSON. One small array can hold another many times over,
    /// so the sandbox's own limit on memory does not bound the host's copy.
    bytes: usize,
    takes_whole: bool,
}

impl<'a, 'js> Reader<'a, 'js> {
    fn read(
        js: &'a mut Js<'js>,
        atoms: &'a [Atom],
        bounds: Bounds,
        check: impl FnOnce(&mut Checker<Self>) -> Result<Data>,
    ) -> Result<Data> {
        let reader = Self { js, atoms, held: Vec::new(), bytes: 0, takes_whole: false };
        let mut checker = Checker::new(reader, bounds);
        let data = check(&mut checker)?;
        let Self { js, held, .. } = checker.source;
        held.into_iter().try_for_each(|value| js.free(value)).map(|()| data)
    }

    fn hold(&mut self, value: Value) -> Value {
        if value.is_counted() {
            self.held.push(value);
        }
        value
    }

    fn count(&mut self, bytes: usize) {
        self.bytes += bytes;
        roost_sdk::guest::enforce_limit(self.bytes, RESULT_BYTES, "a value may take");
    }

    fn open_object(&mut self, object: Value) -> Result<Seen<Self>> {
        Ok(match self.js.class_of(object)? {
            ObjectClass::Plain => Seen::Object(object),
            ObjectClass::Array => {
                let length = self.js.length(object)?;
                self.count(2 * length as usize);
                let items = (0..length).map(|nth| {
                    self.js.burn_fuel()?;
                    self.js.item(object, nth).map(|item| self.hold(item))
                });
                Seen::Array(items.collect::<Result<_>>()?)
            }
            ObjectClass::Other => {
                let class = self.js.get_named(object, "constructor")?;
                let name = self.js.get_named(class, "name")?;
                Seen::Other(format!("an instance of {}", self.js.lossy_text(name)?))
            }
        })
    }
}

fn broken_text() -> wasmtime::Error {
    Mismatch::error("a string has half of a surrogate pair: mend it with `toWellFormed()`")
}

impl Source for Reader<'_, '_> {
    type Value = Value;
    type Object = Value;

    /// A callback's answer is taken again as another type, which may have a default here.
    const OPTIONAL_NULL: Data = Data::Cleared;

    fn open(&mut self, value: Value) -> Result<Seen<Self>> {
        self.js.burn_fuel()?;
        Ok(match value.tag() {
            Tag::Undefined => Seen::Undefined,
            Tag::Null => Seen::Null,
            Tag::Bool(truth) => Seen::Bool(truth),
            Tag::Int(number) => Seen::Int(number.into()),
            Tag::Float => Seen::number(self.js.float(value)?),
            Tag::String => {
                let text = self.js.text(value)?.ok_or_else(broken_text)?;
                self.count(text.len());
                Seen::Text(text)
            }
            Tag::Object => self.open_object(value)?,
            Tag::BigInt => Seen::Other("a bigint".into()),
            Tag::Symbol => Seen::Other("a symbol".into()),
        })
    }

    fn member(&mut self, object: &mut Value, name: &Name) -> Result<Seen<Self>> {
        self.count(name.text.len());
        let atom = self.atoms[name.place];
        let value = self.js.get(*object, atom)?;
        self.hold(value);
        // Any other inherited value counts, since it may be a getter of the app's own class.
        if (value == Value::UNDEFINED || name.is_built_in()) && !self.js.has_own(*object, atom)? {
            return Ok(Seen::Missing);
        }
        self.open(value)
    }

    fn require_listed(&mut self, object: &Value, expected: &Type) -> Result<()> {
        if !self.takes_whole {
            return Ok(());
        }
        for key in self.js.keys(*object)? {
            if !expected.lists(self.atoms, key) {
                self.js.burn_fuel()?;
                let value = self.js.get(*object, key)?;
                if self.hold(value) != Value::UNDEFINED {
                    let name = self.js.name_of(key)?.ok_or_else(broken_text)?;
                    return Err(Mismatch::error(format!(
                        "`{name}` would be lost: list it in the type, or leave it out of the value"
                    )));
                }
            }
            self.js.free_atom(key)?;
        }
        Ok(())
    }

    fn json_form(&mut self, object: Value) -> Result<Seen<Self>> {
        let Some(form) = self.js.call_to_json(object)? else {
            return Ok(Seen::Object(object));
        };
        self.hold(form);
        self.open(form)
    }

    fn entries(&mut self, object: Value, expected: &Type) -> Result<Vec<(String, Value)>> {
        let entries = self.js.keys(object)?.into_iter().map(|key| {
            let name = self.js.name_of(key)?.ok_or_else(broken_text)?;
            self.count(name.len());
            let value = self.js.get(object, key)?;
            // Any JSON would drop what came in as null. Its name outlasts any copy of its object.
            let was_null = value == Value::UNDEFINED
                && *expected == Type::Json
                && self.js.names_of_nulls().contains(&key);
            self.js.free_atom(key)?;
            Ok((name, if was_null { Value::NULL } else { self.hold(value) }))
        });
        entries.collect()
    }
}
