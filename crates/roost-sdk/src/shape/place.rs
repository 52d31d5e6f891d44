//! Follows a shape down through a value, to tell which of the value's members the type reads.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Map, Value};

use super::{Member, OTHER_MEMBERS, Shape, member_named, text};

/// All that a part of a value may be: each variant of an enum is a candidate. It has none where
/// the shape does not say.
pub struct Place<'a> {
    root: &'a Shape,
    candidates: Vec<&'a Shape>,
}

impl<'a> Place<'a> {
    pub fn at_root(root: &'a Shape) -> Self {
        Self { root, candidates: Vec::new() }.with([root])
    }

    fn with(&self, shapes: impl IntoIterator<Item = &'a Shape>) -> Self {
        let (mut open, mut candidates) = (Vec::from_iter(shapes), Vec::new());
        while let Some(shape) = open.pop() {
            match shape {
                Shape::Option(_) | Shape::Enum { .. } => open.extend(shape.parts()),
                Shape::Recursive => add_recursive_parts(self.root, &mut candidates),
                _ => candidates.push(shape),
            }
        }
        Self { root: self.root, candidates }
    }

    pub fn item(&self) -> Self {
        self.with(self.candidates.iter().flat_map(|&shape| match shape {
            Shape::List { .. } | Shape::Tuple(_) => shape.parts(),
            Shape::Any | Shape::Unknown => vec![shape],
            _ => Vec::new(),
        }))
    }

    /// As [`Self::item`], but of a tuple only the one at that position.
    pub(super) fn item_at(&self, position: usize) -> Self {
        self.with(self.candidates.iter().filter_map(|&shape| match shape {
            Shape::List { item, .. } => Some(&**item),
            Shape::Tuple(items) => items.get(position),
            Shape::Any | Shape::Unknown => Some(shape),
            _ => None,
        }))
    }

    /// Leaves the candidates that could read an object, given the text of the object's member of each
    /// name, if that is a string.
    fn of_object(&self, member: impl Fn(&str) -> Option<Option<String>>) -> Self {
        let could_read = |shape: &&Shape| match shape {
            Shape::Struct(members) => members.iter().all(|(name, it)| match &it.shape {
                Shape::Word(tag) => member(name).flatten().as_ref() == Some(tag),
                _ => {
                    !it.required
                        || [name].into_iter().chain(&it.aliases).any(|it| member(it).is_some())
                }
            }),
            _ => matches!(shape, Shape::Map { .. } | Shape::Any | Shape::Unknown),
        };
        let candidates = self.candidates.iter().copied().filter(could_read).collect();
        Self { root: self.root, candidates }
    }

    pub fn of_members(&self, members: &Map<String, Value>) -> Self {
        self.of_object(|name| members.get(name).map(|it| it.as_str().map(String::from)))
    }

    /// The same for members that are still text.
    pub(super) fn of_texts(&self, members: &[(String, &str)]) -> Self {
        self.of_object(|name| {
            let (_, value) = members.iter().find(|(other, _)| other == name)?;
            Some(serde_json::from_str(value).ok())
        })
    }

    pub fn member(&self, name: &str) -> Self {
        self.with(self.candidates.iter().filter_map(|&shape| match shape {
            Shape::Struct(members) => {
                let named = member_named(members, name).map(|(_, it)| it);
                Some(&named.or(members.get(OTHER_MEMBERS))?.shape)
            }
            Shape::Map { value, .. } => Some(&**value),
            _ => Some(shape),
        }))
    }

    /// Whether the member is read, whichever candidate this is.
    pub fn surely_reads(&self, name: &str) -> bool {
        !self.candidates.is_empty()
            && self.candidates.iter().all(|it| reads(it, name) == Some(true))
    }

    /// Whether the shape names each member that it reads, as a map does not.
    pub fn lists_its_members(&self) -> bool {
        self.candidates.iter().all(|it| matches!(it, Shape::Struct(_)))
    }

    /// Leaves the candidates that are objects, whatever their members.
    pub(super) fn of_any_object(&self) -> Self {
        let is_object = |it: &&Shape| matches!(it, Shape::Struct(_) | Shape::Map { .. });
        self.with(self.candidates.iter().copied().filter(is_object))
    }

