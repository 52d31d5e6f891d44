//! An object's rows as JSON, by field. It needs no tenant code, and each value stays as it is stored.

use anyhow::{Context, Result};
use bytes::Bytes;
use roost_sdk::Key;
use roost_sdk::guest::BRANCHES_FIELD;
use roost_sdk::shape::ClassShape;
use serde::{Serialize, Serializer};
use serde_json::value::RawValue;

pub struct Fields<'a>(Vec<(&'a str, Field<'a>)>);

struct Field<'a> {
    layout: Option<&'a str>,
    /// By the key within the field.
    rows: Vec<(&'a [u8], &'a RawValue)>,
}

impl<'a> Fields<'a> {
    /// The rows are in order. With no `class`, keys are shown in hex. It may be of a later schema than
    /// the rows, since no field's layout ever changes.
    pub fn of(rows: &'a [(Bytes, Bytes)], class: Option<&'a ClassShape>) -> Result<Self> {
        let mut fields = Vec::<(_, Field<'_>)>::new();
        for (row, json) in rows {
            let end = row.iter().position(|&byte| byte == 0).context("a row has no field")?;
            let name = str::from_utf8(&row[..end])?;
            if name == BRANCHES_FIELD {
                continue;
            }
            let row = (&row[end + 1..], serde_json::from_slice(json)?);
            match fields.last_mut().filter(|(last, _)| *last == name) {
                Some((_, field)) => field.rows.push(row),
                None => {
                    let layout = class.and_then(|it| it.fields.get(name)).map(|it| &*it.layout);
                    fields.push((name, Field { layout, rows: vec![row] }));
                }
            }
        }
        Ok(Self(fields))
    }

    /// Each value with its field, and its key or position unless it is a cell's.
    pub fn rows(&self) -> impl Iterator<Item = (&str, Option<String>, &RawValue)> {
        self.0.iter().flat_map(|(name, field)| {
            field.rows.iter().filter_map(move |&(key, value)| {
                let key = match (field.layout, key) {
                    (Some("List"), []) => return None,
                    (Some("List"), _) => Some(show(key, Some("u64"))),
                    (_, []) if field.keys().is_none() => None,
                    _ => Some(show(key, field.keys())),
                };
                Some((*name, key, value))
            })
        })
    }
}

impl Field<'_> {
    /// Their layout, if it is a table.
    fn keys(&self) -> Option<&str> {
        self.layout?.strip_prefix("Table<")?.strip_suffix(", _>")
    }
}

impl Serialize for Fields<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().map(|(name, field)| (name, field)))
    }
}

impl Serialize for Field<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let keys = self.keys();
        match (self.layout, &self.rows[..]) {
            // The row with no key has the length.
            (Some("List"), rows) => {
                serializer.collect_seq(rows.iter().filter(|row| !row.0.is_empty()).map(|row| row.1))
            }
            (_, [([], value)]) if keys.is_none() => value.serialize(serializer),
            (_, rows) => serializer.collect_map(rows.iter().map(|row| (show(row.0, keys), row.1))),
        }
    }
}

/// A string is shown as it is, and any other key as its JSON.
fn show(key: &[u8], layout: Option<&str>) -> String {
    let mut rest = key;
    let text = layout.and_then(|mut layout| match layout {
        "String" => String::decode(&mut rest),
        _ => json_of(&mut layout, &mut rest),
    });
    text.filter(|_| rest.is_empty()).unwrap_or_else(|| {
        key.iter().fold("0x".to_owned(), |hex, byte| hex + &format!("{byte:02x}"))
    })
}

/// Takes one type from the front of `layout`, and a key of it from the front of `key`.
fn json_of(layout: &mut &str, key: &mut &[u8]) -> Option<String> {
    if let Some(inside) = layout.strip_prefix('(') {
        let mut parts = Vec::new();
        *layout = inside;
        while !layout.starts_with(')') {
            parts.push(json_of(layout, key)?);
            *layout = layout.trim_start_matches(", ");
        }
        *layout = &layout[1..];
        return Some(format!("[{}]", parts.join(",")));
    }
    let name;
    (name, *layout) = layout.split_at(layout.find([',', ')']).unwrap_or(layout.len()));
    macro_rules! decode {
        ($($integer:ty),*) => {
            match name {
                $(stringify!($integer) => <$integer>::decode(key).map(|it| it.to_string()),)*
                "String" => serde_json::to_string(&String::decode(key)?).ok(),
                _ => None,
            }
        };
    }
    decode!(u8, u16, u32, u64, u128, i8, i16, i32, i64, i128)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shown<K: Key>(key: &K) -> String {
        let mut bytes = Vec::new();
        key.encode(&mut bytes);
        show(&bytes, Some(&K::layout()))
    }

    #[test]
    fn keys_are_shown_as_the_class_wrote_them_or_else_in_hex() {
        assert_eq!(shown(&"zoë".to_owned()), "zoë");
        assert_eq!(shown(&u128::MAX), u128::MAX.to_string());
        assert_eq!(shown(&((-7_i32, "a\"".to_owned()), (), 9_u8)), r#"[[-7,"a\""],[],9]"#);
        for layout in [None, Some("custom"), Some("u8"), Some("u64"), Some("(u8")] {
            assert_eq!(show(&[1, 255], layout), "0x01ff");
        }
    }
}
