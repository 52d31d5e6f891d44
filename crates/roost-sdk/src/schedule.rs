//! Calls a method of one object at each time of its schedule, once.
//!
//! A schedule is an ordinary timer of that object, which one hidden method sets. As the timer rings, one
//! turn sends the method a message and sets the timer for the first time after its own. An object's time
//! never goes back, and a timer that is right or due is left alone. So anyone may have the timer set again at
//! any moment, and no time is skipped or comes twice. Times that pass during an outage make one late call.

use std::rc::Rc;
use std::sync::LazyLock;

use roost_api::hidden::{SCHEDULE_METHOD as METHOD, SCHEDULE_TIMER};
use roost_api::json_text::to_json;
use serde::{Deserialize, Serialize};

use crate::class::{
    Audience, ClassDefinition, DEFAULT_KEY_LIFETIME, EncodedResult, MethodDefinition,
    encode_result, parse,
};
use crate::runtime::{Address, Call, Invocation, Message, MethodKind, Timer};
use crate::state::Draft;
use crate::{Failure, Priority, Timestamp};

pub struct Schedule {
    /// Of the object whose method is called.
    pub id: &'static str,
    /// Its first time that is later than the given one, if there is any.
    pub next_after: Box<dyn Fn(Timestamp) -> Option<Timestamp> + Send + Sync>,
}

#[derive(Serialize, Deserialize)]
struct Step {
    method: String,
    /// What the timer was set for, if it is ringing.
    due: Option<Timestamp>,
}

impl Step {
    fn call(&self) -> Call {
        Call { method: METHOD.into(), args: to_json(self) }
    }
}

/// The call that sets the timer of this method's schedule, by the code that the object then has.
pub(crate) fn setting(method: &str) -> Call {
    Step { method: method.into(), due: None }.call()
}

/// Every class has the hidden method, since a timer outlasts a deploy that drops its schedule.
pub(crate) fn definition_if_named(method: &str) -> Option<&'static MethodDefinition> {
    static DEFINITION: LazyLock<MethodDefinition> = LazyLock::new(|| MethodDefinition {
        name: METHOD,
        doc: "",
        read_only: false,
        key_lifetime: DEFAULT_KEY_LIFETIME,
        audience: Audience::Internal,
        claims: Default::default(),
        schedule: None,
        kind: MethodKind::Schedule,
        priority: Priority::Normal,
        signature: None,
        internal_result: None,
        arguments: Box::new(|| &[]),
        run: Box::new(|_, _| unreachable!("it needs its class, so the app runs it")),
    });
    (method == METHOD).then(|| &*DEFINITION)
}

pub(crate) fn take_step(
    class: &ClassDefinition,
    invocation: &Invocation<'_>,
    draft: &Rc<Draft>,
) -> Result<EncodedResult, Failure> {
    let Step { method, due } = parse(&invocation.call.args)?;
    let schedule =
        class.methods.iter().find(|it| it.name == method).and_then(|it| it.schedule.as_ref());
    if let Some(Schedule { id, next_after }) = schedule.filter(|it| it.id == invocation.id) {
        // A deploy may have changed the times since the timer was set.
        if due.is_some_and(|due| next_after(Timestamp(due.0.saturating_sub(1))) == Some(due)) {
            let to = Address { class: invocation.class.into(), id: (*id).into() };
            let call = Call { method: method.clone(), args: "{}".into() };
            draft.push_message(Message { to, call, reply: None });
        }
        draft.note_time_read();
        let (name, next) = (format!("{SCHEDULE_TIMER}{method}"), next_after(invocation.time));
        let set_for = || parse::<Step>(&invocation.rows.timer(&name)?.args).ok()?.due;
        // One that is due has failed, and its call is still owed.
        let stays =
            |set: Option<Timestamp>| set == next || set.is_some_and(|it| it <= invocation.time);
        if due.is_some() || !stays(set_for()) {
            draft.set_timer(
                &name,
                next.map(|at| Timer { at, call: Step { method, due: next }.call() }),
            );
        }
    }
    encode_result(invocation.caller, &())
}
