//! Finds a flattened option that is never read as `None`, in a type that `#[data]` has not marked.
//!
//! A schema shows only optional members there, so each of those is tried. serde rejects a member that is
//! given twice, and a flattened option hides the error by reading `None`. Such an option is never `None`
//! otherwise, unless it complains of a missing member. A map is given an entry that cannot be read.
//!
//! The trial needs a value that the type reads. A sample usually is one, and then the build is refused. A
//! member that no sample reaches, as beside a UUID, is tried in the first value to be written with its object.

use std::collections::{BTreeMap, BTreeSet};
use std::marker::PhantomData;
use std::panic::catch_unwind;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, OnceLock, PoisonError};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::complaints::{Complaints, complaints_of};
use super::ignored::Rewrite;
use super::schema::TypeSchema;
use super::{Grain, Member, OTHER_MEMBERS, Shape, is_long_array, text};
use crate::lossless::RAW_JSON;
use crate::ordered::comparable;

pub const ALWAYS_SOME: &str = "has a flattened `Option` of a type that requires no property, so `None` would be \
    read as `Some`: flatten that type itself, which reads the same rows";

/// Puts the text of one part into a value of the whole type.
type Around<'a> = &'a dyn Fn(&str) -> String;

type Members = Vec<(String, String)>;

/// Of one type.
pub struct OptionTrial {
    shape: Shape,
    rewrite: Rewrite,
    complaints: fn(&str) -> Complaints,
    /// The [places](place_of) that are yet to be tried, once the samples have been.
    untried: OnceLock<Mutex<BTreeSet<usize>>>,
    /// Whether an option that leaves out its members could have written the type's values.
    may_omit_members: bool,
    has_passed: AtomicBool,
    has_failed: AtomicBool,
}

impl OptionTrial {
    pub(super) fn new<T: Serialize + Deserialize<'static>>(read: &Shape, written: &Shape) -> Self {
        // A conversion of the type's own may panic.
        let rewrite: Rewrite = |json| {
            let read =
                || T::deserialize(&mut serde_json::Deserializer::from_reader(json.as_bytes()));
            catch_unwind(|| serde_json::to_string(&comparable(&read()?))).ok()?.ok()
        };
        Self {
            shape: read.clone(),
            rewrite,
            complaints: |json| catch_unwind(|| complaints_of::<T>(json)).unwrap_or_default(),
            untried: OnceLock::new(),
            may_omit_members: written.has_member(|it| !it.required),
            has_passed: false.into(),
            has_failed: false.into(),
        }
    }

    /// Whether the samples, or the values so far, show such an option.
    pub(crate) fn has_failed(&self) -> bool {
        self.untried();
        self.has_failed.load(Relaxed)
    }

    /// The same, with a value that is being written.
    #[inline]
    pub(crate) fn fails_with(&self, json: &[u8]) -> bool {
        !self.has_passed.load(Relaxed) && {
            let mut untried = self.untried().lock().unwrap_or_else(PoisonError::into_inner);
            self.try_value(&String::from_utf8_lossy(json), &mut untried);
            self.has_failed.load(Relaxed)
        }
    }

    fn untried(&self) -> &Mutex<BTreeSet<usize>> {
        self.untried.get_or_init(|| {
            let mut untried = BTreeSet::new();
            self.list_places(&self.shape, &mut untried);
            self.has_passed.store(untried.is_empty(), Relaxed);
            if !untried.is_empty() {
                let samples = samples(&self.shape).into_iter();
                let readable = samples.filter(|it| (self.rewrite)(it).is_some());
                readable.for_each(|it| self.try_value(&it, &mut untried));
            }
            Mutex::new(untried)
        })
    }

    fn list_places(&self, shape: &Shape, places: &mut BTreeSet<usize>) {
        match shape {
            Shape::Map { value, .. } => drop(places.insert(place_of(value))),
            Shape::Struct(members) => {
                let optional = members.iter().filter(|(_, it)| !it.required);
                let tried = optional.filter(|it| self.may_omit_members || it.0 == OTHER_MEMBERS);
                places.extend(tried.map(|(_, it)| place_of(&it.shape)));
            }
            Shape::Tuple(items) if is_long_array(items) => {
                return self.list_places(&items[0], places);
            }
            _ => {}
        }
        shape.parts().into_iter().for_each(|part| self.list_places(part, places));
    }

    fn try_value(&self, json: &str, untried: &mut BTreeSet<usize>) {
        let mut search = Search { trial: self, untried, is_in_untagged: false };
        search.visit(&self.shape, json, &|it| it.into());
        self.has_passed.store(untried.is_empty() && !self.has_failed.load(Relaxed), Relaxed);
    }
}

/// Gives the trial of a result's type, which need not be readable: `(&ResultOf::<T>::default()).trial()`.
pub struct ResultOf<T>(PhantomData<T>);

