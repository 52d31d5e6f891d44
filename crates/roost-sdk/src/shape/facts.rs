//! What builds read and write at each place in a value, as a set of facts.
//!
//! The facts of several builds are simply their union. Two facts are compared only where both
//! sides have one, so a source that sees less than another causes no refusal.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::hazards::Hazard;
use super::restrictions::{Kind, Restrictions};
use super::{Grain, KeyText, Member, OTHER_MEMBERS, Shape, Views, is_inside, is_long_array};

/// By path, as `roost retire` names it, and then by the variants and collections on the way.
/// Clones share them, since a node copies its whole configuration at each change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Facts(Arc<BTreeMap<String, BTreeMap<String, Spot>>>);

/// Starts the way to a part of a table's key.
const KEY_WAY: &str = "key ";

type Spot = BTreeSet<Fact>;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Fact {
    /// What is here, in words, according to a schema.
    Declared(String),
    /// The same, according to the Rust type. Releases before 0.3 said it of every type, and this one says it
    /// only of a map with integer keys.
    #[serde(rename = "probed")]
    InRust(String),
    /// The type does not say all that is here.
    Hidden,
    /// All of its named members are listed.
    Struct,
    Member(String),
    /// Another name under which a member is read.
    Alias(String),
    Requires(String),
    MayOmit(String),
    /// The member's null may mean something other than its absence.
    NullCounts(String),
    /// With any member but these, it would be read as another variant of an untagged enum. In a key,
    /// any word but these cannot be read.
    TakesOnly(BTreeSet<String>),
}

/// A member that some build has, and one does not.
#[derive(Clone, Debug, Default)]
pub struct Lack {
    pub path: String,
    pub name: String,
    /// The variants and collections that lead to it, since those of an enum share their paths.
    pub way: String,
    /// Whether dropping it is a loss even when it is null.
    pub null_counts: bool,
    /// If it is a flattened map: the members that the build has there. Any other is an entry.
    pub beside: Option<BTreeSet<String>>,
}

/// What must hold between two builds.
#[derive(Clone, Copy, PartialEq)]
pub enum Rule {
    /// For rows: each reads all that the other writes.
    ReadsAll,
    /// For work: neither reads it as another value. What one cannot read at all is kept for another.
    MisreadsNone,
}

/// One place in a type, in each view that shows it.
#[derive(Clone, Copy)]
struct Sight<'a> {
    read: &'a Shape,
    written: Option<&'a Shape>,
    /// Only a Rust type has this view.
    exactness: Option<&'a Shape>,
    is_in_untagged: bool,
    is_before_catch_all: bool,
    has_migrated: bool,
}

impl<'a> Sight<'a> {
    fn into(self, read: &'a Shape, part: impl Fn(&'a Shape) -> Option<&'a Shape>) -> Self {
        Self {
            read,
            written: self.written.and_then(&part),
            exactness: self.exactness.and_then(&part),
            ..self
        }
    }

    fn hazard(self) -> Option<Kind> {
        match (self.read, self.exactness?) {
            (Shape::Any, Shape::Any) => Some(Kind::Has(Hazard::RoundsNumbers)),
            (Shape::Any, _) => Some(Kind::Avoids(Hazard::RoundsNumbers)),
            (Shape::Struct(_), _) if self.is_before_catch_all => match self.read.is_strict() {
                true => Some(Kind::Avoids(Hazard::TakesFromCatchAll)),
                // At schema 1, a row with an unknown member waits.
                false => self.has_migrated.then_some(Kind::Has(Hazard::TakesFromCatchAll)),
            },
            _ => None,
        }
    }
}

fn inside(shape: &Shape) -> Option<&Shape> {
    match shape {
        Shape::Option(it) | Shape::List { item: it, .. } | Shape::Map { value: it, .. } => Some(it),
        _ => None,
    }
}

/// `None` where the words would add nothing, or would change with nothing but an alias.
fn form(shape: &Shape) -> Option<String> {
    match shape {
        Shape::Bool | Shape::Number(_) | Shape::Text | Shape::Map { .. } | Shape::Tuple(_) => {
            Some(shape.to_string())
        }
        Shape::Narrowed { wide, .. } => form(wide),
        Shape::List { unique: Some(_), .. } => Some(shape.to_string()),
        Shape::Struct(members) if looks_keyed_by_enum(members) => {
            let keys = Vec::from_iter(members.keys().map(String::as_str)).join(" | ");
            Some(format!("a map whose keys are {keys}"))
        }
        _ => None,
    }
}

