//! The types that an app declares with `t`, such as `t.object({ seat: t.int() })`.
//!
//! Every value that enters or leaves the sandbox is checked against its type by the host, and becomes
//! [`Data`] on the way. One function does that, whether the value is JSON or JavaScript.
//!
//! To give a value to the sandbox and take it back as the same type changes nothing.
//! `sdk/typescript/test/round-trip.test.ts` holds generated types and values to that law.

mod check;
mod data;
mod javascript;
mod json;
mod key;
mod schema;

use std::fmt;

use serde::{Deserialize, Serialize};
use wasmtime::{Result, ensure};

pub use self::check::{Bounds, Mismatch};
pub use self::data::Data;

/// The largest integer that a JavaScript number tells from its neighbours.
pub const MAX_SAFE_INTEGER: i64 = (1 << 53) - 1;

/// `sdk/typescript/src/types.ts` writes these. Callbacks that are to answer store them too.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum Type {
    Boolean,
    Int {
        min: Option<i64>,
        max: Option<i64>,
        #[serde(default)]
        width: Width,
    },
    Number {
        min: Option<f64>,
        max: Option<f64>,
    },
    String {
        min: Option<usize>,
        max: Option<usize>,
    },
    Enum {
        words: Vec<String>,
    },
    Json,
    Optional {
        value: Box<Self>,
    },
    WithDefault {
        value: Box<Self>,
        #[serde(default)]
        fallback: serde_json::Value,
    },
    Array {
        item: Box<Self>,
        min: Option<usize>,
        max: Option<usize>,
    },
    Tuple {
        items: Vec<Self>,
    },
    Record {
        value: Box<Self>,
    },
    Object {
        members: Vec<Member>,
    },
    Union {
        tag: Name,
        variants: Vec<Variant>,
    },
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    pub name: Name,
    pub value: Type,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Variant {
    name: String,
    members: Vec<Member>,
}

/// A member's name. The engine interns each once, when the bundle is loaded.
#[derive(Debug, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Name {
    pub text: String,
    /// Among all the names of the app.
    #[serde(skip)]
    place: usize,
}

impl PartialEq for Name {
    fn eq(&self, other: &Self) -> bool {
        self.text == other.text
    }
}

impl Name {
    /// Whether every JavaScript object inherits a property of this name.
    fn is_built_in(&self) -> bool {
        matches!(
            self.text.as_str(),
            "constructor"
                | "hasOwnProperty"
                | "isPrototypeOf"
                | "propertyIsEnumerable"
                | "toLocaleString"
                | "toString"
                | "valueOf"
                | "__defineGetter__"
                | "__defineSetter__"
                | "__lookupGetter__"
                | "__lookupSetter__"
                | "__proto__"
        )
    }
}

/// The Rust integer whose stored shape and key encoding an integer has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Width {
    U8,
    U16,
    U32,
    U64,
    I8,
    I16,
    I32,
    #[default]
    I64,
}

/// Evaluates `$body` with `$integer` as the Rust type of the width.
macro_rules! with_integer {
    ($width:expr, $integer:ident => $body:expr) => {
        with_integer!($width, $integer, $body; U8 u8, U16 u16, U32 u32, U64 u64, I8 i8, I16 i16, I32 i32, I64 i64)
    };
    ($width:expr, $integer:ident, $body:expr; $($variant:ident $type:ty),*) => {
        match $width {
            $($crate::types::Width::$variant => {
                type $integer = $type;
                $body
            })*
        }
    };
}
use with_integer;

impl Width {
    /// The least and greatest values that both Rust and JavaScript hold.
    fn range(self) -> (i64, i64) {
        let (min, max) = with_integer!(self, It => (i128::from(It::MIN), i128::from(It::MAX)));
        let safe = i128::from(MAX_SAFE_INTEGER);
        (min.max(-safe) as i64, max.min(safe) as i64)
    }
}

impl Type {
    pub const TEXT: &Self = &Self::String { min: None, max: None };
    /// A position in a list, or a time.
    pub const UNSIGNED: &Self = &Self::Int { min: None, max: None, width: Width::U64 };
    pub const ANY: &Self = &Self::Json;

    /// Those of an object. Other types have none.
    pub fn members(&self) -> &[Member] {
        if let Self::Object { members } = self { members } else { &[] }
    }

    /// The type of its values but undefined.
    pub fn when_present(&self) -> &Self {
        match self {
            Self::Optional { value } | Self::WithDefault { value, .. } => value.when_present(),
            other => other,
        }
    }

    /// Whether an object must have a member of this type.
    pub fn is_required(&self) -> bool {
        !matches!(self, Self::Optional { .. } | Self::WithDefault { .. })
    }

    /// Whether code sees its null as undefined. Undefined is then one of its values, and no gap.
    fn has_undefined(&self) -> bool {
        match self {
            Self::WithDefault { value, .. } => value.has_undefined(),
            other => matches!(other, Self::Optional { .. }),
        }
    }

    /// Adds the names of all members in the type to `names`, and has each remember its place there.
    pub fn list_names(&mut self, names: &mut Vec<String>) {
        fn list(name: &mut Name, names: &mut Vec<String>) {
            name.place = names.len();
            names.push(name.text.clone());
        }
        fn list_members(members: &mut [Member], names: &mut Vec<String>) {
            for Member { name, value } in members {
                list(name, names);
                value.list_names(names);
            }
        }
        match self {
            Self::Optional { value }
            | Self::WithDefault { value, .. }
            | Self::Array { item: value, .. }
            | Self::Record { value } => value.list_names(names),
            Self::Tuple { items } => items.iter_mut().for_each(|it| it.list_names(names)),
            Self::Object { members } => list_members(members, names),
            Self::Union { tag, variants } => {
                list(tag, names);
                variants.iter_mut().for_each(|it| list_members(&mut it.members, names));
            }
            _ => {}
        }
    }

    /// Fails if the declaration contradicts itself.
    pub fn validate(&'static self) -> Result<()> {
        match self {
            Self::WithDefault { value, fallback } => {
                value.validate()?;
                let default = value.check_value(fallback.clone(), Bounds::Enforced);
                default.map(drop).map_err(|error| error.context("a default does not fit its type"))
            }
            Self::Optional { value } | Self::Array { item: value, .. } | Self::Record { value } => {
                value.validate()
            }
            Self::Tuple { items } => items.iter().try_for_each(Self::validate),
            Self::Object { members } => members.iter().try_for_each(|it| it.value.validate()),
            Self::Union { tag, variants } => {
                variants.iter().flat_map(|it| &it.members).try_for_each(|Member { name, value }| {
                    ensure!(name.text != tag.text, "`{}` is both a tag and a property", tag.text);
                    value.validate()
                })
            }
            _ => Ok(()),
        }
    }
}

/// What an error says was expected.
impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Boolean => f.write_str("a boolean"),
            Self::Int { .. } => f.write_str("an integer"),
            Self::Number { .. } => f.write_str("a finite number"),
            Self::String { .. } => f.write_str("a string"),
            Self::Enum { words } => write!(f, "one of {words:?}"),
            Self::Json => f.write_str("a JSON value"),
            Self::Optional { value } | Self::WithDefault { value, .. } => value.fmt(f),
            Self::Array { .. } => f.write_str("an array"),
            Self::Tuple { items } => write!(f, "an array of {} items", items.len()),
            Self::Record { .. } | Self::Object { .. } | Self::Union { .. } => {
                f.write_str("an object")
            }
        }
    }
}
