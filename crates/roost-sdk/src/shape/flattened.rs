//! Finds a flattened option that is never read as `None`, in a type that `#[data]` has not marked.
//!
//! A schema shows only optional members there, so the type is tried on a sample. serde rejects a member
//! that is given twice, and a flattened option hides the error by reading `None`. If one optional member
//! is enough to show that difference, the option requires no other.

use std::collections::BTreeMap;

use super::ignored::{Rewrite, SPOILT};
use super::{Member, Shape, is_long_array, text};

/// Puts the text of one part into a sample of the whole type.
type Around<'a> = &'a dyn Fn(&str) -> Option<String>;

pub fn has_option_that_is_always_some(shape: &Shape, rewrite: Rewrite) -> bool {
    search(shape, &|it| Some(it.into()), rewrite)
}

fn search(shape: &Shape, around: Around, rewrite: Rewrite) -> bool {
    match shape {
        Shape::Option(inner) => search(inner, around, rewrite),
        Shape::List { item, .. } => search(item, &|it| around(&format!("[{it}]")), rewrite),
        Shape::Map { value, .. } => {
            search(value, &|it| around(&format!(r#"{{"1":{it}}}"#)), rewrite)
        }
        Shape::Tuple(items) => {
            let tried = if is_long_array(items) { &items[..1] } else { items };
            tried.iter().enumerate().any(|(nth, item)| {
                let with = |it: &str| {
                    let mut all = items.iter().map(sample).collect::<Option<Vec<_>>>()?;
                    all[nth] = it.into();
                    around(&text::array(all))
                };
                search(item, &with, rewrite)
            })
        }
        // An untagged enum hides errors too.
        Shape::Enum { variants, .. } if !shape.is_untagged() => {
            variants.values().any(|it| search(it, around, rewrite))
        }
        Shape::Struct(members) => members.iter().any(|(name, member)| {
            let with = |it: &str, times| {
                let mut all = required_of(members)?;
                all.retain(|(other, _)| other != name);
                all.extend(vec![(name.clone(), it.to_owned()); times]);
                around(&text::object(all))
            };
            let read = |times| rewrite(&with(&sample(&member.shape)?, times)?);
            let is_optional = member.has_default || matches!(member.shape, Shape::Option(_));
            let is_hidden = || read(2).is_some_and(|it| read(1).is_some_and(|once| it != once));
            let is_hidden_outside = || around(SPOILT).and_then(|it| rewrite(&it)).is_some();
            is_optional && is_hidden() && !is_hidden_outside()
                || search(&member.shape, &|it| with(it, 1), rewrite)
        }),
        _ => false,
    }
}

/// A small value of the shape. It is null only if it must be.
fn sample(shape: &Shape) -> Option<String> {
    Some(match shape {
        Shape::Bool => "true".into(),
        Shape::Number(_) | Shape::Any => "1".into(),
        Shape::Text => r#""1""#.into(),
        Shape::Word(word) => serde_json::Value::from(&word[..]).to_string(),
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

fn required_of(members: &BTreeMap<String, Member>) -> Option<Vec<(String, String)>> {
    let required = members.iter().filter(|(_, it)| it.required);
    required.map(|(name, it)| Some((name.clone(), sample(&it.shape)?))).collect()
}
