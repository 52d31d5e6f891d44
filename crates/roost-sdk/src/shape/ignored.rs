//! Finds a member that a type has, and yet passes over in one value.
//!
//! serde reads a flattened option as `None` if anything in it fails, and an untagged enum as the first
//! variant that does not fail. No shape shows when, nor what an opaque type reads, so the type itself
//! is asked. A member is ignored if it is not written again, and to spoil it changes nothing of what is read.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::json;

use super::excerpt::{Cut, Excerpt, around};
use super::{Place, Shape, Views, text};

/// No plain type takes this.
pub(super) const SPOILT: &str = r#"[[["\u0000"]],0]"#;

/// This many of a member's values are proved by reading the whole value again, and the rest by excerpts.
const WHOLE_PROOFS: usize = 8;

/// Bounds the text of those later proofs. A member that is then left unproved counts as ignored.
const MAX_PROOF_BYTES: usize = 16 << 20;

/// Reads JSON as some type, and writes what it has read.
pub(super) type Rewrite = fn(&str) -> Option<String>;

/// When a type may ignore one of its members.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(super) enum Risk {
    Never,
    /// Only if it cannot read what it has written, which shows at once.
    AsWritten,
    /// Also because of a change for which no build is refused.
    InLaterBuilds,
}

impl Risk {
    /// A schema shows a flattened option only as members that may be left out.
    pub fn of(read: &Shape, written: &Shape) -> Self {
        let may_be_required_in_an_option = |it: &super::Member| {
            !it.required && !it.has_default && !matches!(it.shape, Shape::Option(_))
        };
        let has_integer_keys = |it: &Shape| matches!(it, Shape::Map { integer_keys: true, .. });
        let may_ignore = |it: &Shape| it.is_untagged() || *it == Shape::Unknown;
        if read.has(&may_ignore) || read.has_member(may_be_required_in_an_option) {
            Self::InLaterBuilds
        } else if written.has_member(|it| !it.required) || written.has(&has_integer_keys) {
            Self::AsWritten
        } else {
            Self::Never
        }
    }
}

impl Views {
    /// The path of an ignored member in what this build has just written, with a dot at its start.
    pub(super) fn ignored_as_written(&self, json: &[u8]) -> Option<String> {
        (self.risk >= Risk::AsWritten).then(|| self.find_ignored(json, &|_| false, &|| false))?
    }

    /// The same in what any build has written. `is_excused` is asked by the member's name.
    #[inline]
    pub(crate) fn ignored_in(
        &self,
        json: &[u8],
        is_excused: impl Fn(&str) -> bool,
        has_migrated: impl Fn() -> bool,
    ) -> Option<String> {
        (self.risk == Risk::InLaterBuilds)
            .then(|| self.find_ignored(json, &is_excused, &has_migrated))?
    }

    fn find_ignored(
        &self,
        json: &[u8],
        is_excused: &dyn Fn(&str) -> bool,
        has_migrated: &dyn Fn() -> bool,
    ) -> Option<String> {
        let rewrite = self.rewrite?;
        let whole = str::from_utf8(json).ok().filter(|it| it.contains('{'))?;
        let kept = rewrite(whole).filter(|kept| kept != whole)?;
        let places = [self.shape(), &self.written].map(Place::at_root);
        let (has_migrated, proved) = (has_migrated(), BTreeMap::new());
        Search {
            whole,
            rewrite,
            rewritten: &kept,
            is_excused,
            has_migrated,
            proved,
            excerpt: Excerpt::default(),
            spent_bytes: 0,
        }
        .find("", places, whole, &kept)
    }
}

struct Search<'a> {
    whole: &'a str,
    rewrite: Rewrite,
    rewritten: &'a str,
    is_excused: &'a dyn Fn(&str) -> bool,
    /// Whether the value may be of a lower schema.
    has_migrated: bool,
    /// By path, the values that have proved to be read.
    proved: BTreeMap<String, BTreeSet<&'a str>>,
    excerpt: Excerpt<'a>,
    spent_bytes: usize,
}

