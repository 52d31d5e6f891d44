//! Limits a retirement to where its member is really gone.
//!
//! The variants of an enum share their paths, so a name may be retired from one while a later build has it in
//! another. The record then notes the way to that variant, and the retirement does not apply there. Release
//! 0.2 noted the *form* of each object that it wrote with the name: a digest of the names of all its members.
//!
//! A note is kept among the retired paths, where every export carries it too.

use std::collections::{BTreeMap, BTreeSet};

use super::digest;

/// Release 0.2 made no more notes than this, and then took the retirement to be over.
const MAX_FORMS: usize = 64;

const NOTE_SEPARATOR: &str = " is back in form ";

/// The noted ways and forms of each retired member, by its path.
#[derive(Debug, Default)]
pub struct Returns(BTreeMap<String, BTreeSet<String>>);

pub(super) fn note(path: &str, way: &str) -> String {
    format!("{path}{NOTE_SEPARATOR}{way}")
}

/// The path that a note is about, and its way or form. `None` for a path.
pub(super) fn read_note(note: &str) -> Option<(&str, &str)> {
    note.rsplit_once(NOTE_SEPARATOR)
}

pub(super) fn form<'a>(names: impl IntoIterator<Item = &'a String>) -> String {
    digest(&BTreeSet::from_iter(names))
}

impl Returns {
    pub(super) fn new(retired: &BTreeSet<String>) -> Self {
        let mut returns = Self::default();
        for (path, form) in retired.iter().filter_map(|it| read_note(it)) {
            returns.0.entry(path.into()).or_default().insert(form.into());
        }
        returns
    }

    /// Whether the member may have been written there since it was retired.
    pub(crate) fn is_back(&self, path: &str, way_or_form: &str) -> bool {
        self.0.get(path).is_some_and(|it| it.len() >= MAX_FORMS || it.contains(way_or_form))
    }

    /// Whether any member of the field may have been written since it was retired.
    pub(crate) fn has_any_in(&self, class: &str, field: &str) -> bool {
        self.0.keys().any(|path| super::is_inside(path, &format!("{class}.{field}")))
    }
}
