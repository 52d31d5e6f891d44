//! A loaded bundle: its image, its description and the functions that the host calls in it.

use std::sync::Arc;

use roost_sdk::console::{self, Level};
use roost_sdk::runtime::{Address, Call};
use roost_sdk::{Caller, Claims, Failure, Secrets};
use serde_json::json;
use wasmtime::Result;
use wasmtime::error::Context;

use crate::description::{Description, Method};
use crate::source_map::{BUNDLE, SourceMap};
use crate::types::{Bounds, Data, MAX_SAFE_INTEGER, Mismatch, Type};
use crate::vm::{Atom, Engine, Fault, HostFunction, Image, Js, Tag, Value};

/// The global in which a bundle leaves what `link.ts` returns.
const EXPORTS: &str = "__roostApp";

pub struct Program {
    pub image: Arc<Image>,
    pub description: &'static Description,
    pub exports: Exports,
    pub source_map: SourceMap,
}

/// Values in the image. The lists are in the description's order.
pub struct Exports {
    pub methods: Vec<Value>,
    /// One for each class. It is undefined for a class of schema 1.
    pub migrations: Vec<Value>,
    pub effects: Vec<Value>,
    pub routes: Vec<Value>,
    /// Whether its routes ask for the parts of their requests. Older ones are given them all.
    pub asks_for_requests: bool,
    /// Whether a row may have only the properties that its type lists. Older ones may rely on losing others.
    pub stores_whole_values: bool,
    pub turn: Value,
    /// What a turn returns to have its callback answer. It is undefined in an older bundle.
    pub later: Value,
    pub is_refusal: Value,
    pub stand_in_handler: Value,
    pub settle: Value,
    pub result: Value,
    /// One for each of the description's names.
    pub atoms: Vec<Atom>,
}

impl Program {
    /// The error has the stack of the top-level code that failed.
    pub fn load(
        engine: &Engine,
        functions: Vec<HostFunction>,
        code: &str,
        source_map: SourceMap,
        stand_in_handler: &str,
    ) -> Result<Self> {
        let built = Image::build(engine, functions, |js| {
            let stand_in_handler = js.eval(stand_in_handler, "stand-in.js")?;
            js.eval(include_str!("shapes.js"), "shapes.js")?;
            js.eval(code, BUNDLE)?;
            js.run_jobs()?;
            let global = js.global()?;
            let linked = js.get_named(global, EXPORTS)?;
            wasmtime::ensure!(linked.tag() == Tag::Object, "it was not made by `roost-bundle`");
            let exports = read_exports(js, linked, stand_in_handler)?;
            let (Description { fields, methods, .. }, Exports { atoms, .. }) = &exports;
            let passed = methods.iter().flat_map(|it| [&it.args, &it.returns]);
            for declared in fields.iter().map(|it| &it.value).chain(passed) {
                declared.keep_shapes(js, atoms)?;
            }
            js.eval(include_str!("tasks/body.js"), "body.js").map(|_| exports)
        });
        let (image, (description, exports)) =
            built.map_err(|fault| wasmtime::Error::msg(report(&source_map, &fault)))?;
        Ok(Self { image, description, exports, source_map })
    }

    /// The fault's message, and its stack with the places that its author knows.
    pub fn report(&self, fault: &Fault) -> String {
        report(&self.source_map, fault)
    }

    pub fn give(&self, js: &mut Js, data: &Data) -> Result<Value> {
        data.give(js, &self.exports.atoms)
    }

    /// A value that is to be stored or sent. `what` names it in the error.
    pub fn take(
        &self,
        js: &mut Js,
        expected: &'static Type,
        value: Value,
        what: &str,
    ) -> Result<Data> {
        let taken = expected.take(js, &self.exports.atoms, value, Bounds::Enforced);
        Mismatch::explain(taken, || unfit(what))
    }

    /// A value that a method stores in the field `name`.
    pub fn take_row(
        &self,
        js: &mut Js,
        expected: &'static Type,
        value: Value,
        name: &str,
    ) -> Result<Data> {
        if !self.exports.stores_whole_values {
            return self.take(js, expected, value, name);
        }
        Mismatch::explain(expected.take_whole(js, &self.exports.atoms, value), || unfit(name))
    }