impl<T> Default for ResultOf<T> {
    fn default() -> Self {
        Self(PhantomData)
    }
}

pub trait ReadableResult {
    fn trial(&self) -> Option<OptionTrial>;
}

impl<T: Serialize + Deserialize<'static> + JsonSchema> ReadableResult for ResultOf<T> {
    fn trial(&self) -> Option<OptionTrial> {
        let [read, written] =
            [TypeSchema::read_by::<T>(Grain::Detail), TypeSchema::written_by::<T>()];
        Some(OptionTrial::new::<T>(&read.shape(Grain::Detail), &written.shape(Grain::Detail)))
    }
}

/// The compiler turns to this only if the other does not apply.
pub trait UnreadableResult {
    fn trial(&self) -> Option<OptionTrial> {
        None
    }
}

impl<T> UnreadableResult for &ResultOf<T> {}

/// Names the shape of a member or of a map's entries. Those are on the heap, and so stay where they are.
fn place_of(shape: &Shape) -> usize {
    std::ptr::from_ref(shape).addr()
}

struct Search<'a> {
    trial: &'a OptionTrial,
    untried: &'a mut BTreeSet<usize>,
    is_in_untagged: bool,
}

impl Search<'_> {
    fn visit(&mut self, shape: &Shape, json: &str, around: Around) {
        if !shape.has(&|it| self.untried.contains(&place_of(it))) {
            return;
        }
        match shape {
            Shape::Option(inner) => self.visit(inner, json, around),
            Shape::Enum { variants, .. } => {
                let outer = self.is_in_untagged;
                self.is_in_untagged |= shape.is_untagged();
                variants.values().for_each(|it| self.visit(it, json, around));
                self.is_in_untagged = outer;
            }
            Shape::List { item, .. } => self.visit_items(json, around, |_| Some(item)),
            Shape::Tuple(items) => self.visit_items(json, around, |nth| items.get(nth)),
            Shape::Map { value, .. } => {
                let Some(given) = members_of(json) else { return };
                self.try_place(value, ("1", true), &[], around);
                self.visit_members(&given, around, |_| Some(value));
            }
            Shape::Struct(members) => {
                let Some(given) = members_of(json).filter(|it| fits(members, it)) else { return };
                let is_required = |name| members.get(name).is_some_and(|it: &Member| it.required);
                let required =
                    Vec::from_iter(given.iter().filter(|it| is_required(&it.0)).cloned());
                for (name, member) in members {
                    self.try_place(&member.shape, (name, name == OTHER_MEMBERS), &required, around);
                }
                let shape_of = |name: &str| members.get(name).or(members.get(OTHER_MEMBERS));
                self.visit_members(&given, around, |name| Some(&shape_of(name)?.shape));
            }
            _ => {}
        }
    }

    fn visit_items<'s>(
        &mut self,
        json: &str,
        around: Around,
        shape_of: impl Fn(usize) -> Option<&'s Shape>,
    ) {
        let items = text::items(json).unwrap_or_default();
        for (nth, item) in items.iter().enumerate() {
            let with = |it: &str| {
                let mut all = Vec::from_iter(items.iter().map(|&it| String::from(it)));
                all[nth] = it.into();
                around(&text::array(all))
            };
            shape_of(nth).inspect(|shape| self.visit(shape, item, &with));
        }
    }

    fn visit_members<'s>(
        &mut self,
        given: &Members,
        around: Around,
        shape_of: impl Fn(&str) -> Option<&'s Shape>,
    ) {
        for (nth, (name, value)) in given.iter().enumerate() {
            let with = |it: &str| {
                let mut all = given.clone();
                all[nth].1 = it.into();
                around(&text::object(all))
            };
            shape_of(name).inspect(|shape| self.visit(shape, value, &with));
        }
    }

    /// `required` is the rest of the object. Each place is tried once.
    fn try_place(
        &mut self,
        shape: &Shape,
        (name, is_entry): (&str, bool),
        required: &[(String, String)],
        around: Around,
    ) {
        if !self.untried.contains(&place_of(shape)) {
            return;
        }
        let OptionTrial { rewrite, complaints, has_failed, .. } = self.trial;
        let object = |parts: &[&[(String, String)]]| around(&text::object(parts.concat()));
        let fault = vec![(name.to_owned(), unreadable()); if is_entry { 1 } else { 2 }];
        let (bare, faulty) = (object(&[required]), object(&[&fault, required]));
        let Some(read_bare) = rewrite(&bare) else { return };
        self.untried.remove(&place_of(shape));

        let Some(read_faulty) = rewrite(&faulty) else { return };
        let [given, kept, left] = [&bare, &read_bare, &read_faulty].map(|it| count_names(it));
        let is_left =
            |(name, count): (&String, &usize)| left.get(name) >= kept.get(name).min(Some(count));
        // A later variant hides errors too. But a struct reads its own members before any that is flattened.
        let is_own_member = || {
            let repeated = &required[..required.len().min(1)];
            let [without, with] = [&[][..], &fault].map(|it| object(&[it, required, repeated]));
            complaints(&with).repeated_members < complaints(&without).repeated_members
        };
        let (of_bare, of_faulty) = (complaints(&bare), complaints(&faulty));
        let is_always_some = of_faulty.faults > of_bare.faults
            && of_faulty.missing_members >= of_bare.missing_members
            && given.iter().all(is_left)
            && (!is_entry || read_faulty == read_bare)
            // Unless something around this object hides all its errors.
            && rewrite(&around(&unreadable())).as_ref() != Some(&read_faulty)
            && !(self.is_in_untagged && is_own_member());
        has_failed.fetch_or(is_always_some, Relaxed);
    }
}

