//! What a bundle says of its app: `sdk/typescript/src/guest/link.ts` writes it.
//!
//! `roost-sdk` keeps names and shapes for the life of the process, so a description is never freed.
//! Equal ones are shared, so a change to the bodies of handlers costs no memory.

use std::collections::{BTreeMap, BTreeSet};
use std::num::{NonZeroU32, NonZeroU64};
use std::sync::{Mutex, OnceLock};
use std::time::Duration;

use http::uri::Authority;
use roost_sdk::Priority;
use roost_sdk::glue::{DEFAULT_KEY_LIFETIME, FieldType, requirement};
use roost_sdk::guest::{
    DEFAULT_EFFECT_TIMEOUT, DEFAULT_MAX_ATTEMPTS, Declared, VALID_TIMEOUT, is_valid_timeout,
};
use roost_sdk::limits::KEY_LIFETIME;
use roost_sdk::runtime::EffectLimits;
use roost_sdk::shape::Carried;
use serde::Deserialize;
use serde::de::{DeserializeOwned, Deserializer, Error};
use serde_json::Value;
use wasmtime::error::Context;
use wasmtime::{Result, ensure};

use crate::schedule::Schedule;
use crate::types::{Bounds, Type};

/// The argument in which a callback receives its outcome.
pub const OUTCOME: &str = "outcome";
/// Every node sets each of them after each deploy.
const MAX_SCHEDULES: usize = 100;
const MAX_NAME_BYTES: usize = 128;

