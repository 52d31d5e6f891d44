//! Finds where in a shape a value's member belongs, and so the path by which it is retired.
//!
//! The steps that lead to it in the value are not its path: they include the keys of maps, the
//! items of lists and each level of a recursion.

use std::collections::BTreeMap;

use super::Shape;
use super::suspects::Step;

/// A part of a shape that may be the object which holds a member.
pub struct Holder<'a> {
    pub shape: &'a Shape,
    /// The member's path from the root of the shape, with a dot at its start.
    pub path: String,
}

/// By address, since parts that are alike have different paths.
type Parts<'a> = BTreeMap<*const Shape, (&'a Shape, String)>;

/// There are several inside an enum or a recursion. There is always one: where the shape does not
/// follow the value, the path is just the names on the way.
pub fn holders<'a>(root: &'a Shape, steps: &[Step]) -> Vec<Holder<'a>> {
    let mut here = opened(root, vec![(root, String::new())]);
    let (last, outer) = steps.split_last().expect("a step leads to the member");
    for step in outer {
        let inner = here.into_values().filter_map(|(shape, path)| match (shape, step) {
            (Shape::Struct(members), Step::Member(name) | Step::Entry(name)) => {
                let (name, member) = super::member_named(members, name)?;
                Some((&member.shape, format!("{path}.{name}")))
            }
            (Shape::Map { value, .. }, Step::Member(_) | Step::Entry(_)) => Some((&**value, path)),
            (Shape::List { item, .. }, Step::Item(_)) => Some((&**item, path)),
            (Shape::Tuple(items), &Step::Item(nth)) => {
                let nth = if super::is_long_array(items) { 0 } else { nth };
                Some((items.get(nth)?, format!("{path}.{nth}")))
            }
            (Shape::Unknown, _) => Some((shape, path + &segment(step))),
            _ => None,
        });
        here = opened(root, inner.collect());
    }
    let objects = here.into_values().filter(|it| matches!(it.0, Shape::Struct(_) | Shape::Unknown));
    let mut all =
        Vec::from_iter(objects.map(|(shape, path)| Holder { shape, path: path + &segment(last) }));
    if all.is_empty() {
        all.push(Holder { shape: &Shape::Any, path: steps.iter().map(segment).collect() });
    }
    all.sort_by(|one, other| one.path.cmp(&other.path));
    all
}

fn segment(step: &Step) -> String {
    match step {
        Step::Member(name) => format!(".{name}"),
        Step::Entry(_) | Step::Item(_) => String::new(),
    }
}

/// These parts, and all that are reached from them without a step.
fn opened<'a>(root: &'a Shape, mut open: Vec<(&'a Shape, String)>) -> Parts<'a> {
    let mut parts = Parts::new();
    while let Some((shape, path)) = open.pop() {
        if parts.insert(shape, (shape, path.clone())).is_some() {
            continue;
        }
        match shape {
            Shape::Option(_) | Shape::Enum { .. } => open.extend(shape.parts_at(&path)),
            // A shape does not say which type recurs.
            Shape::Recursive => {
                let all = root.places("").into_iter();
                open.extend(all.filter(|(it, _)| it.has(&|part| *part == Shape::Recursive)));
            }
            _ => {}
        }
    }
    parts
}
