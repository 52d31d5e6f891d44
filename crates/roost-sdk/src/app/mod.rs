//! Everything that a tenant deploys, and the one place where its code is entered. Whatever that
//! code does, a panic included, fails only the call that ran it.

mod lacking;
mod migration;
mod openapi;
mod query;
mod self_check;

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;

pub(crate) use self::migration::LongMigration;
use crate::class::{ClassDefinition, EncodedResult, MethodDefinition};
use crate::edge::{self, Edge, Objects, Route, Router};
use crate::effect::{Attempt, EffectHandlers, panic_message};
use crate::runtime::{
    self, Access, ClassInfo, Classes, Completion, Ending, Invocation, MethodInfo, MethodKind,
};
use crate::shape::{
    ALWAYS_SOME, Author, Carried, ClassShape, Declared, Description, Gaps, Manifest, Obstacle,
};
use crate::state::{Draft, Guard, Unreadable};
use crate::{Caller, Claims, Class, Effect, EffectError, Failure, limits, presence, schedule};

/// A tenant's classes, effect handlers and edge handlers.
#[derive(Default)]
pub struct App {
    classes: Vec<(ClassInfo, ClassDefinition)>,
    effects: EffectHandlers,
    /// By the name of each effect that has a handler.
    effect_types: BTreeMap<&'static str, Carried>,
    router: Router,
    /// By class, the methods that the manifest leaves out.
    unlisted: BTreeMap<&'static str, &'static [&'static str]>,
    /// Those of a build that is alone.
    no_gaps: Arc<Gaps>,
    is_demo: bool,
}

/// What tenants call.
impl App {
    pub fn new() -> Self {
        Self::default()
    }

    /// # Panics
    /// If the app already has a class of that name, or if no object could have the name.
    pub fn with_class<C: Class>(self) -> Self {
        self.with_definition(C::NAME, C::definition())
    }

    #[doc(hidden)]
    pub fn with_definition(mut self, name: &'static str, mut definition: ClassDefinition) -> Self {
        limits::assert_valid_class_name(name);
        assert!(self.class(name).is_none(), "two classes are named `{name}`");
        if definition.methods.iter().any(|it| matches!(it.kind, MethodKind::Join { .. })) {
            definition.methods.push(presence::definition());
        }
        let methods = definition.methods.iter().map(|method| MethodInfo {
            name: method.name,
            read_only: method.read_only,
            access: match method.kind {
                // Gateways call it in their clients' names, and no client may.
                MethodKind::Presence => Access::Internal,
                _ => method.audience.access(),
            },
            kind: method.kind,
            priority: method.priority,
            key_lifetime: method.key_lifetime.min(limits::KEY_LIFETIME),
        });
        let ClassDefinition { schema, expire_after, .. } = definition;
        let info = ClassInfo { name, schema, expire_after, methods: methods.collect() };
        self.classes.push((info, definition));
        self
    }

    /// Marks the app that comes with Roost. A real cluster serves its routes only if it is asked to.
    #[doc(hidden)]
    pub fn into_demo(self) -> Self {
        Self { is_demo: true, ..self }
    }

    /// Keeps methods out of the manifest. It is for those that a release of Roost adds to its own
    /// example, which every node of the last release would otherwise be unhealthy for lacking. Such a
    /// node answers a call to one with `no_such_method`.
    #[doc(hidden)]
    pub fn with_unlisted_methods<C: Class>(mut self, methods: &'static [&'static str]) -> Self {
        self.unlisted.insert(C::NAME, methods);
        self
    }

    /// Sets the handler of the effect `E`. Its first argument is a key that every attempt at one
    /// effect shares, for the outside service to recognise repeats by.
    ///
    /// # Panics
    /// If the app already has a handler for an effect of that name.
    pub fn with_effect<E: Effect, F>(
        mut self,
        handler: impl Fn(String, E) -> F + Send + Sync + 'static,
    ) -> Self
    where
        F: Future<Output = Result<E::Output, EffectError>> + Send + 'static,
    {
        self.effects.insert(handler);
        self.effect_types.insert(E::NAME, Carried::effect::<E>());
        self
    }

    /// The handler gets the key, the arguments as JSON, and whether a callback awaits its output.
    #[doc(hidden)]
    pub fn with_declared_effect(
        mut self,
        name: &'static str,
        args: &'static dyn Declared,
        timeout: Duration,
        limits: crate::runtime::EffectLimits,
        handler: impl Fn(String, Bytes, bool) -> Attempt + Send + Sync + 'static,
    ) -> Self {
        self.effects.insert_untyped(name, timeout, limits, Arc::new(handler));
        self.effect_types.insert(name, Carried::declared("", false, args));
        self
    }