impl<'a> Search<'a> {
    /// `given` is a slice of the whole text, and `kept` is what has become of it.
    fn find(
        &mut self,
        path: &str,
        [read, written]: [Place; 2],
        given: &'a str,
        kept: &str,
    ) -> Option<String> {
        if given == kept {
            return None;
        }
        let collection = given;
        if let Some(items) = text::items(given) {
            let mut pairs = items.into_iter().zip(text::items(kept)?).enumerate();
            return pairs.find_map(|(nth, (given, kept))| {
                let path = if read.is_tuple() { format!("{path}.{nth}") } else { path.into() };
                let cut =
                    (!read.is_tuple()).then(|| Cut { collection, start: "[".into(), part: given });
                self.find_in(cut, |it| it.find(&path, [read.item(), written.item()], given, kept))
            });
        }
        let (mut given, kept) = (text::members(given)?, BTreeMap::from_iter(text::members(kept)?));
        let read = read.of_texts(&given);
        let is_opaque = read.may_be(|it| *it == Shape::Unknown);
        let listed = given.iter().filter(|(name, _)| read.may_list_all([&name[..]]));
        let listed = String::from_iter(listed.map(|(name, it)| format!("{}:{it},", json!(name))));
        let shared = given.iter().filter(|(name, _)| kept.contains_key(name)).count();
        let is_made_up = shared < kept.len() || shared == 0;
        // A member that is missing may have been required, which left the value to a later variant.
        let may_be_swallowed =
            read.may_take_any_member() && (!self.has_migrated || read.may_list_more_than(&given));
        given.retain(|(name, it)| {
            *it != "null" && (kept.contains_key(name) || !(self.is_excused)(name))
        });
        // Otherwise the member may be one that a higher schema has dropped from this variant.
        let is_another_variant = read.may_list_all(given.iter().map(|(name, _)| &name[..]))
            || read.may_take_any_member() && is_made_up;
        given.into_iter().find_map(|(name, given)| {
            let is_listed = read.may_list_all([&name[..]]);
            let Some(kept) = kept.get(&name) else {
                let is_only_output = !is_listed && written.may_list_all([&name[..]]);
                let is_anothers = is_another_variant || may_be_swallowed && !is_only_output;
                let should_be_kept = is_opaque
                    || (is_anothers || read.surely_reads(&name))
                        && (written.may_list_all([&name[..]]) || written.may_take_any_member());
                let kind = format!("{path}.{}", if is_listed || is_opaque { &name } else { "*" });
                let is_renamed = read.own_names_of(&name).any(|it| kept.contains_key(it));
                return (should_be_kept && self.is_ignored(kind, given, is_renamed))
                    .then(|| format!("{path}.{name}"));
            };
            let path = if is_listed { format!("{path}.{name}") } else { path.into() };
            let start = || format!("{{{listed}{}:", json!(name));
            let cut = (!is_listed).then(|| Cut { collection, start: start(), part: given });
            self.find_in(cut, |it| {
                it.find(&path, [read.member(&name), written.member(&name)], given, kept)
            })
        })
    }

    fn find_in(
        &mut self,
        cut: Option<Cut<'a>>,
        find: impl FnOnce(&mut Self) -> Option<String>,
    ) -> Option<String> {
        let Some(cut) = cut else { return find(self) };
        self.excerpt.push(cut);
        let found = find(self);
        self.excerpt.pop();
        found
    }

    fn is_ignored(&mut self, path: String, member: &'a str, is_renamed: bool) -> bool {
        let proved = self.proved.entry(path).or_default();
        if !proved.insert(member) {
            return false;
        }
        if proved.len() > WHOLE_PROOFS {
            if is_renamed || self.is_read_in_excerpt(member) {
                return false;
            }
            if !self.spend(self.whole.len()) {
                return true;
            }
        }
        let spoilt = around(self.whole, member).join(SPOILT);
        (self.rewrite)(&spoilt).is_some_and(|it| it == self.rewritten)
    }

    fn is_read_in_excerpt(&mut self, member: &str) -> bool {
        let rest = self.excerpt.around(self.whole, member);
        let (sound, rewrite) = (rest.join(member), self.rewrite);
        self.spend(sound.len())
            && rewrite(&sound).is_some_and(|it| Some(it) != rewrite(&rest.join(SPOILT)))
    }

    fn spend(&mut self, bytes: usize) -> bool {
        self.spent_bytes += bytes;
        self.spent_bytes <= MAX_PROOF_BYTES
    }
}
