//! The JavaScript stack of a run that has failed.
//!
//! When the host stops the engine, the JavaScript frames stay in its memory. So a new error has the
//! stack of the code that was stopped. If the engine was halfway through changing its heap, making
//! one may fail, and then only the stack is lost.

use wasmtime::Result;

use super::{Js, Tag, Value};

/// QuickJS notes a frame's place when it makes a call. This is what it says of a frame that has made
/// none, such as one that is in `for (;;);`.
const NO_PLACE: &str = "(missing)";

/// Makes each line of a stack the place where that frame's function starts.
const LIST_FUNCTION_STARTS: &str = r#"
Error.prepareStackTrace = (_, frames) => frames
  .map((frame) => frame.getFunction())
  .map((it) => `${it?.fileName}:${it?.lineNumber}:${it?.columnNumber}`)
  .join("\n");
"#;

pub fn of_failure(js: &mut Js, thrown: Option<Value>) -> Result<String> {
    if let Some(error) = thrown {
        return of_error(js, error);
    }
    // The stack may be full, and a collection may be under way.
    js.api.set_max_stack_size.call(&mut js.store, (js.roots.runtime, 0))?;
    js.api.set_gc_threshold.call(&mut js.store, (js.roots.runtime, u32::MAX))?;
    let stack = of_stopped_code(js)?;
    Ok(if stack.contains(NO_PLACE) { with_all_places(js, &stack).unwrap_or(stack) } else { stack })
}

fn with_all_places(js: &mut Js, stack: &str) -> Result<String> {
    js.eval(LIST_FUNCTION_STARTS, "")?;
    let starts = of_stopped_code(js)?;
    let frames = stack.split_inclusive('\n').zip(starts.lines());
    Ok(frames.map(|(frame, start)| frame.replace(NO_PLACE, &format!("(after {start})"))).collect())
}

fn of_stopped_code(js: &mut Js) -> Result<String> {
    let error = js.error()?;
    of_error(js, error)
}

fn of_error(js: &mut Js, error: Value) -> Result<String> {
    let stack = js.get_named(error, "stack")?;
    if stack.tag() == Tag::String { js.lossy_text(stack) } else { Ok(String::new()) }
}
