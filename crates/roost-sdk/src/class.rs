//! What a class is, as `#[class]` describes it to an [`App`](crate::App).

use std::fmt::Display;
use std::marker::PhantomData;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use roost_api::json_text::to_json_within;
use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::runtime::{Access, Ending, Invocation, MethodKind, Priority};
use crate::shape::{Carried, OptionTrial, Shape, shape_of_result};
use crate::state::{Draft, FieldType};
use crate::{Caller, Claims, Failure, awaited, limits, lossless, outcome};

/// A struct of cells, tables and lists. Derive it.
pub trait State: Sized {
    #[doc(hidden)]
    fn open(draft: &Rc<Draft>) -> Self;

    #[doc(hidden)]
    fn fields() -> &'static [FieldType];
}

/// State with methods. `#[class]` implements it.
pub trait Class: State {
    const NAME: &'static str;
    type Calls;
    /// Builds calls for timers, messages, edge handlers and tests: `Cart::CALL.add("tea", 2)`.
    const CALL: Self::Calls;

    #[doc(hidden)]
    fn definition() -> ClassDefinition;
}

/// Why a method said no. The caller gets the code and the text, and nothing changes. Derive it.
pub trait Refusal: Display {
    const CODES: &'static [&'static str];

    fn code(&self) -> &'static str;
}

pub const DEFAULT_KEY_LIFETIME: Duration = Duration::from_mins(15);

pub struct ClassDefinition {
    pub doc: &'static str,
    /// The name and version of the crate that defines it.
    pub package: &'static str,
    /// Compiled in that crate, so it overflows as the methods would.
    pub add_one: fn(u8) -> u8,
    pub schema: u32,
    pub fields: &'static [FieldType],
    pub expire_after: Option<Duration>,
    pub migrate: Arc<Migrate>,
    pub methods: Vec<MethodDefinition>,
}

