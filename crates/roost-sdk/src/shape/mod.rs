//! What a build stores, described so that two builds can be compared without running either.
//!
//! Each build has a [`Description`]. A cluster, like a test's `World`, folds those of the builds that
//! it has run into one [`ShapeRecord`], and refuses a build that would misread what any of them
//! wrote. A build that is admitted may still lack some members: its [`Gaps`] say which.
//!
//! These types are kept in `charter.json` and in exports as JSON, so their encoding is fixed. So is
//! the [`Manifest`] of a given program, since its digest is how a cluster knows the build. Whatever
//! else is learned of a type goes in the description's details.

mod arguments;
mod carried;
mod compare;
mod complaints;
mod declared;
pub(crate) mod describe;
mod details;
mod excerpt;
mod facts;
mod flattened;
mod foreign_retirements;
mod gaps;
mod hazards;
mod ignored;
mod keys;
mod manifest_era;
mod misread;
mod place;
mod record;
mod restrictions;
mod results;
mod returns;
pub(crate) mod rounding;
mod schema;
mod span_notes;
mod strays;
mod unseen;
mod variants;
mod views;
mod write_back;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

pub(crate) use roost_api::json_parts as text;
use serde::{Deserialize, Serialize};

pub use self::carried::Carried;
pub(crate) use self::carried::{Author, Obstacle};
pub use self::declared::Declared;
pub use self::details::Description;
pub(crate) use self::details::{effect_path, method_path};
pub(crate) use self::flattened::ALWAYS_SOME;
#[doc(hidden)]
pub use self::flattened::{OptionTrial, ReadableResult, ResultOf, UnreadableResult};
pub use self::gaps::Gaps;
pub(crate) use self::gaps::Names;
pub use self::keys::KeyText;
pub(crate) use self::place::{Place, without_denied};
pub use self::record::{Misfit, ShapeRecord};
pub(crate) use self::schema::{
    reads_none_as_some, schema_of_exact_json, shape_of, shape_of_result,
};
pub(crate) use self::strays::Stray;
pub(crate) use self::unseen::Unseen;
pub use self::views::{Views, writes_back};

/// How far into a type its shape goes. Any deeper, and a cluster's configuration that held it could
/// not be read.
const MAX_NESTING: usize = 16;

/// Of more items than this that are all alike, the first stands for the rest. Otherwise a grid
/// would have the facts of its item a thousand times over.
const MAX_ALIKE: usize = 4;

/// In detail, the member that stands for the entries of a flattened map.
const OTHER_MEMBERS: &str = "*";

/// How much a shape says of its type.
#[derive(Clone, Copy, PartialEq)]
enum Grain {
    /// As a manifest has it.
    Manifest,
    /// Also what is marked below as a detail. Such a shape is never stored.
    Detail,
    /// As in detail, but `Json` is told from other types that take any value.
    Exactness,
}

/// What a build stores, and what can be asked of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// By name.
    pub classes: BTreeMap<String, ClassShape>,
    /// Those of its edge handlers, such as `GET /sales/{sale}`.
    pub routes: BTreeSet<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClassShape {
    pub schema: u32,
    pub fields: Fields,
    /// Those that a client can call, each with the names of its arguments.
    pub methods: BTreeMap<String, BTreeSet<String>>,
}

pub type Fields = BTreeMap<String, FieldShape>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FieldShape {
    /// Where its rows are: `Cell`, `List`, or a table with its key, such as `Table<u64, _>`.
    pub layout: String,
    pub value: Shape,
}

/// The JSON that a type reads and writes. The names of Rust types play no part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Shape {
    /// The type is [opaque](crate::Opaque), or had no schema in an earlier release. It fits any other.
    Unknown,
    /// A type that contains this one, and is described there.
    Recursive,
    /// Any JSON value.
    Any,
    Null,
    Bool,
    /// By its format in JSON Schema, such as `uint32` or `double`.
    Number(String),
    Text,
    /// This text and no other: a variant's name.
    Word(String),
    /// A detail: only some numbers or texts, which `values` names.
    #[serde(skip)]
    Narrowed {
        wide: Box<Self>,
        values: String,
    },
    Option(Box<Self>),
    List {
        item: Box<Self>,
        /// Whether it is a set, if the type says.
        unique: Option<bool>,
    },
    Tuple(Vec<Self>),
    Map {
        integer_keys: bool,
        /// A detail: the format of integer keys, if the type shows it.
        #[serde(skip)]
        keys: Option<String>,
        value: Box<Self>,
    },
    Struct(BTreeMap<String, Member>),
    Enum {
        /// By name, or by position if they are untagged.
        variants: BTreeMap<String, Self>,
        /// It is part of a struct, whose members each variant includes.
        flattened: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// A value without it cannot be read.
    pub required: bool,
    pub shape: Shape,
    /// A detail: if it is missing, it reads as something other than null.
    #[serde(skip)]
    has_default: bool,
    /// A detail: its struct denies unknown members.
    #[serde(skip)]
    is_in_strict: bool,
    /// A detail: it stands for a map that shares its object with a variant. 0.3.0 did not see those, so
    /// the struct's own facts say only that it hides members.
    #[serde(skip)]
    is_hidden_map: bool,
    /// A detail: the other names under which it is read, according to a schema.
    #[serde(skip)]
    aliases: Vec<String>,
}

