//! The host's functions that any code may call: `Math.random` and the log.

use wasmtime::Result;

use crate::classes::TurnScope;
use crate::program::without_secrets;
use crate::tasks::TaskScope;
use crate::vm::{Arguments, HostFunction, Js, Value};

const MAX_LINE_BYTES: usize = 8 << 10;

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
    // As a field the text is quoted, so it cannot pass for a line of the node's own.
    match js.lossy_text(level)?.as_str() {
        "debug" => tracing::debug!(line, "console"),
        "warn" => tracing::warn!(line, "console"),
        "error" => tracing::error!(line, "console"),
        _ => tracing::info!(line, "console"),
    }
    Ok(Value::UNDEFINED)
}