    /// Serves `route` in every site.
    ///
    /// # Panics
    /// If the route's path is malformed, reserved or taken.
    pub fn with_route<F>(
        mut self,
        route: Route,
        handler: impl Fn(Edge) -> F + Send + Sync + 'static,
    ) -> Self
    where
        F: Future<Output = Result<edge::Response, edge::Problem>> + Send + 'static,
    {
        self.router.insert(route, handler);
        self
    }
}

/// What hosts call.
impl App {
    pub fn classes(&self) -> impl Iterator<Item = &ClassInfo> {
        self.classes.iter().map(|(info, _)| info)
    }

    #[doc(hidden)]
    pub fn is_demo(&self) -> bool {
        self.is_demo
    }

    /// What this build stores, and what can be called.
    pub fn manifest(&self) -> Manifest {
        let classes = self.classes.iter().map(|(info, class)| {
            let unlisted = self.unlisted.get(info.name).copied().unwrap_or_default();
            let listed = class.methods.iter().filter(|method| !unlisted.contains(&method.name));
            let callable = listed.filter_map(|method| {
                let arguments = method.signature.as_ref()?.parameters.iter();
                Some((method.name.into(), arguments.map(|it| it.name.into()).collect()))
            });
            let methods = callable.collect();
            let fields = class.fields.iter().map(|field| (field.name.into(), field.shape.clone()));
            let (schema, fields) = (class.schema, fields.collect());
            (info.name.into(), ClassShape { schema, fields, methods })
        });
        Manifest { classes: classes.collect(), routes: self.router.names.clone() }
    }

    /// The manifest, with the details of all that this build stores and sends.
    pub fn description(&self) -> Description {
        let mut build = Description::new(self.manifest());
        for (info, class) in &self.classes {
            class
                .fields
                .iter()
                .for_each(|it| build.add_field(info.name, it.name, &it.views, &it.key_texts));
            for method in &class.methods {
                build.add_method(info.name, method.name, (method.arguments)());
                build.add_result(info.name, method.name, &method.result_shape());
            }
        }
        self.effect_types.iter().for_each(|(name, effect)| build.add_effect(name, effect));
        build
    }

