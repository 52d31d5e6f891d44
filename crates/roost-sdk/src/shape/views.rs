//! What the running build knows of one of its own types: what it reads, and what it writes.

use std::any::TypeId;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{PoisonError, RwLock};

use serde::Serialize;
use serde_json::Value;

use super::describe::Described;
use super::flattened::OptionTrial;
use super::ignored::{Rewrite, Risk};
use super::schema::TypeSchema;
use super::strays::{Stray, strays};
use super::{Grain, Shape};
use crate::ordered::comparable;

/// Reads JSON as some type, and says whether the type [writes all of it back](writes_back).
type Keeps = dyn Fn(&str) -> bool + Send + Sync;

pub struct Views {
    pub(super) read_schema: TypeSchema,
    written_schema: TypeSchema,
    read: Shape,
    /// A member is required here if it is never left out.
    pub(super) written: Shape,
    keeps: Box<Keeps>,
    /// Only a Rust type has one, since only serde ignores members that its type has.
    pub(super) rewrite: Option<Rewrite>,
    /// Likewise.
    pub(super) option_trial: Option<OptionTrial>,
    pub(super) risk: Risk,
    /// An untagged enum has a strict variant, which an unknown member turns into another variant.
    pub(crate) is_misled_by_members: bool,
    /// It has an untagged enum, which reads a value as the first variant that will take it.
    pub(crate) may_confuse_variants: bool,
    /// It has a part whose members no shape shows.
    pub(crate) has_opaque_part: bool,
    /// It is a Rust type that serde may fill from a value of another type.
    pub(super) may_misread: bool,
    /// It has a `Value`, which rounds the long numbers that another build's `Json` has kept.
    pub(super) may_round: bool,
    /// What it reads, if that has a place for any JSON that holds numbers as doubles.
    pub(super) with_loose_numbers: Option<Shape>,
    /// The paths of a Rust type's enums beside whose variants another build may have had a map.
    open_enums: Vec<String>,
}

impl Views {
    pub fn of<T: Described>() -> Self {
        // A conversion of the type's own may panic, which the turn then reports.
        let keeps: fn(&str) -> bool = |json| {
            let keeps = || serde_json::from_str::<T>(json).is_ok_and(|it| writes_back(&it, json));
            std::panic::catch_unwind(keeps).unwrap_or(false)
        };
        let rewrite: Rewrite = |json| {
            let rewrite = || serde_json::to_string(&comparable(&serde_json::from_str::<T>(json)?));
            std::panic::catch_unwind(rewrite).ok()?.ok()
        };
        let (read, written) =
            (TypeSchema::read_by::<T>(Grain::Detail), TypeSchema::written_by::<T>());
        let views = Self::new(read, written, Box::new(keeps));
        let may_round = views.with_loose_numbers.is_some();
        let may_misread =
            may_round || views.read.has(&|it| matches!(it, Shape::Struct(_) | Shape::Enum { .. }));
        let places = views.read.places("").into_iter();
        let open_enums = places.filter(|it| it.0.may_hide_a_map()).map(|it| it.1).collect();
        let option_trial = Some(OptionTrial::new::<T>(&views.read, &views.written));
        Self { rewrite: Some(rewrite), option_trial, may_misread, may_round, open_enums, ..views }
    }

    /// Makes each type's views only once.
    pub(crate) fn cached<T: Described + 'static>() -> &'static Self {
        static MADE: RwLock<BTreeMap<TypeId, &Views>> = RwLock::new(BTreeMap::new());

        let id = TypeId::of::<T>();
        let known = MADE.read().unwrap_or_else(PoisonError::into_inner).get(&id).copied();
        known.unwrap_or_else(|| {
            let views = Box::new(Self::of::<T>());
            let mut made = MADE.write().unwrap_or_else(PoisonError::into_inner);
            made.entry(id).or_insert_with(|| Box::leak(views))
        })
    }