/// schemars describes such a map as a strict struct with one optional member for each variant. What
/// gives it away is that these are all alike, and show no default to be optional by.
fn looks_keyed_by_enum(members: &BTreeMap<String, Member>) -> bool {
    members.values().next().is_some_and(|first| {
        let is_optional = first.has_default || matches!(first.shape, Shape::Option(_));
        let is_entry = first.is_in_strict && !first.required && !is_optional;
        is_entry && members.values().all(|it| it == first)
    })
}

impl Facts {
    /// Also adds the type's restrictions to `found`.
    pub fn add(&mut self, path: &str, views: &Views, has_migrated: bool, found: &mut Restrictions) {
        let exactness = views.rewrite.map(|_| views.read_schema.shape(Grain::Exactness));
        let sight = Sight {
            read: views.shape(),
            written: Some(&views.written),
            exactness: exactness.as_ref(),
            is_in_untagged: false,
            is_before_catch_all: false,
            has_migrated,
        };
        self.add_at(path, "", sight, found);
    }

    pub fn add_key(&mut self, path: &str, texts: &[KeyText]) {
        for (nth, text) in texts.iter().enumerate() {
            let mut spot = Spot::from([Fact::Declared(text.to_string())]);
            if let KeyText::OneOf(words) = text {
                spot.insert(Fact::TakesOnly(words.clone()));
            }
            self.extend_spot(path, &format!("{KEY_WAY}{nth}"), spot);
        }
    }

    pub fn of_keys(&self) -> Self {
        self.on_ways(|way| way.starts_with(KEY_WAY))
    }

    pub fn without_keys(&self) -> Self {
        self.on_ways(|way| !way.starts_with(KEY_WAY))
    }

    fn on_ways(&self, is_kept: impl Fn(&str) -> bool) -> Self {
        let mut kept = Self::default();
        for (path, way, spot) in self.spots().filter(|(_, way, _)| is_kept(way)) {
            kept.extend_spot(path, way, spot.clone());
        }
        kept
    }

    fn add_at(&mut self, path: &str, way: &str, mut sight: Sight, found: &mut Restrictions) {
        let mut spot = Spot::from_iter(match sight.read {
            Shape::Map { integer_keys: true, keys, .. } => {
                keys.as_ref().and(form(sight.read)).map(Fact::InRust)
            }
            other => form(other).map(Fact::Declared),
        });
        if let Some(kind) = sight.hazard() {
            found.add(path, way, kind);
        }
        match sight.read {
            Shape::Option(inner) => self.add_at(path, way, sight.into(inner, inside), found),
            Shape::List { item: inner, .. } | Shape::Map { value: inner, .. } => {
                self.add_at(path, &format!("{way}[]"), sight.into(inner, inside), found);
            }
            Shape::Tuple(items) => {
                let described = if is_long_array(items) { &items[..1] } else { items };
                for (position, item) in described.iter().enumerate() {
                    let sight = sight.into(item, |it| it.parts().get(position).copied());
                    self.add_at(&format!("{path}.{position}"), way, sight, found);
                }
            }
            Shape::Enum { variants, .. } => {
                spot.insert(Fact::Declared(sight.read.to_string()));
                sight.is_in_untagged |= sight.read.is_untagged();
                for (name, variant) in variants {
                    let position = |name: &str| name.parse::<usize>().ok();
                    let mut later = variants.iter().filter(|it| position(it.0) > position(name));
                    let is_before_catch_all =
                        sight.read.is_untagged() && later.any(|it| it.1.has_catch_all());
                    let mut sight = sight.into(variant, |it| match it {
                        Shape::Enum { variants, .. } => variants.get(name),
                        _ => None,
                    });
                    sight.is_before_catch_all |= is_before_catch_all;
                    self.add_at(path, &format!("{way}/{name}"), sight, found);
                }
            }
            Shape::Struct(members) => {
                spot.extend(facts_of_struct(members, sight));
                if members.contains_key(OTHER_MEMBERS) {
                    let named = members.keys().filter(|&it| it != OTHER_MEMBERS);
                    found.add(path, way, Kind::MapBeside(named.cloned().collect()));
                }
                for (name, member) in members {
                    if is_never_written(name, member, sight) {
                        found.add(path, way, Kind::NeverWrites(name.clone()));
                    }
                    let sight =
                        sight.into(&member.shape, |it| Some(&it.members()?.get(name)?.shape));
                    self.add_at(&format!("{path}.{name}"), way, sight, found);
                }
            }
            Shape::Narrowed { values, .. } => found.add(path, way, Kind::Only(values.clone())),
            Shape::Unknown => drop(spot.insert(Fact::Hidden)),
            _ => {}
        }
        self.extend_spot(path, way, spot);
    }

