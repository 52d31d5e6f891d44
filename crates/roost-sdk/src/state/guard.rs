//! Notes whether a turn has met a stored member that its build lacks.
//!
//! A row is stored just as it was written. So a turn that has read or overwritten a row with such a
//! member must change nothing and pass nothing on, and it waits for a build that has the member.

use std::cell::{Cell, OnceCell};
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::shape::{Gaps, Names, Views, ignored_members, rewrite};

#[derive(Default)]
pub struct Guard {
    gaps: Arc<Gaps>,
    class: &'static str,
    /// The path of the first such member.
    met: OnceCell<String>,
    is_migrating: Cell<bool>,
}

/// What a turn unwinds with when it cannot even read a row rightly. It has the member's path.
pub struct Unreadable(pub String);

impl Guard {
    pub fn new(gaps: Arc<Gaps>, class: &'static str) -> Self {
        Self { gaps, class, ..Self::default() }
    }

    pub fn gaps(&self) -> &Gaps {
        &self.gaps
    }

    pub fn met(&self) -> Option<&str> {
        self.met.get().map(String::as_str)
    }

    /// A migration says what the new schema has, so it may drop members that no record shows.
    pub fn migrate(&self, migration: impl FnOnce()) {
        self.is_migrating.set(true);
        migration();
        self.is_migrating.set(false);
    }

    /// Whether any row of the type could hold such a member.
    pub(super) fn watches(&self, field: &str, views: &Views) -> bool {
        self.names().is_some() || self.has_no_record_of(field, views)
    }

    /// For a row that the turn reads or overwrites.
    pub(super) fn inspect<V: Serialize + DeserializeOwned>(
        &self,
        field: &str,
        views: &Views,
        json: &[u8],
    ) {
        if let Some(names) = self.names() {
            if views.is_misled_by_members {
                self.stop_if_named(json);
            } else if self.met().is_none()
                && let Some(path) = names.find(json, views.shape())
            {
                self.met.get_or_init(|| path.into());
            }
        }
        if !self.has_no_record_of(field, views) {
            return;
        }
        let (class, gaps) = (self.class, &self.gaps);
        for ignored in ignored_members(json, rewrite::<V>) {
            let (name, value) = (ignored.name(), format!("{class}.{field}"));
            if views.only_writes(&ignored) || gaps.is_retired(&value, views, &ignored) {
                continue;
            }
            let is_hidden = views.hides(&ignored.names);
            let is_recorded = self.names().is_some_and(|it| it.has(name));
            let may_be_renamed = is_hidden || !is_recorded && gaps.was_hidden(class, field);
            if may_be_renamed || !is_recorded && gaps.is_outdated(class) {
                let path = ignored.path_in(&value);
                gaps.note_unrecorded(&path);
                // A member that is merely gone cannot be retired yet, and the last release reads on.
                let is_readable = gaps.is_upgrading && !views.may_have_renamed(&ignored);
                // This build would otherwise read its default.
                if may_be_renamed && !ignored.is_null && !is_readable {
                    stop(path);
                }
                self.met.get_or_init(|| path);
            }
        }
    }

    /// Ends the turn if the row has the name of such a member anywhere in it.
    pub(super) fn stop_if_named(&self, json: &[u8]) {
        if let Some(path) = self.names().and_then(|names| names.find_anyhow(json)) {
            stop(path.into());
        }
    }

    fn names(&self) -> Option<&Names> {
        self.gaps.stored_in(self.class)
    }

    fn has_no_record_of(&self, field: &str, views: &Views) -> bool {
        let Self { class, gaps, .. } = self;
        (views.hides_members || gaps.was_hidden(class, field) || gaps.is_outdated(class))
            && !self.is_migrating.get()
    }
}

/// `resume_unwind` skips the panic hook, since this is no bug.
fn stop(path: String) -> ! {
    std::panic::resume_unwind(Box::new(Unreadable(path)))
}
