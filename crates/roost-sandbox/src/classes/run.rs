//! Runs one method or migration in the sandbox.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use roost_sdk::edge::Problem;
use roost_sdk::glue::{self, Draft};
use roost_sdk::guest::{EncodedResult, GuestField, GuestTurn};
use roost_sdk::runtime::Invocation;
use roost_sdk::{Caller, Failure, Outcome};
use serde_json::{Map, json};
use wasmtime::{Result, ensure};

use super::{Answered, Class, Rights, StandIns, TurnScope};
use crate::description::{Method, OUTCOME};
use crate::program::Program;
use crate::types::{Bounds, Data, Mismatch, Type};
use crate::vm::{Clock, Js, Run, Tag, Thrown, Value};

/// This leaves time to stop the code, take its stack and restore its memory within 50 ms.
pub const TURN_CPU: Duration = Duration::from_millis(35);

enum Ending {
    Returned(Data),
    /// The result does not fit its type, for this reason.
    Unfit(String),
    Refused(Failure),
    /// A callback will answer.
    Later,
}

pub fn method(
    program: &Arc<Program>,
    class: Class,
    place: usize,
    invocation: &Invocation<'_>,
    draft: &Rc<Draft>,
) -> Result<EncodedResult, Failure> {
    let (method, exports) = (&program.description.methods[place], &program.exports);
    let mut given: Map<_, _> = glue::parse(&invocation.call.args)?;
    let answered = Answered::take_from(&mut given, method)?;
    let outcome = method.outcome.as_ref().map(|it| read_outcome(it, given.remove(OUTCOME)));
    let unreadable = |error| Failure::BadArguments(format!("in `{OUTCOME}`: {error}"));
    let outcome = outcome.transpose().map_err(unreadable)?;
    let bounds = match invocation.caller {
        Caller::Server(_) | Caller::User(_) => Bounds::Enforced,
        // Waiting work was held to the bounds of the build that stored it.
        Caller::Object(_) | Caller::Itself => Bounds::Ignored,
    };
    let args = method.args.check_arguments(given, bounds)?;

    let (rights, clock, turn) = if method.read_only {
        (Rights::Read, Clock::Denied("a read-only method"), Value::UNDEFINED)
    } else {
        let now = Duration::from_millis(invocation.time.0);
        (
            Rights::Write(GuestTurn::new(class.name, invocation, draft), method, answered.clone()),
            Clock::Fixed(now),
            exports.turn,
        )
    };
    let work = |js: &mut Js| {
        let args = program.give(js, &args)?;
        if let Some(outcome) = &outcome {
            let (name, outcome) = (js.atom(OUTCOME)?, program.give(js, outcome)?);
            js.define(args, name, outcome)?;
        }
        let result = match call(js, exports.methods[place], &[args, turn]) {
            Ok(result) => result,
            Err(error) => {
                let Some(&Thrown(thrown)) = error.downcast_ref() else { return Err(error) };
                let refusal = as_refusal(js, program, method, thrown)?.ok_or(error)?;
                // It would undo what the callback did to take the call back.
                ensure!(!method.answers, "`{}` threw a Refusal: return it", method.name);
                return Ok(Ending::Refused(refusal));
            }
        };
        if result.tag() == Tag::Object && result == exports.later {
            return Ok(Ending::Later);
        }
        if let Some(refusal) = as_refusal(js, program, method, result)? {
            // As a result it would commit the turn, and tell the caller that it had succeeded.
            ensure!(method.answers, "`{}` returned a Refusal: throw it", method.name);
            return Ok(Ending::Refused(refusal));
        }
        let taken = program.take_result(js, &method.returns, result);
        let is_writable = |member: &str| draft.could_be_written_back(member);
        match taken.and_then(|it| answered.conform(js, program, method, it, is_writable)) {
            Err(error) if error.is::<Mismatch>() => Ok(Ending::Unfit(format!("{error:#}"))),
            taken => taken.map(Ending::Returned),
        }
    };
    let ending = match rights {
        Rights::Read if draft.notes_members() => run_watched(program, class, draft, clock, work)?,
        _ => in_sandbox(TurnScope::new(program, class, draft, rights, None), clock, work)?,
    };
    match ending {
        Ending::Later => Ok(EncodedResult::later()),
        Ending::Returned(result) if method.answers => EncodedResult::of_callback(Ok(result)),
        Ending::Refused(refusal) if method.answers => {
            EncodedResult::of_callback(Err::<(), _>(refusal))
        }
        Ending::Unfit(why) if method.answers => Err(Failure::Panicked(why)),
        Ending::Returned(result) => glue::encode_result(invocation.caller, &result),
        Ending::Unfit(why) => EncodedResult::unfit(invocation.caller, why),
        Ending::Refused(refusal) => Err(refusal),
    }
}