    pub fn take_call(&self, js: &mut Js, method: &'static Method, args: Value) -> Result<Call> {
        let args = self.take(js, &method.args, args, &method.name)?;
        Ok(Call { method: method.name.clone(), args: args.to_json() })
    }

    /// A result may repeat what is stored, so it is not held to bounds either.
    pub fn take_result(&self, js: &mut Js, expected: &'static Type, value: Value) -> Result<Data> {
        let taken = expected.take(js, &self.exports.atoms, value, Bounds::Ignored);
        Mismatch::explain(taken, || "the result does not fit its type".into())
    }
}

fn unfit(what: &str) -> String {
    format!("`{what}` was given a value that does not fit its type")
}

fn report(source_map: &SourceMap, Fault { message, stack, .. }: &Fault) -> String {
    without_secrets(format!("{message}\n{}", source_map.translate(stack))).trim_end().to_owned()
}

/// For any text of the app's that is logged or stored.
pub fn without_secrets(text: String) -> String {
    Secrets::hide_current_in(text)
}

fn read_exports(
    js: &mut Js,
    all: Value,
    stand_in_handler: Value,
) -> Result<(&'static Description, Exports)> {
    let list = |js: &mut Js, name| -> Result<Vec<Value>> {
        let list = js.get_named(all, name)?;
        (0..js.length(list)?).map(|nth| js.item(list, nth)).collect()
    };
    let json = js.get_named(all, "description")?;
    let description = Description::read(js.lossy_text(json)?)?;
    let exports = Exports {
        methods: list(js, "methods")?,
        migrations: list(js, "migrations")?,
        effects: list(js, "effects")?,
        routes: list(js, "routes")?,
        asks_for_requests: js.get_named(all, "asksForRequests")? == Value::bool(true),
        stores_whole_values: js.get_named(all, "storesWholeValues")? == Value::bool(true),
        turn: js.get_named(all, "turn")?,
        later: js.get_named(all, "later")?,
        is_refusal: js.get_named(all, "isRefusal")?,
        stand_in_handler,
        settle: js.get_named(all, "settle")?,
        result: js.get_named(all, "result")?,
        atoms: description.names.iter().map(|name| js.atom(name)).collect::<Result<_>>()?,
    };
    Ok((description, exports))
}

/// A client is told only to see the log, where a Rust handler's panic would be.
pub fn log_if_fault(failure: &Failure) {
    if let Failure::Panicked(why) = failure {
        console::log(Level::Error, &without_secrets(why.clone()));
    }
}

/// A caller as the SDK's type `Caller` has it.
pub fn caller_json(caller: &Caller) -> serde_json::Value {
    match caller {
        Caller::Server(name) => json!({"kind": "server", "name": name}),
        Caller::User(name) => json!({"kind": "user", "name": name}),
        Caller::Object(Address { class, id }) => {
            json!({"kind": "object", "class": class, "id": id})
        }
        Caller::Itself => json!({"kind": "itself"}),
    }
}

/// No app chooses what a token says, so an integer that a number cannot hold goes as text, and fails nothing.
pub fn claims_json(claims: &Claims) -> serde_json::Value {
    fn spell_out(value: &mut serde_json::Value) {
        use serde_json::Value::{Array, Number, Object};
        match value {
            Number(it) if it.as_i128().is_some_and(|it| it.abs() > MAX_SAFE_INTEGER.into()) => {
                *value = it.to_string().into();
            }
            Array(items) => items.iter_mut().for_each(spell_out),
            Object(members) => members.values_mut().for_each(spell_out),
            _ => {}
        }
    }
    let mut json = claims.to_value();
    spell_out(&mut json);
    json
}

/// The place in a list that an argument of a host function names.
pub fn place(value: Value) -> Option<usize> {
    if let Tag::Int(place) = value.tag() { place.try_into().ok() } else { None }
}

/// The method or effect that an argument of a host function names.
pub fn listed<T>(list: &'static [T], value: Value, kind: &str) -> Result<&'static T> {
    let part = place(value).and_then(|place| list.get(place));
    part.with_context(|| format!("this {kind} is not listed in the app"))
}

/// An argument of a host function that must be a string.
pub fn text(js: &mut Js, value: Value, what: &'static str) -> Result<String> {
    match Type::TEXT.take(js, &[], value, Bounds::Ignored).context(what)? {
        Data::Text(text) => Ok(text),
        other => unreachable!("{other:?} passed as a string"),
    }
}
