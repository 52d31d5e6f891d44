//! Reads a reply or an effect's output back as its callback will, before it is committed.
//!
//! A result need not be a type that can be read, so the code that writes it cannot ask for that.
//! Instead each callback leaves a reader here under the name of the type that it awaits. A reader
//! depends on the type alone, so all the apps of a process can share them.

use std::any::type_name;
use std::collections::BTreeMap;
use std::sync::{PoisonError, RwLock};

use serde::Serialize;
use serde_json::value::{RawValue, to_raw_value};

use crate::ordered::comparable;
use crate::shape::Views;
use crate::shape::describe::Described;
use crate::state::is_plain;
use crate::{Outcome, outcome};

static READERS: RwLock<BTreeMap<&str, Reader>> = RwLock::new(BTreeMap::new());

#[derive(Clone, Copy)]
struct Reader {
    /// Reads the text, and writes what it has read.
    read_back: fn(&str) -> serde_json::Result<Box<RawValue>>,
    views: fn() -> &'static Views,
}

/// Notes that some callback takes an `Outcome<T>`.
pub fn note_awaited<T: Described + 'static>() {
    let read_back = |json: &str| {
        // The mark of a `Some` is read only inside an object.
        let outcome: Outcome<T> = outcome::read(&format!(r#"{{"Ok":{json}}}"#))?;
        to_raw_value(&comparable(&outcome.ok()))
    };
    let mut readers = READERS.write().unwrap_or_else(PoisonError::into_inner);
    readers.insert(type_name::<T>(), Reader { read_back, views: Views::cached::<T> });
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum Misreading {
    #[error("a callback could not read the result back: {0}")]
    Unreadable(#[from] serde_json::Error),
    #[error("a callback could not read the result back: {0}")]
    Lossy(String),
}

/// Checks a value that was written as `json`, if any callback awaits its type.
pub(crate) fn check<T: Serialize>(value: &T, json: &[u8]) -> Result<(), Misreading> {
    if is_plain::<T>() {
        return Ok(());
    }
    let reader =
        READERS.read().unwrap_or_else(PoisonError::into_inner).get(type_name::<T>()).copied();
    let Some(Reader { read_back, views }) = reader else { return Ok(()) };
    let read_back = read_back(&String::from_utf8_lossy(json))?;
    views().check_read_back("outcome", (value, json), &read_back).map_err(Misreading::Lossy)
}
