//! One attempt at an effect.

use std::panic::{AssertUnwindSafe, resume_unwind};

use bytes::Bytes;
use futures_util::{FutureExt, TryFutureExt};
use roost_sdk::console::{self, Level};
use roost_sdk::{App, Failure, guest};

use super::Runner;
use crate::program::without_secrets;
use crate::types::Data;

pub fn add_effects(mut app: App, runner: &Runner) -> App {
    for (place, effect) in runner.program.description.effects.iter().enumerate() {
        let runner = runner.clone();
        let handler = move |key, args, is_awaited| {
            attempt(runner.clone(), place, key, args, is_awaited)
                .inspect_err(|failure| {
                    console::log(Level::Error, &without_secrets(failure.to_string()))
                })
                .boxed()
        };
        let (timeout, limits) = (effect.timeout(), effect.limits());
        app = app.with_declared_effect(&effect.name, &effect.args, timeout, limits, handler);
    }
    app
}

async fn attempt(
    runner: Runner,
    place: usize,
    key: String,
    args: Bytes,
    is_awaited: bool,
) -> Result<Bytes, Failure> {
    let program = &runner.program;
    let effect = &program.description.effects[place];
    let args = effect.args.parse(&args).map_err(|it| Failure::BadArguments(it.to_string()))?;
    let start = (program.exports.effects[place], vec![args, Data::Text(key)]);
    // A fetch that is left open must not make a result that was in time count as a timeout.
    let limit = effect.timeout() * 19 / 20;
    let ended = runner.run(None, limit, is_awaited, start, |js, results| {
        let output = js.item(results, 0)?;
        if is_awaited { program.take_result(js, &effect.returns, output) } else { Ok(Data::Null) }
    });
    // An output past the limit on a value unwinds. As in Rust, that fails the attempt.
    let ended = AssertUnwindSafe(ended).catch_unwind().await.map_err(|panic| {
        let limit = panic.downcast::<Failure>().unwrap_or_else(|other| resume_unwind(other));
        Failure::effect_failed(limit.to_string())
    })?;
    match ended {
        Ok(output) => guest::encode_output(&output, is_awaited),
        Err(fault) if fault.was_thrown => Err(Failure::effect_failed(program.report(&fault))),
        // As with a panic in Rust, the build is at fault, so this uses up no attempt.
        Err(fault) => Err(Failure::Panicked(program.report(&fault))),
    }
}
