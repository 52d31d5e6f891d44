//! Notes whether a turn has met a stored member that its build lacks.
//!
//! A row is stored just as it was written. So a turn that has read or overwritten a row with such a
//! member must change nothing and pass nothing on, and it waits for a build that has the member.
//! It may still answer a client's read, unless the client could write the member back.

use std::cell::{Cell, OnceCell};
use std::sync::Arc;

use crate::runtime::Rows;
use crate::shape::{Gaps, Names, Stray, Unseen, Views};

#[derive(Default)]
pub struct Guard {
    gaps: Arc<Gaps>,
    class: &'static str,
    /// The path of the first such member.
    met: OnceCell<String>,
    unseen: Option<Arc<Unseen>>,
    /// The path of a client's member that a value had where it takes any. A result may lack it.
    met_untyped: OnceCell<String>,
    is_migrating: Cell<bool>,
}

/// What a turn unwinds with when it cannot even read a row rightly. It has the member's path.
pub struct Unreadable(pub String);

impl Guard {
    pub fn new(gaps: Arc<Gaps>, class: &'static str) -> Self {
        Self {
            gaps,
            class,
            met: OnceCell::new(),
            unseen: None,
            met_untyped: OnceCell::new(),
            is_migrating: Cell::new(false),
        }
    }

    pub(crate) fn for_method(gaps: &Arc<Gaps>, class: &'static str, method: &str) -> Self {
        Self {
            unseen: gaps.unseen_by(class, method).cloned(),
            ..Self::new(Arc::clone(gaps), class)
        }
    }

    pub fn gaps(&self) -> &Gaps {
        &self.gaps
    }

    pub(super) fn is_writable(&self, member: &str) -> bool {
        self.gaps.is_writable(self.class, member)
    }

    pub fn met(&self) -> Option<&str> {
        self.met.get().map(String::as_str)
    }

    /// Whether [`Self::unseen`] can find anything.
    pub(crate) fn may_answer_with_less(&self) -> bool {
        self.unseen.is_some()
    }

    /// The path of a member or a field that an answer may lack, though no row's type does. From now on
    /// the node's status names it.
    pub(crate) fn unseen(&self, rows: &dyn Rows) -> Option<String> {
        let in_field = || self.unseen.as_ref()?.find_field(self.class, rows);
        self.met_untyped
            .get()
            .cloned()
            .or_else(in_field)
            .inspect(|it| self.gaps.note_unrecorded(it))
    }

    /// For a row that the turn reads, or an argument that another turn has passed to it.
    #[inline]
    pub(crate) fn note_untyped(&self, views: &Views, json: &[u8]) {
        if let Some(path) = self.unseen.as_ref().and_then(|it| it.find_in(json, views.shape())) {
            self.met_untyped.get_or_init(|| path.into());
        }
    }

    /// A migration says what the new schema has, so it may drop members that no record shows.
    pub fn migrate<T>(&self, migration: impl FnOnce() -> T) -> T {
        self.is_migrating.set(true);
        let ended = migration();
        self.is_migrating.set(false);
        ended
    }

    /// Whether any row of the field could hold such a member.
    pub(super) fn watches(&self, field: &str, views: &Views) -> bool {
        self.names().is_some() || self.has_no_record_of(field, views)
    }

    /// For a row that the turn reads or overwrites.
    pub(crate) fn inspect(&self, field: &str, views: &Views, json: &[u8]) {
        if let Some(names) = self.names() {
            if views.is_misled_by_members {
                self.stop_if_named(json);
            }
            if let Some(path) = names.find(json, views.shape()) {
                let writable = self.gaps.writable_in(self.class);
                if let Some(path) = writable.and_then(|it| it.find(json, views.shape())) {
                    stop(path.into());
                }
                self.met.get_or_init(|| path.into());
            }
        }
        if !self.has_no_record_of(field, views) {
            return;
        }
        let Some(strays) = views.strays_in(json) else { return };
        let (class, gaps, within) = (self.class, &self.gaps, format!("{}.{field}", self.class));
        let is_unrecorded = |it: &Stray| !self.names().is_some_and(|names| names.has(&it.name));
        let may_be_renamed = |it: &Stray| is_unrecorded(it) && gaps.was_hidden(class, field);
        let find = |counts: &dyn Fn(&Stray) -> bool| {
            let mut counting = strays.iter().filter(|it| counts(it));
            counting
                .find_map(|it| gaps.path_to_retire(&within, it))
                .inspect(|it| gaps.note_unrecorded(it))
        };
        let is_back = |it: &Stray| gaps.returns.is_back(&format!("{within}{}", it.path), &it.form);
        // 0.3.0 recorded no map beside a variant.
        let may_be_an_entry = |it: &Stray| is_unrecorded(it) && views.is_in_open_enum(it);
        let is_lacking = |it: &Stray| {
            may_be_renamed(it)
                || may_be_an_entry(it)
                || is_back(it)
                || is_unrecorded(it) && gaps.is_outdated(class)
        };
        // A record that does not show a map in a row does not show it in an argument either.
        let bars_reads = |it: &Stray| {
            (may_be_renamed(it) || may_be_an_entry(it)) && !it.is_null
                || is_lacking(it) && gaps.is_writable(class, &it.name)
        };
        if let Some(path) = find(&bars_reads) {
            stop(path);
        }
        if let Some(path) = find(&is_lacking) {
            self.met.get_or_init(|| path);
        }
    }

    /// Ends the turn if the type would ignore a member of the row that it has. Even a read would be wrong.
    #[inline]
    pub(crate) fn stop_if_misread(&self, field: &str, views: &Views, json: &[u8]) {
        let within = || format!("{}.{field}", self.class);
        if let Some(path) = self.gaps.ignored_member(within, views, json) {
            self.gaps.note_unrecorded(&path);
            stop(path);
        }
    }

    /// The row without its retired members, if they would make the type read another variant.
    pub(super) fn without_retired(&self, views: &Views, json: &[u8]) -> Option<String> {
        let retired = views.is_misled_by_members.then(|| self.gaps.retired_in(self.class))??;
        retired.find(json, views.shape())?;
        let rest = retired.removed_from(json, views.shape())?;
        // Which variant has such a name, and which has lost it, cannot be told.
        if let Some(path) = retired.find(rest.as_bytes(), views.shape()) {
            stop(path.into());
        }
        Some(rest)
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
        (gaps.was_hidden(class, field)
            || gaps.is_outdated(class)
            || views.has_open_enums()
            || gaps.returns.has_any_in(class, field))
            && !self.is_migrating.get()
    }
}

/// `resume_unwind` skips the panic hook, since this is no bug.
fn stop(path: String) -> ! {
    std::panic::resume_unwind(Box::new(Unreadable(path)))
}
