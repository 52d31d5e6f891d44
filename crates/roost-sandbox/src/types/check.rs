//! Checks a value against its type.

use std::fmt::{self, Display};

use wasmtime::{Error, Result};

use super::{Data, MAX_SAFE_INTEGER, Member, Name, Type};

/// JSON parsers stop at 128 levels, and a value may yet be wrapped in a few.
const MAX_DEPTH: usize = 120;
/// A page puts its entries this much deeper. So what is read or returned may be, and what is stored not.
const PAGE_DEPTH: usize = 3;

/// Whether a type's `min` and `max` apply. They do not to what is stored already, so that a deploy
/// which tightens them leaves every row readable.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Bounds {
    Enforced,
    Ignored,
}

/// JSON or JavaScript.
pub(super) trait Source: Sized {
    type Value;
    type Object;

    const OPTIONAL_NULL: Data;

    fn open(&mut self, value: Self::Value) -> Result<Seen<Self>>;
    fn member(&mut self, object: &mut Self::Object, name: &Name) -> Result<Seen<Self>>;
    /// Fails if to leave out the object's other members would be a loss.
    fn require_listed(&mut self, _: &Self::Object, _: &Type) -> Result<()> {
        Ok(())
    }
    /// What the object's `toJSON` gives, or else the object.
    fn json_form(&mut self, object: Self::Object) -> Result<Seen<Self>>;
    /// `expected` is the type of each.
    fn entries(
        &mut self,
        object: Self::Object,
        expected: &Type,
    ) -> Result<Vec<(String, Self::Value)>>;
}

/// The outermost level of a value.
pub(super) enum Seen<S: Source> {
    /// A member that its object does not have.
    Missing,
    Undefined,
    Null,
    Bool(bool),
    Int(i128),
    Float(f64),
    Text(String),
    Array(Vec<S::Value>),
    Object(S::Object),
    /// Something that JSON has no form for, in words.
    Other(String),
}

impl<S: Source> Seen<S> {
    pub fn number(number: f64) -> Self {
        let is_exact = number.fract() == 0.0 && number.abs() <= MAX_SAFE_INTEGER as f64;
        if is_exact { Self::Int((number as i64).into()) } else { Self::Float(number) }
    }

    /// Whether it leaves out a value of this type.
    fn is_gap_in(&self, expected: &Type) -> bool {
        matches!(self, Self::Missing)
            || matches!(self, Self::Undefined if !expected.has_undefined())
    }
}

/// A value does not fit its type.
#[derive(Debug, thiserror::Error)]
pub struct Mismatch {
    /// The way to the part that does not, innermost step first.
    steps: Vec<String>,
    problem: String,
}

impl Mismatch {
    /// Says which value it was that did not fit. Any other error is left as it is.
    pub fn explain(checked: Result<Data>, which: impl FnOnce() -> String) -> Result<Data> {
        checked.map_err(|error| if error.is::<Self>() { error.context(which()) } else { error })
    }

    pub(super) fn error(problem: impl Display) -> Error {
        Self { steps: Vec::new(), problem: problem.to_string() }.into()
    }
}

fn at(step: impl Display) -> impl FnOnce(Error) -> Error {
    move |mut error| {
        if let Some(mismatch) = error.downcast_mut::<Mismatch>() {
            mismatch.steps.push(step.to_string());
        }
        error
    }
}

pub(super) struct Checker<S> {
    pub source: S,
    bounds: Bounds,
    depth: usize,
}

impl<S: Source> Checker<S> {
    pub fn new(source: S, bounds: Bounds) -> Self {
        Self { source, bounds, depth: 0 }
    }

    pub fn check(&mut self, expected: &'static Type, value: S::Value) -> Result<Data> {
        let seen = self.source.open(value)?;
        self.check_seen(expected, seen)
    }

    fn check_seen(&mut self, expected: &'static Type, seen: Seen<S>) -> Result<Data> {
        let seen = match (expected, seen) {
            (Type::Json | Type::Record { .. }, Seen::Object(it)) => self.source.json_form(it)?,
            (_, seen) => seen,
        };
        Ok(match (expected, seen) {
            (Type::Optional { .. }, Seen::Missing) => Data::Absent,
            (Type::Optional { .. }, Seen::Undefined | Seen::Null) => S::OPTIONAL_NULL,
            (Type::Optional { value }, seen) => self.check_seen(value, seen)?,
            (Type::WithDefault { value, fallback }, seen) if seen.is_gap_in(value) => {
                value.check_value(fallback.clone(), Bounds::Ignored)?
            }
            (Type::WithDefault { value, .. }, seen) => match self.check_seen(value, seen)? {
                Data::Absent => Data::Cleared,
                data => data,
            },
            (Type::Json, Seen::Missing | Seen::Undefined | Seen::Null) => Data::Null,
            (Type::Boolean | Type::Json, Seen::Bool(truth)) => Data::Bool(truth),
            (Type::Int { min, max, width }, Seen::Int(number)) => {
                let number = exactly(number, width.range())?;
                self.bound("", || number, *min, *max)?;
                Data::Int(number)
            }
            (Type::Json, Seen::Int(number)) => {
                Data::Int(exactly(number, (-MAX_SAFE_INTEGER, MAX_SAFE_INTEGER))?)
            }
            (Type::Number { .. }, Seen::Int(number)) => {
                self.check_seen(expected, Seen::Float(number as f64))?
            }
            (Type::Number { min, max }, Seen::Float(number)) if number.is_finite() => {
                self.bound("", || number, *min, *max)?;
                Data::Float(number)
            }
            (Type::Json, Seen::Float(number)) if number.is_finite() => Data::Float(number),
            (Type::String { min, max }, Seen::Text(text)) => {
                self.bound(" characters", || text.chars().count(), *min, *max)?;
                Data::Text(text)
            }
            (Type::Enum { words }, Seen::Text(text)) if words.contains(&text) => Data::Text(text),
            (Type::Json, Seen::Text(text)) => Data::Text(text),
            (Type::Array { item, min, max }, Seen::Array(items)) => {
                self.bound(" items", || items.len(), *min, *max)?;
                self.items(std::iter::repeat(&**item), items)?
            }
            (Type::Json, Seen::Array(items)) => self.items(std::iter::repeat(expected), items)?,
            (Type::Tuple { items: types }, Seen::Array(items)) if items.len() == types.len() => {
                self.items(types.iter(), items)?
            }
            (Type::Record { value }, Seen::Object(object)) => self.entries(value, object)?,
            (Type::Json, Seen::Object(object)) => self.entries(expected, object)?,
            (Type::Object { members }, Seen::Object(object)) => {
                self.source.require_listed(&object, expected)?;
                self.members(None, members, object)?
            }
            (Type::Union { tag, variants }, Seen::Object(mut object)) => {
                let word = self.source.member(&mut object, tag)?;
                let is_named = |name| matches!(&word, Seen::Text(word) if word == name);
                let Some(variant) = variants.iter().find(|it| is_named(&it.name)) else {
                    let words = variants.iter().map(|it| it.name.clone()).collect();
                    return Err(at(&tag.text)(unexpected(&Type::Enum { words }, &word)));
                };
                self.source.require_listed(&object, expected)?;
                let tag = (tag, Data::Text(variant.name.clone()));
                self.members(Some(tag), &variant.members, object)?
            }
            (_, seen) => return Err(unexpected(expected, &seen)),
        })
    }