impl Member {
    fn new(required: bool, shape: Shape) -> Self {
        let (has_default, is_in_strict, is_hidden_map, aliases) = Default::default();
        Self { required, shape, has_default, is_in_strict, is_hidden_map, aliases }
    }
}

fn is_long_array(items: &[Shape]) -> bool {
    items.len() > MAX_ALIKE && items.iter().all(|it| *it == items[0])
}

/// The member that is read under the name, which may be an alias, with its own name.
fn member_named<'a>(
    members: &'a BTreeMap<String, Member>,
    name: &str,
) -> Option<(&'a String, &'a Member)> {
    let by_alias = || members.iter().find(|(_, it)| it.aliases.iter().any(|alias| alias == name));
    members.get_key_value(name).or_else(by_alias)
}

fn is_inside(path: &str, outer: &str) -> bool {
    path.strip_prefix(outer).is_some_and(|rest| rest.starts_with('.'))
}

fn digest(value: &impl Serialize) -> String {
    format!("{:016x}", xxhash_rust::xxh3::xxh3_64(&roost_api::json_text::to_json(value)))
}

impl Manifest {
    /// The same for builds that store the same and have the same methods and routes.
    pub fn digest(&self) -> String {
        digest(self)
    }
}

impl Shape {
    /// The shapes directly inside this one.
    pub(crate) fn parts(&self) -> Vec<&Self> {
        match self {
            Self::Option(it) | Self::List { item: it, .. } | Self::Map { value: it, .. } => {
                vec![it]
            }
            Self::Tuple(items) => items.iter().collect(),
            Self::Struct(members) => members.values().map(|member| &member.shape).collect(),
            Self::Enum { variants, .. } => variants.values().collect(),
            _ => Vec::new(),
        }
    }

    /// The same, each with its path, given this one's.
    fn parts_at(&self, path: &str) -> Vec<(&Self, String)> {
        match self {
            Self::Struct(members) => {
                members.iter().map(|(name, it)| (&it.shape, format!("{path}.{name}"))).collect()
            }
            Self::Tuple(items) => {
                items.iter().zip(0..).map(|(it, nth)| (it, format!("{path}.{nth}"))).collect()
            }
            _ => self.parts().into_iter().map(|part| (part, path.into())).collect(),
        }
    }

    /// This shape and all inside it, each with its path.
    fn places(&self, path: &str) -> Vec<(&Self, String)> {
        let (mut open, mut places) = (vec![(self, path.to_owned())], Vec::new());
        while let Some((shape, path)) = open.pop() {
            open.extend(shape.parts_at(&path));
            places.push((shape, path));
        }
        places
    }

    /// Whether this shape passes the test, or any inside it does.
    fn has(&self, test: &impl Fn(&Self) -> bool) -> bool {
        test(self) || self.parts().into_iter().any(|part| part.has(test))
    }

    fn members(&self) -> Option<&BTreeMap<String, Member>> {
        if let Self::Struct(members) = self { Some(members) } else { None }
    }

    fn has_member(&self, test: impl Fn(&Member) -> bool) -> bool {
        self.has(&|it| matches!(it, Self::Struct(members) if members.values().any(&test)))
    }

    fn is_untagged(&self) -> bool {
        matches!(self, Self::Enum { variants, .. } if variants.contains_key("0"))
    }

    /// Whether some object in it may have members of any name.
    fn has_catch_all(&self) -> bool {
        self.has(&|it| match it {
            Self::Struct(members) => members.contains_key(OTHER_MEMBERS),
            _ => matches!(it, Self::Any | Self::Unknown | Self::Map { .. }),
        })
    }

    /// Whether a map could share an object with one of this enum's variants, which 0.3.0 did not record.
    fn may_hide_a_map(&self) -> bool {
        let Self::Enum { variants, flattened } = self else { return false };
        let mut members = variants.values().filter_map(Self::members).flat_map(BTreeMap::values);
        *flattened || members.any(|it| matches!(it.shape, Self::Word(_)))
    }

    fn is_strict(&self) -> bool {
        matches!(self, Self::Struct(members) if members.values().any(|it| it.is_in_strict))
    }
}

/// Says enough to tell two shapes apart at their outermost level.
impl fmt::Display for Shape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unknown | Self::Any => write!(f, "any JSON"),
            Self::Recursive => write!(f, "a recursive type"),
            Self::Null => write!(f, "null"),
            Self::Bool => write!(f, "bool"),
            Self::Number(format) => write!(f, "{format}"),
            Self::Text => write!(f, "text"),
            Self::Narrowed { wide, .. } => wide.fmt(f),
            Self::Word(word) => write!(f, "the text {word:?}"),
            Self::Option(inner) => write!(f, "an option of {inner}"),
            Self::List { unique: Some(true), .. } => write!(f, "a set"),
            Self::List { .. } => write!(f, "a list"),
            Self::Tuple(items) => write!(f, "a tuple of {}", items.len()),
            Self::Map { keys: Some(keys), .. } => write!(f, "a map whose keys are {keys}"),
            Self::Map { integer_keys: true, .. } => write!(f, "a map with integer keys"),
            Self::Map { .. } => write!(f, "a map with text keys"),
            Self::Struct(_) => write!(f, "a struct"),
            Self::Enum { variants, .. } => {
                let names: Vec<_> = variants.keys().map(String::as_str).collect();
                write!(f, "an enum of {}", names.join(" | "))
            }
        }
    }
}
