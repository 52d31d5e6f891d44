//! Follows a field's shape down through a value.

use crate::shape::Shape;

/// All that a part of a value may be: each variant of an enum is a candidate. It has none where
/// the shape does not say.
pub struct Place<'a>(Vec<&'a Shape>);

impl<'a> Place<'a> {
    pub fn of(shapes: impl IntoIterator<Item = &'a Shape>) -> Self {
        let (mut open, mut candidates) = (Vec::from_iter(shapes), Vec::new());
        while let Some(shape) = open.pop() {
            if matches!(shape, Shape::Option(_) | Shape::Enum { .. }) {
                open.extend(shape.parts());
            }
            candidates.push(shape);
        }
        Self(candidates)
    }

    pub fn item(&self) -> Self {
        let is_array = |shape: &&&Shape| matches!(shape, Shape::List { .. } | Shape::Tuple(_));
        Self::of(self.0.iter().filter(is_array).flat_map(|array| array.parts()))
    }

    pub fn is_tuple(&self) -> bool {
        let is_list = |shape: &&Shape| matches!(shape, Shape::List { .. });
        self.0.iter().any(|it| matches!(it, Shape::Tuple(_))) && !self.0.iter().any(is_list)
    }

    pub fn member(&self, name: &str) -> Self {
        Self::of(self.0.iter().filter_map(|shape| match shape {
            Shape::Struct(members) => Some(&members.get(name)?.shape),
            Shape::Map { value, .. } => Some(&**value),
            _ => None,
        }))
    }

    /// Whether this is a struct with no such member.
    pub fn lacks(&self, name: &str) -> bool {
        self.0.iter().any(|it| matches!(it, Shape::Struct(_))) && self.member(name).0.is_empty()
    }

    /// Whether the member chooses the variant of an enum that has the whole object to itself.
    pub fn is_tag(&self, name: &str) -> bool {
        let is_flattened =
            self.0.iter().any(|it| matches!(it, Shape::Enum { flattened: true, .. }));
        let holds_word = |shape: &&Shape| {
            matches!(shape, Shape::Struct(members)
                if members.get(name).is_some_and(|it| matches!(it.shape, Shape::Word(_))))
        };
        !is_flattened && self.0.iter().any(holds_word)
    }
}