pub fn migration(
    program: &Arc<Program>,
    class: Class,
    draft: &Rc<Draft>,
    from: u32,
) -> Result<(), Failure> {
    let scope = TurnScope::new(program, class, draft, Rights::Migrate, None);
    in_sandbox(scope, Clock::Denied("a migration"), |js| {
        let from = js.number(from.into())?;
        call(js, program.exports.migrations[class.place], &[from]).map(drop)
    })
}

fn run_watched<T>(
    program: &Arc<Program>,
    class: Class,
    draft: &Rc<Draft>,
    clock: Clock,
    work: impl Fn(&mut Js) -> Result<T>,
) -> Result<T, Failure> {
    let scope_with = |stand_ins| TurnScope::new(program, class, draft, Rights::Read, stand_ins);
    let scope = scope_with(Some(StandIns::default()));
    let ended = in_sandbox(Rc::clone(&scope), clock, &work);
    let stand_ins = scope.stand_ins.as_ref().expect("it was given them");
    // The engine stops a run that could tell a stand-in from its row.
    if ended.is_err() && !stand_ins.is_empty() {
        return in_sandbox(scope_with(None), clock, work);
    }
    stand_ins.report(|field, key, members| {
        let field = &class.fields[field - class.first_field];
        GuestField::new(draft, field).note_members_used(key, members);
    });
    ended
}

impl TurnScope {
    fn new(
        program: &Arc<Program>,
        class: Class,
        draft: &Rc<Draft>,
        rights: Rights,
        stand_ins: Option<StandIns>,
    ) -> Rc<Self> {
        let (program, draft) = (Arc::clone(program), Rc::clone(draft));
        Rc::new(Self {
            program,
            class,
            draft,
            rights,
            scans: Default::default(),
            renewals: Default::default(),
            stand_ins,
        })
    }
}

fn in_sandbox<T>(
    scope: Rc<TurnScope>,
    clock: Clock,
    work: impl FnOnce(&mut Js) -> Result<T>,
) -> Result<T, Failure> {
    let TurnScope { program, draft, .. } = &*scope;
    let ended = program.image.run(Run { cpu: TURN_CPU, clock, scope: scope.clone() }, |js| {
        let result = work(js);
        if js.has_read_time() {
            draft.note_time_read();
        }
        result
    });
    ended.map_err(|fault| Failure::Panicked(program.report(&fault)))
}

/// A turn may make no promise. What follows an `await` would never run, and what an `async` function
/// throws would be lost, so either way half of the turn would be committed.
fn call(js: &mut Js, handler: Value, arguments: &[Value]) -> Result<Value> {
    js.deny_promises("a turn cannot wait, so it may use no promise or `async` function");
    let result = js.call(handler, arguments)?;
    ensure!(!js.has_pending_jobs()?, "a turn cannot wait, so it may queue no microtask");
    Ok(result)
}

fn as_refusal(
    js: &mut Js,
    program: &Program,
    method: &Method,
    value: Value,
) -> Result<Option<Failure>> {
    if !is_refusal(js, program, value)? {
        return Ok(None);
    }
    let mut text = |name| js.get_named(value, name).and_then(|value| js.lossy_text(value));
    let (code, detail) = (text("code")?, text("detail")?);
    let is_listed = method.refusals.as_ref().is_none_or(|codes| codes.contains(&code));
    ensure!(is_listed, "`{}` refused with `{code}`, which its `refusals` do not list", method.name);
    Ok(Some(Failure::Refused { code, detail }))
}

fn is_refusal(js: &mut Js, program: &Program, value: Value) -> Result<bool> {
    Ok(value.tag() == Tag::Object
        && js.call(program.exports.is_refusal, &[value])? == Value::bool(true))
}

fn read_outcome(success: &'static Type, given: Option<serde_json::Value>) -> Result<Data> {
    match serde_json::from_value::<Outcome<serde_json::Value>>(given.unwrap_or_default())? {
        Ok(value) => {
            let value = success.check_value(value, Bounds::Ignored)?;
            Ok(Data::Map(vec![("ok".into(), Data::Bool(true)), ("value".into(), value)]))
        }
        Err(failure) => {
            let Problem { code, detail, .. } = failure.into();
            Data::of(json!({"ok": false, "code": code, "detail": detail}))
        }
    }
}
