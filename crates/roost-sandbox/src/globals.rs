//! The host's functions that any code may call: `Math.random`, the log and a look at `#` fields.

use std::cell::RefCell;

use roost_sdk::console::{self, Level, MAX_LINE_BYTES};
use rustix::rand::{GetRandomFlags, getrandom};
use wasmtime::{Result, ensure};

use crate::classes::TurnScope;
use crate::program::without_secrets;
use crate::tasks::TaskScope;
use crate::vm::{Arguments, HostFunction, Js, Tag, Value};

pub const FUNCTIONS: &[HostFunction] =
    &[("random", random), ("log", log), ("privateFields", private_fields)];

/// Tenants share threads, so the numbers come from the kernel: none can be foretold from others.
fn random(js: &mut Js, _: Arguments) -> Result<Value> {
    thread_local!(static DRAWN: RefCell<Vec<[u8; 8]>> = const { RefCell::new(Vec::new()) });

    js.clock().admit_randomness()?;
    let bits = DRAWN.with_borrow_mut(|drawn| -> Result<u64> {
        if drawn.is_empty() {
            // The kernel fills a request of up to 256 bytes whole.
            let mut fresh = [[0; 8]; 32];
            getrandom(fresh.as_flattened_mut(), GetRandomFlags::empty())?;
            drawn.extend(fresh);
        }
        Ok(u64::from_le_bytes(drawn.pop().expect("it is not empty")))
    })?;
    let digits = f64::MANTISSA_DIGITS;
    js.number((bits >> (u64::BITS - digits)) as f64 / (1u64 << digits) as f64)
}

/// As `Object.entries`, for the fields that JavaScript cannot list.
fn private_fields(js: &mut Js, [object, ..]: Arguments) -> Result<Value> {
    ensure!(object.tag() == Tag::Object, "only an object has fields");
    let mut entries = Vec::new();
    for key in js.private_keys(object)? {
        if let Some(name) = js.name_of(key)?.filter(|name| name.starts_with('#')) {
            let entry = [js.string(&name)?, js.get(object, key)?];
            entries.push(js.array(&entry)?);
        }
    }
    js.array(&entries)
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
