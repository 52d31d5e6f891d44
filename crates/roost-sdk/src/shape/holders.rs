//! Finds where in a shape a value's member belongs.
//!
//! The names that lead to it in the value are not its path: they include the keys of maps and each
//! level of a recursion, and leave out the positions in tuples.

use std::collections::BTreeMap;

use super::Shape;

/// A part of a shape that may be the object which holds a member.
pub struct Holder<'a> {
    pub shape: &'a Shape,
    /// The member's path from the root of the shape, with a dot at its start.
    pub path: String,
}

/// By address, since parts that are alike have different paths.
type Parts<'a> = BTreeMap<*const Shape, (&'a Shape, String)>;

/// There are several inside an enum, a tuple or a recursion.
pub fn holders<'a>(root: &'a Shape, names: &[String]) -> Vec<Holder<'a>> {
    let mut here = opened(root, vec![(root, String::new())]);
    let Some((last, outer)) = names.split_last() else { return Vec::new() };
    for name in outer {
        let inner = here.into_values().filter_map(|(shape, path)| match shape {
            Shape::Struct(members) => Some((&members.get(name)?.shape, format!("{path}.{name}"))),
            Shape::Map { value, .. } => Some((&**value, path)),
            Shape::Unknown => Some((shape, format!("{path}.{name}"))),
            _ => None,
        });
        here = opened(root, inner.collect());
    }
    let objects = here.into_values().filter(|it| matches!(it.0, Shape::Struct(_) | Shape::Unknown));
    objects.map(|(shape, path)| Holder { shape, path: format!("{path}.{last}") }).collect()
}

/// These parts, and all that are reached from them without a name.
fn opened<'a>(root: &'a Shape, mut open: Vec<(&'a Shape, String)>) -> Parts<'a> {
    let mut parts = Parts::new();
    while let Some((shape, path)) = open.pop() {
        if parts.insert(shape, (shape, path.clone())).is_some() {
            continue;
        }
        match shape {
            Shape::Struct(_) | Shape::Map { .. } => {}
            // A shape does not say which type recurs.
            Shape::Recursive => {
                let all = root.places("").into_iter();
                open.extend(all.filter(|(it, _)| it.has(&|part| *part == Shape::Recursive)));
            }
            _ => open.extend(shape.parts_at(&path)),
        }
    }
    parts
}