    pub fn items(
        &mut self,
        types: impl Iterator<Item = &'static Type>,
        items: Vec<S::Value>,
    ) -> Result<Data> {
        self.nested(|this| {
            let items = types.zip(items).enumerate();
            let items =
                items.map(|(nth, (expected, it))| this.check(expected, it).map_err(at(nth)));
            items.collect::<Result<_>>().map(Data::Array)
        })
    }

    fn entries(&mut self, expected: &'static Type, object: S::Object) -> Result<Data> {
        self.nested(|this| {
            let mut entries = Vec::new();
            for (name, value) in this.source.entries(object, expected)? {
                let seen = this.source.open(value).map_err(at(&name))?;
                if !seen.is_gap_in(expected) {
                    let data = this.check_seen(expected, seen).map_err(at(&name))?;
                    entries.push((name, data));
                }
            }
            Ok(Data::Map(entries))
        })
    }

    fn members(
        &mut self,
        tag: Option<(&'static Name, Data)>,
        members: &'static [Member],
        mut object: S::Object,
    ) -> Result<Data> {
        self.nested(|this| {
            let mut checked = Vec::with_capacity(members.len() + 1);
            checked.extend(tag);
            for Member { name, value } in members {
                let data = this.source.member(&mut object, name).and_then(|seen| match seen {
                    Seen::Missing if value.is_required() => Err(unexpected(value, &seen)),
                    seen => this.check_seen(value, seen),
                });
                checked.push((name, data.map_err(at(&name.text))?));
            }
            Ok(Data::Object(checked))
        })
    }

    fn nested(&mut self, check: impl FnOnce(&mut Self) -> Result<Data>) -> Result<Data> {
        let most = MAX_DEPTH + if self.bounds == Bounds::Ignored { PAGE_DEPTH } else { 0 };
        if self.depth == most {
            return Err(Mismatch::error(format!("it has a cycle, or over {most} levels")));
        }
        self.depth += 1;
        let data = check(self);
        self.depth -= 1;
        data
    }

    fn bound<N: PartialOrd + Display>(
        &self,
        unit: &str,
        measure: impl FnOnce() -> N,
        min: Option<N>,
        max: Option<N>,
    ) -> Result<()> {
        if self.bounds == Bounds::Ignored || min.is_none() && max.is_none() {
            return Ok(());
        }
        let found = measure();
        let (side, limit) = match (min, max) {
            (Some(min), _) if found < min => ("least", min),
            (_, Some(max)) if found > max => ("most", max),
            _ => return Ok(()),
        };
        Err(Mismatch::error(format!("expected at {side} {limit}{unit}, found {found}")))
    }
}

fn exactly(number: i128, (min, max): (i64, i64)) -> Result<i64> {
    let problem = || format!("expected an integer from {min} to {max}, found {number}");
    let held = i64::try_from(number).ok().filter(|it| (min..=max).contains(it));
    held.ok_or_else(|| Mismatch::error(problem()))
}

/// It repeats no text of the value, which may be long or private.
fn unexpected<S: Source>(expected: &Type, seen: &Seen<S>) -> Error {
    let found: &dyn Display = match seen {
        Seen::Missing | Seen::Undefined => &"nothing",
        Seen::Null => &"null",
        Seen::Bool(truth) => truth,
        Seen::Int(number) => number,
        Seen::Float(number) => &format!("{number:?}"),
        Seen::Text(_) if matches!(expected, Type::Enum { .. }) => &"another string",
        Seen::Text(_) => &"a string",
        Seen::Array(items) => &format!("an array of {}", items.len()),
        Seen::Object(_) => &"an object",
        Seen::Other(words) => words,
    };
    Mismatch::error(format!("expected {expected}, found {found}"))
}

impl Display for Mismatch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.steps.is_empty() {
            let path = Vec::from_iter(self.steps.iter().rev().map(String::as_str));
            write!(f, "at `{}`: ", path.join("."))?;
        }
        f.write_str(&self.problem)
    }
}
