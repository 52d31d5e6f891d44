//! What the macros ask of the type of each field and argument.

use schemars::JsonSchema;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use super::schema::{
    list_words_together, mark_if_always_some, mark_if_any, with_alias, with_alias_of_other,
    with_keys,
};

/// A cell, a table or a list.
pub trait Stored {
    type Value;

    fn layout() -> String;
}

/// A type that can be stored, or wait as an argument or an effect.
#[diagnostic::on_unimplemented(
    message = "`{Self}` is stored, so it needs serde's traits and a JSON schema",
    note = "put `#[roost_sdk::data]` on your own types, and wrap another crate's in `roost_sdk::Opaque`"
)]
pub trait Described: Serialize + DeserializeOwned + JsonSchema {}

#[diagnostic::do_not_recommend]
impl<T: Serialize + DeserializeOwned + JsonSchema> Described for T {}
