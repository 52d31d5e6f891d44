//! What tenant code sees of Roost: classes written as plain Rust, whose objects the cluster keeps
//! durable, single-writer and near their users.
//!
//! A method call is a *turn*. It runs alone and to its end, and a refusal or a panic undoes all of
//! it. Nothing that it returns, sends or starts leaves the object before its writes are durable.

mod answer;
mod app;
mod argument;
mod awaited;
mod call;
mod class;
#[doc(hidden)]
pub mod console;
#[doc(hidden)]
pub mod cpu;
#[doc(hidden)]
pub mod difference;
pub mod edge;
mod effect;
mod events;
#[doc(hidden)]
pub mod guest;
mod json;
#[doc(hidden)]
pub mod lossless;
#[doc(hidden)]
pub mod old_sdk;
mod opaque;
mod ordered;
mod outcome;
#[doc(hidden)]
pub mod presence;
mod schedule;
mod secret_forms;
mod secrets;
pub mod shape;
mod state;
pub mod testing;
mod turn;

pub use answer::Answer;
pub use app::App;
pub use call::{Call, Outcome, Then};
pub use class::{Class, Refusal, State, owner_of};
pub use effect::{Effect, EffectError};
pub use events::Events;
pub use http;
pub use json::Json;
pub use opaque::Opaque;
#[doc(hidden)]
pub use roost_api::hidden::SCHEDULE_METHOD;
#[doc(hidden)]
pub use roost_api::{decimal, fingerprint, unordered};
#[doc(inline)]
pub use roost_api::{failed, limits, runtime};
pub use roost_macros::{Refusal, State, class, data};
pub use runtime::{Caller, Claims, Failure, Priority, Timestamp};
pub use schemars;
pub use secrets::{Hidden as HiddenSecrets, NoSecret, Secrets, secret};
pub use serde;
pub use serde_json;
pub use state::{Cell, Key, KeyRef, List, ListEntry, ListPage, Table};
pub use turn::Turn;

/// What the macros' output refers to.
#[doc(hidden)]
pub mod glue {
    pub use roost_api::claims::requirement;
    pub use roost_api::json_text::Members;

    pub use crate::answer::{NamedAnswer, Started};
    pub use crate::argument::WithChecked;
    pub use crate::awaited::note_awaited;
    pub use crate::class::{
        Audience, ClassDefinition, DEFAULT_KEY_LIFETIME, MethodDefinition, NoResult, Parameter,
        RequiredClaims, Returned, Signature, any, codes, encode_result, parse, refused,
    };
    pub use crate::events::NoEvents;
    pub use crate::outcome::read_outcome;
    pub use crate::schedule::Schedule;
    pub use crate::shape::describe::{
        list_words_together, mark_if_always_some, mark_if_any, with_alias, with_alias_of_other,
        with_keys,
    };
    pub use crate::shape::{ReadableResult, ResultOf, UnreadableResult};
    pub use crate::state::{Draft, Field, FieldType};
}

#[cfg(panic = "abort")]
compile_error!("a panic must undo its turn and spare its node: remove `panic = \"abort\"`");

/// Runs the manual's examples as tests.
#[cfg(doctest)]
#[doc = include_str!("../../../docs/reference/classes.md")]
#[doc = include_str!("../../../docs/reference/effects.md")]
#[doc = include_str!("../../../docs/guide/transfers.md")]
#[doc = include_str!("../../../docs/guide/chat.md")]
struct Manual;

#[cfg(doctest)]
#[doc = include_str!("../tests/mistakes.md")]
struct Mistakes;
