//! Everything that a tenant deploys, and the one place where its code is entered. Whatever that
//! code does, a panic included, fails only the call that ran it.

mod openapi;
mod query;

use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::BoxFuture;

use crate::class::{ClassDefinition, MethodDefinition};
use crate::edge::{self, Edge, Objects, Route, Router};
use crate::effect::{EffectHandlers, panic_message};
use crate::runtime::{self, ClassInfo, Classes, Completion, Invocation, MethodInfo};
use crate::shape::{ClassShape, Manifest, UnknownMembers};
use crate::state::{Draft, WatchedRows};
use crate::{Caller, Class, Effect, EffectError, Failure};

/// A tenant's classes, effect handlers and edge handlers.
#[derive(Default)]
pub struct App {
    classes: Vec<(ClassInfo, ClassDefinition)>,
    effects: EffectHandlers,
    router: Router,
}

/// What tenants call.
impl App {
    pub fn new() -> Self {
        Self::default()
    }

    /// # Panics
    /// If the app already has a class of that name.
    pub fn with_class<C: Class>(mut self) -> Self {
        assert!(self.class(C::NAME).is_none(), "two classes are named `{}`", C::NAME);
        let definition = C::definition();
        let methods = definition.methods.iter().map(|method| MethodInfo {
            name: method.name,
            read_only: method.read_only,
            access: method.audience.access(),
            key_lifetime: method.key_lifetime,
        });
        let ClassDefinition { schema, expire_after, .. } = definition;
        let info = ClassInfo { name: C::NAME, schema, expire_after, methods: methods.collect() };
        self.classes.push((info, definition));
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

    /// What this build stores, and what can be called.
    pub fn manifest(&self) -> Manifest {
        let classes = self.classes.iter().map(|(info, class)| {
            let callable = class.methods.iter().filter_map(|method| {
                let arguments = method.signature.as_ref()?.parameters.iter();
                Some((method.name.into(), arguments.map(|it| it.name.into()).collect()))
            });
            let methods = callable.collect();
            let (schema, fields) = (class.schema, class.fields.clone());
            (info.name.into(), ClassShape { schema, fields, methods })
        });
        Manifest { classes: classes.collect(), routes: self.router.names.clone() }
    }

    /// The crates that define the classes, each as its name and version.
    pub fn packages(&self) -> BTreeSet<&'static str> {
        self.classes.iter().map(|(_, class)| class.package).collect()
    }

    /// The check that [`Classes::invoke`] starts with. A read-only method never sees its caller, so
    /// all who pass this may share one answer.
    pub fn authorize(
        &self,
        class: &str,
        id: &str,
        call: &runtime::Call,
        caller: &Caller,
    ) -> Result<(), Failure> {
        let (_, method) = self.find(class, &call.method)?;
        method.audience.admit(caller, id, &call.args)
    }

    /// Makes one attempt at an effect. The result is JSON. An error of the handler's own is the
    /// refusal `effect_failed`, and any other failure is the build's.
    pub fn run_effect(
        &self,
        name: &str,
        key: String,
        args: Bytes,
    ) -> BoxFuture<'static, Result<Bytes, Failure>> {
        self.effects.attempt(name, key, args)
    }

    /// As [`Classes::invoke`], in a cluster whose other builds store `unknown`. A turn that might
    /// drop or misplace such a member fails as a missing method does, and so waits for another build.
    #[inline]
    pub fn invoke_lacking(
        &self,
        unknown: &UnknownMembers,
        invocation: Invocation<'_>,
    ) -> Result<Completion, Failure> {
        let Some(unknown) = unknown.0.get(invocation.class) else { return self.invoke(invocation) };
        let (class, _) = self.find(invocation.class, &invocation.call.method)?;
        let rows = Arc::new(WatchedRows::new(invocation.rows));
        let completion = self.invoke(Invocation { rows: rows.clone(), ..invocation })?;
        let is_safe = rows.are_safe_from(&completion.changes, class.fields, unknown);
        is_safe.then_some(completion).ok_or(Failure::NoSuchMethod)
    }

    pub fn has_route(&self, method: &http::Method, path: &str) -> bool {
        self.router.has(method, path)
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
        let found = self.classes.iter().find(|(info, _)| info.name == class);
        let (_, class) = found.ok_or(Failure::NoSuchMethod)?;
        let method = class.methods.iter().find(|candidate| candidate.name == method);
        Ok((class, method.ok_or(Failure::NoSuchMethod)?))
    }
}

impl Classes for App {
    fn class(&self, name: &str) -> Option<&ClassInfo> {
        self.classes().find(|info| info.name == name)
    }

    fn invoke(&self, invocation: Invocation<'_>) -> Result<Completion, Failure> {
        let (class, method) = self.find(invocation.class, &invocation.call.method)?;
        let turn = AssertUnwindSafe(|| run_turn(class, method, &invocation));
        catch_unwind(turn).unwrap_or_else(|panic| match panic.downcast::<Failure>() {
            Ok(limit) => Err(*limit),
            Err(panic) => Err(Failure::Panicked(panic_message(&*panic))),
        })
    }
}

fn run_turn(
    class: &ClassDefinition,
    method: &MethodDefinition,
    invocation: &Invocation<'_>,
) -> Result<Completion, Failure> {
    method.audience.admit(invocation.caller, invocation.id, &invocation.call.args)?;
    let draft = Rc::new(Draft::new(Arc::clone(&invocation.rows)));
    match invocation.schema {
        Some(stored) if stored < class.schema => draft.migrate(|| (class.migrate)(&draft, stored)),
        Some(stored) if stored > class.schema => {
            let known = class.schema;
            let problem = format!("the object has schema {stored}, and this build knows {known}");
            return Err(Failure::Panicked(problem));
        }
        _ => {}
    }
    let result = (method.run)(invocation, &draft)?;
    Ok(Completion { result, changes: draft.take_changes() })
}
