//! The methods on whose behalf a callback answers. Its answer is taken as each one's `returns` in turn,
//! just as if that had returned it. So a member that the called method leaves out reaches no client.
//!
//! Their names and types travel among the callback's arguments, since a deploy may change a method while
//! its call waits. The called method's type travels even if it is the callback's own, since a deploy may
//! widen the callback. One that is any JSON would change nothing.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Mutex;

use roost_sdk::Failure;
use roost_sdk::guest::to_json;
use roost_sdk::runtime::Callback;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use wasmtime::Result;

use crate::description::Method;
use crate::program::Program;
use crate::types::{Bounds, Data, Mismatch, Type};
use crate::vm::Js;

/// The called method is first.
#[derive(Clone, Default)]
pub struct Answered(Vec<Waiting>);

#[derive(Clone, Serialize, Deserialize)]
struct Waiting {
    method: String,
    /// Its type when it ran, as JSON text. That adds no depth to the arguments.
    returns: String,
}

/// A callback's stored arguments.
#[derive(Serialize)]
struct Context<'a> {
    #[serde(flatten)]
    args: &'a Data,
    #[serde(rename = "roost:answers", skip_serializing_if = "<[_]>::is_empty")]
    answers: &'a [Waiting],
}

impl Answered {
    /// Takes them out of a call's arguments.
    pub fn take_from(given: &mut Map<String, Value>, called: &Method) -> Result<Self, Failure> {
        let waiting = called.outcome.as_ref().and_then(|_| given.remove("roost:answers"));
        let waiting = waiting.map_or(Ok(Vec::new()), serde_json::from_value);
        waiting.map(Self).map_err(|error| Failure::BadArguments(error.to_string()))
    }

    /// Those for which `callback` will answer, once `running` has named it.
    pub fn passed_on(&self, running: &Method, callback: &Method) -> Self {
        let mut waiting = self.0.clone();
        let may_differ = running.outcome.is_none() || running.returns != callback.returns;
        // Callbacks may name each other in a circle.
        if may_differ
            && running.returns != Type::Json
            && waiting.iter().all(|it| it.method != running.name)
        {
            let returns = serde_json::to_string(&running.returns).expect("it was read from JSON");
            waiting.push(Waiting { method: running.name.clone(), returns });
        }
        Self(waiting)
    }

    pub fn callback(&self, callback: &Method, args: &Data) -> Callback {
        let context = to_json(&Context { args, answers: &self.0 });
        Callback { method: callback.name.clone(), context }
    }

    /// A method's type is the one that it ran with. If the answer does not fit that, a deploy may have
    /// changed the method and the callback together, so its present type will do too. That is also taken if
    /// it only adds members, and a client could write one of those back.
    ///
    /// It is not taken again as the type that it has, since each pass counts against the turn's time.
    pub fn conform(
        &self,
        js: &mut Js,
        program: &Program,
        callback: &Method,
        mut answer: Data,
        is_writable: impl Fn(&str) -> bool,
    ) -> Result<Data> {
        let (methods, present_atoms) = (&program.description.methods, &program.exports.atoms);
        let mut atoms = Cow::from(present_atoms);
        let mut taken_as = &callback.returns;
        for Waiting { method, returns } in self.0.iter().rev() {
            let StoredType { returns, names } = StoredType::read(returns)?;
            if returns == taken_as {
                continue;
            }
            taken_as = returns;
            let given = answer.give(js, &atoms)?;
            atoms = names.iter().map(|name| js.atom(name)).collect::<Result<_>>()?;
            let mut taken = returns.take(js, &atoms, given, Bounds::Ignored);
            let present =
                methods.iter().find(|it| it.class == callback.class && it.name == *method);
            let is_unfit = taken.as_ref().is_err_and(|error| error.is::<Mismatch>());
            if let Some(present) = present.filter(|it| is_unfit || it.returns != *returns) {
                let as_now = program.take_result(js, &present.returns, given);
                let is_better = match (&taken, &as_now) {
                    (Ok(as_then), Ok(as_now)) => {
                        let (then, now) = (as_then.read_as()?, as_now.read_as()?);
                        names_beyond(&then, &now).is_empty()
                            && names_beyond(&now, &then).into_iter().any(&is_writable)
                    }
                    // Any other error has ended the turn.
                    (Ok(_), Err(error)) => !error.is::<Mismatch>(),
                    (Err(_), _) => is_unfit,
                };
                if is_better {
                    (atoms, taken_as, taken) = (present_atoms.into(), &present.returns, as_now);
                }
            }
            answer = Mismatch::explain(taken, || format!("as the answer of `{method}`"))?;
        }
        Ok(answer)
    }
}

/// Those of the members that `value` has, at any depth, where `other` has none.
fn names_beyond<'a>(value: &'a Value, other: &Value) -> Vec<&'a str> {
    match value {
        Value::Array(items) => {
            items.iter().enumerate().flat_map(|(nth, it)| names_beyond(it, &other[nth])).collect()
        }
        Value::Object(members) => {
            let beyond = |(name, it): (&'a String, _)| match other.get(name) {
                Some(other) => names_beyond(it, other),
                None => vec![&name[..]],
            };
            members.iter().flat_map(beyond).collect()
        }
        _ => Vec::new(),
    }
}

struct StoredType {
    returns: Type,
    names: Vec<String>,
}

impl StoredType {
    /// Each is kept once for the life of the process, as the description that it came from is.
    fn read(json: &str) -> Result<&'static Self> {
        static KNOWN: Mutex<BTreeMap<String, &StoredType>> = Mutex::new(BTreeMap::new());

        let mut known = KNOWN.lock().expect("nothing panics while it is held");
        if let Some(stored) = known.get(json) {
            return Ok(stored);
        }
        let mut read = Self { returns: serde_json::from_str(json)?, names: Vec::new() };
        read.returns.list_names(&mut read.names);
        Ok(known.entry(json.into()).or_insert(Box::leak(Box::new(read))))
    }
}