    fn extend_spot(&mut self, path: &str, way: &str, spot: Spot) {
        if !spot.is_empty() {
            let ways = Arc::make_mut(&mut self.0).entry(path.into()).or_default();
            ways.entry(way.into()).or_default().extend(spot);
        }
    }

    pub fn extend(&mut self, other: &Self) {
        other.spots().for_each(|(path, way, spot)| self.extend_spot(path, way, spot.clone()));
    }

    /// The members of this side's structs that `other` has the struct of, and does not read.
    pub fn members_lacking_from<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = Lack> {
        self.lacking(other).map(|(lack, _)| lack)
    }

    /// The flattened maps that this side's variants only hide, and that those of `other` lack.
    pub fn hidden_maps_lacking_from<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = Lack> {
        let lacking = self.shared_with(other).filter(|((path, way), ours, theirs)| {
            let is_variant = way.rsplit_once('/').is_some_and(|it| other.has_place(path, it.0));
            let lists_all = theirs.contains(&Fact::Struct) && !theirs.contains(&Fact::Hidden);
            is_variant && lists_all && ours.contains(&Fact::Hidden)
        });
        lacking.map(|((path, way), _, theirs)| Lack {
            path: format!("{path}.{OTHER_MEMBERS}"),
            name: OTHER_MEMBERS.into(),
            way: way.clone(),
            null_counts: true,
            beside: Some(members(theirs).cloned().collect()),
        })
    }

    /// Each with whether this side requires it.
    fn lacking<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = (Lack, bool)> {
        let structs = self.shared_with(other).filter(|(.., theirs)| theirs.contains(&Fact::Struct));
        structs.flat_map(|((path, way), ours, theirs)| {
            let is_lacking = |&name: &&String| {
                ![Fact::Member, Fact::Alias].iter().any(|it| theirs.contains(&it(name.clone())))
            };
            members(ours).filter(is_lacking).map(move |name| {
                let null_counts = ours.contains(&Fact::NullCounts(name.clone()));
                let lack = Lack {
                    path: format!("{path}.{name}"),
                    name: name.clone(),
                    way: way.clone(),
                    null_counts,
                    beside: (name == OTHER_MEMBERS).then(|| members(theirs).cloned().collect()),
                };
                (lack, ours.contains(&Fact::Requires(name.clone())))
            })
        })
    }

    /// A sentence for each place at which `built` breaks the rule with the builds recorded here.
    pub fn objections_to(
        &self,
        built: &Self,
        rule: Rule,
        retired: &BTreeSet<String>,
    ) -> BTreeSet<String> {
        let mut objections = BTreeSet::new();
        for ((path, _), recorded, built) in self.shared_with(built) {
            let pairs = recorded.iter().flat_map(|was| built.iter().map(move |is| (was, is)));
            objections.extend(pairs.filter_map(|(was, is)| clash(path, was, is, rule)));
        }
        let gone = self.members_lacking_from(built).map(|lack| lack.path);
        let gone = BTreeSet::from_iter(gone.filter(|path| !retired.contains(path)));
        // Without a required member the value cannot be read, so that one cannot start empty.
        let new = built.lacking(self).filter(|&(_, is_required)| !is_required);
        let new = BTreeSet::from_iter(new.map(|(lack, _)| lack.path));
        if !gone.is_empty() && !new.is_empty() {
            objections.insert(format!(
                "`{}` is gone and `{}` is new, which would start empty. If that is no renaming, \
                 keep the old one or `roost retire` it",
                Vec::from_iter(gone).join("`, `"),
                Vec::from_iter(new).join("`, `"),
            ));
        }
        objections
    }