/// A part's place in its list is the number by which the SDK names it to the host.
#[derive(Deserialize)]
pub struct Description {
    #[serde(deserialize_with = "parts")]
    pub classes: Vec<Class>,
    #[serde(deserialize_with = "parts")]
    pub fields: Vec<Field>,
    #[serde(deserialize_with = "parts")]
    pub methods: Vec<Method>,
    #[serde(deserialize_with = "parts")]
    pub effects: Vec<Effect>,
    #[serde(deserialize_with = "parts")]
    pub routes: Vec<Route>,
    /// The only ones that `fetch` may call.
    pub hosts: Vec<String>,
    /// Those of all members of all its types.
    #[serde(skip)]
    pub names: Vec<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Class {
    pub name: String,
    pub schema: NonZeroU32,
    pub expire_after_ms: Option<NonZeroU64>,
    #[serde(skip)]
    pub field_types: OnceLock<Vec<FieldType>>,
}

#[derive(Deserialize)]
pub struct Field {
    pub class: String,
    pub name: String,
    pub layout: Layout,
    pub value: Type,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Layout {
    /// With its initial value.
    Cell(Value),
    /// With the type of its keys.
    Table(Type),
    List,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Method {
    pub class: String,
    pub name: String,
    #[serde(default)]
    pub doc: String,
    #[serde(default)]
    pub read_only: bool,
    #[serde(default)]
    pub allow: Allow,
    pub claims: Option<Value>,
    #[serde(default)]
    pub priority: Priority,
    #[serde(default, deserialize_with = "limit")]
    key_lifetime_ms: Option<Limit<u64>>,
    pub args: Type,
    pub returns: Type,
    pub refusals: Option<Vec<String>>,
    /// What it hears of a success, if it is a callback.
    pub outcome: Option<Type>,
    /// It is a callback that answers the caller of the turn that named it.
    #[serde(default)]
    pub answers: bool,
    #[serde(default)]
    pub transient: bool,
    /// The type of its events, if it is a topic.
    pub event: Option<Type>,
    /// A place among the methods. It is negative for a method that is in no class.
    pub on_leave: Option<isize>,
    pub schedule: Option<Schedule>,
    #[serde(skip)]
    pub carried: OnceLock<Vec<Carried>>,
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Allow {
    Internal,
    #[default]
    Servers,
    Users,
    Owner,
    /// The user who is named by this argument.
    User(String),
    Anyone,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Effect {
    pub name: String,
    pub args: Type,
    pub returns: Type,
    #[serde(default, deserialize_with = "limit")]
    max_attempts: Option<Limit<NonZeroU32>>,
    timeout_ms: Option<u64>,
    max_at_once: Option<NonZeroU32>,
    max_per_second: Option<NonZeroU32>,
}

impl Effect {
    pub fn max_attempts(&self) -> u32 {
        self.max_attempts.map_or(DEFAULT_MAX_ATTEMPTS, |limit| limit.map_or(u32::MAX, u32::from))
    }

    pub fn limits(&self) -> EffectLimits {
        EffectLimits { at_once: self.max_at_once, per_second: self.max_per_second }
    }

    pub fn timeout(&self) -> Duration {
        self.timeout_ms.map_or(DEFAULT_EFFECT_TIMEOUT, Duration::from_millis)
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Route {
    pub method: String,
    pub path: String,
    #[serde(default)]
    pub allow: RouteAllow,
    pub claims: Option<Value>,
    #[serde(default)]
    pub any_origin: bool,
    #[serde(default)]
    pub priority: Priority,
    pub body: Option<Type>,
    pub returns: Option<Type>,
    #[serde(default)]
    pub doc: String,
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RouteAllow {
    #[default]
    Servers,
    Users,
    Anyone,
}

/// `None` is `Infinity`, which JSON writes as null.
type Limit<T> = Option<T>;

/// Tells a null from an option that is left out.
fn limit<'de, D: Deserializer<'de>, T: DeserializeOwned>(
    given: D,
) -> Result<Option<Limit<T>>, D::Error> {
    Limit::deserialize(given).map(Some)
}

/// Reads a list so that an error names the part that it is in.
fn parts<'de, D: Deserializer<'de>, T: DeserializeOwned>(list: D) -> Result<Vec<T>, D::Error> {
    let read = |part: Value| {
        T::deserialize(&part).map_err(|error| {
            let names = ["class", "name", "path"].into_iter().filter_map(|it| part[it].as_str());
            D::Error::custom(format_args!("`{}`: {error}", Vec::from_iter(names).join(".")))
        })
    };
    Vec::deserialize(list)?.into_iter().map(read).collect()
}

impl Description {
    pub fn read(json: String) -> Result<&'static Self> {
        static KNOWN: Mutex<BTreeMap<String, &Description>> = Mutex::new(BTreeMap::new());

        // Going by way of a value keeps line numbers, which would mean nothing, out of the errors.
        let mut read: Self = serde_json::from_value(serde_json::from_str(&json)?)?;
        read.list_names();
        let mut known = KNOWN.lock().expect("nothing panics while it is held");
        let shared = *known.entry(json).or_insert_with(|| Box::leak(Box::new(read)));
        drop(known);
        shared.validate().map(|()| shared)
    }

    fn list_names(&mut self) {
        let Self { fields, methods, effects, routes, names, .. } = self;
        let mut types = Vec::from_iter(fields.iter_mut().map(|it| &mut it.value));
        for Method { args, returns, outcome, event, .. } in methods {
            types.extend([args, returns].into_iter().chain(outcome).chain(event));
        }
        types.extend(effects.iter_mut().flat_map(|it| [&mut it.args, &mut it.returns]));
        types.extend(routes.iter_mut().flat_map(|it| it.body.iter_mut().chain(&mut it.returns)));
        types.into_iter().for_each(|it| it.list_names(names));
    }

    pub fn on_leave(&'static self, join: &Method) -> Result<Option<&'static str>> {
        let Some(place) = join.on_leave else { return Ok(None) };
        let fits = |it: &&Method| {
            (it.class == join.class && matches!(it.allow, Allow::Internal))
                && (it.outcome.is_none() && it.args.read_schema() == join.args.read_schema())
        };
        let found =
            usize::try_from(place).ok().and_then(|place| self.methods.get(place).filter(fits));
        ensure!(!join.read_only && !join.transient, "only `write` takes `onLeave`");
        let problem = "`onLeave` must be an internal method of this class, with the same arguments";
        Ok(Some(&found.context(problem)?.name))
    }

    fn validate(&'static self) -> Result<()> {
        for Class { name, .. } in &self.classes {
            validate_name(name).with_context(|| format!("`{name}`"))?;
        }
        for field in &self.fields {
            field.validate().with_context(|| format!("`{}.{}`", field.class, field.name))?;
        }
        for method in &self.methods {
            let checked = method.validate().and(self.on_leave(method));
            checked.with_context(|| format!("`{}.{}`", method.class, method.name))?;
        }
        let schedules = self.methods.iter().filter(|it| it.schedule.is_some()).count();
        ensure!(schedules <= MAX_SCHEDULES, "an app has at most {MAX_SCHEDULES} schedules");
        for host in &self.hosts {
            let is_bare = host.parse::<Authority>().is_ok_and(|it| it.host() == host);
            ensure!(is_bare, "`hosts` has {host:?}, but takes names such as \"api.stripe.com\"");
        }
        let mut effects = BTreeSet::new();
        for effect @ Effect { name, args, returns, .. } in &self.effects {
            ensure!(is_valid_timeout(effect.timeout()), "`{name}` needs {VALID_TIMEOUT}");
            ensure!(effects.insert(name), "two effects are named `{name}`");
            let checked = validate_name(name).and(args.validate()).and(returns.validate());
            checked.with_context(|| format!("`{name}`"))?;
        }
        for Route { path, body, returns, .. } in &self.routes {
            body.iter()
                .chain(returns)
                .try_for_each(Type::validate)
                .with_context(|| format!("`{path}`"))?;
        }
        Ok(())
    }
}

impl Field {
    fn validate(&'static self) -> Result<()> {
        validate_name(&self.name)?;
        self.value.validate()?;
        match &self.layout {
            Layout::Cell(initial) => {
                let checked = self.value.check_value(initial.clone(), Bounds::Enforced);
                checked.map(drop).context("the initial value does not fit its type")
            }
            Layout::Table(key) => key.key_layout().map(drop),
            Layout::List => Ok(()),
        }
    }
}

impl Method {
    pub fn key_lifetime(&self) -> Duration {
        let span = |limit: Limit<u64>| limit.map_or(KEY_LIFETIME, Duration::from_millis);
        self.key_lifetime_ms.map_or(DEFAULT_KEY_LIFETIME, span)
    }

    fn validate(&'static self) -> Result<()> {
        validate_name(&self.name)?;
        let argument = |name: &str| self.args.members().iter().find(|it| it.name.text == name);
        if let Allow::User(name) = &self.allow {
            let is_text = argument(name).is_some_and(|it| matches!(it.value, Type::String { .. }));
            ensure!(is_text, "`allow` names `{name}`, which is not a required string argument");
        }
        let is_open = matches!(self.allow, Allow::Anyone);
        ensure!(
            self.read_only || !is_open,
            "only `read` can allow anyone: write through a public route"
        );
        if let Some(claims) = &self.claims {
            let is_for_users = matches!(self.allow, Allow::Users | Allow::Owner | Allow::User(_));
            ensure!(is_for_users, "`claims` needs an `allow` of `users`, `owner` or a user");
            requirement(claims.clone()).map_err(wasmtime::Error::msg)?;
        }
        if let Some(schedule) = &self.schedule {
            let is_plain_write = !self.read_only
                && !self.transient
                && self.outcome.is_none()
                && self.on_leave.is_none();
            let needs_nothing = self.args.members().iter().all(|it| !it.value.is_required());
            ensure!(
                is_plain_write && needs_nothing,
                "only a `write` that needs no arguments takes a `schedule`"
            );
            schedule.times()?;
        }
        let is_free = self.outcome.is_none() || argument(OUTCOME).is_none();
        ensure!(is_free, "a callback cannot declare an argument `{OUTCOME}`");
        let types = [&self.args, &self.returns].into_iter().chain(&self.outcome).chain(&self.event);
        types.into_iter().try_for_each(Type::validate)
    }
}

/// Names go into URLs, row keys and the paths that `roost retire` takes.
fn validate_name(name: &str) -> Result<()> {
    let is_plain = name.chars().all(|it| it.is_alphanumeric() || matches!(it, '_' | '-'));
    let is_valid = is_plain && (1..=MAX_NAME_BYTES).contains(&name.len());
    ensure!(is_valid, "a name has 1 to {MAX_NAME_BYTES} bytes of letters, digits, `_` and `-`");
    Ok(())
}
