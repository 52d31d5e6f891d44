//! The methods on whose behalf a callback answers. Its answer is taken as each one's `returns` in turn,
//! just as if that had returned it. So a member that the called method leaves out reaches no client.
//!
//! Their names travel among the callback's arguments. A method whose type is the callback's own, or any
//! JSON, would change nothing, so most callbacks carry none.

use roost_sdk::Failure;
use roost_sdk::guest::to_json;
use roost_sdk::runtime::Callback;
use serde::Serialize;
use serde_json::Map;
use wasmtime::Result;

use crate::description::Method;
use crate::program::Program;
use crate::types::{Data, Mismatch, Type};
use crate::vm::Js;

/// The called method is first.
#[derive(Clone, Default)]
pub struct Answered(Vec<&'static Method>);

/// A callback's stored arguments.
#[derive(Serialize)]
struct Context<'a> {
    #[serde(flatten)]
    args: &'a Data,
    #[serde(rename = "roost:answers", skip_serializing_if = "Vec::is_empty")]
    answers: Vec<&'a str>,
}

impl Answered {
    /// Takes them out of a call's arguments. One that a deploy has since removed is passed over.
    pub fn take_from(
        given: &mut Map<String, serde_json::Value>,
        program: &Program,
        called: &Method,
    ) -> Result<Self, Failure> {
        let names = called.outcome.as_ref().and_then(|_| given.remove("roost:answers"));
        let names: Vec<String> = (names.map_or(Ok(Vec::new()), serde_json::from_value))
            .map_err(|error| Failure::BadArguments(error.to_string()))?;
        let methods = &program.description.methods;
        let find = |name| methods.iter().find(|it| it.class == called.class && it.name == name);
        Ok(Self(names.into_iter().filter_map(find).collect()))
    }

    /// Those for which `callback` will answer, once `running` has named it.
    pub fn passed_on(&self, running: &'static Method, callback: &Method) -> Self {
        let mut methods = self.0.clone();
        let may_differ = running.returns != Type::Json && running.returns != callback.returns;
        // Callbacks may name each other in a circle.
        if may_differ && methods.iter().all(|it| it.name != running.name) {
            methods.push(running);
        }
        Self(methods)
    }

    pub fn callback(&self, callback: &Method, args: &Data) -> Callback {
        let answers = self.0.iter().map(|it| it.name.as_str()).collect();
        Callback { method: callback.name.clone(), context: to_json(&Context { args, answers }) }
    }

    pub fn conform(&self, js: &mut Js, program: &Program, answer: Data) -> Result<Data> {
        self.0.iter().rev().try_fold(answer, |answer, method| {
            let answer = program.give(js, &answer)?;
            let taken = program.take_result(js, &method.returns, answer);
            Mismatch::explain(taken, || format!("as the answer of `{}`", method.name))
        })
    }
}