    pub(super) fn new(
        read_schema: TypeSchema,
        written_schema: TypeSchema,
        keeps: Box<Keeps>,
    ) -> Self {
        let [read, written] = [&read_schema, &written_schema].map(|it| it.shape(Grain::Detail));
        let may_be_strict = |it: &Shape| it.is_strict() || *it == Shape::Recursive;
        let is_misled_by_members = read.has(&Shape::is_strict)
            && read.has(&|shape| shape.is_untagged() && shape.has(&may_be_strict));
        let may_confuse_variants = read.has(&Shape::is_untagged);
        let exactness = Some(read_schema.shape(Grain::Exactness));
        Self {
            with_loose_numbers: exactness.filter(|shape| shape.has(&|it| *it == Shape::Any)),
            rewrite: None,
            option_trial: None,
            may_misread: false,
            may_round: false,
            open_enums: Vec::new(),
            risk: Risk::of(&read, &written),
            has_opaque_part: read.has(&|it| *it == Shape::Unknown),
            read_schema,
            written_schema,
            read,
            written,
            keeps,
            is_misled_by_members,
            may_confuse_variants,
        }
    }

    /// What the type reads.
    pub(crate) fn shape(&self) -> &Shape {
        &self.read
    }

    /// Whether it has a flattened option that is never read as `None`.
    pub(crate) fn reads_none_as_some(&self) -> bool {
        let trial = self.option_trial.as_ref();
        trial.is_some_and(|it| self.read_schema.reads_none_as_some() || it.has_failed())
    }

    pub(crate) fn has_open_enums(&self) -> bool {
        !self.open_enums.is_empty()
    }

    pub(crate) fn is_in_open_enum(&self, member: &Stray) -> bool {
        self.open_enums.iter().any(|it| super::is_inside(&member.path, it))
    }

    /// Whether the type reads the value, and writes all of it back.
    pub(super) fn keeps(&self, json: &[u8]) -> bool {
        str::from_utf8(json).is_ok_and(&self.keeps)
    }

    /// The members of the value that the type would drop. `None` if it comes back whole, so that a schema
    /// which leaves out a `serialize_with` holds up no sound value.
    pub(crate) fn strays_in(&self, json: &[u8]) -> Option<Vec<Stray>> {
        let json = str::from_utf8(json).ok().filter(|it| it.contains('{') && !(self.keeps)(it))?;
        let strays_of = |json: &str| {
            let value = serde_json::from_str(json).unwrap_or_default();
            strays(&self.read_schema, &self.written_schema, &value)
        };
        let mut found = strays_of(json);
        // The type may write a member that its schema lacks, such as the tag of a struct.
        if let Some(rewritten) = self.rewrite.filter(|_| !found.is_empty()).and_then(|it| it(json))
        {
            let own = BTreeSet::from_iter(strays_of(&rewritten).into_iter().map(|it| it.path));
            found.retain(|it| !own.contains(&it.path));
        }
        Some(found)
    }
}

/// Whether `value`, which was read from `json`, is written with all that `json` has.
pub fn writes_back(value: &impl Serialize, json: &str) -> bool {
    let is_whole_in = |written: &str| match [json, written].map(serde_json::from_str) {
        [Ok(given), Ok(written)] => is_part_of(&given, &written),
        _ => false,
    };
    serde_json::to_string(value).is_ok_and(|written| written == json || is_whole_in(&written))
}

fn is_part_of(part: &Value, whole: &Value) -> bool {
    match (part, whole) {
        (Value::Object(part), Value::Object(whole)) => {
            part.iter().all(|(name, part)| whole.get(name).is_some_and(|it| is_part_of(part, it)))
        }
        (Value::Array(part), Value::Array(whole)) => {
            part.len() == whole.len()
                && part.iter().zip(whole).all(|(part, it)| is_part_of(part, it))
        }
        _ => part == whole,
    }
}