fn members_of(json: &str) -> Option<Members> {
    Some(text::members(json)?.into_iter().map(|(name, it)| (name, it.into())).collect())
}

/// Whether the object could be of that variant.
fn fits(members: &BTreeMap<String, Member>, given: &Members) -> bool {
    members.iter().filter(|(_, it)| it.required).all(|(name, member)| {
        let is_fit = |value: &str| match &member.shape {
            Shape::Word(word) => serde_json::from_str::<String>(value).is_ok_and(|it| it == *word),
            _ => true,
        };
        given.iter().any(|(other, value)| other == name && is_fit(value))
    })
}

/// How many members have each name, at any depth.
fn count_names(json: &str) -> BTreeMap<String, usize> {
    let (mut counts, mut open) = (BTreeMap::new(), vec![json]);
    while let Some(part) = open.pop() {
        open.extend(text::items(part).unwrap_or_default());
        for (name, value) in text::members(part).unwrap_or_default() {
            *counts.entry(name).or_default() += 1;
            open.push(value);
        }
    }
    counts
}

/// Not even a `Value` reads this.
fn unreadable() -> String {
    format!(r#"[{{"{RAW_JSON}":0}}]"#)
}

/// Small values of the shape, which between them have each of its objects.
fn samples(shape: &Shape) -> Vec<String> {
    let inside =
        |part: &Shape| match part.has(&|it| matches!(it, Shape::Struct(_) | Shape::Map { .. })) {
            true => samples(part),
            false => Vec::new(),
        };
    let mut found = Vec::from_iter(sample(shape));
    match shape {
        Shape::Option(inner) => found.extend(inside(inner)),
        Shape::Enum { variants, .. } => found.extend(variants.values().flat_map(inside)),
        Shape::List { item, .. } => found.extend(inside(item).iter().map(|it| format!("[{it}]"))),
        Shape::Map { value, .. } => {
            found.extend(inside(value).iter().map(|it| format!(r#"{{"1":{it}}}"#)))
        }
        Shape::Tuple(items) => {
            let Some(plain) = items.iter().map(sample).collect::<Option<Vec<_>>>() else {
                return found;
            };
            for nth in 0..if is_long_array(items) { 1 } else { items.len() } {
                let with = |it| text::array([&plain[..nth], &[it], &plain[nth + 1..]].concat());
                found.extend(inside(&items[nth]).into_iter().map(with));
            }
        }
        Shape::Struct(members) => {
            let Some(required) = required_of(members) else { return found };
            for (name, member) in members {
                let others = || required.iter().filter(|it| it.0 != *name).cloned();
                let with = |it| text::object(others().chain([(name.clone(), it)]));
                found.extend(inside(&member.shape).into_iter().map(with));
            }
        }
        _ => {}
    }
    found
}

/// A small value of the shape. It is null only if it must be.
fn sample(shape: &Shape) -> Option<String> {
    Some(match shape {
        Shape::Bool => "true".into(),
        Shape::Number(_) | Shape::Any => "1".into(),
        Shape::Text => r#""1""#.into(),
        Shape::Word(word) => Value::from(&word[..]).to_string(),
        Shape::Narrowed { wide, .. } => sample(wide)?,
        Shape::Null => "null".into(),
        Shape::Option(inner) => sample(inner).unwrap_or_else(|| "null".into()),
        Shape::List { .. } => "[]".into(),
        Shape::Map { .. } => "{}".into(),
        Shape::Tuple(items) => text::array(items.iter().map(sample).collect::<Option<Vec<_>>>()?),
        Shape::Struct(members) => text::object(required_of(members)?),
        Shape::Enum { variants, .. } => variants.values().find_map(sample)?,
        Shape::Unknown | Shape::Recursive => return None,
    })
}

fn required_of(members: &BTreeMap<String, Member>) -> Option<Members> {
    let required = members.iter().filter(|(_, it)| it.required);
    required.map(|(name, it)| Some((name.clone(), sample(&it.shape)?))).collect()
}
