//! Finds a flattened option that is never read as `None`, in a type that `#[data]` has not marked.
//!
//! A schema shows only optional members there, so the type is tried on a sample. serde rejects a member
//! that is given twice, and a flattened option hides the error by reading `None`. If one optional member
//! is enough to show that difference, the option requires no other. A map takes a key twice, so it is
//! given an entry that cannot be read.

use std::collections::BTreeMap;

use super::ignored::{Rewrite, SPOILT};
use super::{Member, OTHER_MEMBERS, Shape, is_long_array, text};
use crate::lossless::RAW_JSON;

/// Puts the text of one part into a sample of the whole type.
type Around<'a> = &'a dyn Fn(&str) -> Option<String>;

pub fn has_option_that_is_always_some(shape: &Shape, rewrite: Rewrite) -> bool {
    search(shape, &|it| Some(it.into()), rewrite)
}

fn search(shape: &Shape, around: Around, rewrite: Rewrite) -> bool {
    let read = |json: Option<String>| rewrite(&json?);
    // Unless something around this object hides all its errors.
    let is_hidden = |sound, faulty| {
        read(faulty).is_some_and(|faulty| read(sound).is_some_and(|it| it != faulty))
            && read(around(SPOILT)).is_none()
    };
    let drops_entry = |sound, faulty: Option<String>, empty| {
        read(faulty.clone()) == read(empty) && is_hidden(sound, faulty)
    };
    match shape {
        Shape::Option(inner) => search(inner, around, rewrite),
        Shape::List { item, .. } => search(item, &|it| around(&format!("[{it}]")), rewrite),
        Shape::Map { value, .. } => {
            let with = |it: &str| around(&format!(r#"{{"1":{it}}}"#));
            drops_entry(sample(value).and_then(|it| with(&it)), with(&unreadable()), around("{}"))
                || search(value, &with, rewrite)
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
            let sampled = |times| with(&sample(&member.shape)?, times);
            let is_optional = member.has_default || matches!(member.shape, Shape::Option(_));
            is_optional && is_hidden(sampled(1), sampled(2))
                || name == OTHER_MEMBERS
                    && drops_entry(sampled(1), with(&unreadable(), 1), sampled(0))
                || search(&member.shape, &|it| with(it, 1), rewrite)
        }),
        _ => false,
    }
}

/// Not even a `Value` reads this.
fn unreadable() -> String {
    format!(r#"[{{"{RAW_JSON}":0}}]"#)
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