    /// The crates that define the classes, each as its name and version.
    pub fn packages(&self) -> BTreeSet<&'static str> {
        self.classes.iter().map(|(_, class)| class.package).collect()
    }

    /// Those of [`Self::packages`] in which an integer overflow does not panic. It panics in the
    /// others to find that out, which the panic hook sees.
    pub fn packages_that_wrap(&self) -> BTreeSet<&'static str> {
        let wraps = |add_one: fn(u8) -> u8| catch_unwind(|| add_one(u8::MAX)).is_ok();
        let wrapping = self.classes.iter().filter(|(_, class)| wraps(class.add_one));
        wrapping.map(|(_, class)| class.package).collect()
    }

    /// The check that [`Classes::invoke`] starts with. A read-only method never sees its caller or their
    /// claims, so all who pass this may share one answer.
    pub fn authorize(
        &self,
        class: &str,
        id: &str,
        call: &runtime::Call,
        (caller, claims): (&Caller, &Claims),
    ) -> Result<(), Failure> {
        let (_, method) = self.find(class, &call.method)?;
        method.admit(caller, Some(claims), id, &call.args).map_err(Failure::within_limits)
    }

    /// As much of [`authorize`](Self::authorize) as needs no arguments, for before they are read.
    pub fn authorize_unread(
        &self,
        class: &str,
        id: &str,
        method: &str,
        (caller, claims): (&Caller, &Claims),
    ) -> Result<(), Failure> {
        self.find(class, method)?.1.admit_unread(caller, Some(claims), id)
    }

    /// Makes one attempt at an effect. The result is JSON. An error of the handler's own is the
    /// refusal `effect_failed`, and any other failure is the build's.
    pub fn run_effect(
        &self,
        name: &str,
        key: String,
        args: Bytes,
    ) -> BoxFuture<'static, Result<Bytes, Failure>> {
        self.attempt_effect(name, key, args, true)
    }

    /// As [`Self::run_effect`], but the output is null unless a callback awaits it.
    #[doc(hidden)]
    pub fn attempt_effect(
        &self,
        name: &str,
        key: String,
        args: Bytes,
        is_awaited: bool,
    ) -> BoxFuture<'static, Result<Bytes, Failure>> {
        self.effects.attempt(name, key, args, is_awaited)
    }

    /// `None` if there is no such method.
    pub fn argument_names(&self, class: &str, method: &str) -> Option<Vec<String>> {
        let (_, method) = self.find(class, method).ok()?;
        Some((method.arguments)().iter().map(|it| it.name.into()).collect())
    }

    /// For each schedule, its object and the call that sets its timer. Such a call may be made at any time.
    pub fn schedules(&self) -> impl Iterator<Item = (runtime::Address, runtime::Call)> {
        self.classes.iter().flat_map(|(info, class)| {
            class.methods.iter().filter_map(|method| {
                let (class, id) = (info.name.into(), method.schedule.as_ref()?.id.into());
                Some((runtime::Address { class, id }, schedule::setting(method.name)))
            })
        })
    }

    pub fn effect_names(&self) -> impl Iterator<Item = &str> {
        self.effect_types.keys().copied()
    }

    pub fn has_effect(&self, name: &str) -> bool {
        self.effect_types.contains_key(name)
    }

    /// Fails if the effect has a member that this build lacks, and so must wait for another.
    pub fn check_effect(&self, gaps: &Gaps, name: &str, args: &[u8]) -> Result<(), Failure> {
        self.effect_types.get(name).map_or(Ok(()), |effect| effect.check_effect(name, args, gaps))
    }

    /// As [`Classes::invoke`], in a cluster of several builds. A turn that is for another one fails
    /// as a missing method does, and so waits.
    pub fn invoke_lacking(
        &self,
        gaps: &Arc<Gaps>,
        invocation: Invocation<'_>,
    ) -> Result<Completion, Failure> {
        self.invoke_with(gaps, invocation, LongMigration::LeftToOwner)
    }

    #[inline]
    pub(crate) fn invoke_with(
        &self,
        gaps: &Arc<Gaps>,
        invocation: Invocation<'_>,
        long: LongMigration,
    ) -> Result<Completion, Failure> {
        let (info, class, method) =
            self.find_with_info(invocation.class, &invocation.call.method)?;
        let turn = || run_turn((info.name, class), method, &invocation, gaps, long);
        let ended = catch_unwind(AssertUnwindSafe(turn))
            .unwrap_or_else(|panic| Err(failure_of_panic(panic, invocation.caller)));
        ended.map_err(|failure| match failure {
            Failure::BadArguments(_)
                if !is_work(invocation.caller)
                    && gaps.may_be_for_newer_build(info.name, invocation.call) =>
            {
                Failure::NoSuchMethod
            }
            failure => failure.within_limits(),
        })
    }

    pub fn has_route(&self, method: &http::Method, path: &str) -> bool {
        self.router.has(method, path)
    }

    /// The method and pattern of the route that matches, such as `GET /sales/{sale}`.
    pub fn route_name(&self, method: &http::Method, path: &str) -> Option<&str> {
        self.router.name(method, path)
    }

    pub fn route_priority(&self, method: &http::Method, path: &str) -> Option<crate::Priority> {
        self.router.priority(method, path)
    }

    /// Whether [`serve`](Self::serve) would run a handler for this caller.
    pub fn route_admits(
        &self,
        method: &http::Method,
        path: &str,
        caller: Option<&Caller>,
        claims: &Claims,
    ) -> bool {
        self.router.admits(method, path, caller, claims)
    }

    pub fn route_takes_any_origin(&self, method: &http::Method, path: &str) -> bool {
        self.router.takes_any_origin(method, path)
    }

    /// Answers a request for a path outside Roost's own, with a 404 if no route matches.
    /// `caller` is `None` when the request has no token.
    pub fn serve(
        &self,
        request: http::Request<Bytes>,
        caller: Option<Caller>,
        objects: Arc<dyn Objects>,
    ) -> BoxFuture<'static, edge::Response> {
        self.router.serve(request, caller, objects)
    }

    fn find(
        &self,
        class: &str,
        method: &str,
    ) -> Result<(&ClassDefinition, &MethodDefinition), Failure> {
        self.find_with_info(class, method).map(|(_, class, method)| (class, method))
    }

    fn find_with_info(
        &self,
        class: &str,
        name: &str,
    ) -> Result<(&ClassInfo, &ClassDefinition, &MethodDefinition), Failure> {
        let found = self.classes.iter().find(|(info, _)| info.name == class);
        let (info, class) = found.ok_or(Failure::NoSuchMethod)?;
        let own = class.methods.iter().find(|candidate| candidate.name == name);
        let method = own.or_else(|| presence::definition_if_named(name));
        let method = method.or_else(|| schedule::definition_if_named(name));
        Ok((info, class, method.ok_or(Failure::NoSuchMethod)?))
    }
}

