//! Which classes take the load: the compiled-in ones, or their like in `apps/on-sale`.

use roost_check::Class;
use serde::Serialize;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Language {
    #[default]
    Rust,
    TypeScript,
}

impl Language {
    pub fn name_of(self, class: Class) -> &'static str {
        typescript_name(class).filter(|_| self == Self::TypeScript).unwrap_or(class.name())
    }
}

/// The classes that `--typescript` calls.
pub fn typescript_classes() -> impl Iterator<Item = &'static str> {
    Class::ALL.into_iter().filter_map(typescript_name)
}

/// They have names of their own, so that one cluster can run both kinds.
fn typescript_name(class: Class) -> Option<&'static str> {
    match class {
        Class::Queue => Some("room"),
        Class::SeatMap => Some("hall"),
        Class::Cart => Some("basket"),
        Class::Chat => Some("lounge"),
        Class::Register | Class::Log => None,
    }
}
