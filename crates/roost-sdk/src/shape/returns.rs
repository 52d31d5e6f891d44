//! Keeps a retirement from outliving its member's return, where no shape can show that return.
//!
//! A build has the JSON in hand as it writes, whatever its types hide. So it writes no such retired
//! name until the record has a note of the *form* of the object that holds it: the names of all its
//! members. The retirement does not apply to objects of a noted form. A namesake in another variant
//! thus leaves it in force.
//!
//! A note is kept among the retired paths, where every export carries it too.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard};

use serde_json::Value;

use super::details::{effect_path, method_path};
use super::digest;
use crate::runtime::{Callback, Changes};

/// With this many notes the retirement is over, since the keys of a map could bring any number.
const MAX_FORMS: usize = 64;

const NOTE_SEPARATOR: &str = " is back in form ";

/// The retired members whose return only a write can show, as one build must heed them.
#[derive(Debug, Default)]
pub struct Returns {
    /// Each one's noted forms, by its path.
    forms: BTreeMap<String, BTreeSet<String>>,
    /// The paths of those that this build may have.
    watched: Vec<String>,
    /// The notes for which writes have waited.
    wanted: Mutex<BTreeSet<String>>,
    /// The node has not saved all the notes, so it cannot yet pass them on with what it writes.
    pub(super) are_unsaved: bool,
}

/// The path that a note is about, and its form. `None` for a path.
pub(super) fn read_note(note: &str) -> Option<(&str, &str)> {
    note.rsplit_once(NOTE_SEPARATOR)
}

fn form<'a>(names: impl IntoIterator<Item = &'a String>) -> String {
    digest(&BTreeSet::from_iter(names))
}

impl Returns {
    pub(super) fn new(retired: &BTreeSet<String>, is_unseen: impl Fn(&str) -> bool) -> Self {
        let mut returns = Self::default();
        for (path, form) in retired.iter().filter_map(|it| read_note(it)) {
            returns.forms.entry(path.into()).or_default().insert(form.into());
        }
        let is_over = |path| returns.forms.get(path).is_some_and(|it| it.len() >= MAX_FORMS);
        let members = retired.iter().filter(|it| it.contains('.') && read_note(it).is_none());
        returns.watched = members.filter(|&it| is_unseen(it) && !is_over(it)).cloned().collect();
        returns
    }

    /// Whether the member may have been written since it was retired, beside these.
    pub(crate) fn is_back(&self, path: &str, siblings: &[String]) -> bool {
        self.forms.get(path).is_some_and(|it| it.len() >= MAX_FORMS || it.contains(&form(siblings)))
    }

    /// Whether any member of the field may have been written since it was retired.
    pub(crate) fn has_any_in(&self, class: &str, field: &str) -> bool {
        self.forms.keys().any(|path| super::is_inside(path, &format!("{class}.{field}")))
    }

    /// The path of a member for which a turn of the class must wait, before it makes the changes.
    pub(crate) fn find_in_changes(&self, class: &str, changes: &Changes) -> Option<&str> {
        if self.watched.is_empty() {
            return None;
        }
        let mut written = Vec::new();
        for (key, json) in &changes.rows {
            let field = key.split(|&byte| byte == 0).next().unwrap_or_default();
            let field = String::from_utf8_lossy(field);
            written.extend(json.as_ref().map(|json| (format!("{class}.{field}"), json)));
        }
        for timer in changes.timers.values().flatten() {
            written.push((method_path(class, &timer.call.method), &timer.call.args));
        }
        for message in &changes.messages {
            written
                .push((method_path(&message.to.class, &message.call.method), &message.call.args));
        }
        written.extend(changes.effects.iter().map(|it| (effect_path(&it.name), &it.args)));
        let replies = changes.messages.iter().map(|it| &it.reply);
        for Callback { method, context } in
            replies.chain(changes.effects.iter().map(|it| &it.then)).flatten()
        {
            written.push((method_path(class, method), context));
        }
        // Each is searched, so that one change of the record serves the whole turn.
        let found =
            written.iter().map(|(root, json)| self.find(json, |it| super::is_inside(it, root)));
        found.fold(None, Option::or)
    }

    /// The same for a reply or an effect's output, which any callback may be the one to read.
    pub(crate) fn find_in_outcome(&self, json: &[u8]) -> Option<&str> {
        self.find(json, |path| path.contains("().outcome."))
    }

    fn find(&self, json: &[u8], is_here: impl Fn(&str) -> bool) -> Option<&str> {
        let paths = Vec::from_iter(self.watched.iter().filter(|it| is_here(it)));
        if paths.is_empty() {
            return None;
        }
        let value: Value = serde_json::from_slice(json).ok()?;
        let (mut open, mut found) = (vec![&value], None);
        while let Some(value) = open.pop() {
            open.extend(value.as_array().into_iter().flatten());
            let Some(object) = value.as_object() else { continue };
            open.extend(object.values());
            for &path in &paths {
                // A name may have a dot in it.
                if !path.match_indices('.').any(|(at, _)| object.contains_key(&path[at + 1..])) {
                    continue;
                }
                let form = form(object.keys());
                if !self.forms.get(path).is_some_and(|it| it.contains(&form)) {
                    self.want(path, &form);
                } else if !self.are_unsaved {
                    continue;
                }
                found = Some(&path[..]);
            }
        }
        found
    }

    fn want(&self, path: &str, form: &str) {
        let mut wanted = self.wanted();
        if wanted.len() < MAX_FORMS {
            wanted.insert(format!("{path}{NOTE_SEPARATOR}{form}"));
        }
    }

    pub(super) fn take_wanted(&self) -> BTreeSet<String> {
        std::mem::take(&mut self.wanted())
    }

    fn wanted(&self) -> MutexGuard<'_, BTreeSet<String>> {
        self.wanted.lock().expect("nothing panics under the lock")
    }
}
