//! A value that one build writes and any other may be the one to read: an argument, a callback's
//! outcome or an effect.

use super::describe::Described;
use super::details::{effect_path, method_path};
use super::rounding::may_have_long_number;
use super::{Declared, Gaps, Views, text};
use crate::runtime::{Call, Failure};

pub struct Carried {
    /// Of the argument. An effect has none.
    pub(crate) name: &'static str,
    /// It is the `Ok` of the argument.
    is_outcome: bool,
    pub(crate) views: Views,
}

/// Who wrote a value.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Author {
    Build,
    Client,
    /// A client, whose text is stored until it leaves, perhaps under another build.
    Visitor,
}

/// Why a value must wait for another build. Each has a path.
pub(crate) enum Obstacle {
    LackingMember(String),
    Misread(String),
}

impl Obstacle {
    pub fn lacking_member(self) -> Option<String> {
        if let Self::LackingMember(path) = self { Some(path) } else { None }
    }

    /// What work fails with.
    pub fn failure(&self) -> Failure {
        match self {
            Self::LackingMember(path) => Gaps::failure_at(path),
            Self::Misread(path) => {
                Failure::BadArguments(format!("this build would read `{path}` as another value"))
            }
        }
    }
}

impl Carried {
    pub fn argument<T: Described>(name: &'static str, is_outcome: bool) -> Self {
        Self { name, is_outcome, views: Views::of::<T>() }
    }

    pub fn declared(name: &'static str, is_outcome: bool, declared: &'static dyn Declared) -> Self {
        Self { name, is_outcome, views: declared.views() }
    }

    pub(crate) fn effect<T: Described>() -> Self {
        Self::argument::<T>("", false)
    }

    pub(crate) fn find_in_call(
        arguments: impl Fn() -> &'static [Self],
        class: &str,
        call: &Call,
        gaps: &Gaps,
        author: Author,
    ) -> Option<Obstacle> {
        let json = call.args.trim_ascii();
        let may_misread =
            || author != Author::Client && arguments().iter().any(|it| it.views.may_misread);
        if author == Author::Client && gaps.anywhere().is_empty()
            || !json.get(1..)?.contains(&b'{') && !may_misread()
        {
            return None;
        }
        Self::find_among(arguments(), call, |argument, value| {
            argument.find(|| method_path(class, &call.method), value, gaps, author)
        })
    }

    /// A client's write must not succeed with another number than it has sent.
    pub(crate) fn require_unrounded(arguments: &[Self], call: &Call) -> Result<(), Failure> {
        let may_round = arguments.iter().any(|it| it.views.with_loose_numbers.is_some());
        if !may_round || !may_have_long_number(&call.args) {
            return Ok(());
        }
        let found = Self::find_among(arguments, call, |argument, value| {
            Some(format!("in `{}`: {}", argument.name, argument.views.find_rounded(value)?))
        });
        found.map_or(Ok(()), |why| Err(Failure::BadArguments(why)))
    }

    /// Shows `find` each of the arguments that the call has.
    pub(crate) fn find_among<T>(
        arguments: &[Self],
        call: &Call,
        find: impl Fn(&Self, &[u8]) -> Option<T>,
    ) -> Option<T> {
        let given = text::members(str::from_utf8(call.args.trim_ascii()).ok()?)?;
        given.into_iter().find_map(|(name, mut value)| {
            let argument = arguments.iter().find(|it| it.name == name)?;
            if argument.is_outcome {
                value = text::members(value)?.into_iter().find(|(name, _)| name == "Ok")?.1;
            }
            find(argument, value.as_bytes())
        })
    }

    /// A client's arguments as this build would write them. `None` unless they are of Rust types.
    pub(crate) fn rewrite_call(arguments: &[Self], call: &Call) -> Option<String> {
        let given = text::members(str::from_utf8(call.args.trim_ascii()).ok()?)?;
        let rewritten = Vec::from_iter(given.into_iter().filter_map(|(name, value)| {
            let rewrite = arguments.iter().find(|it| it.name == name)?.views.rewrite?;
            Some((name, rewrite(value)?))
        }));
        (!rewritten.is_empty()).then(|| text::object(rewritten))
    }

    /// An argument that some build wrote, and that this one would read as another value.
    pub(crate) fn find_misread(arguments: &[Self], class: &str, call: &Call) -> Option<Obstacle> {
        text::members(str::from_utf8(&call.args).ok()?)?.into_iter().find_map(|(name, value)| {
            let views = &arguments.iter().find(|it| it.name == name)?.views;
            let path = || format!("{}.{name}", method_path(class, &call.method));
            views.misreads(value.as_bytes(), Author::Build).then(|| Obstacle::Misread(path()))
        })
    }

    pub(crate) fn find_in_effect(&self, name: &str, json: &[u8], gaps: &Gaps) -> Option<Obstacle> {
        self.find(|| effect_path(name), json, gaps, Author::Build)
    }

    /// Fails if the effect must wait.
    pub(crate) fn check_effect(&self, name: &str, json: &[u8], gaps: &Gaps) -> Result<(), Failure> {
        let found = self.find_in_effect(name, json, gaps);
        found.map_or(Ok(()), |it| Err(it.failure()))
    }

    /// A client may send members that no build has, and those are passed over, so the record must
    /// say which count. What a build wrote has none, so there every member that is ignored counts.
    fn find(
        &self,
        work: impl Fn() -> String,
        json: &[u8],
        gaps: &Gaps,
        author: Author,
    ) -> Option<Obstacle> {
        let within = || match self.name {
            "" => work(),
            name => format!("{}.{name}", work()),
        };
        let lacking = match author {
            Author::Build if self.views.surely_reads(json) => return None,
            Author::Build => self.find_lacking(&work, within, json, gaps),
            _ if gaps.anywhere().is_empty() => None,
            _ => gaps.anywhere().find_read_by(json, &self.views).map(String::from),
        };
        let is_misread = || match author {
            Author::Build => self.views.misreads(json, author),
            Author::Visitor => json.contains(&b'[') && self.views.misreads(json, author),
            Author::Client => false,
        };
        lacking
            .map(Obstacle::LackingMember)
            .or_else(|| is_misread().then(|| Obstacle::Misread(within())))
    }

    fn find_lacking(
        &self,
        work: impl Fn() -> String,
        within: impl Fn() -> String,
        json: &[u8],
        gaps: &Gaps,
    ) -> Option<String> {
        let (strays, work, within) = (self.views.strays_in(json)?, work(), within());
        let path =
            |it| gaps.path_to_retire(&within, it).filter(|path| !gaps.may_drop(&work, path, it));
        // The record's names also reach where the schema cannot follow, such as a variant's alias.
        let by_name = || gaps.anywhere().find(json, self.views.shape()).map(String::from);
        let ignored = || gaps.ignored_member(|| within.clone(), &self.views, json);
        strays.iter().find_map(path).or_else(by_name).or_else(ignored)
    }
}