impl Classes for App {
    fn effect_limits(&self, name: &str) -> crate::runtime::EffectLimits {
        self.effects.limits(name)
    }

    fn effect_timeout(&self, name: &str) -> Duration {
        self.effects.timeout(name)
    }

    fn class(&self, name: &str) -> Option<&ClassInfo> {
        self.classes().find(|info| info.name == name)
    }

    fn invoke(&self, invocation: Invocation<'_>) -> Result<Completion, Failure> {
        self.invoke_lacking(&self.no_gaps, invocation)
    }

    fn admits(
        &self,
        (class, id): (&str, &str),
        call: &runtime::Call,
        asker: (&Caller, &Claims),
    ) -> bool {
        self.authorize(class, id, call, asker).is_ok()
    }
}

#[cold]
fn failure_of_panic(panic: Box<dyn Any + Send>, caller: &Caller) -> Failure {
    if let Some(Unreadable(path)) = panic.downcast_ref() {
        return waiting_for(path, caller);
    }
    match panic.downcast::<Failure>() {
        Ok(limit) => *limit,
        Err(panic) => Failure::Panicked(panic_message(&*panic)),
    }
}

/// Whether it is a timer, a message or a callback, whose arguments some build wrote.
fn is_work(caller: &Caller) -> bool {
    matches!(caller, Caller::Object(_) | Caller::Itself)
}

/// Work is kept with its error, so that can name the member. A request needs one that is retried.
fn waiting_for(path: &str, caller: &Caller) -> Failure {
    if is_work(caller) { Gaps::failure_at(path) } else { Failure::NoSuchMethod }
}

#[inline(always)]
fn check_call(
    class: &'static str,
    method: &MethodDefinition,
    &Invocation { id, call, caller, claims, .. }: &Invocation<'_>,
    gaps: &Gaps,
    author: Author,
) -> Result<(), Failure> {
    method.admit(caller, claims, id, &call.args)?;
    if author == Author::Client && !method.read_only {
        Carried::require_unrounded((method.arguments)(), call)?;
    }
    match Carried::find_in_call(&method.arguments, class, call, gaps, author) {
        Some(Obstacle::LackingMember(path)) => Err(waiting_for(&path, caller)),
        Some(misread) => Err(misread.failure()),
        None => Ok(()),
    }
}

/// A method refuses an unknown argument before it does anything, so it can be run again without that.
#[inline(always)]
fn run_method(
    class: &str,
    method: &MethodDefinition,
    invocation: &Invocation<'_>,
    draft: &Rc<Draft>,
) -> Result<EncodedResult, Failure> {
    let ended = (method.run)(invocation, draft);
    let is_declared = |name: &str| (method.arguments)().iter().any(|it| it.name == name);
    if matches!(ended, Err(Failure::BadArguments(_)))
        && is_work(invocation.caller)
        && let Some(call) =
            draft.guard.gaps().without_spent_arguments(class, invocation.call, is_declared)
    {
        let rows = Arc::clone(&invocation.rows);
        return (method.run)(&Invocation { call: &call, rows, ..*invocation }, draft);
    }
    ended
}

