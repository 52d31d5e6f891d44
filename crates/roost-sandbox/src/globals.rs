//! The host's functions that any code may call: `Math.random` and the log.

use roost_sdk::console::{self, Level, MAX_LINE_BYTES};
use wasmtime::Result;

use crate::classes::TurnScope;
use crate::program::without_secrets;
use crate::tasks::TaskScope;
use crate::vm::{Arguments, HostFunction, Js, Value};

pub const FUNCTIONS: &[HostFunction] = &[("random", random), ("log", log)];

fn random(js: &mut Js, _: Arguments) -> Result<Value> {
    js.clock().admit_randomness()?;
    js.number(fastrand::f64())
}

fn log(js: &mut Js, [level, line, ..]: Arguments) -> Result<Value> {
    let mut line = without_secrets(js.lossy_text(line)?);
    line.truncate(line.floor_char_boundary(MAX_LINE_BYTES));
    let (turn, task) = (js.scope::<TurnScope>(), js.scope::<TaskScope>());
    if let Some(program) =
        turn.as_ref().map(|it| &it.program).or(task.as_ref().map(|it| &it.program))
    {
        line = program.source_map.translate(&line);
    }
    let level = match js.lossy_text(level)?.as_str() {
        "debug" => Level::Debug,
        "warn" => Level::Warn,
        "error" => Level::Error,
        _ => Level::Info,
    };
    console::log(level, &line);
    Ok(Value::UNDEFINED)
}

/// For the lines that no node takes: those of top-level code, and of tests.
pub fn pass_lines_to_log() {
    for (level, line) in console::take().unwrap_or_default().lines {
        tracing::info!(?level, line, "console");
    }
}