pub(crate) type Migrate = dyn Fn(&Rc<Draft>, u32) -> Result<(), Failure> + Send + Sync;
type Run = dyn Fn(&Invocation<'_>, &Rc<Draft>) -> Result<EncodedResult, Failure> + Send + Sync;
type FindUser = dyn Fn(&[u8]) -> Result<String, Failure> + Send + Sync;

pub struct MethodDefinition {
    pub name: &'static str,
    pub doc: &'static str,
    pub read_only: bool,
    pub key_lifetime: Duration,
    pub audience: Audience,
    pub claims: RequiredClaims,
    pub schedule: Option<crate::schedule::Schedule>,
    pub kind: MethodKind,
    pub priority: Priority,
    /// `None` for an internal method.
    pub signature: Option<Signature>,
    /// The JSON schema of an internal method's result. Rust's types need none, and a callback shows theirs.
    pub internal_result: Option<Value>,
    pub arguments: Box<dyn Fn() -> &'static [Carried] + Send + Sync>,
    pub run: Box<Run>,
}

impl MethodDefinition {
    /// The checks that need no arguments. `claims` are `None` if they have not come with the call.
    #[inline]
    pub(crate) fn admit_unread(
        &self,
        caller: &Caller,
        claims: Option<&Claims>,
        id: &str,
    ) -> Result<(), Failure> {
        self.audience.admit(caller, id)?;
        // A copy's reader has checked them by this code. A gateway of release 0.5.0 sends none with a read.
        let is_checked = self.read_only && claims.is_none();
        if is_checked { Ok(()) } else { self.claims.admit(caller, claims) }
    }

    #[inline]
    pub(crate) fn admit(
        &self,
        caller: &Caller,
        claims: Option<&Claims>,
        id: &str,
        args: &[u8],
    ) -> Result<(), Failure> {
        self.admit_unread(caller, claims, id)?;
        match (&self.audience, caller) {
            (Audience::UserNamedBy(named), Caller::User(user)) if named(args)? != *user => {
                Err(Failure::Forbidden("you may not act as another user".into()))
            }
            _ => Ok(()),
        }
    }

    #[inline]
    pub(crate) fn result_trial(&self) -> Option<&OptionTrial> {
        self.signature.as_ref()?.result_trial.as_ref()
    }

    pub(crate) fn result_shape(&self) -> Shape {
        match (&self.signature, &self.internal_result) {
            (Some(signature), _) => shape_of_result(&signature.result),
            (None, Some(schema)) => shape_of_result(|_| schema.clone()),
            (None, None) => Shape::Unknown,
        }
    }
}

/// Who may call a method. It never depends on state, so a shared watch can check each watcher.
pub enum Audience {
    Internal,
    Servers,
    Users,
    Owner,
    /// The user whose name the function finds in the arguments.
    UserNamedBy(Box<FindUser>),
    /// Those with no token too. Only for a read-only method.
    Anyone,
}

impl Audience {
    pub(crate) fn access(&self) -> Access {
        match self {
            Self::Internal => Access::Internal,
            Self::Servers => Access::Servers,
            Self::Users | Self::Owner | Self::UserNamedBy(_) => Access::Users,
            Self::Anyone => Access::Anyone,
        }
    }

    fn admit(&self, caller: &Caller, id: &str) -> Result<(), Failure> {
        let objection = match (self, caller) {
            (Self::Anyone, _) => return Ok(()),
            _ if caller.is_visitor() => "this method needs a token",
            (Self::Internal, Caller::Server(_) | Caller::User(_)) => {
                "only timers, messages and effects may call this method"
            }
            (Self::Servers, Caller::User(_)) => "this method is closed to users",
            (Self::Owner, Caller::User(user)) if owner_of(id) != Some(user) => {
                "this object is not yours: its id must be your name, `~` and a suffix"
            }
            _ => return Ok(()),
        };
        Err(Failure::Forbidden(objection.into()))
    }
}

/// What a user's token must say. Other callers are not asked.
#[derive(Clone, Default)]
pub struct RequiredClaims(serde_json::Map<String, Value>);

impl RequiredClaims {
    /// # Panics
    /// Unless it is an object that asks for something of each name.
    pub fn new(required: Value) -> Self {
        Self(roost_api::claims::requirement(required).unwrap_or_else(|why| panic!("{why}")))
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub(crate) fn admit(&self, caller: &Caller, claims: Option<&Claims>) -> Result<(), Failure> {
        if self.0.is_empty() || !matches!(caller, Caller::User(_)) {
            return Ok(());
        }
        match claims.ok_or_else(claims_unknown)?.first_unmet(&self.0) {
            Some(name) => {
                Err(Failure::Forbidden(format!("your token's `{name}` does not allow it")))
            }
            None => Ok(()),
        }
    }
}

/// An owner has the client try again after this, and keeps nothing under the call's key.
pub(crate) fn claims_unknown() -> Failure {
    Failure::Forbidden("claims reach methods only after `roost finish-upgrade`".into())
}

/// The user that an id of the form `USER~SUFFIX` belongs to.
pub fn owner_of(id: &str) -> Option<&str> {
    id.rsplit_once('~').map(|(user, _)| user)
}

pub(crate) type SchemaFn = Box<dyn Fn(&mut SchemaGenerator) -> Value + Send + Sync>;

pub(crate) fn schema_of<T: JsonSchema>() -> SchemaFn {
    let generate: fn(&mut SchemaGenerator) -> Schema = SchemaGenerator::subschema_for::<T>;
    Box::new(move |generator| generate(generator).to_value())
}

pub struct Signature {
    pub(crate) parameters: Vec<Parameter>,
    pub(crate) result: SchemaFn,
    /// If it is of a Rust type that can be read.
    pub(crate) result_trial: Option<OptionTrial>,
    pub(crate) refusals: Vec<&'static str>,
}

impl Signature {
    pub fn new<R: JsonSchema>(parameters: Vec<Parameter>, codes: &'static [&'static str]) -> Self {
        Self { parameters, result: schema_of::<R>(), result_trial: None, refusals: codes.into() }
    }

    pub fn with_trial(self, result_trial: Option<OptionTrial>) -> Self {
        Self { result_trial, ..self }
    }

    /// Adds the codes of the callback that answers for the method.
    pub fn with_codes(mut self, codes: &[&'static str]) -> Self {
        self.refusals.retain(|own| !codes.contains(own));
        self.refusals.extend(codes);
        self
    }

    /// `result` is a JSON schema.
    pub fn declared(
        parameters: Vec<Parameter>,
        result: Value,
        refusals: Vec<&'static str>,
    ) -> Self {
        Self { parameters, result: Box::new(move |_| result.clone()), result_trial: None, refusals }
    }
}

pub struct Parameter {
    pub(crate) name: &'static str,
    pub(crate) required: bool,
    /// Whether `name=123` in a query means the string "123".
    pub(crate) textual: bool,
    pub(crate) schema: SchemaFn,
}

impl Parameter {
    pub fn new<T: JsonSchema>(name: &'static str, required: bool) -> Self {
        let inline = schemars::generate::SchemaSettings::default()
            .with(|settings| settings.inline_subschemas = true);
        let textual = is_textual(inline.into_generator().subschema_for::<T>().as_value());
        Self { name, required, textual, schema: schema_of::<T>() }
    }

    pub fn declared(name: &'static str, required: bool, schema: Value) -> Self {
        Self {
            name,
            required,
            textual: is_textual(&schema),
            schema: Box::new(move |_| schema.clone()),
        }
    }
}

fn is_textual(schema: &Value) -> bool {
    match &schema["type"] {
        Value::Array(kinds) => kinds.iter().any(|kind| kind == "string"),
        kind => kind == "string",
    }
}

/// The refusal codes of whatever `_method` returns. It is never called.
pub fn codes<C, T, R: Refusal>(_method: fn(&mut C) -> Result<T, R>) -> &'static [&'static str] {
    R::CODES
}

/// Stands for an argument in the closure given to [`codes`].
pub fn any<T>() -> T {
    unreachable!("only its type is used")
}

/// Tells whether `T` is a `Result`: the constant of the type itself wins over that of [`NoResult`].
pub struct Returned<T>(PhantomData<T>);

impl<T, E> Returned<Result<T, E>> {
    pub const IS_RESULT: bool = true;
}

pub trait NoResult {
    const IS_RESULT: bool = false;
}

impl<T> NoResult for Returned<T> {}

pub fn refused(refusal: impl Refusal) -> Failure {
    Failure::refused(refusal.code(), refusal.to_string())
}

pub fn parse<T: DeserializeOwned>(json: &[u8]) -> Result<T, Failure> {
    // serde would also fill a struct from an array, by position.
    let parsed = match json.trim_ascii_start().first() {
        None => crate::state::parse(b"{}"),
        Some(b'{') => crate::state::parse(json),
        Some(_) => return Err(Failure::BadArguments("arguments are a JSON object".into())),
    };
    parsed.map_err(|error| Failure::BadArguments(error.to_string()))
}

pub struct EncodedResult {
    pub(crate) json: Bytes,
    pub(crate) ending: Ending,
}

impl EncodedResult {
    /// For a result that JSON cannot carry. It fails the turn only if someone awaits it.
    pub fn unfit(caller: &Caller, why: String) -> Result<Self, Failure> {
        let ending = match caller {
            Caller::Server(_) | Caller::User(_) => return Err(Failure::Panicked(why)),
            // The data may be the cause, so no deploy need mend it. Kept, it would hold up its sender.
            Caller::Object(_) => Ending::UnfitAsReply(Failure::refused("unfit_reply", why).into()),
            Caller::Itself => Ending::Result,
        };
        Ok(Self::without_result(ending))
    }

    pub(crate) fn without_result(ending: Ending) -> Self {
        Self { json: Bytes::from_static(b"null"), ending }
    }
}

pub fn encode_result(caller: &Caller, result: &impl Serialize) -> Result<EncodedResult, Failure> {
    if let Caller::Object(_) = caller {
        return encode_reply(result).or_else(|why| EncodedResult::unfit(caller, why));
    }
    let json = result_json(result);
    if *caller != Caller::Itself {
        lossless::check_result(result)?;
    }
    Ok(EncodedResult { json, ending: Ending::Result })
}

/// The result as a callback must be sent it, or why that would misread it.
pub(crate) fn encode_reply(result: &impl Serialize) -> Result<EncodedResult, String> {
    let mut json = result_json(result);
    if lossless::check_outcome(result)? {
        json = result_json(&outcome::exact(result));
    }
    awaited::check(result, &json).map_err(|why| why.to_string())?;
    Ok(EncodedResult { json, ending: Ending::Result })
}

#[inline]
fn result_json(result: &impl Serialize) -> Bytes {
    let json = to_json_within(result, limits::RESULT_BYTES);
    limits::enforce(json.len(), limits::RESULT_BYTES, "a turn may return");
    json
}