fn run_special(
    (name, class): (&'static str, &ClassDefinition),
    method: &MethodDefinition,
    invocation: &Invocation<'_>,
    draft: &Rc<Draft>,
    gaps: &Gaps,
) -> Result<EncodedResult, Failure> {
    let run_to = |ending| {
        let result = run_method(name, method, invocation, draft)?;
        Ok(if result.ending == Ending::Result {
            EncodedResult { ending, ..result }
        } else {
            result
        })
    };
    let hook_named = |name: &str| class.methods.iter().find(|it| it.name == name);
    let arguments_of = |name: &str| hook_named(name).map_or(&[][..], |it| (it.arguments)());
    match method.kind {
        MethodKind::Plain => run_to(Ending::Result),
        MethodKind::Topic => run_to(Ending::Listening),
        MethodKind::Transient => {
            draft.is_transient.set(true);
            run_to(Ending::Transient)
        }
        MethodKind::Join { .. } => Err(Failure::BadArguments(format!(
            "`{}` runs as a visitor joins: attend it, or watch it over HTTP",
            method.name
        ))),
        MethodKind::Schedule => schedule::take_step(class, invocation, draft),
        MethodKind::Presence => {
            presence::take_step(
                invocation,
                draft,
                (&arguments_of, class.schema),
                &|call, caller, claims, time| {
                    let hook = hook_named(&call.method).ok_or(Failure::NoSuchMethod)?;
                    let rows = Arc::clone(&invocation.rows);
                    let invocation = Invocation { call, caller, claims, rows, time, ..*invocation };
                    // A join is checked as its leaving will be, so nobody enters who could not leave.
                    check_call(name, hook, &invocation, gaps, Author::Visitor)?;
                    run_method(name, hook, &invocation, draft).map(|_| hook.kind)
                },
            )
        }
    }
}

#[cold]
fn find_unseen(
    method: &MethodDefinition,
    invocation: &Invocation<'_>,
    guard: &Guard,
) -> Option<String> {
    // Those may be from a row, on their way to a client.
    if is_work(invocation.caller) {
        Carried::find_among((method.arguments)(), invocation.call, |argument, json| {
            guard.note_untyped(&argument.views, json);
            None::<()>
        });
    }
    guard.unseen(&*invocation.rows)
}

fn run_turn(
    (name, class): (&'static str, &ClassDefinition),
    method: &MethodDefinition,
    invocation: &Invocation<'_>,
    gaps: &Arc<Gaps>,
    long: LongMigration,
) -> Result<Completion, Failure> {
    let Invocation { caller, ref rows, .. } = *invocation;
    if let Some(stored) = invocation.schema.filter(|&it| it < class.schema)
        && let Some(paused) = rows.paused_migration()
    {
        return migration::run_step((name, &class.migrate, gaps), paused, stored, Arc::clone(rows));
    }
    let author = if is_work(caller) { Author::Build } else { Author::Client };
    check_call(name, method, invocation, gaps, author)?;
    let guard = Guard::for_method(gaps, name, method.name);
    let draft = Rc::new(Draft::new(Arc::clone(&invocation.rows), guard));
    let has_migrated = match invocation.schema {
        Some(stored) if stored < class.schema => {
            migration::run_in_turn(&*class.migrate, (&draft, &**rows), stored, long)?;
            draft.has_stored.set(false);
            true
        }
        Some(stored) if stored > class.schema => {
            let known = class.schema;
            let problem = format!("the object has schema {stored}, and this build knows {known}");
            return Err(Failure::Panicked(problem));
        }
        _ => false,
    };
    draft.version.set(Some(invocation.version));
    let EncodedResult { json: result, ending } = match method.kind {
        MethodKind::Plain => run_method(name, method, invocation, &draft)?,
        _ => run_special((name, class), method, invocation, &draft, gaps)?,
    };
    if method.result_trial().is_some_and(|it| ending == Ending::Result && it.fails_with(&result)) {
        return Err(Failure::Panicked(format!("the result {ALWAYS_SOME}")));
    }
    let mut changes = draft.take_changes();
    changes.only_migrates = has_migrated && !draft.has_stored.get();
    changes.is_of_schedule = matches!(method.kind, MethodKind::Schedule);
    // A message's result may go to a callback, which may store it. That of a writing method is kept
    // under its key, and would outlast the deploy.
    let is_reply = matches!(caller, Caller::Object(_));
    let passes_it_on = || is_reply || !method.read_only || !changes.is_empty();
    if let Some(path) = draft.guard.met().filter(|_| passes_it_on()) {
        return Err(waiting_for(path, caller));
    }
    // Other writes go on, since they cannot reach such a member, and show nobody a value without it.
    let may_answer =
        || method.read_only || matches!(ending, Ending::Later) || result.contains(&b'{');
    if draft.guard.may_answer_with_less()
        && may_answer()
        && let Some(path) = find_unseen(method, invocation, &draft.guard)
    {
        return Err(waiting_for(&path, caller));
    }
    let result = if draft.guard.met().is_some() { edge::mark_as_partial(&result) } else { result };
    let ending = if draft.is_postponed.get() { Ending::Postponed } else { ending };
    if changes.answered_by.is_some() != matches!(ending, Ending::Later) {
        let rule = "a turn whose callback answers must return what `ask` or `run` gave it";
        return Err(Failure::Panicked(rule.into()));
    }
    Ok(Completion { result, changes, ending })
}