    /// The same for a build of a higher schema. These facts then go, so nothing would guard a member that
    /// it drops. One that is required cannot have been left out unawares, as by a rollback.
    pub fn objections_to_rise(&self, built: &Self, retired: &BTreeSet<String>) -> BTreeSet<String> {
        let optional = self.lacking(built).filter(|(_, is_required)| !is_required);
        let gone = optional.map(|(lack, _)| lack.path).filter(|path| !retired.contains(path));
        let members = gone.map(|path| {
            format!(
                "it raises the schema without `{path}`, which rows may hold and a rewrite would \
                 drop: keep it, or run `roost retire {path}` first"
            )
        });
        let narrowed = self.shared_with(built).filter(|((_, way), was, is)| {
            let is_narrower = |is| words(was).is_none_or(|was| !was.is_subset(is));
            way.starts_with(KEY_WAY) && words(is).is_some_and(is_narrower)
        });
        let keys = narrowed.map(|((path, _), ..)| {
            format!(
                "`{path}` may have keys that not even its migration could read: keep them all, or add \
                 a field of another name and migrate the rows"
            )
        });
        members.chain(keys).collect()
    }

    pub fn has_place(&self, path: &str, way: &str) -> bool {
        self.spot(path, way).is_some()
    }

    pub fn has_member(&self, path: &str, way: &str, name: &str) -> bool {
        self.spot(path, way).is_some_and(|it| it.contains(&Fact::Member(name.into())))
    }

    pub fn members_at(&self, path: &str, way: &str) -> BTreeSet<String> {
        self.spot(path, way).into_iter().flat_map(members).cloned().collect()
    }

    /// The paths of the members of each untagged variant that leads to the place, or is there.
    pub fn members_of_variants_to(&self, path: &str, way: &str) -> BTreeSet<String> {
        let leading = self.spots().filter(|&(outer, start, _)| {
            let rest = way.strip_prefix(&start[..]);
            (outer == path || is_inside(path, outer))
                && rest.is_some_and(|it| it.is_empty() || it.starts_with(['/', '[']))
                && without_positions(start) != *start
        });
        leading
            .flat_map(|(path, _, it)| members(it).map(move |it| format!("{path}.{it}")))
            .collect()
    }

    pub fn may_have_map(&self, path: &str, way: &str) -> bool {
        self.has_member(path, way, OTHER_MEMBERS)
            || self.spot(path, way).is_some_and(|it| it.contains(&Fact::Hidden))
    }

    pub fn may_omit(&self, path: &str, way: &str, name: &str) -> bool {
        self.spot(path, way).is_some_and(|it| it.contains(&Fact::MayOmit(name.into())))
    }

    fn spot(&self, path: &str, way: &str) -> Option<&Spot> {
        self.0.get(path)?.get(way)
    }

    pub fn paths(&self) -> impl Iterator<Item = &String> {
        self.0.keys()
    }

    /// Whether there is any fact at the path or inside it. Any JSON has none.
    pub fn describes(&self, path: &str) -> bool {
        self.paths().any(|it| it == path || is_inside(it, path))
    }

    /// Each name under which a member is read.
    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.spots().flat_map(|(.., spot)| spot).filter_map(|fact| match fact {
            Fact::Member(name) | Fact::Alias(name) => Some(&name[..]),
            _ => None,
        })
    }

    /// The paths at which some build has hidden its members.
    pub fn hidden(&self) -> impl Iterator<Item = &String> {
        self.spots().filter(|(.., spot)| spot.contains(&Fact::Hidden)).map(|(path, ..)| path)
    }

    /// Those of them at which `built` hides nothing.
    pub fn revealed_by<'a>(&'a self, built: &'a Self) -> impl Iterator<Item = &'a String> {
        let hides = |spot: &Spot| spot.contains(&Fact::Hidden);
        self.shared_with(built).filter(move |it| hides(it.1) && !hides(it.2)).map(|it| it.0.0)
    }

    /// The path of each member, with the names of all the members of its struct.
    pub fn members(&self) -> impl Iterator<Item = (String, &String, Vec<&String>)> {
        self.spots().flat_map(|(path, _, spot)| {
            let all = Vec::from_iter(members(spot));
            members(spot).map(move |name| (format!("{path}.{name}"), name, all.clone()))
        })
    }

    /// The path of each member, with the way to it.
    pub fn ways(&self) -> impl Iterator<Item = (String, &String)> {
        self.spots().flat_map(|(path, way, spot)| {
            members(spot).map(move |it| (format!("{path}.{it}"), way))
        })
    }

    fn spots(&self) -> impl Iterator<Item = (&String, &String, &Spot)> {
        self.0.iter().flat_map(|(path, ways)| ways.iter().map(move |(way, it)| (path, way, it)))
    }

    fn shared_with<'a>(
        &'a self,
        other: &'a Self,
    ) -> impl Iterator<Item = ((&'a String, &'a String), &'a Spot, &'a Spot)> {
        self.spots()
            .filter_map(|(path, way, ours)| Some(((path, way), ours, other.spot(path, way)?)))
    }
}