    pub(super) fn may_be(&self, test: impl Fn(&Shape) -> bool) -> bool {
        self.candidates.iter().any(|it| test(it))
    }

    pub(super) fn is_ambiguous(&self) -> bool {
        self.structs().nth(1).is_some()
    }

    pub(super) fn is_tuple(&self) -> bool {
        matches!(self.candidates[..], [Shape::Tuple(_)])
    }

    /// Whether one candidate has members of all these names.
    pub(super) fn may_list_all<'n>(
        &self,
        names: impl IntoIterator<Item = &'n str> + Clone,
    ) -> bool {
        self.structs()
            .any(|it| names.clone().into_iter().all(|name| member_named(it, name).is_some()))
    }

    /// The names under which candidates write the member that they read under this one.
    pub(super) fn own_names_of(&self, name: &str) -> impl Iterator<Item = &String> {
        self.structs().filter_map(move |it| Some(member_named(it, name)?.0))
    }

    /// Whether one candidate has a member that the object lacks.
    pub(super) fn may_list_more_than(&self, object: &[(String, &str)]) -> bool {
        self.structs().flat_map(BTreeMap::keys).any(|name| object.iter().all(|it| it.0 != *name))
    }

    /// Whether one candidate has just these members, and does not read `other`.
    pub(super) fn may_list_only(&self, names: &BTreeSet<String>, other: &str) -> bool {
        self.structs().any(|it| it.keys().eq(names) && member_named(it, other).is_none())
    }

    pub(super) fn may_take_any_member(&self) -> bool {
        self.candidates.iter().any(|it| matches!(it, Shape::Map { .. } | Shape::Any))
            || self.structs().any(|it| it.contains_key(OTHER_MEMBERS))
    }

    fn structs(&self) -> impl Iterator<Item = &BTreeMap<String, Member>> {
        self.candidates.iter().filter_map(|it| it.members())
    }

    fn surely_lacks(&self, name: &str) -> bool {
        let lacks = |shape: &&Shape| reads(shape, name) == Some(false);
        !self.candidates.is_empty() && self.candidates.iter().all(lacks)
    }
}

fn reads(shape: &Shape, name: &str) -> Option<bool> {
    match shape {
        Shape::Struct(members) => Some(member_named(members, name).is_some()),
        Shape::Map { .. } | Shape::Any => Some(true),
        _ => None,
    }
}

/// A shape does not say which type recurs, so it may be any that has a recursion inside it.
fn add_recursive_parts<'a>(shape: &'a Shape, candidates: &mut Vec<&'a Shape>) {
    if *shape == Shape::Recursive || !shape.has(&|it| *it == Shape::Recursive) {
        return;
    }
    let mut open = vec![shape];
    while let Some(next) = open.pop() {
        match next {
            Shape::Option(_) | Shape::Enum { .. } => open.extend(next.parts()),
            _ if candidates.iter().any(|&it| std::ptr::eq(it, next)) => {}
            _ => candidates.push(next),
        }
    }
    shape.parts().into_iter().for_each(|part| add_recursive_parts(part, candidates));
}

/// The text without the member that a type with `deny_unknown_fields` has objected to, if it has.
pub fn without_denied(json: &[u8], error: &serde_json::Error, shape: &Shape) -> Option<String> {
    let error = error.to_string();
    let (name, _) = error.strip_prefix("unknown field `")?.split_once('`')?;
    let json = str::from_utf8(json).ok()?;
    Some(without(json, &Place::at_root(shape), name)).filter(|rest| rest.len() < json.len())
}

/// Drops the member from each object that is a struct without it.
pub fn without(json: &str, place: &Place, denied: &str) -> String {
    if let Some(items) = text::items(json) {
        let place = place.item();
        return text::array(items.into_iter().map(|item| without(item, &place, denied)));
    }
    let Some(members) = text::members(json) else { return json.into() };
    let place = place.of_texts(&members);
    let rest =
        members.into_iter().filter(|(name, _)| !(name == denied && place.surely_lacks(name)));
    text::object(rest.map(|(name, value)| {
        let value = without(value, &place.member(&name), denied);
        (name, value)
    }))
}
