//! The host's functions behind a writing method's `turn`: timers, messages and effects.

use roost_sdk::Timestamp;
use roost_sdk::guest::GuestTurn;
use roost_sdk::runtime::{Address, Callback, Effect, Event, Message, Timer};
use serde_json::json;
use wasmtime::error::Context;
use wasmtime::{Result, bail, ensure};

use super::{Answered, Rights, TurnScope};
use crate::description::Method;
use crate::program::{caller_json, claims_json, listed, text};
use crate::types::{Data, Type};
use crate::vm::{Arguments, HostFunction, Js, Tag, Value};

pub const FUNCTIONS: &[HostFunction] = &[
    ("fact", fact),
    ("setTimer", set_timer),
    ("cancelTimer", cancel_timer),
    ("send", send),
    ("run", run),
    ("broadcast", broadcast),
    ("postpone", postpone),
    ("deleteObject", delete_object),
];

fn fact(js: &mut Js, [name, ..]: Arguments) -> Result<Value> {
    let name = js.lossy_text(name)?;
    // A JavaScript number cannot hold all 64 bits.
    let hex = |number: u64| format!("{number:016x}");
    let fact = with_turn(js, |_, _, turn| {
        turn.with(|turn| {
            Ok(match name.as_str() {
                "id" => json!(turn.id()),
                "tenant" => json!(turn.tenant()),
                "caller" => caller_json(turn.caller()),
                "claims" => claims_json(turn.claims()),
                "version" => json!(turn.version()),
                "uniqueName" => json!(turn.unique_name()),
                "lives" => turn.lives().into_iter().map(hex).collect(),
                "restoredFrom" => json!(turn.restored_from().map(hex)),
                _ => bail!("a turn has no `{name}`"),
            })
        })
    })?;
    Data::of(fact)?.give(js, &[])
}

fn set_timer(js: &mut Js, [name, at, method, args, ..]: Arguments) -> Result<Value> {
    with_turn(js, |js, scope, turn| {
        let name = text(js, name, "a timer's name")?;
        // A timer is never early, so a fraction of a millisecond rounds up.
        let at = match at.tag() {
            Tag::Float => js.float(at).and_then(|at| js.number(at.ceil()))?,
            _ => at,
        };
        let at = Timestamp(scope.program.take(js, Type::UNSIGNED, at, "setTimer")?.read_as()?);
        let method = scope.own_method(method)?;
        ensure!(method.outcome.is_none(), "a timer cannot call the callback `{}`", method.name);
        turn.set_timer(&name, Timer { at, call: scope.program.take_call(js, method, args)? });
        Ok(Value::UNDEFINED)
    })
}

fn cancel_timer(js: &mut Js, [name, ..]: Arguments) -> Result<Value> {
    with_turn(js, |js, _, turn| {
        let name = text(js, name, "a timer's name")?;
        turn.with(|turn| turn.cancel_timer(&name));
        Ok(Value::UNDEFINED)
    })
}

fn send(js: &mut Js, [method, id, args, then, context]: Arguments) -> Result<Value> {
    with_turn(js, |js, scope, turn| {
        let method = listed(&scope.program.description.methods, method, "method")?;
        let to = Address { class: method.class.clone(), id: text(js, id, "an id")? };
        let call = scope.program.take_call(js, method, args)?;
        let (reply, answers) = scope.callback(js, then, context)?;
        turn.send(Message { to, call, reply }, answers);
        Ok(Value::UNDEFINED)
    })
}

fn run(js: &mut Js, [effect, args, then, context, ..]: Arguments) -> Result<Value> {
    with_turn(js, |js, scope, turn| {
        let effect = listed(&scope.program.description.effects, effect, "effect")?;
        let (then, answers) = scope.callback(js, then, context)?;
        let effect = Effect {
            name: effect.name.clone(),
            args: scope.program.take(js, &effect.args, args, &effect.name)?.to_json(),
            max_attempts: effect.max_attempts(),
            then,
        };
        turn.run(effect, answers);
        Ok(Value::UNDEFINED)
    })
}

fn broadcast(js: &mut Js, [topic, event, ..]: Arguments) -> Result<Value> {
    with_turn(js, |js, scope, turn| {
        let Method { name, event: expected, .. } = scope.own_method(topic)?;
        let expected =
            expected.as_ref().with_context(|| format!("`{name}` must be declared with `topic`"))?;
        let json = scope.program.take(js, expected, event, name)?.to_json();
        turn.broadcast(Event { topic: name.clone(), json });
        Ok(Value::UNDEFINED)
    })
}

fn postpone(js: &mut Js, _: Arguments) -> Result<Value> {
    with_turn(js, |_, _, turn| {
        turn.with(|turn| turn.postpone());
        Ok(Value::UNDEFINED)
    })
}

fn delete_object(js: &mut Js, _: Arguments) -> Result<Value> {
    with_turn(js, |_, _, turn| {
        turn.with(|turn| turn.delete());
        Ok(Value::UNDEFINED)
    })
}

fn with_turn<T>(
    js: &mut Js,
    work: impl FnOnce(&mut Js, &TurnScope, &GuestTurn) -> Result<T>,
) -> Result<T> {
    const NO_TURN: &str = "only a writing method has a turn";
    let scope = js.scope::<TurnScope>().context(NO_TURN)?;
    let Rights::Write(turn, ..) = &scope.rights else { bail!(NO_TURN) };
    work(js, &scope, turn)
}

impl TurnScope {
    fn own_method(&self, method: Value) -> Result<&'static Method> {
        let method = listed(&self.program.description.methods, method, "method")?;
        ensure!(method.class == self.class.name, "`{}` belongs to another class", method.name);
        Ok(method)
    }

    /// With whether it answers the turn's caller.
    fn callback(
        &self,
        js: &mut Js,
        method: Value,
        context: Value,
    ) -> Result<(Option<Callback>, bool)> {
        if method == Value::UNDEFINED {
            return Ok((None, false));
        }
        let method = self.own_method(method)?;
        ensure!(method.outcome.is_some(), "`{}` must be declared with `callback`", method.name);
        let args = self.program.take(js, &method.args, context, &method.name)?;
        let answered = match &self.rights {
            Rights::Write(_, running, answered) if method.answers => {
                answered.passed_on(running, method)
            }
            _ => Answered::default(),
        };
        Ok((Some(answered.callback(method, &args)), method.answers))
    }
}