/// An untagged enum's variants have only their positions for names.
pub fn without_positions(way: &str) -> String {
    let steps =
        way.split('/').map(|it| it.trim_start_matches(|letter: char| letter.is_ascii_digit()));
    Vec::from_iter(steps).join("/")
}

fn members(spot: &Spot) -> impl Iterator<Item = &String> {
    spot.iter().filter_map(|fact| if let Fact::Member(name) = fact { Some(name) } else { None })
}

fn words(spot: &Spot) -> Option<&BTreeSet<String>> {
    spot.iter().find_map(|fact| if let Fact::TakesOnly(words) = fact { Some(words) } else { None })
}

fn is_never_written(name: &String, member: &Member, sight: Sight) -> bool {
    let mut names = [name].into_iter().chain(&member.aliases);
    !member.required
        && match sight.written {
            Some(Shape::Struct(written)) => !names.any(|it| written.contains_key(it)),
            // A flattened map is all that the struct writes.
            Some(Shape::Map { .. }) => name != OTHER_MEMBERS,
            _ => false,
        }
}

fn facts_of_struct(members: &BTreeMap<String, Member>, sight: Sight) -> Vec<Fact> {
    let mut facts = vec![Fact::Struct];
    for (name, member) in members.iter().filter(|(_, it)| !it.is_hidden_map) {
        let written = sight.written.and_then(Shape::members).and_then(|it| it.get(name));
        let is_always_written = member.required || written.is_some_and(|it| it.required);
        // A null that is written where the member could have been left out is there for a reason.
        let is_plain_option =
            matches!(member.shape, Shape::Option(_)) && is_always_written && !member.has_default;
        facts.push(Fact::Member(name.clone()));
        facts.extend(member.aliases.iter().cloned().map(Fact::Alias));
        facts.extend(member.required.then(|| Fact::Requires(name.clone())));
        facts.extend((!is_always_written).then(|| Fact::MayOmit(name.clone())));
        facts.extend((!is_plain_option).then(|| Fact::NullCounts(name.clone())));
    }
    facts.extend(members.values().any(|it| it.is_hidden_map).then_some(Fact::Hidden));
    if sight.is_in_untagged && sight.read.is_strict() {
        facts.push(Fact::TakesOnly(members.keys().cloned().collect()));
    }
    facts
}

fn clash(path: &str, was: &Fact, is: &Fact, rule: Rule) -> Option<String> {
    match (was, is) {
        (Fact::Declared(was), Fact::Declared(is)) | (Fact::InRust(was), Fact::InRust(is))
            if was != is && (rule == Rule::ReadsAll || reads_as_another_value(was, is)) =>
        {
            Some(format!("`{path}` is stored as {was}, and is now {is}"))
        }
        (Fact::Requires(required), Fact::MayOmit(name))
        | (Fact::MayOmit(name), Fact::Requires(required))
            if name == required && rule == Rule::ReadsAll =>
        {
            Some(format!("one build requires `{path}.{name}`, and another may leave it out"))
        }
        (Fact::TakesOnly(names), Fact::Member(name))
        | (Fact::Member(name), Fact::TakesOnly(names))
            if !names.contains(name) && rule == Rule::ReadsAll =>
        {
            Some(format!(
                "one build has `{path}.{name}`, and another denies unknown properties there, so its \
                 untagged enum would pass over that variant"
            ))
        }
        _ => None,
    }
}

/// A set drops the repeats of a list, and a float rounds another kind of number.
fn reads_as_another_value(was: &str, is: &str) -> bool {
    let is_float = |form: &&str| matches!(*form, "float" | "double");
    let is_number =
        |form: &&str| is_float(form) || form.starts_with("int") || form.starts_with("uint");
    let forms = [was, is];
    forms.iter().all(|form| matches!(*form, "a set" | "a list"))
        || forms.iter().all(is_number) && forms.iter().any(is_float)
}
