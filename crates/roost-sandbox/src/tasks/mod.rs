//! Runs the async handlers: effects and routes.
//!
//! Each run starts from the image, as a turn does. While it waits it holds no instance, only the
//! parts of memory that it has changed. So runs share nothing, one that is stopped fails alone, and
//! a thousand of them cost no thousand copies of the app.

mod coding;
mod effect;
mod fetch;
mod leftovers;
mod operations;
mod request;
mod route;

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use roost_sdk::console::{self, Level};
use roost_sdk::edge::Edge;
use roost_sdk::{App, NoSecret};
use wasmtime::error::Context;
use wasmtime::{Result, format_err};

pub use self::fetch::{Fetch, Headers, NoFetch};
use self::leftovers::Leftovers;
use self::operations::Operations;
use crate::program::{Program, place};
use crate::types::Data;
use crate::vm::{Arguments, Clock, Fault, HostFunction, Js, Run, Suspended, Value};

/// What a handler may use between two waits. It has a thread of its own, and may have to sign with RSA.
const STEP_CPU: Duration = Duration::from_secs(1);

pub const FUNCTIONS: &[HostFunction] = &[
    ("sleep", sleep),
    ("cancel", cancel),
    ("fetch", fetch::fetch),
    ("call", route::call),
    ("request", request::part),
    ("mintId", route::mint_id),
    ("secret", secret),
];

pub fn add_handlers(app: App, program: &Arc<Program>, fetch: Arc<dyn Fetch>) -> Result<App> {
    let runner = Runner { program: Arc::clone(program), fetch, leftovers: Arc::default() };
    route::add_routes(effect::add_effects(app, &runner), &runner)
}

/// What the host's functions work on while an effect or a route runs.
pub struct TaskScope {
    pub program: Arc<Program>,
    fetch: Arc<dyn Fetch>,
    /// Only a route has one.
    edge: Option<Arc<Edge>>,
    operations: RefCell<Operations>,
}

impl TaskScope {
    fn of(js: &Js) -> Result<Rc<Self>> {
        js.scope().context("only an effect or a route can wait")
    }
}

#[derive(Clone)]
struct Runner {
    program: Arc<Program>,
    fetch: Arc<dyn Fetch>,
    leftovers: Arc<Leftovers>,
}

impl Runner {
    /// Calls `start`, and settles the operations that it waits for until it has ended. `finish` reads
    /// the array of its results. No fetch that it leaves behind outlasts `limit`, counted from now.
    /// With `has_callback`, none outlasts the run itself.
    async fn run<T>(
        &self,
        edge: Option<Arc<Edge>>,
        limit: Duration,
        has_callback: bool,
        start: (Value, Vec<Data>),
        finish: impl Fn(&mut Js, Value) -> Result<T>,
    ) -> Result<T, Fault> {
        let Self { program, fetch, leftovers } = self;
        let began = tokio::time::Instant::now();
        let (mut memory, mut operations) = (Suspended::default(), Operations::default());
        let (mut function, mut arguments) = start;
        let ended = loop {
            let step = {
                let (program, fetch, edge) = (Arc::clone(program), Arc::clone(fetch), edge.clone());
                let scope =
                    Rc::new(TaskScope { program, fetch, edge, operations: operations.into() });
                let run = Run { cpu: STEP_CPU, clock: Clock::Live, scope: scope.clone() };
                let step = self.program.image.resume(&mut memory, run, |js| {
                    let results = self.step(js, function, &arguments)?;
                    if results == Value::UNDEFINED {
                        return Ok(None);
                    }
                    let output = finish(js, results)?;
                    self.log_unhandled_rejections(js);
                    Ok(Some(output))
                });
                operations = scope.operations.take();
                step
            };
            if let Some(ended) = step.transpose() {
                break ended;
            }
            let never = || format_err!("the handler awaits a promise that nothing will settle");
            arguments = operations.next().await.ok_or_else(never)?;
            function = program.exports.settle;
        };
        let time_left = limit.saturating_sub(began.elapsed());
        leftovers.finish(operations, has_callback || ended.is_err(), time_left).await;
        ended
    }

    fn log_unhandled_rejections(&self, js: &mut Js) {
        for fault in js.unhandled_rejections() {
            let line = format!("unhandled rejection: {}", self.program.report(&fault));
            console::log(Level::Error, &line);
        }
    }

    fn step(&self, js: &mut Js, function: Value, arguments: &[Data]) -> Result<Value> {
        let arguments = arguments.iter().map(|it| self.program.give(js, it));
        let arguments = arguments.collect::<Result<Vec<_>>>()?;
        js.call(function, &arguments)?;
        arguments.into_iter().try_for_each(|argument| js.free(argument))?;
        js.run_jobs()?;
        js.call(self.program.exports.result, &[])
    }
}

fn sleep(js: &mut Js, [milliseconds, ..]: Arguments) -> Result<Value> {
    // The cast makes a NaN or a negative span zero, as `setTimeout` does.
    let span = Duration::from_millis((js.float(milliseconds)? as u32).into());
    let end = tokio::time::Instant::now() + span;
    TaskScope::of(js)?.operations.borrow_mut().start_timeout(end)
}

fn cancel(js: &mut Js, [operation, ..]: Arguments) -> Result<Value> {
    TaskScope::of(js)?.operations.borrow_mut().cancel(place(operation));
    Ok(Value::UNDEFINED)
}

/// A secret that is not set stops the run. So an effect uses up no attempt, and waits until it is.
fn secret(js: &mut Js, [name, ..]: Arguments) -> Result<Value> {
    let name = js.lossy_text(name)?;
    let in_task = js.scope::<TaskScope>().ok_or(NoSecret::OutsideHandler);
    Data::Text(in_task.and_then(|_| roost_sdk::secret(&name))?).give(js, &[])
}
